# A directory fired on the link of a task that then failed

Each attempt linked its chunk into a scan and then checked it. One was given up, but the scan had fired `after` the links, and the imager gave 0 with the bad chunk.

**Found** by a review of the admitted limits (`directory-fires-on-a-failed-attempts-link.sh`).

**Cause.** A link counted as soon as its target did, whatever became of the task that made it.

**Fix.** A link that an `after` rule names counts when a file in its place would have committed: at once under `"close"`, and otherwise, or under `weir work`, once its task has succeeded.

**Cost.** A task that runs all night and makes its flags as links must give their names `commit = "close"`.

**What remains**. A directory can fire with a failed attempt's link that is no flag, or with a folder that such an attempt moved in. `open firing::a_directory_does_not_fire_with_a_failed_attempts_link` shows it.
A hold for each link's task was considered and not built, since a task that links scans all night would then fire none.

**Test.** `firing flags::a_link_is_no_flag_until_its_task_has_succeeded`.
