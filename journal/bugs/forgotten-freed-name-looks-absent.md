# A forgotten name looked absent

**How it showed.** In a nearly full catalog, a reader of a freed name waited, and `test -e` then said no.

**Cause.** The folder had forgotten the name.

**Fix.** A folder that has not fired keeps a 64-bit digest of each name that it forgets, or one record for a run of names that count up. A wait for such a name gives `ENODATA` at once. In a fired one, so does a wait
for any missing name under a `keep` rule. A listing of a folder that has forgotten all its inputs gives it too.

The first fix kept nothing, so the error came only when the writer step ended. Erring at once when the `until` file is committed was tried, and is wrong: that file may be last night's.

**Test.** `a_catalog_that_is_nearly_full_forgets_old_freed_names_and_refuses_no_new_one`, `forgotten_names_are_still_known_and_take_at_most_eight_bytes_each`.

A listed reader's listing of such a folder gets `ENODATA` too. At first it did so only if no input was left, and otherwise gave the rest.

**Cost.** 8 bytes for each such name stay until its folder is removed. Nothing exact can keep any names in no memory.

**Related.** The fix's author repeated the case as `forgotten-freed-name-with-done-rewritten`, since `until` ignores an output that is older than its input.
