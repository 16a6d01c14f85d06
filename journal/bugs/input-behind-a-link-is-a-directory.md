# A missing input behind a link passes for a directory

**Found by** independent testing of the library and the mount: `input-behind-a-link-is-a-directory`.

**How it shows.** Under a rule with `**`, a read-write `open` of a missing input through a symbolic link gives `EISDIR`, and does not wait.

**Cause.** `ends_at` compares names with the path that the program passed, so a link's target counted as a folder on the way.

**Fix.** A missing input whose name is not in that path has come from a link, and may be a file or a folder. So an `open` that could change it waits for the name, and then looks again.

**Cost.** None. A path that has the target's name among its own folders still gives the error.

**Test.** `calls small::a_read_write_open_waits_for_an_input_behind_a_link`.
