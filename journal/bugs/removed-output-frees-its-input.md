# The removal of an uncommitted output freed its input

A job that begins with `rm -f` was run again while its first output still waited for `after`. Its input was freed before it had read it.

**Found by** independent testing of the rules. Reproducers: `removed-output-frees-its-input`.

**Cause.** A provisional success took any end of a file that was no failure for its commit.

**Fix.** If a file that the success waits for is removed, the inputs stay, and the log says so. The same goes for a loop's one output. The success itself stands, since SQLite removes a shared `-wal` file in the ordinary course of things.

**Test.** `keeping successes::an_output_that_is_removed_before_its_commit_frees_nothing`.

**Still open**, from reading the code, with no test. Status does not list the inputs that stay.
