# A firing landed on a directory that had been renamed

A scan that was moved just as its flag committed fired under its new rule, whose flag nobody had written.

**Found** by independent testing of the pipeline file's rules (`firing-lands-on-a-renamed-directory.sh`).

**Cause.** The proposal named the directory and not its path.

**Fix.** From level 12 it has the path, and the log ignores it if the directory has moved.

**Test.** `a_firing_that_was_proposed_for_another_path_does_nothing`, in core `shard/names.rs`.
