# Workers ran nothing below a directory that they also read

**Found by** independent testing of the fixes: `read-directory-above-ends-the-workers`.

**How it showed.** A recorder outside `weir run` wrote `scans/*/raw/*.vis`, so their step was to end by its own `tasks`. It also read `scans/*`, where step `plan` put one `.json` file.
Its worker exited 0 once `plan` had ended, and ran no match. It had run both before [a directory's writer became a source](directory-writer-is-no-source-of-its-files.md).

**Cause**, from reading the code. If no rule names the matches' writer, the writer of a directory above them that lists the step becomes their only source, even if its `matching` leaves them out.

**Fix.** Such a writer ends the step by itself only if its rule takes in all the matches, or may take in some and the step has no `tasks` of its own. A count takes in nothing of a subfolder.
Otherwise it is waited for only beside the step's other sources. A first fix looked only at members with no wildcard.

**Cost.** Workers on the subfolders of a counted directory need a `writer` for their matches, `tasks` or `weir finish`, as in 0.10.0.

**Tests.** `weir-rules matches::tests::but_not_of_a_folder_that_its_count_leaves_out`, and `keeping workers::workers_outlast_the_writer_of_a_directory_above_that_does_not_count_their_matches`.
