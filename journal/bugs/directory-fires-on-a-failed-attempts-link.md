# A directory fired on the link of a task that then failed

Each attempt linked its chunk into a scan and then checked it. One was given up, but the scan had fired `after` the links, and the imager gave 0 with the bad chunk.

**Found** by a review of the admitted limits (`directory-fires-on-a-failed-attempts-link.sh`).

**Cause.** A link counted as soon as its target did, whatever became of the task that made it.

**Fix.** A link that an `after` rule names counts when a file in its place would have committed: at once under `"close"`, and otherwise, or under `weir work`, once its task has succeeded.

**Cost.** A task that runs all night and makes its flags as links must give their names `commit = "close"`.

**Other members.** A directory also fired with a failed task's link that was no flag, or with a folder that such a task had moved in. The first fix had the failing task name one such member of each unfired `after` directory.
That missed a task that was lost with its node. Independent testing also found that replacing the named link fired the directory with the others (`one-relink-fires-a-failed-tasks-other-links`). By reading, a `chmod` or `touch` of it did too.

Now the shard is told of each such member as it comes, with its task and node. That task's failure, or that node's retirement, turns them all into holds, as for a failed file that was taken away.

**Its cost.** One more entry in the log for each such member, one for each of those directories at the task's end, and two notes of level 12.

**What remains.** It still fires if the task fails only afterwards, or before its node is known to be lost, which `open firing` shows.
Only a hold while the task runs would cover that, and a task that links scans all night would then fire none. Where a file rule gives the link's name a `writer`, its reader is safe, since it follows the link only after that task's success.

Independent testing of that fix found that links hold nothing if they were made in a draft that became the directory, or in a subfolder (`failed-tasks-links-in-a-draft-folder-fire-it`). `open firing` shows the first.
There was no time to try a fix. The rename would have to tell each directory that it brings under `after` of the links in it.

**Test.** `firing flags::a_link_is_no_flag_until_its_task_has_succeeded`, and in `firing members`: `a_failed_tasks_link_or_folder_holds_its_directory_until_its_retry_has_succeeded`,
`each_link_and_folder_of_a_failed_task_holds_its_directory_until_it_is_replaced` and `a_link_holds_its_directory_if_its_task_is_lost_with_its_node`.
