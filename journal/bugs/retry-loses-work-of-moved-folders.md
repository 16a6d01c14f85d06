# A retry lost the work on folders that its task had moved

`for s in $(ls todo); do cat todo/$s/d >> all; mv todo/$s done/; done` was killed after two scans. Its retry gave 0, and `all` had only the third. An output inside a moved folder was hidden from the retry's glob,
and an edited file there showed its old bytes. So it went after `cat now >> all; mv next now` (`retry-loses-file-that-was-renamed-over`). A tester of ordinary programs found both.

**Cause.** [The guard for removed parts](retry-loses-parts-consumed-into-a-new-archive.md) looked only at a file that was itself removed or renamed.

**Fix.** The rename of another task's folder counts as that of each file below it. What the task has written in there is shown to the retry as failed.
A file also counts when a committed file that the task has not written is renamed over it.

**Failed attempt.** Keeping the appends inside the folder too. That took the place of the last commit, which `weir salvage --restore` must bring back.

**Tests.** `tasks going_back::a_retry_does_not_lose_the_work_on_folders_that_its_task_has_moved`, `a_retry_finds_what_its_task_took_from_a_file_that_it_renamed_another_over`.

**Cost.** Such a rename first walks the folder. A retry [gets `EIO`](retry-gets-eio-for-good.md) from the files in the folder, and from others that were written other than by appending, as it does after a file's move.
Appends that are kept stay as they would on a disk, so a retry that makes them again [has them twice](retry-doubles-rows-after-moving-a-folder-back.md).
