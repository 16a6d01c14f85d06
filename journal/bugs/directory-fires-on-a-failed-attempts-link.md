# A directory fired on the link of a task that then failed

Each attempt linked its chunk into a scan and then checked it. One was given up, but the scan had fired `after` the links, and the imager gave 0 with the bad chunk.

**Found** by a review of the admitted limits (`directory-fires-on-a-failed-attempts-link.sh`).

**Cause.** A link counted as soon as its target did, whatever became of the task that made it.

**Fix.** A link that an `after` rule names counts when a file in its place would have committed: at once under `"close"`, and otherwise, or under `weir work`, once its task has succeeded.

**Cost.** A task that runs all night and makes its flags as links must give their names `commit = "close"`.

**Other members.** A directory also fired with a failed task's link that was no flag, or with a folder that such a task had moved in. A task that fails now holds each unfired `after` directory in which it leaves one,
as a failed file that was taken away does. It costs such a task a request for each of those directories, and a note of level 12.

**What remains.** It still fires if the task fails only afterwards, or is lost with its node, which `open firing` shows.
A hold for each link while its task runs would cover both, but a task that links scans all night would then fire none.

**Test.** `firing flags::a_link_is_no_flag_until_its_task_has_succeeded` and `members::a_failed_tasks_link_or_folder_holds_its_directory_until_its_retry_has_succeeded`.

Independent testing of the hold found `one-relink-fires-a-failed-tasks-other-links`: it names one link for each directory, so replacing that one fires the directory with the others. That is open, and `open firing::a_directory_does_not_fire_with_a_failed_tasks_second_link` marks it.
