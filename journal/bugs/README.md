# Bugs

One file for each bug that has been found since release 0.4.0: how it showed, its cause, the fix, the test and the cost.
A file is named like the case that first showed the bug. One marked open is fixed in part or not at all, and is among the [known issues](../../docs/known-issues.md).
A test that has since gone with the behaviour that it tested is named as it was then.

## Copies

| Bug | What happened | Also seen as |
|---|---|---|
| [accept-commits-unwritten-zeros](accept-commits-unwritten-zeros.md) | `weir accept` committed zeros that nobody wrote |  |
| [accept-drops-synced-bytes](accept-drops-synced-bytes.md) | `weir accept` took silence for absence | `accept-empties-a-file-that-survives` |
| [damaged-copy-counts-as-healthy](damaged-copy-counts-as-healthy.md) | Damage that nobody read was never found |  |
| [discard-gives-0-with-a-hung-overflow](discard-gives-0-with-a-hung-overflow.md) | A discard gave 0 though it had not emptied the overflow |  |
| [down-and-drain-drop-synced-bytes](down-and-drain-drop-synced-bytes.md) | `weir down` and `weir drain` dropped a failed file's synced bytes | `remains-lost-by-down-or-drain` |
| [down-gives-0-after-losing-files](down-gives-0-after-losing-files.md) | `weir down` promised files that it had lost |  |
| [down-kills-servers-that-are-saving](down-kills-servers-that-are-saving.md) | `weir down` killed servers that held every file | `down-kills-servers-it-cannot-reach` |
| [drain-wipes-before-copying](drain-wipes-before-copying.md) | Two drains wiped both copies |  |
| [drain-wipes-last-disk-copy](drain-wipes-last-disk-copy.md) | Copies on disk went while their successors were in memory | `restarts-leave-saved-files-in-memory`, `drain-leaves-saved-files-in-memory` |
| [edit-then-rename-drops-commit](edit-then-rename-drops-commit.md) | A rename dropped a committed file | `rename-then-death-loses-committed` |
| [new-overflow-splits-a-running-cluster](new-overflow-splits-a-running-cluster.md) | A new overflow split a running cluster's files between two folders |  |
| [re-formed-shard-commits-half-an-attempt](re-formed-shard-commits-half-an-attempt.md) **(open)** | A re-formed shard failed one of an attempt's outputs, and the retry doubled a row |  |
| [fsync-after-commit-does-nothing](fsync-after-commit-does-nothing.md) | `fsync` did not put a file on disk | `synced-file-is-lost-when-all-servers-die` |
| [fsync-misses-the-third-copy](fsync-misses-the-third-copy.md) | `fsync` gave 0 with two copies under `copies = 3` |  |
| [hollow-copy-counts-after-a-refusing-disk](hollow-copy-counts-after-a-refusing-disk.md) | A copy that was only holes counted as one of two |  |
| [idle-reader-gets-eio](idle-reader-gets-eio.md) | An idle reader got `EIO` for a healthy file |  |
| [interrupted-accept-never-finishes](interrupted-accept-never-finishes.md) | An interrupted `weir accept` left copies growing for ever | `accept-fills-two-nodes` |
| [one-write-error-stops-saving](one-write-error-stops-saving.md) | One failed spill stopped saving for good |  |
| [read-error-deletes-last-copy](read-error-deletes-last-copy.md) | A passing read error deleted both copies |  |
| [power-cut-takes-both-versions-of-a-store](power-cut-takes-both-versions-of-a-store.md) **(open)** | A crash of every node took both versions of a store |  |
| [half-a-store-passes-for-whole](half-a-store-passes-for-whole.md) **(open)** | Half a store, or two versions of one, passed for a whole one |  |
| [replace-drops-disk-version](replace-drops-disk-version.md) | Replacing a file on disk lost both versions in a crash |  |
| [restore-deletes-retrys-files](restore-deletes-retrys-files.md) | `weir salvage --restore` deleted a running retry's files |  |
| [resume-wipes-synced-bytes](resume-wipes-synced-bytes.md) | A broken connection wiped the second's synced bytes |  |
| [retry-sees-old-bytes-with-new-time](retry-sees-old-bytes-with-new-time.md) | A retry saw old bytes with the failed attempt's time |  |
| [salvage-ignores-good-copy](salvage-ignores-good-copy.md) | Salvage asked only the writer's node |  |
| [spilled-files-die-in-a-crash](spilled-files-die-in-a-crash.md) | Files that were nearly all spilled were lost in a crash |  |
| [two-drains-wait-for-ever](two-drains-wait-for-ever.md) | Two drains at once never ended |  |
| [unnamed-open-file-is-not-repaired](unnamed-open-file-is-not-repaired.md) | An open file that had lost its name was never repaired |  |

## Disks

| Bug | What happened | Also seen as |
|---|---|---|
| [disk-from-before-discard-takes-over](disk-from-before-discard-takes-over.md) | A disk from before a discard replaced the next night |  |
| [drain-cannot-end-lost-majority](drain-cannot-end-lost-majority.md) | A dead node could not be drained from a catalog that waited for it |  |
| [quick-creates-pass-the-memory-limit](quick-creates-pass-the-memory-limit.md) **(open)** | 10,000 quick creates take a server past its memory limit |  |
| [refusing-disk-passes-its-memory](refusing-disk-passes-its-memory.md) **(open)** | A server whose disk refused writes passed its memory limit |  |
| [server-short-of-descriptors-passes-its-memory](server-short-of-descriptors-passes-its-memory.md) | A server that was short of descriptors passed its memory limit |  |
| [full-disk-erases-saved-catalog](full-disk-erases-saved-catalog.md) | A failed write erased the catalog's log | `short-of-descriptors-erases-catalog` |
| [hosts-disagree-on-timeout](hosts-disagree-on-timeout.md) | Nodes with different timeouts formed one cluster |  |
| [hung-disk-hangs-down](hung-disk-hangs-down.md) | `weir down` waited in silence for a hung disk |  |
| [hung-disk-hangs-drain](hung-disk-hangs-drain.md) | `weir drain --force` waited in silence for a hung disk |  |
| [hung-disk-hangs-rename-elsewhere](hung-disk-hangs-rename-elsewhere.md) | A hung disk held up a rename on another node |  |
| [hung-log-folder-stops-cluster](hung-log-folder-stops-cluster.md) | A hung log folder stopped every server | `hung-log-folder-stops-saving-at-term`, `stalled-log-disk-stops-saving` |
| [leaders-dead-disk-stops-cluster](leaders-dead-disk-stops-cluster.md) | A dead or hung disk went on counting | `dead-disk-voter-counts-as-healthy`, `hung-leader-disk-stops-cluster`, `hung-disk-outgrows-memory` |
| [lost-majority-serves-old-files](lost-majority-serves-old-files.md) | A group that had lost most of its disks served older files | `wiped-voters-bring-old-bytes-back` |
| [old-disk-votes-and-loses-commits](old-disk-votes-and-loses-commits.md) | A disk from a backup voted, and commits were undone | `old-majority-outvotes-live-node`, `old-disk-undoes-commits` |
| [paused-rename-fails-but-happens](paused-rename-fails-but-happens.md) | A rename between shards gave `EINVAL`, and happened |  |
| [power-cut-undoes-discard](power-cut-undoes-discard.md) | A power cut undid `weir down --discard` |  |
| [refused-link-retires-node-under-lease](refused-link-retires-node-under-lease.md) | `fsync` returned 0 on a file that had failed |  |

## Saving

| Bug | What happened | Also seen as |
|---|---|---|
| [apply-new-target-says-saved](apply-new-target-says-saved.md) | A new `save_to` folder got only later files |  |
| [cut-rename-leaves-links-unsaved](cut-rename-leaves-links-unsaved.md) | A crash in a folder's rename left its links and empty folders unsaved |  |
| [deleted-lost-result-is-hidden](deleted-lost-result-is-hidden.md) | The loss of a deleted, unsaved result was not counted |  |
| [deleted-older-version-lands-last](deleted-older-version-lands-last.md) | A deleted older version was saved over the new one |  |
| [deleted-while-holders-away-is-never-saved](deleted-while-holders-away-is-never-saved.md) | A file deleted while its holders were away was never saved | `rm-drops-unsaved-file-of-absent-holders` |
| [discard-deletes-unsaved-results](discard-deletes-unsaved-results.md) | `down --discard` deleted unsaved results after servers had died |  |
| [discard-drops-late-result](discard-drops-late-result.md) | `down --discard` deleted a result that committed while it ran |  |
| [draft-shows-private-file](draft-shows-private-file.md) | A private file could be read while it was being saved |  |
| [file-over-saved-folder-hangs](file-over-saved-folder-hangs.md) | A file could not replace a saved folder |  |
| [job-end-drops-confirmed-results](job-end-drops-confirmed-results.md) | A Slurm job completed without its results |  |
| [large-saved-folder-mixes-two-versions](large-saved-folder-mixes-two-versions.md) | A new version of a folder joined the old | `retry-mixes-saved-folder` |
| [last-file-of-folder-set-aside](last-file-of-folder-set-aside.md) | A new folder's own files were set aside as an earlier version | `new-folder-is-set-aside-as-old` |
| [missing-target-counts-as-saved](missing-target-counts-as-saved.md) | An unmounted archive was made anew under its mount point |  |
| [one-bad-target-stops-another](one-bad-target-stops-another.md) | A failing or hung target held up the others | `hung-target-stops-all-saving` |
| [paused-leader-unsaves-results](paused-leader-unsaves-results.md) | A paused leader took saved folders away |  |
| [rename-and-back-unsaves](rename-and-back-unsaves.md) | A file that was renamed and renamed back was never saved |  |
| [rename-deletes-archive-of-freed-files](rename-deletes-archive-of-freed-files.md) | Renaming a folder deleted the only copies of its freed files |  |
| [renamed-folder-leaves-old-name](renamed-folder-leaves-old-name.md) | A renamed folder left its old name in the archive |  |
| [renamed-result-is-never-saved](renamed-result-is-never-saved.md) | A result that left its path unsaved was lost, or held up its node | `waiting-rename-stops-other-writers` |
| [replacing-unsaved-folder-deadlocks](replacing-unsaved-folder-deadlocks.md) | Replacing a folder that was still being saved stopped saving |  |
| [rm-during-rename-saves-nothing](rm-during-rename-saves-nothing.md) | Clearing a folder just after its rename saved few of its files |  |
| [rule-on-folder-saves-nothing](rule-on-folder-saves-nothing.md) | A rule that matched a folder saved nothing in it |  |
| [save-follows-saved-link](save-follows-saved-link.md) | The saver followed links out of its folder | `link-named-as-draft-empties-folder` |
| [saved-copy-misses-mode-and-time](saved-copy-misses-mode-and-time.md) | A copy missed a later mode or time |  |
| [saved-folder-mixes-two-versions](saved-folder-mixes-two-versions.md) | A store that was changed in place kept its deleted chunks |  |
| [saving-deletes-saved-mark](saving-deletes-saved-mark.md) | Saving `x` deleted a saved `x.weir-cut-short` |  |
| [second-night-drops-unsaved-folder](second-night-drops-unsaved-folder.md) **(open)** | A second night dropped the first's unsaved files |  |
| [wait-saved-for-unsaved-name](wait-saved-for-unsaved-name.md) | `wait --saved` gave 0 for a file that no rule saves |  |
| [wait-saved-misses-renamed-file](wait-saved-misses-renamed-file.md) | `wait --saved` missed a file that changed shards |  |
| [wait-saved-takes-last-weeks-copy](wait-saved-takes-last-weeks-copy.md) | `wait --saved` took last week's copy for tonight's |  |

## Tasks and steps

| Bug | What happened | Also seen as |
|---|---|---|
| [apply-leaves-waiters-hanging](apply-leaves-waiters-hanging.md) | Waits kept the rules that they began under |  |
| [cancelled-job-saves-half-results](cancelled-job-saves-half-results.md) | A cancelled Slurm job saved half a result |  |
| [circle-through-after-never-ends](circle-through-after-never-ends.md) | A circle through `after` never ended |  |
| [failed-repeat-keeps-success](failed-repeat-keeps-success.md) | A repeat without `--task` was not recognised | `resumed-task-counts-twice` |
| [header-peek-frees-an-input](header-peek-frees-an-input.md) | A buffered look at a header freed a file |  |
| [header-read-frees-whole-file](header-read-frees-whole-file.md) | Read-ahead counted as reading | `skipped-bytes-count-as-read` |
| [idle-repeat-counts-twice](idle-repeat-counts-twice.md) | A second `make` counted as another task |  |
| [killed-run-counts-as-success](killed-run-counts-as-success.md) | A killed `weir run` counted as a success |  |
| [lost-task-destroys-its-retrys-result](lost-task-destroys-its-retrys-result.md) | A lost task overwrote its retry's results |  |
| [other-nights-success-fires-directory](other-nights-success-fires-directory.md) | One night's success fired another night's directory |  |
| [queue-worker-is-shown-no-failed-file](queue-worker-is-shown-no-failed-file.md) | A queue's next worker summed without a failed part |  |
| [remnant-commits-under-a-lock-limit](remnant-commits-under-a-lock-limit.md) | Under `ulimit -x`, a failed task's child committed |  |
| [rename-forgets-expect](rename-forgets-expect.md) | A rename dropped `weir expect` |  |
| [repeat-counts-twice-after-apply](repeat-counts-twice-after-apply.md) | A success beyond `tasks` left no mark |  |
| [rerun-empties-fired-directory](rerun-empties-fired-directory.md) | A retry emptied a fired directory |  |
| [rerun-outside-job-script-counts-twice](rerun-outside-job-script-counts-twice.md) | A job script's rank was taken for a task's |  |
| [retries-forgets-failed-task](retries-forgets-failed-task.md) | Another task passed for a retry, and the failure was forgotten | `second-array-passes-for-a-retry` |
| [retries-script-drops-input](retries-script-drops-input.md) | A line from `weir retries` did other work than its task | `retry-line-loses-slurm-rank`, `retry-runs-outside-its-mount`, `retries-fail-after-drain` |
| [retry-gets-eio-for-good](retry-gets-eio-for-good.md) | A retry got `EIO` for good from a file that it shared |  |
| [run-exits-0-with-file-still-open](run-exits-0-with-file-still-open.md) | `weir run` exited 0 with a file still open | `run-exits-0-before-delayed-release` |
| [sleeping-thread-gets-false-deadlock](sleeping-thread-gets-false-deadlock.md) | A thread on a timer was taken to be stuck |  |
| [srun-in-a-script-leaves-its-step](srun-in-a-script-leaves-its-step.md) | `srun` in a task's script left the step |  |
| [stale-view-frees-new-file](stale-view-frees-new-file.md) | A stale view freed new files and fired empty directories | `stale-view-fires-directory` |
| [succeeded-task-loses-its-file](succeeded-task-loses-its-file.md) | A success outlived its output | `input-freed-before-output-commits` |
| [task-from-before-reset-fails-new-night](task-from-before-reset-fails-new-night.md) | Last night's straggler failed tonight's step | `last-nights-task-fails-tonights-step` |
| [older-attempt-overwrites-its-repeat](older-attempt-overwrites-its-repeat.md) | An older attempt overwrote its repeat's result |  |
| [temporary-name-fires-a-directory](temporary-name-fires-a-directory.md) | A temporary name fired a directory |  |
| [until-frees-for-last-nights-output](until-frees-for-last-nights-output.md) | Last night's output freed tonight's input |  |
| [wait-ends-during-retry](wait-ends-during-retry.md) | `weir wait` passed a half-written folder | `half-written-folder-passes-wait` |
| [wait-for-retries-gives-up-early](wait-for-retries-gives-up-early.md) | `--wait-for-retries` gave up between two retries |  |
| [wait-passes-folder-being-written](wait-passes-folder-being-written.md) | A folder that was being filled counted as whole |  |
| [wait-passes-symlink](wait-passes-symlink.md) | A link counted as committed |  |
| [wait-returns-for-a-half-filled-folder](wait-returns-for-a-half-filled-folder.md) | A folder that two tasks fill passed for whole after the first |  |

## Handles

| Bug | What happened | Also seen as |
|---|---|---|
| [append-flag-missed-by-library](append-flag-missed-by-library.md) | The library missed `O_APPEND` |  |
| [copy-of-own-file-gets-zeros](copy-of-own-file-gets-zeros.md) **(open)** | `sendfile` beside a write gives zeros |  |
| [directory-flock-has-two-holders](directory-flock-has-two-holders.md) **(open)** | Without the library, a directory's lock has a holder on each node |  |
| [directory-flock-held-twice](directory-flock-held-twice.md) | A streamed directory's lock had two holders on one node |  |
| [exit-beside-writing-thread-leaves-zeros](exit-beside-writing-thread-leaves-zeros.md) **(open)** | The library left zeros when a writing thread was ended |  |
| [failed-file-looks-empty-and-is-replaced](failed-file-looks-empty-and-is-replaced.md) | A failed file looked empty, and a write at its start replaced it | `patch-of-failed-file-drops-the-rest` |
| [fallocate-cuts-file](fallocate-cuts-file.md) | `fallocate` cut a file |  |
| [fresh-open-gets-old-generation](fresh-open-gets-old-generation.md) | A fresh `open` read the old generation |  |
| [hard-links-diverge](hard-links-diverge.md) | Two names of a growing file diverged |  |
| [hidden-noappend-appends](hidden-noappend-appends.md) | A hidden program's `RWF_NOAPPEND` was appended |  |
| [killed-mapping-writer-commits](killed-mapping-writer-commits.md) **(open)** | A forked worker's death did not fail the file that it had mapped | `mapping-worker-exits-1-and-half-commits` |
| [large-appends-interleave](large-appends-interleave.md) | Large appends were shuffled together |  |
| [lock-with-dirty-page-deadlocks](lock-with-dirty-page-deadlocks.md) | A lock with a changed page deadlocked |  |
| [locked-file-tells-a-size-so-far](locked-file-tells-a-size-so-far.md) | One `fcntl` lock showed a file's size so far to every task on its node |  |
| [mapped-slice-of-other-task-lost](mapped-slice-of-other-task-lost.md) | A mapping's writer was not counted |  |
| [mapped-writer-commits-unwritten-bytes](mapped-writer-commits-unwritten-bytes.md) | Written-back pages met a `bytes` rule |  |
| [mapping-misses-its-own-write](mapping-misses-its-own-write.md) | A mapping did not show what was written under another node id | `lmdb-loses-keys-across-nodes`, `sqlite-reader-stays-old`, `mapping-stays-old-under-lock` |
| [old-pages-read-under-lock](old-pages-read-under-lock.md) | A handle read old pages under a lock, or got `ESTALE` for no need | `first-shared-lock-reader-gets-estale`, `reopen-through-dev-fd-fails` |
| [pwrite-beside-mapping-lost](pwrite-beside-mapping-lost.md) | A page was written back over a `pwrite` |  |
| [reader-gets-next-writers-half](reader-gets-next-writers-half.md) | A reader with no lock followed the next writer |  |
| [run-gives-0-for-update-that-is-then-lost](run-gives-0-for-update-that-is-then-lost.md) | The next lock holder's death took back a finished update | `next-lock-holders-death-fails-finished-update` |
| [sendfile-copies-old-size](sendfile-copies-old-size.md) | A node id kept an old size | `position-wrong-after-append` |
| [sendfile-stops-short-of-racing-appends](sendfile-stops-short-of-racing-appends.md) | `sendfile` stopped short after two appends had raced |  |
| [stat-beside-a-write-uncovers-zeros](stat-beside-a-write-uncovers-zeros.md) | A `stat` beside a write uncovered zeros |  |
| [shell-reads-old-value-under-flock](shell-reads-old-value-under-flock.md) | A lock left a view as it was | `fresh-lock-file-shows-old-data` |
| [size-zero-under-lock-loses-update](size-zero-under-lock-loses-update.md) | A lock's holder was told a size that trailed |  |
| [unlinked-file-emptied-by-write](unlinked-file-emptied-by-write.md) | A write to an unlinked file emptied it |  |

## Short cuts and guesses

| Bug | What happened | Also seen as |
|---|---|---|
| [announced-create-hides-an-input](announced-create-hides-an-input.md) | An announced create had its thread told that an input was missing |  |
| [step-stays-on-the-page-cache](step-stays-on-the-page-cache.md) | A step that had made small reads stayed slow |  |
| [append-after-raced-rename-lost](append-after-raced-rename-lost.md) | A live file was taken for deleted |  |
| [crowd-finds-a-removed-directory](crowd-finds-a-removed-directory.md) | A task in a crowd went by another's round trip |  |
| [direct-read-of-input-is-refused](direct-read-of-input-is-refused.md) | An `O_DIRECT` read was refused as read-ahead |  |
| [error-outside-run-fails-nothing-later](error-outside-run-fails-nothing-later.md) | A process outside `weir run` committed after an error |  |
| [fionread-tells-a-false-size](fionread-tells-a-false-size.md) **(open)** | `FIONREAD` told a false size |  |
| [forgotten-freed-name-looks-absent](forgotten-freed-name-looks-absent.md) | A forgotten name looked absent |  |
| [fortran-appends-at-stand-in-size](fortran-appends-at-stand-in-size.md) | gfortran used the stand-in size | `fortran-tells-stand-in-size` |
| [growing-file-looks-empty-and-is-deleted](growing-file-looks-empty-and-is-deleted.md) | A growing file looked empty |  |
| [large-read-hides-a-failure](large-read-hides-a-failure.md) | A large read gave a short count for a failed file |  |
| [listing-misses-inputs-still-to-come](listing-misses-inputs-still-to-come.md) | A listing gave a part of the inputs | `mv-of-unfinished-folder-loses-files` |
| [optional-part-is-denied-early](optional-part-is-denied-early.md) | An optional part came after a reader was told that it was missing |  |
| [python-exception-commits-half](python-exception-commits-half.md) | A Python exception committed half a file |  |
| [renamed-folder-keeps-its-old-rule](renamed-folder-keeps-its-old-rule.md) | Files that moved with their folder kept their old rule |  |
| [repeated-name-gives-enotdir](repeated-name-gives-enotdir.md) | A missing folder was taken for the file of the same name |  |
| [size-so-far-cuts-an-archive](size-so-far-cuts-an-archive.md) | An archive was cut at the size so far |  |
| [slow-follower-fails-at-a-rotation](slow-follower-fails-at-a-rotation.md) | A slow follower failed at a later rotation |  |
| [stale-read-fails-no-task](stale-read-fails-no-task.md) | Some of weir's errors failed no task | `busy-stat-loses-update`, `stat-under-a-lock-denies-a-file`, `refused-write-after-bytes-rule-fails-nothing` |
| [two-nodes-write-one-file](two-nodes-write-one-file.md) | Writers went ahead of the log | `late-create-replaces-a-protected-file`, `writer-follows-stale-folder`, `mkdir-claim-is-won-twice`, `listing-misses-own-files` |
| [waiting-listing-ends-empty](waiting-listing-ends-empty.md) | A reader's folder was removed or moved under it | `listing-waits-on-a-folder-moved-aside` |
| [large-buffer-holds-old-bytes](large-buffer-holds-old-bytes.md) | A large buffer or a sealed copy holds old bytes |  |
| [large-buffer-leaves-bytes-behind](large-buffer-leaves-bytes-behind.md) | A large buffer leaves bytes behind |  |

## Hangs and memory

| Bug | What happened | Also seen as |
|---|---|---|
| [close-waits-for-a-line-of-files](close-waits-for-a-line-of-files.md) | A `close` waited for seconds behind its writer's earlier files |  |
| [crowd-of-renames-waits](crowd-of-renames-waits.md) | Each rename of a folder slept for 30 ms |  |
| [deep-rm-aborts-server](deep-rm-aborts-server.md) | Deep trees overflowed a server's stack | `retry-in-deep-folder-kills-server` |
| [earlier-signal-hides-sigint](earlier-signal-hides-sigint.md) **(open)** | An earlier signal hid one that should have ended a wait |  |
| [edits-on-full-disk-hang-reads](edits-on-full-disk-hang-reads.md) | Edits in place used up the memory that is kept for reads |  |
| [full-cluster-never-drains](full-cluster-never-drains.md) | A task that wrote more than fits waited for ever |  |
| [open-files-outgrow-memory](open-files-outgrow-memory.md) | The documented number of open files did not fit |  |
| [waiting-commits-outgrow-the-cap](waiting-commits-outgrow-the-cap.md) | Ten thousand waiting commits took a server past its cap |  |
| [prefetch-of-growing-file-stops-mount](prefetch-of-growing-file-stops-mount.md) | Read-ahead waited for writers | `page-fault-waits-for-read-ahead` |
| [removed-folders-leak](removed-folders-leak.md) | Each folder that a task made and removed leaked 850 bytes |  |
| [repairs-fill-one-node](repairs-fill-one-node.md) | Repair filled one node, whose writers then stalled for good |  |
| [rewrites-deadlock-the-spill](rewrites-deadlock-the-spill.md) | Many rewrites at once deadlocked a spilling node, and kept their buffers | `rewrites-keep-scratch-buffers` |
| [shared-log-deadlocks-full-cluster](shared-log-deadlocks-full-cluster.md) | A stalled append to a shared log stopped the step that makes room |  |
| [slow-imager-fills-cluster-for-ever](slow-imager-fills-cluster-for-ever.md) | Later scans took the room that the oldest needed | `late-calibrator-fills-cluster-for-ever` |
| [slowed-node-queues-mkdirs](slowed-node-queues-mkdirs.md) **(open)** | Calls that queued in one folder took long to drain |  |
| [small-files-take-later-steps-room](small-files-take-later-steps-room.md) | Small files grew into the next step's room |  |
| [sparse-append-cannot-be-killed](sparse-append-cannot-be-killed.md) | An append to a huge sparse file read every zero | `append-to-sparse-file-never-ends` |
| [stalled-link-locks-its-folder](stalled-link-locks-its-folder.md) | A stalled `ln` kept its folder locked |  |
| [strided-writes-outgrow-memory](strided-writes-outgrow-memory.md) | Scattered small writes outgrew memory, and hung reads | `scattered-file-hangs-disk-reads` |
| [waiting-calls-outgrow-memory](waiting-calls-outgrow-memory.md) | Each waiting call took 80 KB |  |

## Commands and other users

| Bug | What happened | Also seen as |
|---|---|---|
| [discard-brings-back-other-rules](discard-brings-back-other-rules.md) | A discard changed the rules |  |
| [discard-fails-on-a-shared-disk](discard-fails-on-a-shared-disk.md) | `down --discard` gave "Directory not empty" on a shared disk |  |
| [discard-wipes-other-cluster](discard-wipes-other-cluster.md) | `down --discard` wiped another cluster |  |
| [file-size-limit-kills-servers](file-size-limit-kills-servers.md) | A result above `ulimit -f` killed its holders |  |
| [idle-callers-keep-nodes-out](idle-callers-keep-nodes-out.md) **(open)** | Idle callers kept nodes and commands out |  |
| [idle-metrics-callers-abort-servers](idle-metrics-callers-abort-servers.md) | Callers for metrics cost without bound | `idle-metrics-callers-stop-tasks`, `metrics-request-outgrows-memory` |
| [lazily-unmounted-folder-takes-writes](lazily-unmounted-folder-takes-writes.md) **(open)** | A detached mount became a local folder |  |
| [library-path-outlives-its-folder](library-path-outlives-its-folder.md) | Another user's library was preloaded |  |
| [lingering-does-not-keep-servers](lingering-does-not-keep-servers.md) | Lingering did not keep servers past their login |  |
| [logs-are-open-in-own-folder](logs-are-open-in-own-folder.md) | Other users could read logs |  |
| [long-line-aborts-check](long-line-aborts-check.md) | A long line aborted `weir check` |  |
| [misspelt-step-is-silent](misspelt-step-is-silent.md) | A mistyped step got none of its rules, and no word |  |
| [mount-with-slash-never-restarts](mount-with-slash-never-restarts.md) | `--mount DIR/` could not start again |  |
| [moved-folder-loses-files](moved-folder-loses-files.md) | Renaming the project's folder lost every file |  |
| [refused-store-is-wiped](refused-store-is-wiped.md) | `weir up` replaced a secret, and wiped the store that it then refused | `up-overwrites-own-secret` |
| [restarting-mount-is-a-bare-folder](restarting-mount-is-a-bare-folder.md) | Without namespaces, a restarting mount was a bare folder |  |
| [rm-dots-after-link-removes-other-folder](rm-dots-after-link-removes-other-folder.md) | `link/..` was dropped as text |  |
| [rm-removes-another-folder](rm-removes-another-folder.md) | `weir rm` removed a folder of the same name elsewhere |  |
| [salvage-writes-through-link](salvage-writes-through-link.md) | `weir salvage --force` wrote outside its destination |  |
| [slips-pass-check](slips-pass-check.md) | Everyday slips passed `weir check` |  |
| [slurm-term-warning-discards-files](slurm-term-warning-discards-files.md) | SIGTERM was taken for a job's end | `preemption-grace-discards-files` |
| [snakemake-rerun-waits-for-ever](snakemake-rerun-waits-for-ever.md) | The Snakemake example waited for ever after a failure |  |
| [stopped-drain-leaves-node-unmounted](stopped-drain-leaves-node-unmounted.md) | An interrupted drain gave false advice |  |
| [stopped-job-loses-its-folder](stopped-job-loses-its-folder.md) | A second job took a stopped job's folder |  |
| [strangers-mount-stops-up-and-down](strangers-mount-stops-up-and-down.md) | A mount whose name is not UTF-8 stopped `up` and `down` |  |
| [tmp-cleaning-deletes-saved-files](tmp-cleaning-deletes-saved-files.md) **(open)** | The cleaning of `/var/tmp` deleted saved files |  |
| [translated-rules-are-refused](translated-rules-are-refused.md) | weir refused its own translation of CAPIO-CL |  |
| [up-during-drain-leaves-ghost](up-during-drain-leaves-ghost.md) | `weir up` during a drain left a member that no command could name |  |
| [up-fails-in-heterogeneous-job](up-fails-in-heterogeneous-job.md) | One `srun` named hosts that Slurm would not give it | `lost-host-stops-restart-of-another` |
| [up-uses-another-users-folder](up-uses-another-users-folder.md) | Another user's folders were trusted | `commands-trust-another-users-scratch` |
| [warning-signal-kills-task](warning-signal-kills-task.md) | A scheduler's warning killed `weir run` |  |

## Found while fixing those

| Bug | What happened | Also seen as |
|---|---|---|
| [a-pin-leaves-a-file-open](a-pin-leaves-a-file-open.md) | A holder kept a file open for a reader that had gone |  |
| [accept-overwrites-only-whole-copy](accept-overwrites-only-whole-copy.md) | What `weir accept` kept overwrote a whole copy, and lost its note in a rename |  |
| [accepted-edit-keeps-deleted-chunks-saved](accepted-edit-keeps-deleted-chunks-saved.md) | What an accepted edit had deleted stayed in the saved store |  |
| [accepted-folder-mixes-two-versions](accepted-folder-mixes-two-versions.md) | An accepted product was saved mixed with last night's |  |
| [add-from-a-second-host-hangs-the-first-added](add-from-a-second-host-hangs-the-first-added.md) | A second node with one number hung the first |  |
| [after-commits-though-its-flag-is-gone](after-commits-though-its-flag-is-gone.md) | A file under `after` committed though its flag had gone |  |
| [append-from-another-node-during-a-link-changes-one-name](append-from-another-node-during-a-link-changes-one-name.md) | An append from another node during `ln` changes only one name |  |
| [applied-directory-rule-fires-on-last-nights-success](applied-directory-rule-fires-on-last-nights-success.md) | A rule that was applied tonight fired a directory on last night's success |  |
| [applied-keep-frees-for-last-nights-output](applied-keep-frees-for-last-nights-output.md) | A rule that was applied late freed tonight's input for last night's output |  |
| [apply-and-back-mixes-two-versions](apply-and-back-mixes-two-versions.md) | Going back to a target mixed two versions of a folder |  |
| [astropy-reads-a-whole-image-and-it-is-never-freed](astropy-reads-a-whole-image-and-it-is-never-freed.md) | An image that was read through a mapping was never freed |  |
| [async-with-commits-half](async-with-commits-half.md) | An exception in `async with` committed half a file |  |
| [away-host-brings-back-old-rules](away-host-brings-back-old-rules.md) | A host that had missed new rules brought the old ones back |  |
| [backup-with-its-bookmarks-undoes-commits](backup-with-its-bookmarks-undoes-commits.md) **(open)** | A backup that its bookmarks do not give away can undo commits |  |
| [busy-holders-update-dies-with-the-next](busy-holders-update-dies-with-the-next.md) | A lock holder's closed update was lost with the next holder |  |
| [busy-mapping-refused-beside-own-change](busy-mapping-refused-beside-own-change.md) | A busy mapping was refused beside its own task's change |  |
| [busy-server-passes-its-cap](busy-server-passes-its-cap.md) | A busy server passed its cap |  |
| [caught-exception-fails-a-workers-file](caught-exception-fails-a-workers-file.md) **(open)** | A caught exception failed a worker's file |  |
| [checker-misjudges-a-restore](checker-misjudges-a-restore.md) | The simulator's checker took a restore for a view that went back |  |
| [checkpoint-saved-in-an-except-block-fails](checkpoint-saved-in-an-except-block-fails.md) | A file that was saved in an `except` block failed |  |
| [circle-of-after-rules-aborts-server](circle-of-after-rules-aborts-server.md) | A directory that fired after itself aborted a server |  |
| [clean-retry-cannot-append-its-output](clean-retry-cannot-append-its-output.md) **(open)** | A clean retry cannot append its standard output to a file that its attempt failed |  |
| [clean-retry-deletes-the-last-copy](clean-retry-deletes-the-last-copy.md) | A clean retry deleted all that was left of an older file |  |
| [clean-retry-ends-a-listing-short](clean-retry-ends-a-listing-short.md) | A clean retry let a listing end without its failed member |  |
| [clean-retry-meets-its-pipe](clean-retry-meets-its-pipe.md) | A clean retry found its earlier attempt's FIFO |  |
| [cleaning-repeats-old-discard](cleaning-repeats-old-discard.md) | The cleaning of `/var/tmp` repeated an old discard |  |
| [closed-handle-refuses-an-update](closed-handle-refuses-an-update.md) | A handle that had been closed got its task's write refused |  |
| [cluster-does-not-start-on-a-shared-disk](cluster-does-not-start-on-a-shared-disk.md) | A cluster whose folder was on NFS did not start |  |
| [command-fails-when-its-node-is-lost](command-fails-when-its-node-is-lost.md) | A command failed when the node that it had chosen was lost |  |
| [copied-folder-brings-an-old-discard](copied-folder-brings-an-old-discard.md) | A copy of the folder brought an old discard, and wiped a later night |  |
| [copy-misses-a-mapped-change](copy-misses-a-mapped-change.md) | A copy missed what its task had just changed in a mapping |  |
| [crashed-accept-leaves-a-failed-draft](crashed-accept-leaves-a-failed-draft.md) | A node's death in `weir accept` left a failed draft |  |
| [cut-short-copy-loses-its-note](cut-short-copy-loses-its-note.md) | A cut-short file's note was set aside with last night's version |  |
| [daemon-overwrites-a-repeat](daemon-overwrites-a-repeat.md) | A daemon of a run that had succeeded overwrote its repeat's result |  |
| [dangling-link-fires-a-directory](dangling-link-fires-a-directory.md) | A link to nothing met an `after` rule |  |
| [dead-first-host-blocks-the-next-night](dead-first-host-blocks-the-next-night.md) | A dead founder blocked the next night |  |
| [deleted-folder-lands-on-deleted-file](deleted-folder-lands-on-deleted-file.md) | A deleted folder took the place of the deleted file that followed it |  |
| [deleted-folder-lands-on-its-successor](deleted-folder-lands-on-its-successor.md) | A deleted folder pushed aside the file or link that had replaced it |  |
| [directory-never-fires-after-a-link](directory-never-fires-after-a-link.md) | A directory never fired after a link, or after a folder with no rule |  |
| [discard-brings-back-old-rules-on-other-hosts](discard-brings-back-old-rules-on-other-hosts.md) | A discard brought back the old rules |  |
| [discard-of-the-old-copy-wipes-the-moved-cluster](discard-of-the-old-copy-wipes-the-moved-cluster.md) | A discard of an old copy of the folder wiped the cluster that had moved |  |
| [discard-over-ssh-deletes-unsaved-results](discard-over-ssh-deletes-unsaved-results.md) | Over ssh, `down --discard` deleted unsaved results |  |
| [disk-from-an-undone-history-takes-over](disk-from-an-undone-history-takes-over.md) **(open)** | After a restore of all disks, one from the undone time took over |  |
| [disk-mounted-late-is-not-missed](disk-mounted-late-is-not-missed.md) | A disk that was mounted after the saver's first look was not missed when it went |  |
| [drain-then-discard-leaves-no-founder](drain-then-discard-leaves-no-founder.md) | After a drain and a discard, no node founded the catalog |  |
| [drain-wipes-version-kept-behind-a-rewrite](drain-wipes-version-kept-behind-a-rewrite.md) | A drain wiped the version that was kept behind a failed rewrite |  |
| [dropped-file-waits-while-its-writer-polls](dropped-file-waits-while-its-writer-polls.md) | A dropped file waited while its writer polled |  |
| [early-power-cut-leaves-a-shard-waiting](early-power-cut-leaves-a-shard-waiting.md) **(open)** | A power cut just after the founding leaves a shard waiting |  |
| [failed-file-looks-empty-through-a-handle](failed-file-looks-empty-through-a-handle.md) | A failed file looked empty through an open handle |  |
| [failed-folder-stays-failed](failed-folder-stays-failed.md) | A failed task's folder could never be used again |  |
| [failed-rename-removes-the-empty-target](failed-rename-removes-the-empty-target.md) | A rename that failed removed the empty folder that it was to replace |  |
| [failed-task-breaks-the-lock-file-that-it-made](failed-task-breaks-the-lock-file-that-it-made.md) | A task's failure breaks the empty lock file that it made |  |
| [failed-task-saves-its-input-as-the-result](failed-task-saves-its-input-as-the-result.md) | A failed task saved its input as its result |  |
| [failed-tasks-redirected-output-commits-half](failed-tasks-redirected-output-commits-half.md) | A failed task's redirected output was committed, half written |  |
| [fast-writer-is-blamed-for-its-ring](fast-writer-is-blamed-for-its-ring.md) | A fast writer's file failed, for memory that it had not overwritten |  |
| [fenced-saver-sets-good-copies-aside](fenced-saver-sets-good-copies-aside.md) | A saver that was being fenced out moved good copies aside |  |
| [file-vanishes-for-a-task-that-ran-beside](file-vanishes-for-a-task-that-ran-beside.md) | A failed file vanished for a task that had run beside its writer |  |
| [first-lock-of-two-readers-gets-estale](first-lock-of-two-readers-gets-estale.md) | Two tasks that opened a file before its first lock got `ESTALE` |  |
| [failed-proc-read-clears-a-lost-locks-child](failed-proc-read-clears-a-lost-locks-child.md) | A failed read of `/proc` cleared a lost lock's child |  |
| [failed-file-keeps-two-names-after-an-accepted-loss](failed-file-keeps-two-names-after-an-accepted-loss.md) **(open)** | After an accepted loss, a file that failed before and after a rename has both names |  |
| [folder-is-not-known-for-one-product](folder-is-not-known-for-one-product.md) | A folder that is one product is taken for a night's separate results |  |
| [accept-misses-what-an-earlier-attempt-deleted](accept-misses-what-an-earlier-attempt-deleted.md) | After `weir accept`, a store's copy kept what an earlier attempt had deleted |  |
| [folder-moved-from-another-node-loses-its-links](folder-moved-from-another-node-loses-its-links.md) | Links and empty folders were not saved if another node moved their folder |  |
| [folder-reader-and-peer-wait-for-each-other](folder-reader-and-peer-wait-for-each-other.md) | A folder's reader and a task of its writer wait for each other |  |
| [folder-reader-waits-for-its-own-reader](folder-reader-waits-for-its-own-reader.md) | A folder's reader waited for a task that was waiting for it |  |
| [folder-rename-commits-a-short-bytes-file](folder-rename-commits-a-short-bytes-file.md) | A growing file that moved with its folder into a `bytes` rule committed at any size |  |
| [folder-rename-commits-another-folders-file](folder-rename-commits-another-folders-file.md) | A folder's rename gave its rule to a file of the folder that had its path before |  |
| [folders-time-is-when-a-node-first-looked](folders-time-is-when-a-node-first-looked.md) | A folder's time was when a node first looked at it |  |
| [follower-keeps-a-draft-whose-folder-was-moved-aside](follower-keeps-a-draft-whose-folder-was-moved-aside.md) | A follower kept a draft whose folder had been moved aside |  |
| [forced-drains-vouch-for-an-old-log](forced-drains-vouch-for-an-old-log.md) | Forced drains let an old log go on without `--accept-loss` |  |
| [forgotten-rename-deletes-the-bytes](forgotten-rename-deletes-the-bytes.md) | A shard that had forgotten a rename had the file's bytes deleted |  |
| [forgotten-stopover-deletes-the-bytes](forgotten-stopover-deletes-the-bytes.md) | A shard that forgot a file that had passed through it had the bytes deleted |  |
| [forkserver-pools-exception-commits-half](forkserver-pools-exception-commits-half.md) | An exception in a fork server's worker committed half a file |  |
| [freed-file-misses-third-target](freed-file-misses-third-target.md) | A freed file that was renamed twice never reached the third `save_to` folder |  |
| [fullest-remains-are-matched-within-one-rack](fullest-remains-are-matched-within-one-rack.md) | A failed file's synced bytes were all in one rack |  |
| [gathered-copy-meets-a-reused-node-id](gathered-copy-meets-a-reused-node-id.md) | A gathered copy could have filled a later generation's pages |  |
| [git-add-waits-for-a-file-that-it-was-not-given](git-add-waits-for-a-file-that-it-was-not-given.md) | `git add` waited for a file that it was not given |  |
| [git-and-busybox-pack-the-size-so-far](git-and-busybox-pack-the-size-so-far.md) | `git add` and `busybox tar` packed a part of a growing file |  |
| [glob-of-a-scan-that-has-not-begun-is-empty](glob-of-a-scan-that-has-not-begun-is-empty.md) | A glob of a scan that had not begun was empty |  |
| [good-hdf5-file-is-held-for-another-files-exception](good-hdf5-file-is-held-for-another-files-exception.md) | A good HDF5 file was held for another file's exception |  |
| [growing-files-synced-bytes-are-not-counted](growing-files-synced-bytes-are-not-counted.md) | A growing file's synced bytes were on one node, and nothing said so |  |
| [h5py-and-fortran-cannot-write-a-freed-name-again](h5py-and-fortran-cannot-write-a-freed-name-again.md) | h5py and gfortran could not write a freed name again |  |
| [header-after-lstat-gets-an-error](header-after-lstat-gets-an-error.md) | Reading a header after `lstat` gets an error |  |
| [holders-chase-a-ring-of-forwards](holders-chase-a-ring-of-forwards.md) | Holders chased a file round a ring of forwards |  |
| [import-zarr-waits-for-the-writers-task](import-zarr-waits-for-the-writers-task.md) | `import zarr` waited for the writer's task |  |
| [incremental-tar-misses-a-renamed-file](incremental-tar-misses-a-renamed-file.md) | `tar -g` misses a file that was renamed into place |  |
| [incremental-tar-that-follows-links-fails](incremental-tar-that-follows-links-fails.md) | `tar -h -g` fails on a folder that is still being filled |  |
| [inotify-misses-folders-made-in-a-crowd](inotify-misses-folders-made-in-a-crowd.md) | inotify misses folders that are made in a long queue |  |
| [input-on-a-tasks-standard-input-is-never-freed](input-on-a-tasks-standard-input-is-never-freed.md) | An input on a task's standard input was never freed |  |
| [kept-appends-move-to-another-offset](kept-appends-move-to-another-offset.md) | A successful task's appends moved for a retry |  |
| [last-nights-success-fires-tonights-directory](last-nights-success-fires-tonights-directory.md) | Last night's success fired a directory that was in use tonight |  |
| [late-discard-wipes-the-next-night](late-discard-wipes-the-next-night.md) | A late discard wiped the next night |  |
| [late-follower-fails-for-a-folder-rotated-after-the-commit](late-follower-fails-for-a-folder-rotated-after-the-commit.md) | A late follower fails for a folder that was rotated after the commit |  |
| [late-joiners-retry-drops-an-update](late-joiners-retry-drops-an-update.md) | A late joiner's retry dropped a finished task's bytes |  |
| [late-name-slips-past-a-seal](late-name-slips-past-a-seal.md) | A late name slipped past a seal |  |
| [late-withdrawal-removes-later-copy](late-withdrawal-removes-later-copy.md) | A withdrawal took away the copy of a later file |  |
| [lesser-remains-count-as-a-second-copy](lesser-remains-count-as-a-second-copy.md) | A holder with less of a failed file counted as its second copy |  |
| [libarchive-packs-the-size-so-far](libarchive-packs-the-size-so-far.md) | libarchive packed the size so far |  |
| [library-dates-a-file-late](library-dates-a-file-late.md) | With the library, a file's time was up to 40 ms after its last write |  |
| [listing-does-not-pass-a-writer-that-awaits-its-output](listing-does-not-pass-a-writer-that-awaits-its-output.md) | A listing did not go on past a writer that waited for its output |  |
| [listing-does-not-wait-for-a-choice-of-names](listing-does-not-wait-for-a-choice-of-names.md) | A listing did not wait for inputs that the rules spell out |  |
| [listing-fails-for-another-scans-task](listing-fails-for-another-scans-task.md) | A listing fails with another scan's task |  |
| [listing-fails-if-its-writer-looks-for-a-stop-flag](listing-fails-if-its-writer-looks-for-a-stop-flag.md) | A reader fails if its writer idles and looks for a stop flag |  |
| [listing-misses-a-spelled-out-folder](listing-misses-a-spelled-out-folder.md) | A listing misses a folder that a rule spells out |  |
| [count-ends-a-listing-of-other-files](count-ends-a-listing-of-other-files.md) | A count ended a listing of files that it does not count |  |
| [listing-passes-a-task-of-a-finished-step](listing-passes-a-task-of-a-finished-step.md) | A listing passed over a running task of a step that had succeeded |  |
| [accepted-count-fails-closed-files](accepted-count-fails-closed-files.md) | `weir check` accepted a count under which closed files did not commit |  |
| [checker-went-by-an-outputs-start](checker-went-by-an-outputs-start.md) | The checker took a rightly freed input for a loss |  |
| [listing-misses-a-writer-that-died](listing-misses-a-writer-that-died.md) | A listing passed over a writer that had died |  |
| [listing-skips-writers-that-the-rule-does-not-name](listing-skips-writers-that-the-rule-does-not-name.md) | A listing did not wait under a rule with no writer |  |
| [listing-waits-for-a-writer-that-polls-unseen](listing-waits-for-a-writer-that-polls-unseen.md) | A listing waits for a writer that polls in a way that is not seen |  |
| [listing-waits-for-its-launcher](listing-waits-for-its-launcher.md) | A listing waited for the writer that had started it |  |
| [listing-waits-for-stalled-writer](listing-waits-for-stalled-writer.md) | A listing waited for a writer that only its reader could give room |  |
| [local-git-clone-fails](local-git-clone-fails.md) **(open)** | `git clone` from one folder of the mount to another fails |  |
| [lock-holder-misses-its-own-write](lock-holder-misses-its-own-write.md) | A lock's holder did not read its own write |  |
| [lock-is-granted-to-a-node-that-was-lost-meanwhile](lock-is-granted-to-a-node-that-was-lost-meanwhile.md) | A lock was granted after its node had been lost |  |
| [lock-is-never-taken-under-a-quick-timer](lock-is-never-taken-under-a-quick-timer.md) | A free lock was never taken under a quick timer |  |
| [lock-shows-half-of-an-unlocked-rewrite](lock-shows-half-of-an-unlocked-rewrite.md) | A lock showed half of a rewrite that was made under none |  |
| [look-for-a-numbered-name-beside-scans-hangs](look-for-a-numbered-name-beside-scans-hangs.md) | A look at a numbered name beside the scans waits |  |
| [input-freed-before-its-printed-output-is-safe](input-freed-before-its-printed-output-is-safe.md) | An input was freed although what its task had printed was not safe |  |
| [loop-into-one-file-frees-inputs-before-its-output](loop-into-one-file-frees-inputs-before-its-output.md) | A loop of tasks with one output freed its inputs too soon |  |
| [lost-rename-leaves-two-names](lost-rename-leaves-two-names.md) | A rename that half of the catalog had lost left two names |  |
| [lost-task-takes-its-retrys-success](lost-task-takes-its-retrys-success.md) | `weir run` gave 0 for a lost task, whose files had failed |  |
| [many-failures-slow-every-start](many-failures-slow-every-start.md) | Thousands of failed tasks stalled the catalog |  |
| [many-steps-stop-the-cluster](many-steps-stop-the-cluster.md) | Rules with a few hundred steps stopped the cluster |  |
| [mark-comes-after-appended-bytes](mark-comes-after-appended-bytes.md) | A stream had a marked task's bytes, and no mark |  |
| [mark-does-not-pass-between-mounts](mark-does-not-pass-between-mounts.md) | A mark did not pass between two mounts that one task used |  |
| [mark-does-not-pass-through-names](mark-does-not-pass-through-names.md) | A mark did not pass through names that one task made for another |  |
| [mark-misses-a-handed-descriptor](mark-misses-a-handed-descriptor.md) | An incomplete input marked nothing if it came by a descriptor |  |
| [mark-trails-a-chain-of-streams](mark-trails-a-chain-of-streams.md) | A mark could trail the bytes in a chain of streams |  |
| [missing-disks-are-erased-on-return](missing-disks-are-erased-on-return.md) | Disks that were missing at a start were erased when they came back |  |
| [mkdir-lock-reads-an-old-value](mkdir-lock-reads-an-old-value.md) | Under a `mkdir` or `O_EXCL` lock, a task read an old value |  |
| [exclusive-create-trusts-a-trailing-view](exclusive-create-trusts-a-trailing-view.md) | Under an `O_EXCL` lock, a task still read an old value |  |
| [io-uring-guard-turned-off-by-another-program](io-uring-guard-turned-off-by-another-program.md) | One program turned off the guard of io_uring for all others |  |
| [mkdir-of-a-bad-address-crashes](mkdir-of-a-bad-address-crashes.md) | `mkdir` of a bad address crashed its program |  |
| [moved-and-changed-file-counts-no-links](moved-and-changed-file-counts-no-links.md) | A file that another node has moved and changed counts no links |  |
| [moved-folder-counts-as-fired-under-its-new-rule](moved-folder-counts-as-fired-under-its-new-rule.md) | A renamed folder passed for fired under its new rule |  |
| [moved-folder-is-freed-by-last-nights-output](moved-folder-is-freed-by-last-nights-output.md) | Inputs that came with their folder were freed for last night's outputs |  |
| [moved-folder-loses-cut-short-marks](moved-folder-loses-cut-short-marks.md) | A file that was cut short passed for whole once its folder had moved |  |
| [moved-hard-link-hides-a-change](moved-hard-link-hides-a-change.md) | A hard link that was moved hid a change |  |
| [moved-links-count-their-old-selves](moved-links-count-their-old-selves.md) | Hard links that were moved counted their old selves |  |
| [new-file-overwrites-freed-files-copy](new-file-overwrites-freed-files-copy.md) | A new file overwrote the only copy of a freed file that had been renamed |  |
| [new-target-says-freed-file-is-saved](new-target-says-freed-file-is-saved.md) | A freed file counted as saved in a folder that had never had it |  |
| [old-disk-trusts-a-trailing-bookmark](old-disk-trusts-a-trailing-bookmark.md) | A disk that was known to be old voted by a bookmark that trailed |  |
| [older-attempt-writes-through-another-mount](older-attempt-writes-through-another-mount.md) | An older attempt overwrote its repeat's result through another node's mount |  |
| [older-handle-misses-an-unsynced-page](older-handle-misses-an-unsynced-page.md) | A read-only handle missed what its task had not synced in a mapping |  |
| [older-handle-misses-its-own-tasks-write](older-handle-misses-its-own-tasks-write.md) | A handle missed its own task's write |  |
| [outage-drops-an-open-replaced-file](outage-drops-an-open-replaced-file.md) | An outage dropped a replaced file that a task had open |  |
| [output-frees-a-successor-that-its-task-moved-in](output-frees-a-successor-that-its-task-moved-in.md) | An output freed the next input, if its own task had put that there |  |
| [own-mapping-and-second-descriptor-disagree](own-mapping-and-second-descriptor-disagree.md) | One task's mapping and its other descriptors disagreed |  |
| [parent-waits-for-its-workers-good-file-until-it-fails](parent-waits-for-its-workers-good-file-until-it-fails.md) | A parent waits for its worker's good file |  |
| [parked-freed-file-loses-its-copy](parked-freed-file-loses-its-copy.md) | A freed file under an unsaved name lost its only copy |  |
| [pathlib-glob-of-an-optional-folder-waits-for-the-night](pathlib-glob-of-an-optional-folder-waits-for-the-night.md) | A glob of an optional folder beside the scans waits |  |
| [paused-node-keeps-another-files-bytes](paused-node-keeps-another-files-bytes.md) | A paused node kept another file's bytes |  |
| [pipe-keeps-a-removed-files-copy](pipe-keeps-a-removed-files-copy.md) | A store's copy kept a file whose name a pipe had taken |  |
| [pool-jobs-caught-stopiteration-holds-a-good-file](pool-jobs-caught-stopiteration-holds-a-good-file.md) **(open)** | A file whose job caught its exception waits for the pool's owner |  |
| [pool-that-ends-well-fails-its-last-files](pool-that-ends-well-fails-its-last-files.md) | A pool that ended well failed its last files |  |
| [pool-with-a-slow-job-commits-half](pool-with-a-slow-job-commits-half.md) | A pool with a slow job committed half a file |  |
| [pool-workers-sys-exit-commits-half](pool-workers-sys-exit-commits-half.md) | A pool's job that ended by `sys.exit` committed half |  |
| [position-wrong-after-a-cut](position-wrong-after-a-cut.md) **(open)** | The position after an append is wrong once the file has been cut |  |
| [power-cut-leaves-drafts-in-products](power-cut-leaves-drafts-in-products.md) | Power cuts left empty `.weir-*` folders in saved products |  |
| [prepared-directory-fires-a-night-early](prepared-directory-fires-a-night-early.md) | A directory that was prepared ahead fired a night early |  |
| [product-filled-by-moves-mixes-two-versions](product-filled-by-moves-mixes-two-versions.md) | A product that its maker filled with `mv` was mixed with last night's |  |
| [published-folder-mixes-two-versions](published-folder-mixes-two-versions.md) | A folder that another task published by a rename was mixed with its last version |  |
| [python-3-14s-default-pool-commits-half](python-3-14s-default-pool-commits-half.md) | Python 3.14 committed half a file in two more ways |  |
| [python-drops-a-gzip-or-a-workers-file-and-half-commits](python-drops-a-gzip-or-a-workers-file-and-half-commits.md) | A wrapper's or a worker's dropped file commits half |  |
| [python-gets-a-short-record-in-mid-file](python-gets-a-short-record-in-mid-file.md) | Python got a short record in the middle of a file |  |
| [reader-takes-a-restored-version](reader-takes-a-restored-version.md) | A reader took the version that a clean retry had restored |  |
| [retries-script-gives-0-for-comments](retries-script-gives-0-for-comments.md) | The script of retries gave 0 though it had run nothing |  |
| [stat-answers-for-a-restored-version](stat-answers-for-a-restored-version.md) | `stat` and `weir wait` answered for a version that was restored for a retry |  |
| [unfamiliar-python-passes-off-a-part](unfamiliar-python-passes-off-a-part.md) | A Python that weir did not recognise passed a part off as the whole |  |
| [redirected-output-is-lost-after-status-0](redirected-output-is-lost-after-status-0.md) | `weir run` gave 0 before a redirected output's commit |  |
| [fifo-fires-a-directory](fifo-fires-a-directory.md) | A FIFO served as a flag, which is no bug |  |
| [python-in-the-background-commits-half](python-in-the-background-commits-half.md) | A file that Python dropped on its way out committed half |  |
| [read-ahead-fails-a-task](read-ahead-fails-a-task.md) **(open)** | A task failed for an error that it never saw |  |
| [read-goes-on-after-a-hidden-error](read-goes-on-after-a-hidden-error.md) | A read went on after an error that the kernel had hidden |  |
| [reader-cannot-open-a-wal-database](reader-cannot-open-a-wal-database.md) | A listed reader could not open a database in WAL mode |  |
| [reader-cannot-remove-its-own-scratch-folder](reader-cannot-remove-its-own-scratch-folder.md) | A reader could not remove its own scratch folder |  |
| [redirected-output-fails-after-its-input-is-freed](redirected-output-fails-after-its-input-is-freed.md) | An input was freed before the output that a shell had opened was committed |  |
| [redirected-output-of-a-dead-task-commits-empty](redirected-output-of-a-dead-task-commits-empty.md) | The redirected output of a dead task was committed, empty |  |
| [redone-work-leaves-an-empty-folder-unsaved](redone-work-leaves-an-empty-folder-unsaved.md) | An empty folder stays unsaved when another command redoes a failed task's work |  |
| [s3-url-is-saved-to-a-local-folder](s3-url-is-saved-to-a-local-folder.md) | A URL in `save_to` was taken for a local folder |  |
| [refused-folder-rename-fails-its-committed-files](refused-folder-rename-fails-its-committed-files.md) | A folder's rename that was refused failed the files in it |  |
| [reader-of-a-failed-file-sees-an-uncommitted-append](reader-of-a-failed-file-sees-an-uncommitted-append.md) | A reader of a failed file saw another task's uncommitted append |  |
| [removed-file-keeps-its-link-count-under-a-lock](removed-file-keeps-its-link-count-under-a-lock.md) | A removed file kept its count of links under a lock |  |
| [rename-in-a-deleted-store-mixes-two-saved-versions](rename-in-a-deleted-store-mixes-two-saved-versions.md) | A file that was renamed and back, and then deleted, was never saved |  |
| [rename-into-a-rule-makes-an-old-file-look-new](rename-into-a-rule-makes-an-old-file-look-new.md) | A rename into a rule made an old file look new |  |
| [rename-refused-beside-silent-holders](rename-refused-beside-silent-holders.md) | A rename got `EINVAL` while the file's holders were silent |  |
| [repair-leaves-a-disk-file-in-memory](repair-leaves-a-disk-file-in-memory.md) | A repair left a saved file in memory |  |
| [restart-frees-a-lock-unknown-to-its-holder](restart-frees-a-lock-unknown-to-its-holder.md) | A holder outside `weir run` wrote on after its lock was freed |  |
| [lost-lock-goes-on-under-a-memory-limit](lost-lock-goes-on-under-a-memory-limit.md) | Under a memory limit, a lost lock's holder wrote on |  |
| [older-worker-writes-under-a-lost-lock](older-worker-writes-under-a-lost-lock.md) | A worker that was older than its parent's lock wrote on after it was lost |  |
| [close-beside-a-write-miscounts-room](close-beside-a-write-miscounts-room.md) | A close beside a write miscounted the room for closed files |  |
| [racing-append-gets-ebusy-on-one-node](racing-append-gets-ebusy-on-one-node.md) | An append got `EBUSY` from its own node |  |
| [restore-leaves-a-failed-tasks-links](restore-leaves-a-failed-tasks-links.md) | `salvage --restore` left a failed task's links |  |
| [restored-backup-says-old-version-is-saved](restored-backup-says-old-version-is-saved.md) | After a restore from a backup, a later version's copy passed for the restored file's |  |
| [restored-catalog-says-old-version-is-saved](restored-catalog-says-old-version-is-saved.md) | After an accepted loss, a later version's copy passed for the restored file's |  |
| [retries-block-each-other-in-a-feedback-loop](retries-block-each-other-in-a-feedback-loop.md) | Retries blocked each other in a loop |  |
| [retries-block-each-other-under-a-rule-with-no-writer](retries-block-each-other-under-a-rule-with-no-writer.md) | Retries blocked each other under a rule with no writer |  |
| [retries-line-redirects-into-a-lost-nodes-mount](retries-line-redirects-into-a-lost-nodes-mount.md) | A line from `weir retries` redirected into a lost node's mount |  |
| [retries-line-replaces-a-loops-failed-output](retries-line-replaces-a-loops-failed-output.md) | A line from `weir retries` replaced a loop's failed output with its first row |  |
| [retries-line-that-appends-always-fails](retries-line-that-appends-always-fails.md) | A line from `weir retries` that appends got `EIO` |  |
| [retries-line-truncates-a-shared-output](retries-line-truncates-a-shared-output.md) | A line from `weir retries` emptied a file that several tasks had printed into |  |
| [retry-appends-to-its-failed-attempt-under-after](retry-appends-to-its-failed-attempt-under-after.md) | A retry appended to its failed attempt's file |  |
| [retry-doubles-rows-after-moving-a-folder-back](retry-doubles-rows-after-moving-a-folder-back.md) | A retry doubles its rows after its task has moved a folder away and back |  |
| [retry-elsewhere-is-busy-for-good-under-after](retry-elsewhere-is-busy-for-good-under-after.md) | Under `after`, a retry on another node got `EBUSY` for good |  |
| [retry-finds-its-folder-with-only-a-link-in-it](retry-finds-its-folder-with-only-a-link-in-it.md) | A retry found its folder, with only a link in it |  |
| [retry-finds-old-bytes-under-the-finished-name](retry-finds-old-bytes-under-the-finished-name.md) | A retry found an unedited input under its output's name |  |
| [retry-hangs-reading-its-failed-attempts-after-file](retry-hangs-reading-its-failed-attempts-after-file.md) | A retry hangs when it reads its failed attempt's `after` file |  |
| [retry-leaves-deleted-chunks-in-the-saved-folder](retry-leaves-deleted-chunks-in-the-saved-folder.md) | A store's deleted chunks stayed in its copy, after a retry or a change of target |  |
| [retry-leaves-empty-folders-unsaved](retry-leaves-empty-folders-unsaved.md) | Links and empty folders that a task had no note of were never saved |  |
| [retry-loses-another-tasks-sqlite-rows](retry-loses-another-tasks-sqlite-rows.md) | A retry lost what its task had taken from another task's file |  |
| [retry-loses-parts-consumed-into-a-new-archive](retry-loses-parts-consumed-into-a-new-archive.md) | A retry lost the parts that its task had put in a new archive |  |
| [retry-loses-parts-that-it-claimed-before-reading](retry-loses-parts-that-it-claimed-before-reading.md) | A retry lost the parts that its task had claimed first |  |
| [retry-loses-work-of-empty-or-linked-tickets](retry-loses-work-of-empty-or-linked-tickets.md) | A retry loses the work whose tickets its task removed unread |  |
| [retry-loses-work-of-folders-from-its-own-success](retry-loses-work-of-folders-from-its-own-success.md) | A retry loses the work on folders that its task's earlier success had made |  |
| [retry-loses-work-of-moved-folders](retry-loses-work-of-moved-folders.md) | A retry lost the work on folders that its task had moved |  |
| [retry-of-make-sees-old-bytes-with-a-temporary-files-time](retry-of-make-sees-old-bytes-with-a-temporary-files-time.md) | A retry saw old bytes with the failed attempt's time, on a node that knew the file |  |
| [retry-matrix](retry-matrix.md) | Most jobs that resume ended wrong after a retry |  |
| [retries-overwrites-the-sky](retries-overwrites-the-sky.md) | `weir why` advised a retry that overwrote the sky |  |
| [dead-writer-under-closes-hangs-its-readers](dead-writer-under-closes-hangs-its-readers.md) | The readers of a dead writer's `closes` file waited for ever |  |
| [retry-of-make-trusts-a-folders-time](retry-of-make-trusts-a-folders-time.md) | A retry of `make` trusts a folder's time |  |
| [retry-of-make-trusts-a-touched-stamp](retry-of-make-trusts-a-touched-stamp.md) | A retry of `make` trusted a stamp that its failed task had touched |  |
| [retry-trusts-a-progress-file](retry-trusts-a-progress-file.md) | A retry trusted a progress file that was ahead of its results |  |
| [retry-trusts-a-stamp-touched-before-the-work](retry-trusts-a-stamp-touched-before-the-work.md) | A retry trusts a stamp that was touched before the work |  |
| [retry-undoes-a-folders-touch-whose-cause-stays](retry-undoes-a-folders-touch-whose-cause-stays.md) | A retry is not shown a folder's touch whose cause stays |  |
| [retry-with-a-temporary-name-is-failed](retry-with-a-temporary-name-is-failed.md) | A retry was failed for listing its own temporary file's folder |  |
| [retrys-new-folder-has-the-failed-attempts-links](retrys-new-folder-has-the-failed-attempts-links.md) | A retry's new folder has the failed attempt's links |  |
| [rewritten-name-leaves-saved-product](rewritten-name-leaves-saved-product.md) | A name that was deleted from a product and written again was missing from its copy |  |
| [rmdir-succeeds-for-a-folder-that-was-renamed](rmdir-succeeds-for-a-folder-that-was-renamed.md) | Two nodes both removed one folder, or one removed what another had renamed |  |
| [one-node-removes-a-folder-twice](one-node-removes-a-folder-twice.md) | Two callers on one node both removed a folder |  |
| [rename-moves-a-folder-that-it-has-not-locked](rename-moves-a-folder-that-it-has-not-locked.md) | A rename met a folder that it had not locked |  |
| [folder-made-during-a-rename-keeps-the-old-path](folder-made-during-a-rename-keeps-the-old-path.md) | A folder that was made during its parent's rename kept the old path |  |
| [refused-rename-leaves-a-folder-its-old-path](refused-rename-leaves-a-folder-its-old-path.md) | A refused rename left a folder with its old path |  |
| [half-removed-folder-keeps-its-parent](half-removed-folder-keeps-its-parent.md) | A half-removed folder kept its parent from going |  |
| [re-formed-shard-refuses-what-it-has-done](re-formed-shard-refuses-what-it-has-done.md) | A re-formed shard refused a change that it had made |  |
| [removed-folder-counts-as-whole](removed-folder-counts-as-whole.md) | A folder that had just been removed counted as whole |  |
| [run-gives-0-while-a-rename-holds-its-file](run-gives-0-while-a-rename-holds-its-file.md) | `weir run` gave 0 while another task's call held its file |  |
| [salvage-calls-a-cut-short-file-whole](salvage-calls-a-cut-short-file-whole.md) | `weir salvage` called an accepted file whole |  |
| [saved-copy-is-taken-for-another-with-its-own-crc](saved-copy-is-taken-for-another-with-its-own-crc.md) **(open)** | One saved copy was taken for another |  |
| [saved-store-mixes-two-versions-under-a-tree-rule](saved-store-mixes-two-versions-under-a-tree-rule.md) | Under `out/*.zarr/**`, a store was saved mixed with last night's |  |
| [scan-by-scan-script-hangs-in-a-listing](scan-by-scan-script-hangs-in-a-listing.md) | A script that writes and reads scan by scan hangs |  |
| [second-re-forming-repeats-versions](second-re-forming-repeats-versions.md) | A shard ignored the roster after a second re-forming |  |
| [sh-script-hangs-on-its-tasks-redirected-exit-file](sh-script-hangs-on-its-tasks-redirected-exit-file.md) | A script hung on the file that its own task had written |  |
| [shards-cannot-change-on-several-hosts](shards-cannot-change-on-several-hosts.md) | `--shards` could not be changed on several hosts |  |
| [short-pause-makes-drain-fail-tasks](short-pause-makes-drain-fail-tasks.md) | A short pause made a drain fail a task |  |
| [signal-goes-to-a-reused-id](signal-goes-to-a-reused-id.md) | A signal could go to a process that had taken over an id |  |
| [signal-lost-between-two-waits](signal-lost-between-two-waits.md) | A signal did not end a read that the library had begun |  |
| [size-shrinks-while-an-append-copies](size-shrinks-while-an-append-copies.md) | A size shrinks while an append copies its file |  |
| [sqlite-waits-for-a-new-journal](sqlite-waits-for-a-new-journal.md) | SQLite hung in `stat` of its journal, on one node |  |
| [starved-leader-stalls-every-node](starved-leader-stalls-every-node.md) | A starved leader kept its place, and every node waited |  |
| [stopping-node-hides-files](stopping-node-hides-files.md) | A task on a stopping node took committed files for absent |  |
| [storm-leaves-the-root-waiting](storm-leaves-the-root-waiting.md) | A storm of faults left the root waiting for the operator |  |
| [synced-bytes-die-with-nodes-lost-in-turn](synced-bytes-die-with-nodes-lost-in-turn.md) | A failed file's synced bytes died with nodes that were lost in turn |  |
| [synced-bytes-end-up-in-one-rack](synced-bytes-end-up-in-one-rack.md) | A failed file's synced bytes ended up in one rack |  |
| [tar-with-a-folder-option-waits-for-the-whole-step](tar-with-a-folder-option-waits-for-the-whole-step.md) | `tar -C` waited for a whole step |  |
| [task-told-it-failed-has-freed-its-input](task-told-it-failed-has-freed-its-input.md) | A task was told that it had failed, and had freed its input |  |
| [task-waits-for-its-own-file-through-another-mount](task-waits-for-its-own-file-through-another-mount.md) | A task waited for its own file, if it used two mounts |  |
| [task-writes-as-a-stranger-through-another-mount](task-writes-as-a-stranger-through-another-mount.md) | A failed task's file committed, because it was written through another node's mount |  |
| [term-gives-up-on-a-hung-disk](term-gives-up-on-a-hung-disk.md) | A server that was told to stop gave up on a disk that hung for a while |  |
| [thinned-directory-never-fires](thinned-directory-never-fires.md) | A directory whose writer only removed files did not fire |  |
| [threads-exception-beside-its-stack-commits-half](threads-exception-beside-its-stack-commits-half.md) | A thread's exception that lay beside its stack committed half |  |
| [timer-ends-wait-when-short-of-descriptors](timer-ends-wait-when-short-of-descriptors.md) **(open)** | A timer ended a wait while the server was short of descriptors |  |
| [truncate-brings-back-a-removed-name](truncate-brings-back-a-removed-name.md) | Cutting a file to nothing brought its removed name back |  |
| [truncate-that-loses-a-race-fails-its-task](truncate-that-loses-a-race-fails-its-task.md) | A truncation that lost to a removal failed its task |  |
| [two-dead-seconds-in-a-row](two-dead-seconds-in-a-row.md) | A lost rack delayed a scan by over three seconds |  |
| [unlisted-failure-counts-twice](unlisted-failure-counts-twice.md) | A step failed though all its failed tasks had been retried |  |
| [until-keeps-inputs-whose-output-has-committed](until-keeps-inputs-whose-output-has-committed.md) | `until` keeps some inputs whose output has committed |  |
| [up-after-killed-down-fails](up-after-killed-down-fails.md) | `weir up` failed once after a killed `weir down` |  |
| [up-one-node-drops-its-pipeline](up-one-node-drops-its-pipeline.md) | `weir up --node` dropped its new rules |  |
| [upgrade-doubts-a-freed-file-that-was-touched](upgrade-doubts-a-freed-file-that-was-touched.md) **(open)** | After an upgrade, a freed file that was touched does not count as saved |  |
| [upgrade-fires-other-nights-directories](upgrade-fires-other-nights-directories.md) | The first night after an upgrade fired other nights' directories |  |
| [upgrade-forgets-a-failed-folder](upgrade-forgets-a-failed-folder.md) **(open)** | A folder that had failed before an upgrade passed for whole |  |
| [upgrade-mixes-unsaved-folder](upgrade-mixes-unsaved-folder.md) | An upgrade mixed a folder that was yet to be saved with its last version |  |
| [upgrade-saves-a-failed-tasks-links](upgrade-saves-a-failed-tasks-links.md) | An upgrade saved a failed task's links |  |
| [upgrade-saves-folder-without-its-links](upgrade-saves-folder-without-its-links.md) | After an upgrade, a folder was saved without its links and empty folders |  |
| [upgrade-then-discard-deletes-unsaved-results](upgrade-then-discard-deletes-unsaved-results.md) | A discard straight after an upgrade deleted unsaved results |  |
| [wait-for-retries-does-not-cover-listings](wait-for-retries-does-not-cover-listings.md) | `--wait-for-retries` did not wait in a listing |  |
| [wait-saved-passes-a-link-to-unsaved-results](wait-saved-passes-a-link-to-unsaved-results.md) | `weir wait --saved` passed a link to unsaved results |  |
| [wait-saved-takes-old-copy-of-same-size](wait-saved-takes-old-copy-of-same-size.md) | `weir wait --saved` took last night's copy for a freed file's |  |
| [wait-stays-with-a-paused-node](wait-stays-with-a-paused-node.md) | `weir wait` stayed with a paused node for 12 s |  |
| [waiter-for-a-retry-fails-if-its-folder-is-remade](waiter-for-a-retry-fails-if-its-folder-is-remade.md) | A reader that waited for a retry failed if that made its folder afresh |  |
| [waiter-is-told-enoent-when-its-folder-is-replaced](waiter-is-told-enoent-when-its-folder-is-replaced.md) | A waiting reader was told that its input was missing |  |
| [weir-rm-in-a-container-mixes-two-versions](weir-rm-in-a-container-mixes-two-versions.md) | In a container, `weir rm` mixed two versions of a saved folder |  |
| [weir-rm-in-a-task-mixes-two-versions](weir-rm-in-a-task-mixes-two-versions.md) | `weir rm` in a task did not count as that task's removal |  |
| [why-asks-only-a-mute-node](why-asks-only-a-mute-node.md) | `weir why` gave up with one node cut off |  |
| [why-blames-another-scan](why-blames-another-scan.md) | `weir why` blamed another scan |  |
| [wipe-during-founding-asks-the-operator](wipe-during-founding-asks-the-operator.md) | One wiped disk during the first start asked for `--accept-loss` |  |
| [withdrawal-takes-a-later-link](withdrawal-takes-a-later-link.md) | A link that was made again was withdrawn from the archive |  |
| [write-during-a-folders-rename-is-overwritten](write-during-a-folders-rename-is-overwritten.md) | A write that came while a rename copied its file was overwritten by that copy |  |
| [write-through-another-mount-is-lost-with-status-0](write-through-another-mount-is-lost-with-status-0.md) | `weir run` gave 0 though a file that it wrote through another node's mount had failed |  |
| [error-on-another-mount-fails-no-output](error-on-another-mount-fails-no-output.md) **(open)** | An error that a task gets on another node's mount fails none of its outputs |  |
| [time-limit-counts-a-wait-for-a-directorys-lock](time-limit-counts-a-wait-for-a-directorys-lock.md) | A time limit counted a wait for a directory's lock |  |
| [cancel-fails-a-task-whose-outputs-commit](cancel-fails-a-task-whose-outputs-commit.md) | `weir cancel` fails a task whose outputs commit |  |
| [late-helper-of-a-task-loses-its-output](late-helper-of-a-task-loses-its-output.md) | A helper that opened its output after the command had exited lost it, and the task succeeded |  |
| [mark-misses-a-member-on-another-mount](mark-misses-a-member-on-another-mount.md) | A short directory's file marks nothing if it is opened through another node's mount |  |
| [mark-misses-an-output-on-another-mount](mark-misses-an-output-on-another-mount.md) | An output that a shell has opened in another node's mount gets no mark |  |
| [wait-through-a-link-takes-a-restored-version](wait-through-a-link-takes-a-restored-version.md) | `weir wait` takes a restored version if the path goes through a link to a folder |  |
| [another-mount-tells-a-task-that-its-input-is-missing](another-mount-tells-a-task-that-its-input-is-missing.md) | Another node's mount told a task that its input was missing |  |
| [night-is-called-stuck-while-it-goes-on](night-is-called-stuck-while-it-goes-on.md) | A night was called stuck while it went on |  |
| [file-opened-ahead-passes-a-directorys-lock](file-opened-ahead-passes-a-directorys-lock.md) | A file that was opened ahead was read in spite of a directory's lock |  |
| [file-opened-ahead-fails-its-writer](file-opened-ahead-fails-its-writer.md) | A file that was opened ahead for one task failed another that wrote it |  |
| [a-backup-sweeps-its-newer-disks-parts](a-backup-sweeps-its-newer-disks-parts.md) | A disk from a backup deletes the parts that its newer disk has in the overflow |  |
| [grown-mapping-shows-other-bytes](grown-mapping-shows-other-bytes.md) | A mapping that `mremap` had grown showed other bytes of the node's memory |  |
| [sweep-misjudges-after-the-catalog-goes-back](sweep-misjudges-after-the-catalog-goes-back.md) | The overflow's sweep misjudged unlisted files after the catalog had gone back |  |
| [replayed-release-drops-better-remains](replayed-release-drops-better-remains.md) | A replayed move to the overflow had nodes drop a failed file's synced bytes |  |
| [a-start-on-empty-disks-empties-the-overflow](a-start-on-empty-disks-empties-the-overflow.md) | A start on empty disks empties the overflow |  |
| [accept-races-with-a-move-to-the-overflow](accept-races-with-a-move-to-the-overflow.md) | `weir accept` races with a failed file's move to the overflow |  |
| [first-read-of-a-stream-misses-its-retry](first-read-of-a-stream-misses-its-retry.md) **(open)** | A streaming reader gets `EIO` although `weir work` writes the file again |  |
| [match-taken-by-a-blocked-attempt-is-forgotten](match-taken-by-a-blocked-attempt-is-forgotten.md) | A step succeeded although a match was never done |  |
| [older-node-knows-no-added-mount](older-node-knows-no-added-mount.md) | An older node did not know the mount of an added one |  |
| [refused-hold-is-remembered](refused-hold-is-remembered.md) | A hold that came after the rise was remembered, so no server started |  |
| [renamed-file-vanishes-after-an-accepted-loss](renamed-file-vanishes-after-an-accepted-loss.md) | After an accepted loss, an old file that was renamed had neither name |  |
| [restored-match-hides-a-failed-output](restored-match-hides-a-failed-output.md) | A step succeeded with a failed output, after its input was restored |  |
| [rewritten-match-gets-an-attempt-too-many](rewritten-match-gets-an-attempt-too-many.md) | A match that was written again got one attempt too many |  |
| [salvage-takes-a-lost-file-for-an-empty-one](salvage-takes-a-lost-file-for-an-empty-one.md) | `weir salvage` took a file of which nothing was found for an empty one |  |
| [status-counts-an-unreadable-copy](status-counts-an-unreadable-copy.md) | Status counted a copy that its holder could not read |  |
| [wait-saved-through-a-link-finds-no-rule](wait-saved-through-a-link-finds-no-rule.md) | `weir wait --saved` through a link to a folder found no rule |  |
| [create-takes-a-link-for-a-directory](create-takes-a-link-for-a-directory.md) | A create that raced with a link got `EISDIR` |  |
| [workers-outlast-a-counted-step-that-gave-up](workers-outlast-a-counted-step-that-gave-up.md) | Workers waited for ever once a match was given up |  |
| [nearly-full-holder-never-says-so](nearly-full-holder-never-says-so.md) | A second copy waited for ever on a node that never said it was full |  |
| [recovered-file-has-no-copy](recovered-file-has-no-copy.md) | After an accepted loss, a moved file gets a name back but has no copy |  |

## Found in 0.10.0, and while fixing those

| Bug | What happened | Also seen as |
|---|---|---|
| [32-bit-reader-gets-false-answers](32-bit-reader-gets-false-answers.md) | A 32-bit reader gets false answers |  |
| [accept-destroys-a-version-behind](accept-destroys-a-version-behind.md) | `weir accept` destroyed a running task's file | `accept-destroys-a-running-tasks-file` |
| [accept-makes-a-false-match](accept-makes-a-false-match.md) | The draft of `weir accept` becomes a match | `accept-hands-its-draft-to-workers` |
| [accept-passes-over-a-failed-file](accept-passes-over-a-failed-file.md) | `weir accept` passes over a failed file |  |
| [accepted-loss-breaks-the-tree-of-folders](accepted-loss-breaks-the-tree-of-folders.md) | After an accepted loss, folders kept old paths or lay inside each other | `accepted-loss-frees-an-archived-scan`, `accepted-loss-puts-folders-inside-each-other` |
| [accepted-loss-fires-half-a-directory](accepted-loss-fires-half-a-directory.md) **(open)** | After an accepted loss, a directory fired with half its files | `renamed-directory-fires-with-half-after-a-loss` |
| [accepted-loss-hides-lost-overflow-files](accepted-loss-hides-lost-overflow-files.md) | An accepted loss hides lost files of the overflow |  |
| [accepted-output-frees-unread-inputs](accepted-output-frees-unread-inputs.md) | An accepted output freed inputs that nobody had read | `accepted-half-image-frees-unread-inputs`, `accepted-image-frees-unread-raw-data` |
| [after-counts-a-flag-that-is-gone](after-counts-a-flag-that-is-gone.md) | A file committed `after` a flag that had gone or failed | `after-commits-half-once-its-flags-folder-is-gone`, `after-commits-though-a-prerequisite-failed` |
| [append-at-an-old-size-overwrites-a-commit](append-at-an-old-size-overwrites-a-commit.md) | An append at a handle's old size overwrote another task's committed line |  |
| [asynchronous-appends-are-shuffled](asynchronous-appends-are-shuffled.md) | Large appends by `io_submit` were shuffled together |  |
| [bad-block-in-overflow-hangs-other-files](bad-block-in-overflow-hangs-other-files.md) | A bad block in the overflow hangs other files |  |
| [bad-length-in-the-index-deletes-later-copies](bad-length-in-the-index-deletes-later-copies.md) | One bad bit in a spill index deleted every later copy | `bad-bit-in-index-deletes-later-copies` |
| [barred-process-unmounts-a-disk-in-the-mount](barred-process-unmounts-a-disk-in-the-mount.md) | A barred process's look takes a folder from others | `barred-process-breaks-anothers-getcwd` |
| [cached-overflow-file-is-lost-to-its-handle](cached-overflow-file-is-lost-to-its-handle.md) | A handle lost a deleted file of the overflow if its node had cached that | `reopened-overflow-file-is-lost-to-its-handle` |
| [cached-size-is-false-beside-the-library](cached-size-is-false-beside-the-library.md) **(open)** | With the library, a cached size was above 2^61 |  |
| [capio-reader-takes-a-late-scan-for-empty](capio-reader-takes-a-late-scan-for-empty.md) | Under a CAPIO-CL wildcard, a late scan passes for an empty one |  |
| [capio-shorter-pattern-wins](capio-shorter-pattern-wins.md) | The shorter CAPIO-CL pattern wins |  |
| [capio-permanent-folder-is-not-saved](capio-permanent-folder-is-not-saved.md) **(open)** | A CAPIO-CL `permanent` folder is not saved, and the wait gives 0 | `permanent-file-makes-its-folder-an-input` |
| [capio-permanent-store-mixes-two-nights](capio-permanent-store-mixes-two-nights.md) **(open)** | A CAPIO-CL `permanent` store's copy mixes two nights |  |
| [capio-file-of-two-modules-ends-early](capio-file-of-two-modules-ends-early.md) | A CAPIO-CL file of two modules ends when the first has |  |
| [capio-reader-of-a-store-is-told-its-files-are-missing](capio-reader-of-a-store-is-told-its-files-are-missing.md) | A CAPIO-CL reader of a folder is told that its files are missing |  |
| [capio-subfolder-of-another-module-is-listed-short](capio-subfolder-of-another-module-is-listed-short.md) | A CAPIO-CL subfolder that another module fills is listed short |  |
| [chmod-after-a-restore-destroys-a-newer-result](chmod-after-a-restore-destroys-a-newer-result.md) **(open)** | After a restore from a backup, a `chmod` destroyed a newer saved result | `idle-chmod-after-a-restore-confirms-a-mixed-store`, `rename-after-a-restore-destroys-a-newer-result`, `sed-after-a-restore-destroys-a-newer-result` |
| [chmod-makes-last-nights-copy-tonights](chmod-makes-last-nights-copy-tonights.md) | Chmod makes last night's copy tonight's |  |
| [clean-retry-deletes-what-a-commit-left](clean-retry-deletes-what-a-commit-left.md) | A clean retry deleted the last copy of what a commit had destroyed | `clean-retry-deletes-all-that-is-left`, `clean-retry-loses-a-rotated-file`, `clean-retry-loses-a-file-rotated-by-rename` |
| [clean-retry-drops-another-tasks-rows](clean-retry-drops-another-tasks-rows.md) | A clean retry dropped another task's SQLite rows | `clean-retry-drops-another-tasks-sqlite-rows` |
| [clean-retry-misses-a-failed-link](clean-retry-misses-a-failed-link.md) | A clean retry misses its failed link to an accepted file |  |
| [clean-retry-removes-a-held-lock-file](clean-retry-removes-a-held-lock-file.md) | A clean retry removed a lock file that another task held |  |
| [close-in-an-exit-handler-keeps-its-lock](close-in-an-exit-handler-keeps-its-lock.md) | A close in an exit handler keeps its lock |  |
| [closed-files-vanish-with-their-node](closed-files-vanish-with-their-node.md) | Files that had been made and closed were missing after their node's crash | `synced-folder-loses-its-names`, `synced-journal-names-files-that-are-missing` |
| [closed-store-goes-on-spilling](closed-store-goes-on-spilling.md) | A store went on spilling after it was closed |  |
| [closes-that-no-program-made-count](closes-that-no-program-made-count.md) | Closes that no program made, and those of a repeat, made up a count | `flock-counts-as-a-close`, `truncate-counts-as-a-close`, `repeat-makes-up-a-count-of-closes`, `same-command-never-meets-its-closes` |
| [gathering-keeps-a-silent-node-from-being-fenced](gathering-keeps-a-silent-node-from-being-fenced.md) | A waiting reader kept its silent node from being fenced |  |
| [commands-go-round-a-tasks-fence](commands-go-round-a-tasks-fence.md) | `weir rm` and `weir expect` went round their task's fence | `weir-rm-deletes-files-that-its-reader-cannot-see`, `lost-tasks-weir-rm-deletes-its-retrys-result`, `replaced-task-fires-its-repeats-scan` |
| [commit-undoes-another-nodes-touch](commit-undoes-another-nodes-touch.md) | A commit undid the time that another node had set |  |
| [container-writes-below-the-mount](container-writes-below-the-mount.md) **(open)** | A container's task wrote to a bare folder, and got 0 |  |
| [cut-drops-synced-bytes](cut-drops-synced-bytes.md) | A truncation dropped synced bytes below the cut | `truncate-drops-synced-bytes-below-the-cut` |
| [cut-link-hangs-a-bare-wait-saved](cut-link-hangs-a-bare-wait-saved.md) | A cut link hung a wait | `cut-link-hangs-a-wait-for-a-folder` |
| [damaged-remains-count-as-healthy](damaged-remains-count-as-healthy.md) | Damage to what survives of a failed file was neither mended nor counted | `streaming-reader-gets-eio-from-its-own-disk`, `salvage-ignores-the-overflows-copy` |
| [dash-script-waits-for-its-own-output](dash-script-waits-for-its-own-output.md) **(open)** | A dash script waits for its own output |  |
| [dead-lock-holder-undoes-its-successors-update](dead-lock-holder-undoes-its-successors-update.md) | A dead node's last rename replaced what its lock's next holder had committed |  |
| [dead-nodes-rmdir-takes-effect-later](dead-nodes-rmdir-takes-effect-later.md) | A dead node's `rmdir` takes effect later |  |
| [descriptor-in-a-socket-commits-half](descriptor-in-a-socket-commits-half.md) **(open)** | A descriptor that dies in a socket commits half a file |  |
| [dev-stdin-of-a-sized-stream-gives-eio](dev-stdin-of-a-sized-stream-gives-eio.md) | `/dev/stdin` of a sized stream gives `EIO` |  |
| [directory-fires-on-a-failed-attempts-link](directory-fires-on-a-failed-attempts-link.md) **(open)** | A directory fired on the link of a task that then failed | `failed-tasks-links-in-a-draft-folder-fire-it` |
| [directory-fires-on-a-provisional-success](directory-fires-on-a-provisional-success.md) | A directory fired on a success that was still provisional | `directory-fires-on-a-success-that-is-taken-back`, `last-redirected-chunk-is-left-out`, `job-log-holds-an-exit-directory`, `exit-directory-waits-for-its-own-reader` |
| [discard-after-accept-blocks-itself](discard-after-accept-blocks-itself.md) | A discard after `weir accept` waited for itself |  |
| [discard-after-down-skips-its-checks](discard-after-down-skips-its-checks.md) | A discard after a plain stop skipped its checks |  |
| [discard-deletes-its-scripts-own-results](discard-deletes-its-scripts-own-results.md) | A discard deleted the results of its own script |  |
| [discard-follows-a-link-in-the-overflow](discard-follows-a-link-in-the-overflow.md) **(open)** | A discard followed another user's link in the overflow | `discard-follows-anothers-link-in-the-overflow` |
| [discard-leaves-an-unmounted-overflow-full](discard-leaves-an-unmounted-overflow-full.md) | A discard leaves an unmounted overflow full |  |
| [down-fails-a-file-that-was-just-closed](down-fails-a-file-that-was-just-closed.md) **(open)** | `weir down` failed a file that had just been closed |  |
| [down-frees-inputs-of-sealed-outputs](down-frees-inputs-of-sealed-outputs.md) | `weir down` under workers freed inputs whose outputs then failed | `down-under-workers-frees-inputs-of-failed-outputs`, `down-frees-inputs-of-uncommitted-outputs` |
| [drain-blocks-a-files-last-close](drain-blocks-a-files-last-close.md) | A drain blocks a file's last close |  |
| [drain-waits-for-ever-for-a-closed-file](drain-waits-for-ever-for-a-closed-file.md) | A drain waits for ever for a closed file |  |
| [dup2-beside-a-write-misplaces-it](dup2-beside-a-write-misplaces-it.md) | With the library, `dup2` beside a write lost records, and a shared descriptor read zeros | `half-made-write-shows-zeros-to-another-descriptor`, `shared-descriptor-shows-zeros` |
| [duplicate-inherits-a-closing-ring](duplicate-inherits-a-closing-ring.md) | A `pwrite` through a duplicate went to another thread's file |  |
| [swept-streams-number-keeps-its-ring](swept-streams-number-keeps-its-ring.md) | A file that got a stream's number wrote into the stream's file |  |
| [ring-outlives-an-unheard-close](ring-outlives-an-unheard-close.md) | A reader got the bytes of the last file that it had closed |  |
| [exec-beside-a-write-holds-up-readers](exec-beside-a-write-holds-up-readers.md) | After an `exec` beside a writing thread, reads of its file hung |  |
| [earlier-child-frees-a-tasks-unread-input](earlier-child-frees-a-tasks-unread-input.md) | A script's background job freed an input for the task that the script became |  |
| [emptied-directory-stays-fired-next-night](emptied-directory-stays-fired-next-night.md) | An emptied directory stayed fired for the next night |  |
| [emptying-an-empty-file-keeps-its-time](emptying-an-empty-file-keeps-its-time.md) | Emptying an empty file did not renew its time |  |
| [exit-directory-waits-for-its-own-reader](exit-directory-waits-for-its-own-reader.md) | An `"exit"` directory waits for its own reader | `job-log-holds-an-exit-directory` |
| [failed-reader-locks-everyone-out-of-a-database](failed-reader-locks-everyone-out-of-a-database.md) **(open)** | A failed reader locks everyone out of a database |  |
| [failed-repeat-still-frees-its-input](failed-repeat-still-frees-its-input.md) | A success that a failed repeat had replaced still freed its input | `failed-rerun-after-a-reset-still-frees-its-input`, `same-command-takes-back-other-runs-reads` |
| [failed-tasks-pipe-counts-as-a-flag](failed-tasks-pipe-counts-as-a-flag.md) | A failed task's FIFO counts as a flag |  |
| [file-bound-into-a-container-gives-eio](file-bound-into-a-container-gives-eio.md) **(open)** | A file that is bound into a container gives `EIO` |  |
| [file-mapped-while-empty-commits-after-a-kill](file-mapped-while-empty-commits-after-a-kill.md) | A file that was mapped while empty committed after its writer was killed |  |
| [finished-match-runs-again-on-freed-input](finished-match-runs-again-on-freed-input.md) **(open)** | A finished match was run again on its freed input, and wiped its output | `reset-under-a-worker-destroys-input-and-output`, `reset-reruns-a-freed-match-and-loses-its-output`, `worker-reruns-a-freed-match-and-destroys-its-output`, `remade-folder-is-run-twice-and-loses-its-image`, `renamed-scan-is-run-again-and-loses-its-image`, `renamed-match-that-was-skipped-is-never-run`, `folder-with-last-nights-freed-name-is-given-up`, `clearing-freed-names-reruns-a-folder`, `folder-is-given-up-for-a-file-that-it-never-reads`, `reset-reruns-a-folder-of-links-and-loses-its-image`, `rewritten-flag-is-given-up`, `dropped-keep-rule-reruns-a-freed-scan`, `flag-remembers-only-its-last-input`, `match-done-by-hand-first-is-run-again`, `narrower-pattern-forgets-freed-inputs`, `refused-repeat-counts-for-a-new-scan`, `renamed-match-is-run-twice`, `spared-file-leaves-no-room-for-its-successor` |
| [fired-directory-denies-what-can-still-come](fired-directory-denies-what-can-still-come.md) | A fired directory denied names that could still come | `removed-member-is-called-missing`, `fired-directory-denies-a-later-steps-folder`, `look-in-a-fired-scan-waits-for-the-step` |
| [fired-scan-denies-a-wildcard-folder](fired-scan-denies-a-wildcard-folder.md) | A fired scan denies a folder that a wildcard allows |  |
| [firing-lands-on-a-renamed-directory](firing-lands-on-a-renamed-directory.md) | A firing landed on a directory that had been renamed |  |
| [firing-speaks-for-too-much](firing-speaks-for-too-much.md) **(open)** | A firing ended waits for files that it did not cover | `count-ends-a-listing-of-uncounted-inputs`, `expected-count-ends-waits-below-it`, `fired-directory-misses-losses-below-it`, `linked-scan-is-listed-too-soon`, `link-to-a-fired-scan-waits-for-its-maker` |
| [flagged-appends-overwrite-each-other](flagged-appends-overwrite-each-other.md) | Appends with `RWF_APPEND` overwrote each other | `append-lands-at-the-stand-in-size` |
| [flocks-command-is-no-holder](flocks-command-is-no-holder.md) | Outside `weir run`, the command of `flock` did not count as a holder | `flock-command-outside-a-task-gets-an-old-size`, `flocks-command-is-told-an-old-size`, `killed-flock-command-takes-back-an-update`, `lock-misses-an-inherited-handle`, `lock-leaves-standard-input-on-old-bytes` |
| [forced-salvage-keeps-an-old-link](forced-salvage-keeps-an-old-link.md) | `weir salvage --force` kept an old link |  |
| [directory-writer-is-no-source-of-its-files](directory-writer-is-no-source-of-its-files.md) | Workers ended while their matches' directory was still being filled |  |
| [folder-moved-aside-ends-its-readers-wait-with-0](folder-moved-aside-ends-its-readers-wait-with-0.md) **(open)** | A folder that was moved aside ended its readers' waits with nothing |  |
| [fortran-reader-creates-a-stores-missing-file](fortran-reader-creates-a-stores-missing-file.md) | A Fortran reader creates a store's missing file |  |
| [folder-matches-are-freed-before-their-step](folder-matches-are-freed-before-their-step.md) | A step beside the workers freed their folders' files |  |
| [hung-archive-hangs-apply-and-up](hung-archive-hangs-apply-and-up.md) | A hung archive hung `weir apply` and `weir up --pipeline` |  |
| [just-closed-file-is-lost-by-three-more-routes](just-closed-file-is-lost-by-three-more-routes.md) **(open)** | A file that had just been closed was lost by three more routes |  |
| [look-commits-half-a-stores-file](look-commits-half-a-stores-file.md) | Anybody's look committed half of a store's file | `readers-lock-commits-half-a-stores-file`, `read-write-lock-shows-half-a-stores-file`, `lock-shows-half-by-two-more-routes` |
| [look-fires-a-directory-on-half-its-members](look-fires-a-directory-on-half-its-members.md) | Anybody's look fired a directory on half of its members |  |
| [prepared-folder-is-never-a-match](prepared-folder-is-never-a-match.md) | A folder that the step's setup task had made was no match |  |
| [failed-tasks-link-uses-up-attempts](failed-tasks-link-uses-up-attempts.md) | A failed task's link used up its readers' attempts |  |
| [renamed-store-is-confirmed-without-its-forgotten-chunks](renamed-store-is-confirmed-without-its-forgotten-chunks.md) | A renamed store was confirmed without its forgotten chunks |  |
| [reset-of-a-directorys-writer-dates-no-night](reset-of-a-directorys-writer-dates-no-night.md) | Reset of a directory's writer dates no night |  |
| [restore-drops-an-unsaved-stores-freed-chunks](restore-drops-an-unsaved-stores-freed-chunks.md) | A restore, or a clean retry, took freed chunks out of a store | `clean-retry-guts-a-saved-store` |
| [restore-removes-a-chunk-that-was-made-again](restore-removes-a-chunk-that-was-made-again.md) | A restore removed a chunk that a failed task had removed and made again | `restore-removes-a-folder-that-was-made-again` |
| [restore-misses-a-folder-that-was-moved-aside](restore-misses-a-folder-that-was-moved-aside.md) **(open)** | A restore misses the chunks of a folder that a failed task had moved aside |  |
| [incomplete-file-in-a-folders-place-has-no-note](incomplete-file-in-a-folders-place-has-no-note.md) | An incomplete file that took a folder's place was saved with no note |  |
| [swapped-stores-stop-the-saver-for-good](swapped-stores-stop-the-saver-for-good.md) | Swapped stores with a freed chunk and a link stopped the saver for good |  |
| [restore-guts-a-store-whose-chunks-were-freed](restore-guts-a-store-whose-chunks-were-freed.md) | A restore took freed chunks out of a saved store |  |
| [retries-line-drops-an-unread-standard-input](retries-line-drops-an-unread-standard-input.md) | A retry's line dropped an input that its task had yet to read | `retries-line-drops-a-device-or-descriptor`, `background-loops-retries-refuse-for-its-list` |
| [retries-lines-overwrite-one-output](retries-lines-overwrite-one-output.md) | Two retries' lines overwrote one output |  |
| [wait-saved-for-the-mount-passes-failed-files](wait-saved-for-the-mount-passes-failed-files.md) | A wait that names the top of the mount passes over failed files | `wait-saved-for-the-mount-waits-for-inputs` |
| [forced-salvage-mixes-two-versions-of-a-folder](forced-salvage-mixes-two-versions-of-a-folder.md) **(open)** | A forced salvage mixed two versions of a folder |  |
| [down-waits-for-a-remover-that-it-holds-up](down-waits-for-a-remover-that-it-holds-up.md) | `weir down` waits for a task that it holds up |  |
| [restored-backup-takes-a-copy-of-its-size-and-time](restored-backup-takes-a-copy-of-its-size-and-time.md) **(open)** | After a restore from a backup, a copy of the same size and time passes for the file's |  |
| [salvage-to-standard-output-drops-the-mark](salvage-to-standard-output-drops-the-mark.md) | A salvage to standard output drops a mark |  |
| [sibling-passes-for-a-failed-tasks-retry](sibling-passes-for-a-failed-tasks-retry.md) **(open)** | Another task passes for a failed task's retry, and its half store is confirmed |  |
| [upgraded-retries-line-drops-its-output](upgraded-retries-line-drops-its-output.md) | The line for a task that failed before an upgrade drops its output |  |
| [wait-above-a-failed-tasks-store-gives-0](wait-above-a-failed-tasks-store-gives-0.md) | A wait above a failed task's folder gives 0 |  |
| [wait-beside-weir-rm-guts-a-saved-store](wait-beside-weir-rm-guts-a-saved-store.md) | A wait beside `weir rm -r` guts a saved store |  |
| [wait-saved-confirms-a-removed-half-store](wait-saved-confirms-a-removed-half-store.md) | `weir wait --saved` confirms a half store once that is removed |  |
| [weir-rm-of-a-subfolder-still-saves-its-files](weir-rm-of-a-subfolder-still-saves-its-files.md) | A subfolder that `weir rm -r` removes is still saved in its store's copy |  |
| [retries-line-names-a-drained-nodes-mount](retries-line-names-a-drained-nodes-mount.md) | A retry's line named a drained node's mount |  |
| [retries-line-drops-its-callers-pipe](retries-line-drops-its-callers-pipe.md) | A retry's line runs without its caller's pipe |  |
| [salvage-into-the-mount-drops-a-mark](salvage-into-the-mount-drops-a-mark.md) | A salvage into the mount drops a mark |  |
| [store-behind-a-ruled-link-gives-zeros](store-behind-a-ruled-link-gives-zeros.md) | A store whose ruled name is a link gives zeros | `link-above-a-fired-scan-hangs-its-listing`, `side-file-makes-a-staged-folder-an-input`, `store-to-come-behind-a-link-is-missing` |
| [store-under-three-copies-has-two](store-under-three-copies-has-two.md) | A store under `copies = 3` had two |  |
| [stores-reader-gets-a-restored-chunk](stores-reader-gets-a-restored-chunk.md) | A store's reader got a chunk that was restored for a retry |  |
| [stores-subfolder-is-listed-short](stores-subfolder-is-listed-short.md) | A store's subfolder was listed short |  |
| [unnamed-repeat-leaves-a-provisional-success](unnamed-repeat-leaves-a-provisional-success.md) | A provisional success outlived its failed repeat |  |
| [forgotten-match-gives-status-0](forgotten-match-gives-status-0.md) | Matches were forgotten, and the worker gave 0 | `freed-match-is-skipped-with-status-0`, `removed-match-hides-its-failed-attempt`, `clean-retry-fails-readers-two-steps-on` |
| [forgotten-names-gut-a-saved-store](forgotten-names-gut-a-saved-store.md) | Forgotten names were taken out of a saved store |  |
| [freed-incomplete-files-fill-the-catalog](freed-incomplete-files-fill-the-catalog.md) **(open)** | Freed files with marks filled the catalog |  |
| [fstat-misses-its-own-tasks-set-time](fstat-misses-its-own-tasks-set-time.md) | `fstat` misses a time that its own task has set |  |
| [growing-file-keeps-its-old-rule](growing-file-keeps-its-old-rule.md) | A growing file kept its old rule | `apply-leaves-growing-files-their-old-rule`, `apply-leaves-growing-files-under-the-old-rule`, `apply-cannot-mend-a-growing-files-rule`, `renamed-folder-commits-half-a-file`, `moved-folders-closed-file-is-never-wanted`, `rank-cannot-rename-its-jobs-folder` |
| [half-removed-folder-is-renamed](half-removed-folder-is-renamed.md) | A folder that had been removed could still be renamed |  |
| [handed-descriptor-loses-its-mark](handed-descriptor-loses-its-mark.md) | A handed descriptor loses its mark |  |
| [handle-misses-its-tasks-change](handle-misses-its-tasks-change.md) **(open)** | A descriptor did not show its own task's append | `handle-misses-its-tasks-redirected-output`, `path-descriptor-gives-an-old-size`, `inherited-read-write-handle-misses-its-tasks-write` |
| [handle-misses-its-tasks-write-after-a-close](handle-misses-its-tasks-write-after-a-close.md) | A handle on a removed file can miss its task's write |  |
| [hard-link-escapes-a-lock-or-a-twin](hard-link-escapes-a-lock-or-a-twin.md) | A hard link gave a lock two holders, or did not know of another link | `hard-link-gives-a-lock-two-holders`, `racing-links-do-not-know-each-other`, `remote-removal-lets-a-hard-link-escape-a-lock` |
| [hidden-python-is-taken-for-harmless](hidden-python-is-taken-for-harmless.md) **(open)** | A Python that Yama hid was taken for a harmless one | `hidden-pythons-exception-commits-half`, `tarfile-packs-a-short-file-on-6.1`, `hidden-pools-exception-commits-half`, `hidden-pools-file-waits-while-its-owner-computes` |
| [homes-old-record-outranks-later-syncs](homes-old-record-outranks-later-syncs.md) | A home's old record on disk outranked bytes that were synced later | `stale-remains-outrank-later-synced-bytes` |
| [hung-disk-hangs-a-nodes-first-task](hung-disk-hangs-a-nodes-first-task.md) **(open)** | A hung disk hangs a node's first task |  |
| [killed-servers-child-keeps-its-lock](killed-servers-child-keeps-its-lock.md) | **Open.** A server that is killed as it starts can turn its successor away |  |
| [inherited-input-loses-its-mark-outside-a-task](inherited-input-loses-its-mark-outside-a-task.md) **(open)** | Outside `weir run`, an inherited input passes no mark on |  |
| [inotify-misses-changes-on-its-own-node](inotify-misses-changes-on-its-own-node.md) **(open)** | inotify misses changes on its own node |  |
| [input-behind-a-link-is-a-directory](input-behind-a-link-is-a-directory.md) | A missing input behind a link passes for a directory |  |
| [job-ends-well-without-its-results](job-ends-well-without-its-results.md) **(open)** | A Slurm job ended well without its results | `job-leaves-its-files-in-the-overflow`, `jobs-end-leaves-its-overflow` |
| [killed-programs-half-store-is-confirmed](killed-programs-half-store-is-confirmed.md) **(open)** | A killed program's half store is confirmed | `wait-above-a-killed-programs-store-gives-0` |
| [killed-programs-rename-comes-late](killed-programs-rename-comes-late.md) | A killed program's rename was carried out after its successor's work | `killed-holders-rename-undoes-the-next-update`, `killed-attempts-rename-replaces-its-retrys-result` |
| [killed-run-and-its-repeat-both-count](killed-run-and-its-repeat-both-count.md) **(open)** | A killed run and its repeat count as two tasks |  |
| [late-chunk-never-gets-a-slot](late-chunk-never-gets-a-slot.md) | A late chunk of the oldest scan never got a slot |  |
| [late-worker-ends-before-its-source](late-worker-ends-before-its-source.md) | A restarted worker ends before its source |  |
| [later-rule-breaks-a-saved-store](later-rule-breaks-a-saved-store.md) | A later, general rule broke a saved store | `general-rule-leaves-a-file-out-of-its-store`, `separate-inner-rule-leaves-a-store-mixed`, `upgrade-sets-aside-separate-results` |
| [left-out-chunk-joins-its-short-scan](left-out-chunk-joins-its-short-scan.md) | A late chunk joined its short scan |  |
| [link-with-dots-fires-half-a-scan](link-with-dots-fires-half-a-scan.md) | A link with `..` was resolved by its text |  |
| [listing-gives-eio-before-the-retry](listing-gives-eio-before-the-retry.md) | A listing gives `EIO` while the retry runs |  |
| [lock-holder-is-told-too-small-a-size](lock-holder-is-told-too-small-a-size.md) | A lock's holder was told a size without the file's last hole | `lock-holder-is-told-an-old-size` |
| [lock-leaves-a-handle-on-an-old-version](lock-leaves-a-handle-on-an-old-version.md) | After a lock, a handle gave a removed file's old bytes, or an old size | `lock-shows-old-bytes-of-a-removed-file`, `old-handle-keeps-its-size-after-a-lock`, `fstat-under-a-lock-gives-an-old-size` |
| [lock-moves-a-handle-past-the-mark](lock-moves-a-handle-past-the-mark.md) | A lock moved a handle to a marked version without its mark | `open-database-passes-no-mark`, `wal-database-loses-a-short-scans-mark` |
| [logged-task-fires-a-directory-too-soon](logged-task-fires-a-directory-too-soon.md) | A task that prints into the mount fires its directory too soon |  |
| [long-names-share-a-cut-short-note](long-names-share-a-cut-short-note.md) | Two long names shared one `.weir-cut-short` note |  |
| [long-task-stops-freeing-its-inputs](long-task-stops-freeing-its-inputs.md) | A long task stopped freeing its inputs |  |
| [loop-frees-inputs-to-make-room](loop-frees-inputs-to-make-room.md) | A loop freed inputs before its one output had committed | `loop-frees-inputs-of-an-output-that-fails` |
| [lost-create-counts-as-a-deletion](lost-create-counts-as-a-deletion.md) | A task whose create was undone by an accepted loss gave 0 | `lost-create-gives-0-and-frees-its-input` |
| [lost-ingest-node-keeps-workers-waiting](lost-ingest-node-keeps-workers-waiting.md) **(open)** | A lost ingest node kept workers waiting, and status named no problem | `lost-ingest-node-keeps-workers-for-ever` |
| [lost-overflow-file-counts-as-healthy](lost-overflow-file-counts-as-healthy.md) **(open)** | A file that was known to be missing from the overflow counted as healthy | `accepted-loss-hides-lost-overflow-files` |
| [lost-overflow-stalls-writers-for-good](lost-overflow-stalls-writers-for-good.md) | A lost overflow stalls writers for good |  |
| [many-folders-hide-a-set-aside-draft](many-folders-hide-a-set-aside-draft.md) | A reader that had seen 65,536 folders read a draft that was set aside |  |
| [many-sizes-cut-an-archive](many-sizes-cut-an-archive.md) | An archiver that took thousands of sizes stored files cut short |  |
| [match-is-retried-without-end](match-is-retried-without-end.md) | A match was retried without end | `worker-that-can-start-nothing-never-ends`, `long-match-is-tried-for-ever` |
| [moved-directory-forgets-its-count-and-night](moved-directory-forgets-its-count-and-night.md) | A moved directory forgot its count and its night | `folder-moved-and-back-forgets-its-count`, `rotated-folder-fires-on-last-nights-success` |
| [mpirun-in-a-script-leaves-its-step](mpirun-in-a-script-leaves-its-step.md) **(open)** | `mpirun` in a task's script left the step | `mpirun-in-a-script-lists-half-a-scan` |
| [nohup-does-not-keep-a-server](nohup-does-not-keep-a-server.md) | `nohup` did not keep a server |  |
| [old-log-takes-over-by-itself](old-log-takes-over-by-itself.md) | A log that had missed a change of voters took over with no accepted loss | `old-log-takes-over-without-an-accepted-loss` |
| [old-output-passes-for-a-later-one](old-output-passes-for-a-later-one.md) | An old output passed for a later one under `any_version` | `old-image-moved-back-frees-new-raw-data`, `refused-move-frees-new-raw-data`, `accept-frees-a-file-older-than-its-keep-rule` |
| [one-host-gets-both-growing-copies](one-host-gets-both-growing-copies.md) | Both copies of a growing file went to one host | `one-host-gets-both-copies` |
| [one-more-task-reopens-a-step-for-good](one-more-task-reopens-a-step-for-good.md) **(open)** | One more task reopens a step for good |  |
| [one-slot-runs-ten-imagers](one-slot-runs-ten-imagers.md) | Attempts that never list their scan take no slot |  |
| [open-file-is-said-to-be-deleted](open-file-is-said-to-be-deleted.md) **(open)** | An open file is said to be deleted |  |
| [open-inputs-outgrow-memory](open-inputs-outgrow-memory.md) **(open)** | Open inputs, tasks and the scout's folders are not counted as memory | `running-tasks-outgrow-memory`, `scout-outgrows-memory` |
| [open-overflow-files-stop-a-node](open-overflow-files-stop-a-node.md) | Thousands of open files of the overflow stopped a server | `full-overflow-hangs-its-readers` |
| [output-frees-what-came-after-it](output-frees-what-came-after-it.md) | An output freed bytes that were written after it | `output-frees-bytes-written-after-it`, `closed-output-frees-a-later-version`, `committed-draft-moved-into-place-frees-nothing`, `link-or-touch-redates-a-closed-output`, `second-open-of-a-stream-keeps-it-for-good` |
| [outsiders-temporary-name-fires-a-directory](outsiders-temporary-name-fires-a-directory.md) | Outside `weir run`, a temporary name fires a directory | `temporary-name-fires-a-directory` |
| [overflow-flag-makes-folders-too-early](overflow-flag-makes-folders-too-early.md) | `--overflow` made its folder before anything was checked | `overflow-flag-opens-the-clusters-folder`, `overflow-may-lie-in-the-mount-by-a-link` |
| [overflow-lets-a-server-outgrow-its-memory](overflow-lets-a-server-outgrow-its-memory.md) **(open)** | With an overflow, a server outgrows its memory |  |
| [paused-gateway-stops-its-neighbours-tasks](paused-gateway-stops-its-neighbours-tasks.md) | A paused gateway stops its neighbours' tasks |  |
| [paused-node-leaves-a-ghost-worker](paused-node-leaves-a-ghost-worker.md) | A paused node left workers that never ran their matches |  |
| [paused-weir-run-makes-inputs-missing](paused-weir-run-makes-inputs-missing.md) | While `weir run` was paused, its task was told that an input was missing |  |
| [pipe-drops-the-mark-of-a-short-scan](pipe-drops-the-mark-of-a-short-scan.md) **(open)** | A pipe drops the mark of a short scan | `pipelines-early-files-have-no-mark` |
| [polling-threads-swamp-their-server](polling-threads-swamp-their-server.md) | Threads that listed one folder swamped their server |  |
| [position-is-the-stand-in-size](position-is-the-stand-in-size.md) **(open)** | An appender's position is the stand-in size |  |
| [queue-fills-catalog-and-gives-up-all](queue-fills-catalog-and-gives-up-all.md) | A long queue filled the catalog |  |
| [quotes-in-a-steps-name-stop-a-new-cluster](quotes-in-a-steps-name-stop-a-new-cluster.md) | Quotation marks in a step's name stopped a new cluster |  |
| [read-only-query-waits-for-the-writer](read-only-query-waits-for-the-writer.md) **(open)** | A read-only query waits for the database's writer | `litefs-123-read-only-query-waits-for-the-writer` |
| [read-past-the-end-gives-einval](read-past-the-end-gives-einval.md) | A read past the end gives `EINVAL` |  |
| [reader-of-a-store-gets-zeros](reader-of-a-store-gets-zeros.md) | A reader of a zarr store got zeros for chunks that were still to come | `reader-hangs-in-a-committed-store` |
| [reading-back-own-files-floods-the-servers](reading-back-own-files-floods-the-servers.md) | A task that read back its own files flooded the servers |  |
| [refused-discard-loses-results-on-a-full-disk](refused-discard-loses-results-on-a-full-disk.md) | A refused discard lost the results that it had refused to delete |  |
| [refused-hold-keeps-a-cluster-down](refused-hold-keeps-a-cluster-down.md) | A refused `--max-level` keeps a cluster down |  |
| [refused-mapped-page-fails-no-task](refused-mapped-page-fails-no-task.md) | A mapped page that was refused failed no task |  |
| [refused-mv-takes-the-file-away](refused-mv-takes-the-file-away.md) | A `mv` that got `ENOSPC` had already taken the old name away | `folder-mv-locks-a-full-node` |
| [refused-result-frees-its-inputs](refused-result-frees-its-inputs.md) | A reader whose result was refused gave 0, and freed its inputs | `refused-result-gives-0-and-frees-its-inputs` |
| [killed-loops-rows-are-lost](killed-loops-rows-are-lost.md) | A killed loop's rows were lost by four routes | `retries-omit-a-killed-loops-later-rows`, `held-input-is-freed-under-its-repeat`, `job-log-with-stderr-is-not-guarded`, `restore-wipes-rows-whose-inputs-were-freed` |
| [refused-run-commits-an-empty-output](refused-run-commits-an-empty-output.md) | A `weir run` that refused to start committed its output empty |  |
| [output-removed-under-its-task-frees-its-input](output-removed-under-its-task-frees-its-input.md) | An output that another removed under its task freed its input |  |
| [old-output-linked-or-moved-in-frees-an-input](old-output-linked-or-moved-in-frees-an-input.md) | An older file that was linked or moved into place freed an input |  |
| [fstat-of-a-removed-lock-file-gives-eio](fstat-of-a-removed-lock-file-gives-eio.md) | `fstat` of a removed lock file gave `EIO` |  |
| [busy-output-frees-its-input](busy-output-frees-its-input.md) **(open)** | A task whose result was refused as busy gave 0, and freed its input |  |
| [refused-thread-aborts-a-server](refused-thread-aborts-a-server.md) | Servers aborted when tasks used up their user's limit on processes | `process-limit-aborts-servers` |
| [relative-path-in-a-bind-mount-starts-at-the-top](relative-path-in-a-bind-mount-starts-at-the-top.md) | `weir accept .` in a bind mount accepted every failed file | `accept-in-a-bind-mount-accepts-everything` |
| [removed-output-frees-its-input](removed-output-frees-its-input.md) | The removal of an uncommitted output freed its input |  |
| [removed-store-leaves-a-mixed-copy](removed-store-leaves-a-mixed-copy.md) | A removed store leaves a mixed copy | `store-removed-beside-a-live-remover-keeps-its-chunk` |
| [rename-drops-the-third-copy](rename-drops-the-third-copy.md) | A rename to another commit rule dropped a file's third copy |  |
| [rename-onto-a-hard-link-drops-a-name](rename-onto-a-hard-link-drops-a-name.md) | A rename onto a hard link drops a name |  |
| [renamed-hole-meets-a-bytes-rule](renamed-hole-meets-a-bytes-rule.md) **(open)** | A renamed hole meets a `bytes` rule | `short-hole-stops-a-stream` |
| [repeats-new-folder-never-fires](repeats-new-folder-never-fires.md) **(open)** | A repeat's new folder never fires |  |
| [requeued-job-cannot-start-its-cluster](requeued-job-cannot-start-its-cluster.md) | A requeued job cannot start its cluster |  |
| [restart-beside-a-dead-disk-stops-cluster](restart-beside-a-dead-disk-stops-cluster.md) | A restart beside a dead disk stops the cluster |  |
| [restart-writes-below-bare-mount-point](restart-writes-below-bare-mount-point.md) **(open)** | A restarted server writes below a bare mount point |  |
| [restore-publishes-a-moved-draft](restore-publishes-a-moved-draft.md) | A restore made a moved draft the output, which freed its input |  |
| [restored-backup-overwrites-a-newer-result](restored-backup-overwrites-a-newer-result.md) | A restored backup overwrote a newer result |  |
| [restored-flag-fires-a-directory](restored-flag-fires-a-directory.md) | A clean retry's restored flag fired tonight's directory | `clean-retry-fires-half-a-directory` |
| [restored-version-is-linked-as-tonights](restored-version-is-linked-as-tonights.md) | `ln` and `mv` took a restored version for tonight's |  |
| [results-are-saved-below-a-bare-mount-point](results-are-saved-below-a-bare-mount-point.md) | Results were saved below a bare mount point | `first-result-is-saved-below-a-bare-mount-point`, `unmounted-bind-mount-takes-the-results` |
| [retries-line-drops-daemon-and-hangs](retries-line-drops-daemon-and-hangs.md) | A line from `weir retries` lacks `--daemon` |  |
| [retries-line-drops-streams-and-variables](retries-line-drops-streams-and-variables.md) | A line from `weir retries` ran without its task's streams or variables | `retries-line-drops-its-output-and-frees-its-input`, `retries-line-runs-without-a-variable`, `retries-line-drops-a-users-variable`, `retries-line-runs-without-its-pipe`, `retries-line-truncates-later-tasks-results`, `retries-line-misses-a-loops-pipe`, `retries-line-truncates-a-concurrent-tasks-result`, `retries-line-appends-to-its-failed-attempts-output` |
| [retries-omit-a-task-whose-row-failed](retries-omit-a-task-whose-row-failed.md) | A task whose shared output had failed was never listed |  |
| [retrys-new-folder-fires-empty](retrys-new-folder-fires-empty.md) | A folder that a retry makes afresh fires empty |  |
| [returning-home-discards-its-granted-files](returning-home-discards-its-granted-files.md) | A node that rejoined discarded its good copies of small files |  |
| [returning-node-deletes-the-last-good-copy](returning-node-deletes-the-last-good-copy.md) | A node that came back deleted the last good copy of a file in the overflow | `returning-node-deletes-the-last-good-remains`, `returning-node-cannot-mend-an-emptied-overflow`, `empty-disk-deletes-a-streams-parts` |
| [rewound-listing-shows-removed-files](rewound-listing-shows-removed-files.md) | A rewound listing showed files that had been removed |  |
| [rm-through-a-link-deletes-later-files](rm-through-a-link-deletes-later-files.md) | `rm -rf LINK/` deleted files that were written after it had exited |  |
| [salvage-calls-a-marked-file-whole](salvage-calls-a-marked-file-whole.md) | `weir salvage` calls a marked file whole |  |
| [salvage-mixes-two-versions](salvage-mixes-two-versions.md) | A salvage joined the start of one version to the end of another |  |
| [savers-folders-were-open-to-others](savers-folders-were-open-to-others.md) | Other users could read drafts, notes and what was set aside | `anothers-work-folder-gets-the-drafts`, `set-aside-copy-leaves-its-private-folder`, `incomplete-note-is-open-to-all`, `salvage-opens-a-private-file-to-all` |
| [scout-and-reader-disagree-on-an-input](scout-and-reader-disagree-on-an-input.md) | The scout and the reader disagreed on left-out and lost files | `left-out-file-fails-a-step`, `imager-stays-blocked-on-a-left-out-file`, `match-is-given-up-while-its-holders-restart` |
| [second-job-discards-the-first-jobs-night](second-job-discards-the-first-jobs-night.md) | A second Slurm job discarded the first one's night |  |
| [separate-inner-rule-leaves-a-store-mixed](separate-inner-rule-leaves-a-store-mixed.md) | A later `separate` rule leaves a store's copy mixed |  |
| [set-aside-draft-gives-end-of-file](set-aside-draft-gives-end-of-file.md) | A stream that was set aside gave its reader end-of-file |  |
| [short-scan-does-not-mark-its-reader](short-scan-does-not-mark-its-reader.md) | A short scan did not mark a program outside `weir run`, or anyone after new rules | `outside-program-makes-an-unmarked-image`, `apply-stops-a-short-scan-marking`, `apply-makes-a-short-scan-pass-for-whole`, `drivers-listing-marks-every-later-image` |
| [snakemake-hangs-after-a-partial-run](snakemake-hangs-after-a-partial-run.md) | The Snakemake example hangs after a partial run |  |
| [stale-part-counts-as-a-copy](stale-part-counts-as-a-copy.md) | A stale part counted as a copy of a file that its own writer had failed | `stale-remains-count-as-a-copy` |
| [status-sum-of-bytes-wraps-round](status-sum-of-bytes-wraps-round.md) | The sum of bytes in `weir status` wraps round |  |
| [store-still-gives-zeros-by-two-routes](store-still-gives-zeros-by-two-routes.md) **(open)** | A store's chunks to come can pass for missing | `reader-of-a-store-gets-zeros` |
| [stores-copy-is-confirmed-with-other-names](stores-copy-is-confirmed-with-other-names.md) | A store's copy was confirmed with names too many or too few | `weir-rm-leaves-a-folder-in-its-stores-copy`, `folder-moved-out-of-a-store-stays-in-its-copy`, `restored-backup-confirms-a-mixed-store`, `upgrade-confirms-a-store-with-removed-chunks`, `wait-saved-takes-an-old-link-for-a-failed-tasks`, `crash-leaves-a-link-out-of-its-stores-copy`, `removed-growing-file-leaves-its-forerunner-in-the-copy`, `weir-rm-beside-a-writer-leaves-names-in-the-copy`, `restore-leaves-a-name-in-its-stores-copy`, `clean-retry-leaves-names-in-its-stores-copy` |
| [streams-remains-rank-by-length](streams-remains-rank-by-length.md) | A stream's remains were judged by their length, and not by what was synced | `rename-to-a-stream-drops-synced-bytes`, `accept-drops-a-streams-synced-bytes` |
| [submitted-job-loads-anothers-library](submitted-job-loads-anothers-library.md) | A submitted job loaded another user's library |  |
| [success-speaks-for-later-tasks](success-speaks-for-later-tasks.md) **(open)** | A step's success spoke for tasks that came after it | `second-night-gets-half-a-listing`, `finished-step-hides-a-failed-repeat` |
| [synced-cut-in-a-hole-is-undone](synced-cut-in-a-hole-is-undone.md) | A crash undid a synced truncation inside a hole | `synced-truncation-in-a-hole-is-undone` |
| [taking-a-failed-member-away-erases-its-failure](taking-a-failed-member-away-erases-its-failure.md) | Taking a failed member away erased its failure | `retrys-rm-fires-a-short-directory`, `clean-retry-empties-a-fired-directory`, `rename-above-forgets-a-missing-member`, `removed-draft-holds-a-whole-scan` |
| [tonights-hold-passes-for-an-old-one](tonights-hold-passes-for-an-old-one.md) | An outside program's hold from tonight passed for an old one |  |
| [task-by-hand-is-half-an-attempt](task-by-hand-is-half-an-attempt.md) | A task that was run by hand was only half known to the queue | `failed-repeat-of-a-match-keeps-its-success`, `retries-line-has-its-match-done-twice`, `write-off-leaves-a-workers-step-troubled`, `long-matchs-retry-line-is-refused`, `failed-task-by-hand-runs-a-removed-match` |
| [task-commits-files-before-it-fails-for-another](task-commits-files-before-it-fails-for-another.md) | A task committed its files, and then failed for another one | `clean-retry-appends-twice-after-a-125`, `failed-tasks-redirected-output-commits` |
| [two-files-get-one-inode](two-files-get-one-inode.md) **(open)** | Two files got one inode, and a write to one changed the other |  |
| [two-nodes-both-win-one-rename](two-nodes-both-win-one-rename.md) | Several nodes were told that the same rename had succeeded |  |
| [two-spellings-of-a-folder-mix-a-store](two-spellings-of-a-folder-mix-a-store.md) | Two spellings of one `save_to` mixed a store's versions | `trailing-slash-takes-files-out-of-a-saved-store` |
| [unknown-status-is-taken-for-a-known-one](unknown-status-is-taken-for-a-known-one.md) **(open)** | An unknown exit status committed half a file, or failed a good one | `python-exception-commits-half-on-6.1`, `good-copy-fails-under-after-on-6.1`, `busy-node-loses-exit-statuses` |
| [unlocked-range-stays-locked-for-other-nodes](unlocked-range-stays-locked-for-other-nodes.md) | An unlocked range stays locked for other nodes |  |
| [unrelated-rule-decides-when-workers-end](unrelated-rule-decides-when-workers-end.md) | An unrelated `**` rule decided when workers end | `workers-end-before-their-folders-writer`, `two-steps-of-workers-wait-for-each-other`, `workers-beside-each-other-never-end` |
| [unseen-damage-and-one-crash-lose-a-file](unseen-damage-and-one-crash-lose-a-file.md) **(open)** | Unseen damage and the loss of the other holder make a file unreadable |  |
| [version-behind-takes-anothers-mode](version-behind-takes-anothers-mode.md) | A restored version had another file's mode and time | `restored-version-takes-anothers-mode-and-time` |
| [wait-passes-a-late-half-filled-folder](wait-passes-a-late-half-filled-folder.md) | `weir wait` passed a folder that was still being filled |  |
| [wait-saved-passes-a-file-that-was-just-closed](wait-saved-passes-a-file-that-was-just-closed.md) | `weir wait --saved` passed over a file that had just been closed |  |
| [wait-saved-passes-half-of-a-ruled-store](wait-saved-passes-half-of-a-ruled-store.md) | `weir wait --saved` passed half of a store that had fired |  |
| [wait-saved-takes-a-copy-of-what-never-came](wait-saved-takes-a-copy-of-what-never-came.md) | `weir wait --saved` takes last night's copy of a result that never came | `wait-saved-ignores-a-directorys-writer`, `upgrade-hangs-a-wait-for-a-deleted-result` |
| [wait-saved-takes-last-nights-copy](wait-saved-takes-last-nights-copy.md) | `weir wait --saved` took last night's copy | `wait-saved-passes-a-failed-remake`, `wait-saved-takes-last-nights-copy-beside-idle-workers`, `wait-saved-takes-last-nights-image-under-workers` |
| [warning-signal-kills-a-worker](warning-signal-kills-a-worker.md) | A scheduler's warning killed workers | `parsl-3674-warning-signal-kills-workers`, `warning-signal-kills-a-workers-attempts` |
| [weir-rm-takes-dots](weir-rm-takes-dots.md) | `weir rm -r .*` removed the folder above | `weir-rm-of-dot-names-removes-the-night` |
| [workers-cannot-share-a-wal-database](workers-cannot-share-a-wal-database.md) **(open)** | Workers cannot share a database in WAL mode | `nix-177-workers-cannot-read-a-wal-database` |
| [workers-folder-is-read-as-a-pattern](workers-folder-is-read-as-a-pattern.md) | A worker's current folder was read as a pattern |  |
| [remade-store-gives-a-waiting-reader-estale-and-0](remade-store-gives-a-waiting-reader-estale-and-0.md) | A reader that waited in a remade store got `ESTALE`, and status 0 |  |
| [removed-working-folder-gives-a-reader-enoent-and-0](removed-working-folder-gives-a-reader-enoent-and-0.md) **(open)** | A reader in a removed folder got `ENOENT`, and status 0 |  |
| [restored-file-stays-deleted-on-a-readers-node](restored-file-stays-deleted-on-a-readers-node.md) | A restored file stayed deleted on a reader's node |  |
| [waiting-stat-gives-the-size-of-a-folder-set-aside](waiting-stat-gives-the-size-of-a-folder-set-aside.md) **(open)** | A waiting `stat` gives the size of a draft whose folder was moved aside | `stat-of-a-published-file-waits-for-the-next-scan` |
| [killed-task-fails-a-closed-after-file](killed-task-fails-a-closed-after-file.md) **(open)** | A killed task failed a closed `after` file | `unwinding-task-commits-half-an-after-file`, `renamed-held-file-commits-without-its-flag`, `append-to-a-held-file-gives-0-and-fails-it` |
| [clean-retry-doubles-rows-of-a-half-committed-task](clean-retry-doubles-rows-of-a-half-committed-task.md) **(open)** | A clean retry repeats the appends that its earlier attempt had committed |  |
| [retrys-new-folder-forgets-expect](retrys-new-folder-forgets-expect.md) **(open)** | A folder that a retry makes again forgets `weir expect` |  |
| [joiners-success-commits-half-a-member](joiners-success-commits-half-a-member.md) | A second writer's success gives a reader half of a member |  |
| [wait-for-a-ruled-directory-ignores-its-subfolders](wait-for-a-ruled-directory-ignores-its-subfolders.md) | `weir wait` for a ruled directory ignores a failed file in a subfolder |  |
| [store-is-confirmed-before-its-subfolders-commit](store-is-confirmed-before-its-subfolders-commit.md) | A store was confirmed before the files in its subfolders had committed |  |
| [output-that-would-free-room-waits-for-room](output-that-would-free-room-waits-for-room.md) **(open)** | An output that would free room waits for room |  |
| [until-frees-before-the-rest-of-a-store-commits](until-frees-before-the-rest-of-a-store-commits.md) | `until` freed an input before the rest of its task's store had committed |  |
| [server-outlives-its-job](server-outlives-its-job.md) | A discarded server outlived its Slurm job |  |
| [read-write-reader-keeps-a-draft-set-aside](read-write-reader-keeps-a-draft-set-aside.md) **(open)** | A reader with a read-write handle keeps a draft that was set aside |  |
| [perl-file-test-gets-the-stand-in-size](perl-file-test-gets-the-stand-in-size.md) **(open)** | Perl's `-T` leaves the stand-in size in `_` |  |
| [casacore-deep-copy-hangs-outside-a-task](casacore-deep-copy-hangs-outside-a-task.md) **(open)** | casacore's copy of an open table hangs outside `weir run` |  |
| [reader-moves-an-unfired-scan-and-takes-half](reader-moves-an-unfired-scan-and-takes-half.md) | A reader that moves a scan before it has fired takes half of it |  |
| [sruns-output-is-lost-after-its-inputs-are-freed](sruns-output-is-lost-after-its-inputs-are-freed.md) | What ranks print through `srun` is lost after their inputs are freed |  |
| [srun-label-commits-a-failed-tasks-output](srun-label-commits-a-failed-tasks-output.md) **(open)** | `srun --label` commits a failed task's output |  |
| [inner-run-goes-round-its-tasks-fence](inner-run-goes-round-its-tasks-fence.md) | A `weir run` inside a replaced task overwrites its repeat's result |  |
| [dropped-reader-frees-nothing](dropped-reader-frees-nothing.md) **(open)** | New rules that drop a reader free nothing |  |
| [write-after-link-and-unlink-is-lost](write-after-link-and-unlink-is-lost.md) **(open)** | A synced write after `link` and `unlink` was in no file |  |
| [write-back-undoes-a-set-time](write-back-undoes-a-set-time.md) | A mapping's write-back undid a time that had been set |  |
| [writer-takes-a-confirmed-copy-along](writer-takes-a-confirmed-copy-along.md) | A task's removal deleted a confirmed copy from the archive | `removing-a-store-deletes-its-saved-files`, `moving-a-file-away-and-back-deletes-its-saved-copy` |
| [wrong-scan-gets-the-oldests-share](wrong-scan-gets-the-oldests-share.md) **(open)** | A full cluster never drained, because the wrong scans got the reserved room | `folder-for-each-scan-never-drains`, `overtaken-scan-never-gets-room`, `last-nights-half-scan-takes-the-oldests-room` |
| [wsclean-aborts-under-the-manuals-rule](wsclean-aborts-under-the-manuals-rule.md) | WSClean cannot add its model column to a fired MeasurementSet |  |
| [remade-directory-fires-before-the-other-repeats](remade-directory-fires-before-the-other-repeats.md) | A remade directory fired before its step's other repeats |  |
| [read-directory-above-ends-the-workers](read-directory-above-ends-the-workers.md) | Workers ran nothing below a directory that they also read |  |
| [task-waits-for-its-own-hold](task-waits-for-its-own-hold.md) | A task waited for its own hold on a directory |  |
| [failed-repeats-hold-outlasts-a-reset](failed-repeats-hold-outlasts-a-reset.md) | A failed repeat's hold barred the next night's readers |  |
| [forgotten-rewrites-end-a-loop-over-a-removed-list](forgotten-rewrites-end-a-loop-over-a-removed-list.md) **(open)** | Another file's rewrites ended a loop over a removed list |  |
| [logged-tasks-directory-waits-for-its-own-reader](logged-tasks-directory-waits-for-its-own-reader.md) | A logged task's directory waited for its own reader |  |
| [wait-for-a-fifo-hangs-with-its-writer](wait-for-a-fifo-hangs-with-its-writer.md) | A wait for a FIFO hung with its writer |  |
| [directory-lock-around-weir-run-loses-updates](directory-lock-around-weir-run-loses-updates.md) | A directory's lock around `weir run` kept no other node out |  |
| [mkdir-locks-holder-gets-an-old-size](mkdir-locks-holder-gets-an-old-size.md) **(open)** | The holder of a `mkdir` lock was told an old size |  |
| [cut-link-fails-an-apply](cut-link-fails-an-apply.md) | A cut link failed `weir apply` |  |
| [directory-rule-hangs-a-readers-own-looks](directory-rule-hangs-a-readers-own-looks.md) | A directory rule hung its reader's own looks |  |
| [last-nights-expect-fires-tonights-scan-short](last-nights-expect-fires-tonights-scan-short.md) | Last night's `weir expect` fired tonight's scan short |  |
| [last-nights-killed-file-holds-tonights-scan](last-nights-killed-file-holds-tonights-scan.md) | Last night's killed file held tonight's scan |  |
| [moved-growing-file-has-no-size](moved-growing-file-has-no-size.md) | A growing file had no size for 5 s after its move to another shard |  |
| [moved-link-is-run-twice](moved-link-is-run-twice.md) | A link that had succeeded was run again under its new name |  |
| [power-cut-after-a-freeing-takes-both](power-cut-after-a-freeing-takes-both.md) **(open)** | A crash of every node just after a freeing takes both input and output | `crash-takes-a-printed-output-and-its-freed-input`, `power-cut-takes-a-redirected-output-and-its-input` |
| [printing-workers-lost-rows-end-in-success](printing-workers-lost-rows-end-in-success.md) | Workers gave 0 though the rows that their attempts printed were lost | `teed-log-repeats-a-workers-finished-matches` |
| [look-frees-the-input-of-half-an-output](look-frees-the-input-of-half-an-output.md) | A commit that its task had not asked for freed that task's inputs | `peers-end-frees-a-running-tasks-input`, `failed-task-of-a-loop-frees-its-input`, `dash-frees-the-input-of-a-failed-task`, `all-night-task-frees-nothing-until-its-end`, `consumed-output-never-frees-its-input` |
| [full-file-frees-a-failed-tasks-input](full-file-frees-a-failed-tasks-input.md) | A file that committed at its size freed the input of a loop's failed task |  |
| [moved-ticket-frees-a-failed-attempts-input](moved-ticket-frees-a-failed-attempts-input.md) **(open)** | A flag that a task moved into place freed inputs whatever became of that task | `moved-ticket-frees-what-a-short-image-left-out`, `moved-ticket-still-frees-a-failed-tasks-input` |
| [awaited-file-frees-itself](awaited-file-frees-itself.md) | Under `any_version`, the awaited file freed itself |  |
| [own-growing-input-is-freed-with-its-unread-tail](own-growing-input-is-freed-with-its-unread-tail.md) | A task's own input was freed with the rows that it added later |  |
| [files-made-during-a-folders-rename-are-freed-by-an-old-output](files-made-during-a-folders-rename-are-freed-by-an-old-output.md) | An older output freed what a folder's rename had not dated | `restored-input-in-a-moved-folder-is-freed-by-an-old-output` |
| [retry-of-a-lost-task-destroys-outputs-of-freed-inputs](retry-of-a-lost-task-destroys-outputs-of-freed-inputs.md) **(open)** | A retry removed the outputs whose inputs had been freed | `requeued-task-destroys-the-output-of-its-freed-input`, `repeats-rm-makes-no-room` |
| [moved-freed-name-destroys-a-committed-file](moved-freed-name-destroys-a-committed-file.md) | A freed name that was renamed over a file destroyed it |  |
| [accepted-flag-reruns-its-match-and-wipes-the-output](accepted-flag-reruns-its-match-and-wipes-the-output.md) **(open)** | A flag that is mended under its attempt is run again |  |
| [touch-of-a-growing-output-frees-the-touchers-inputs](touch-of-a-growing-output-frees-the-touchers-inputs.md) | A task that only touched a growing output freed what it had looked at |  |
| [quick-consumer-leaves-an-until-input-for-ever](quick-consumer-leaves-an-until-input-for-ever.md) **(open)** | An output that is removed at once leaves its input for good |  |
| [closed-output-frees-a-stream-that-is-read-later](closed-output-frees-a-stream-that-is-read-later.md) | A closed output freed a stream that its task read to the end later |  |
| [reader-gives-up-on-holders-that-have-yet-to-join](reader-gives-up-on-holders-that-have-yet-to-join.md) | After a slow start, a reader gave up on holders that had yet to join |  |
| [remade-directory-fires-short-after-a-move](remade-directory-fires-short-after-a-move.md) | A remade directory fired short after a move |  |
| [replaced-output-frees-its-input](replaced-output-frees-its-input.md) | An output that was replaced before its commit freed its input |  |
| [siblings-create-commits-a-crashed-pythons-file](siblings-create-commits-a-crashed-pythons-file.md) | Another program's create committed a crashed Python's file |  |
| [staged-link-hangs-its-reader](staged-link-hangs-its-reader.md) | A staged link hung its reader |  |
| [mkdir-finds-a-name-that-has-just-gone](mkdir-finds-a-name-that-has-just-gone.md) **(open)** | `mkdir` found a name that another node had just removed |  |
| [paused-server-takes-its-caller-for-hidden](paused-server-takes-its-caller-for-hidden.md) | A paused server took its caller for a hidden one |  |
| [set-time-on-a-removed-file-is-ignored](set-time-on-a-removed-file-is-ignored.md) | A time that is set on a removed file is ignored |  |

## Found in the fence, moving, admission and evidence of 0.12.0

| Bug | What happened | Also seen as |
|---|---|---|
| [standard-error-counts-as-a-result](standard-error-counts-as-a-result.md) | A standard error counted as its task's result |  |
| [side-file-frees-the-input-of-a-lost-result](side-file-frees-the-input-of-a-lost-result.md) **(open)** | A side file frees the input of a result that is then lost |  |
| [moved-attempt-fails-the-workers-that-stream-it](moved-attempt-fails-the-workers-that-stream-it.md) | A moved attempt failed the workers that streamed its output |  |
| [replaced-tasks-finish-takes-effect](replaced-tasks-finish-takes-effect.md) | A replaced task's `weir finish` took effect after its repeat |  |
| [estimate-refuses-a-scan-that-fits](estimate-refuses-a-scan-that-fits.md) | An estimate refused a scan that fitted |  |
| [one-missing-chunk-stops-later-scans](one-missing-chunk-stops-later-scans.md) | One missing chunk stopped all later scans |  |

## Found in parts, ranks, stores, restarts and large sites

| Bug | What happened | Also seen as |
|---|---|---|
| [server-with-no-spill-keeps-its-whole-program](server-with-no-spill-keeps-its-whole-program.md) | A server with no spill kept its whole program resident |  |
| [slow-imager-leaves-images-late](slow-imager-leaves-images-late.md) **(open)** | An imager behind a slow link left images late |  |
| [move-blames-a-follower-for-its-source](move-blames-a-follower-for-its-source.md) **(open)** | A move blames a follower for its slow source |  |
| [test-walks-into-a-new-mount](test-walks-into-a-new-mount.md) | A test could walk into a mount that had just been made, and hang |  |
| [followers-count-on-a-spill-to-come](followers-count-on-a-spill-to-come.md) | Followers evicted each other while a full node's first spill was slow |  |
| [clean-tasks-seal-past-the-memory-limit](clean-tasks-seal-past-the-memory-limit.md) | Clean tasks that ended together took their server past its memory limit |  |
| [store-of-another-step-is-discarded](store-of-another-step-is-discarded.md) | A discard deleted a store that only another step had filled |  |
| [test-walks-into-a-new-mount](test-walks-into-a-new-mount.md) | A test could walk into a mount that had just been made, and hang |  |
| [followers-count-on-a-spill-to-come](followers-count-on-a-spill-to-come.md) | Followers evicted each other while a full node's first spill was slow |  |
| [scans-that-fit-can-gridlock](scans-that-fit-can-gridlock.md) **(open)** | Scans that fit can still gridlock |  |
| [part-frees-another-parts-members](part-frees-another-parts-members.md) | A part freed the members of another |  |
| [head-commits-before-its-ranks](head-commits-before-its-ranks.md) | A task's own files committed before those of its ranks |  |
| [crash-beside-refusing-spill-stalls-a-commit](crash-beside-refusing-spill-stalls-a-commit.md) | After a crash, a commit stalls where no node can write its spill |  |
| [comeback-forgets-its-stores](comeback-forgets-its-stores.md) | A task that went on after a crash forgot its stores |  |
| [shared-cache-gets-ebusy](shared-cache-gets-ebusy.md) | Jobs that share a compile cache get `EBUSY` |  |
| [salvage-into-a-pipe-that-pauses](salvage-into-a-pipe-that-pauses.md) | `weir salvage FILE -` fails when its pipe pauses |  |
| [relayed-output-is-lost-on-a-full-disk](relayed-output-is-lost-on-a-full-disk.md) | A worker's output was lost on a full disk, and its input freed |  |
| [table-of-scans-misjudges-a-scan](table-of-scans-misjudges-a-scan.md) | The table of scans called a scan whole or done that was not |  |
| [retry-that-moves-its-failed-file-fires-the-scan](retry-that-moves-its-failed-file-fires-the-scan.md) | A retry after its step's end fired the scan without its file |  |
| [ranks-commit-a-third-of-a-cube](ranks-commit-a-third-of-a-cube.md) **(open)** | One rank of three commits its third of a cube |  |
| [lost-tasks-rm-deletes-its-retrys-result](lost-tasks-rm-deletes-its-retrys-result.md) | A lost task's `rm` deleted its retry's result |  |
| [lost-rewrite-passes-for-tonights](lost-rewrite-passes-for-tonights.md) | Last night's output passed for a rewrite that was lost |  |
| [job-without-its-first-rack-keeps-its-files](job-without-its-first-rack-keeps-its-files.md) | A Slurm job that has lost its first rack keeps its files |  |
| [freed-stray-is-kept-for-ever](freed-stray-is-kept-for-ever.md) | A freed file's copies stayed for ever after an accepted loss |  |
| [flagger-cannot-add-a-subtable](flagger-cannot-add-a-subtable.md) | A flagger could not add a subtable |  |
| [first-look-misses-a-freeing-after-a-reset](first-look-misses-a-freeing-after-a-reset.md) | After a reset, an attempt's first look missed the freeing of its input |  |
| [lost-store-is-owed-unseen](lost-store-is-owed-unseen.md) **(open)** | Status does not name a removed store that was lost before it was saved |  |
| [starting-server-passes-its-memory](starting-server-passes-its-memory.md) | A server that starts on a long log passes its memory limit |  |
| [earlier-failures-bar-a-comeback](earlier-failures-bar-a-comeback.md) | After thousands of failed tasks, none could go on after a supervised crash |  |
| [dead-name-server-stops-commits](dead-name-server-stops-commits.md) | A dead first name server stops every commit |  |
| [clean-retry-takes-a-link-from-a-fired-directory](clean-retry-takes-a-link-from-a-fired-directory.md) | A clean retry took a link from a fired directory |  |
| [a-time-limit-counts-a-wait-behind-a-lookup](a-time-limit-counts-a-wait-behind-a-lookup.md) | A time limit counts a wait behind another task's lookup |  |

## Limits that are bugs

| Bug | What happened | Also seen as |
|---|---|---|
| [folders-times-miss-some-changes](folders-times-miss-some-changes.md) **(open)** | A folder's times miss some changes |  |
| [zcat-waits-for-the-whole-writer-step](zcat-waits-for-the-whole-writer-step.md) **(open)** | `zcat` of one committed input waits for its whole writer step |  |
| [wait-for-a-ruled-folder-fails-as-its-retry-starts](wait-for-a-ruled-folder-fails-as-its-retry-starts.md) **(open)** | `weir wait` on a ruled folder fails as a retry starts |  |
| [status-counts-empty-memory-as-kept](status-counts-empty-memory-as-kept.md) | Status counted empty memory as file bytes |  |
| [retries-line-refuses-a-scripts-log](retries-line-refuses-a-scripts-log.md) | A retry's line refuses for a script's log outside the mount | `retries-fail-after-drain` |
| [early-lister-gets-eio](early-lister-gets-eio.md) **(open)** | A program that opens a folder of inputs by itself gets `EIO` |  |
| [unknown-archiver-packs-a-part-before-6.6](unknown-archiver-packs-a-part-before-6.6.md) **(open)** | Before Linux 6.6, an unknown archiver packs part of a growing file |  |
| [hidden-calls-can-be-misplaced](hidden-calls-can-be-misplaced.md) **(open)** | Two kinds of call that the server cannot see can be misplaced |  |
| [copied-cluster-shares-an-overflow](copied-cluster-shares-an-overflow.md) | A copy of a cluster deletes the original's files in the overflow |  |
| [rename-with-no-receipt-loses-its-name](rename-with-no-receipt-loses-its-name.md) **(open)** | Some renames can lose both names after an accepted loss |  |
| [rejecting-firewall-shows-old-names](rejecting-firewall-shows-old-names.md) **(open)** | A node behind a rejecting firewall shows old names for 3 s |  |
| [racing-names-give-needless-errors](racing-names-give-needless-errors.md) **(open)** | Races of names give errors that a disk does not |  |
| [clean-retry-removes-a-shared-folder](clean-retry-removes-a-shared-folder.md) **(open)** | A clean retry removes a folder that others use |  |
| [faults-leave-small-leaks](faults-leave-small-leaks.md) **(open)** | A few faults leave bytes that nothing frees |  |
| [full-node-stalls-while-others-have-room](full-node-stalls-while-others-have-room.md) **(open)** | A full node stalls while others have room |  |
| [large-shard-stops-for-a-retirement](large-shard-stops-for-a-retirement.md) **(open)** | A shard with millions of files stops for a retirement, and can outgrow its snapshot |  |
| [stores-rule-gives-up-unsaved-results](stores-rule-gives-up-unsaved-results.md) | A store's rule gave up results that were yet to be saved |  |
| [upgrade-does-not-warn-of-refused-folders](upgrade-does-not-warn-of-refused-folders.md) | An upgrade did not warn of the folders that it would refuse |  |
| [separate-folder-is-listed-empty](separate-folder-is-listed-empty.md) **(open)** | A `separate` folder was listed before its files had come |  |
| [stores-copy-keeps-its-old-mode](stores-copy-keeps-its-old-mode.md) **(open)** | A store's copy keeps its old mode and time |  |
