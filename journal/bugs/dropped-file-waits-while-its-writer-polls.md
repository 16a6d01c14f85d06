# A dropped file waited while its writer polled

**How it showed.** A tester of [the hold on dropped files](python-in-the-background-commits-half.md) had Python drop a file and then sleep for 2 ms at a time. Readers waited 10 s, and a crash meanwhile failed the whole file.

**Cause.** A thread counted as asleep only if two looks found it in the same sleep.

**Fix.** One look that finds it waiting for a timer, or in `poll`, is enough.

**Test.** `commits unwinding::a_file_that_python_drops_commits_though_the_program_only_naps`.
