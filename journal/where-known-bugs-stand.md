# Where the known bugs stand

The round began with 179 known bugs, sorted by cause and model-labelled: 31 losses and 84 wrong answers among them. The goal was under 8 and under 35, none that the main job can meet, and none from plain use outside the kernel's family. **Those goals are missed.**

**18 losses and 59 wrong answers are left. The main job can meet 6 of the losses and 1 of the wrong answers.** Those totals include the limits that a plain folder shares.

The table counts each row of that list whose own case is still in the [known issues](../docs/known-issues.md), however far it has been narrowed. Rows that share a file count one by one, which earlier counts left out.
Independent testing matched the rows to that page, by script where a line was unchanged and by reading where it was not. Nothing here was timed.

| Family | Losses | Wrong answers |
|---|---|---|
| kernel | 0 | 14 |
| draft | 0 | 9 |
| boundary | 0 | 9 |
| close | 0 | 7 |
| host | 4 | 3 |
| freeing | 5 | 0 |
| folder | 0 | 5 |
| earlier releases | 2 | 2 |
| CAPIO-CL, room | 0 | 2 |
| Listed as limits that a plain folder shares | 4 | 5 |
| **Left of the list's 31 and 84** | **15** | **56** |
| Not among those | 3 | 3 |
| **All** | **18** | **59** |

The three further losses are [a side file](bugs/side-file-frees-the-input-of-a-lost-result.md), [a store's version that is replaced unsaved](bugs/second-night-drops-unsaved-folder.md), which 0.11.0 kept, and [a swapped overflow](bugs/discard-follows-a-link-in-the-overflow.md), which the list called a security hole.
Further wrong answers: [MPI ranks](bugs/ranks-commit-a-third-of-a-cube.md); a store's mode in its copy; a `separate` folder with no rule for its files.
Plain use gives 14 of the list's wrong answers, and 4 of them are outside the kernel's family.

## What the main job can meet

By the list's labels it can meet these four, and three more losses: [a disk from an undone history](bugs/disk-from-an-undone-history-takes-over.md), which is the half of its row that is left, [a repeat that destroys outputs](bugs/retry-of-a-lost-task-destroys-outputs-of-freed-inputs.md), and [a cleaner of `/var/tmp`](bugs/tmp-cleaning-deletes-saved-files.md).
A plausible variant, such as one with MeasurementSets, can meet 2 more of the list's losses and 14 more of its wrong answers. The newer bugs have no such label.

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
| The reproducers of earlier bugs | Run again, as below |

## The reproducers of earlier bugs

Independent testing tried every script, with a release build of f48554ae, on a host at a load of 100 to 450. Each verdict is of one run, so a race may have missed, and the controls were not run.
Those that showed a listed bug or could not run were partly judged on a slightly earlier test build.

| | Bugs of 965d4d2 | Bugs of 0.10.0 | Nights and large sites | All |
|---|---|---|---|---|
| Right as they are | 213 | 203 | 8 | 424 |
| Right with the declaration | 37 | 35 | 4 | 76 |
| Wrong with the declaration, and right after a fix | 1 | 0 | 0 | 1 |
| Refused, and still stopped short of their case with the declaration | 0 | 4 | 0 | 4 |
| Refused and not retried | 0 | 0 | 0 | 0 |
| Show a listed bug or a documented limit | 1 | 11 | 2 | 14 |
| Not run | 2 | 2 | 0 | 4 |
| **All** | **254** | **255** | **14** | **523** |

- **The declaration** is what the refusal asked for: `sink`, `matching`, a `writer`, `diagnostic`, or a file in an empty `save_to`. A folder got `store = true` if it was named like a set or its script was about mixed copies, and otherwise `separate = true`.
  A store's commit is not the one that its script was written for, so such a pass shows the right outcome and not always the old race.
- **The one that was wrong** lost [an unsaved store](bugs/second-night-drops-unsaved-folder.md). A wrong `writer` in another's declaration showed [a discard that took a store](bugs/store-of-another-step-is-discarded.md). That is fixed too.
- **The four that stop short** edit a store outside a task, edit one of 0.8.0 that has not been converted, remove a part with `weir rm`, or wait for their own store's file before an edit.
- **The listed ones** are unseen damage, ` (deleted)`, an appender's position, inotify, a bound file, MPI ranks, three of SQLite and three of memory. A crowd of renames took 6.5 s at a load of over 300, and 4.3 s later, against 5 s. Workers end with a server that gets `SIGTERM`, which `weir restart` avoids.
- **Not run:** one needs `--map-memory`, which has gone. One expects a writer to end beside a lost overflow, and stops there on 7a91932b too. One finds no library below `/tmp` to test, and one boots systemd in a guest, and was cut off after 200 s.
- Seven had no verdict at first, for lack of time, of a free port or of a guest's entropy, and were right on a later run.
