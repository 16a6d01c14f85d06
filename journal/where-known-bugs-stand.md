# Where the known bugs stand

The round began with 179 known bugs, sorted by cause and model-labelled: 31 losses and 84 wrong answers among them. The goal was under 8 and under 35, none that the main job can meet, and none from plain use outside the kernel's family. **Those goals are missed.**

The table counts the rows of that list whose files are still linked from the [known issues](../docs/known-issues.md), as of [the refusal of undeclared folders](declaring-folders.md). It was counted by a script. Nothing here was timed.

| Family | Losses | Wrong answers | Before that refusal |
|---|---|---|---|
| kernel | 0 | 14 | the same |
| draft | 0 | 5 | 0 and 6 |
| boundary | 0 | 4 | the same |
| close | 0 | 4 | the same |
| host | 3 | 3 | the same |
| freeing | 5 | 0 | the same |
| earlier releases | 2 | 2 | the same |
| folder | 0 | 1 | 0 and 12 |
| CAPIO-CL, room | 0 | 2 | the same |
| **These** | **10** | **35** | **10 and 47** |
| Rows that share their file with another row, which earlier counts left out | 2 | 16 | 2 and 17 |
| Listed as limits that a plain folder shares | 4 | 5 | 4 and 4 |

Five more files under losses and wrong answers are newer than the list. One row went from the bugs to the limits, since its part about stores has ended and its other part was already there.

## What the main job can meet

| Bug | What stands in the way | Shown by |
|---|---|---|
| [A backup with its bookmarks](bugs/backup-with-its-bookmarks-undoes-commits.md) | After a rollback of disk and folder, the nodes read the same bits as after one node's plain death. To wait in one case is to wait in both. The last second would need a write to the shared disk in every commit | `disks old::a_rollback_of_the_clusters_folder_too_undoes_no_commit`, and the simulator's `a_restored_disk_waits_though_its_bookmark_matches_the_backup` |
| [Unseen damage and a crash](bugs/unseen-damage-and-one-crash-lose-a-file.md) | Those are two faults for two copies, and damage can follow any check. Readers get an error and no wrong byte. `copies = 3` outlasts both | `copies damage::unseen_damage_beside_a_lost_holder_gives_an_error_until_that_is_back` |
| [A Slurm job's status](bugs/job-ends-well-without-its-results.md) | Slurm fixes the status when the script ends, before it signals the servers. The files are kept, and a script that ends in `weir down` gives 1 | `hosts slurm::a_job_that_ends_without_its_results_has_failed` |
| [A power cut after a freeing](bugs/power-cut-after-a-freeing-takes-both.md) | See its file | Its marked test |

No new fix was tried for the first three.

## The others

| Cause | Bugs | What stands in the way |
|---|---|---|
| The kernel answers with no request, from one inode, size or name | Most of the kernel's, such as ` (deleted)` in `/proc`, positions, `FIONREAD` and inotify; a removed working folder | weir is never asked, so it can neither wait nor refuse. Most have marked tests. The library ends several for the programs that load it |
| Linux 6.1 hides a process's status or a call | An unknown status, an unknown archiver | A later kernel, or `weir run`. No test |
| Earlier releases did not store what is needed | Two inodes, a rename with no receipt, a condensed name, a folder from 0.4.0 | Nothing that was stored tells the right case from the wrong one. No test |
| Two programs make the same calls, and no declaration exists | An ignored `EBUSY`, a second night with no reset, a folder moved aside, a folder that another task makes again, a forked worker's mapping, a CAPIO-CL `permanent` store | The safe answer is known for most, and was not taken. For `EBUSY` it would fail a recording task that could not add a line to a shared log. All but one have marked tests |
| A folder with only a directory rule, or files under `separate` | Zeros for files to come, a firing that speaks for subfolders, a sibling that passes for a retry, a restore after renames | `store = true` ends each, but nothing forces it there. The safe wait [hung plain readers](bugs/directory-rule-hangs-a-readers-own-looks.md). Each has a marked test |
| No fix has been built | `srun --label`, a clean retry outside `weir work`, a descriptor in a socket, a re-formed shard, an accepted loss, a rejecting firewall, a container's bare folder, a killed run that counts twice, a `mkdir` lock, a forgetful folder's time | Time. No measurement shows an obstacle |

## The other items

| Item | State |
|---|---|
| Declared dependencies, ambiguous CAPIO-CL | Built earlier in the round |
| The inference of stores | [Deleted](declaring-folders.md), but for what stored logs need |
| Tests that were eased | [Listed](eased-tests.md). Those of inferred stores have had no second reader |
| The reproducers of earlier bugs | Not run again since that deletion. Those that make an undeclared folder now need a declaration |
