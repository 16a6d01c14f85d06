# A rename to another commit rule dropped a file's third copy

**Found by** an independent review of the states that a file can be in. Reproducer: `rename-drops-the-third-copy`.

**How it showed.** The renamed file was lost with two nodes.

**Cause.** Such a rename makes a new generation, which took its number of copies from the new name alone.

**Fix.** A generation that a rename or a link makes has at least its source's copies (mount `calls/write/new_generation.rs`).

**Test.** `copies confirmed::a_rename_to_another_commit_rule_keeps_the_third_copy`.
