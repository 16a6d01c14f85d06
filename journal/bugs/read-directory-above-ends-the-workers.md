# Workers ran nothing below a directory that they also read

**Found by** independent testing of the fixes: `read-directory-above-ends-the-workers`.

**How it showed.** A recorder outside `weir run` wrote `scans/*/raw/*.vis`, so their step was to end by its own `tasks`. It also read `scans/*`, where step `plan` put one `.json` file.
Its worker exited 0 once `plan` had ended, and ran no match. It had run both before [a directory's writer became a source](directory-writer-is-no-source-of-its-files.md).

**Cause**, from reading the code. If no rule names the matches' writer, the writer of a directory above them that lists the step becomes their only source, even if its `matching` leaves them out.

**Fix.** Such a writer is no source if the pattern names a member that the directory does not count. It costs nothing.

**Open** where the pattern has a wildcard for that member. Name the matches' `writer`.

**Test.** `weir-rules matches::tests::but_not_of_a_folder_that_its_count_leaves_out`.
