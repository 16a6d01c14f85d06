# Which admitted limits are bugs

An independent audit of 0.10.0 found 65 faults that the manual or this journal gave as limits, and that were not among the known issues. Each was settled by reading its entry against today's code and tests.

*Open* ones are [known issues](../docs/known-issues.md), at least in part. *Declared* means that a plain disk gives the same, or that the user's own rule or command asks for it. *Speed* is a missed goal.
Whatever breaks one of the four promises counts as open, even where a disk does no better.

| Row | The limit | Outcome | Where |
|---|---|---|---|
| 2.1 | A file that was rewritten in the lost time is listed as lost | Declared | `weir up --accept-loss` undoes later changes, and says what it lost. `scenarios nameless::a_file_that_was_written_again_there_is_listed_as_lost` |
| 2.2 | Two folders inside each other | Fixed | [accepted-loss-breaks-the-tree-of-folders](bugs/accepted-loss-breaks-the-tree-of-folders.md) |
| 2.3 | A rename with no receipt | Open | [rename-with-no-receipt-loses-its-name](bugs/rename-with-no-receipt-loses-its-name.md) |
| 2.4 | A rolled-back bookmark | Open | [backup-with-its-bookmarks-undoes-commits](bugs/backup-with-its-bookmarks-undoes-commits.md) |
| 2.5 | A 0 for a file whose rule is not yet met | Declared | The rule, or another writer, keeps it growing, and its readers get an error if it fails. `faults proofs` |
| 2.6 | A loop frees inputs before its output commits | Open | [killed-loops-rows-are-lost](bugs/killed-loops-rows-are-lost.md), for tasks that also write another file |
| 2.7 | A job that resumes under `retry = "clean"` | Declared | The step asks for its files to be taken back. `retries going_back` |
| 2.8 | One look frees an `"until-read"` file | Declared | The program was given every byte. `commits declared::until_read_counts_what_fills_a_programs_buffer` |
| 2.9 | The overflow's one copy | Open | [lost-overflow-file-counts-as-healthy](bugs/lost-overflow-file-counts-as-healthy.md), [copied-cluster-shares-an-overflow](bugs/copied-cluster-shares-an-overflow.md) |
| 2.10 | Damage is found late | Open | [unseen-damage-and-one-crash-lose-a-file](bugs/unseen-damage-and-one-crash-lose-a-file.md) |
| 2.11 | A crash of every node | Open | [power-cut-after-a-freeing-takes-both](bugs/power-cut-after-a-freeing-takes-both.md). Otherwise the promise is for one node, or two under `copies = 3`, and what is lost gives `EIO`: `faults keeping` |
| 2.12 | Other cleaners of `/var/tmp` | Open | [tmp-cleaning-deletes-saved-files](bugs/tmp-cleaning-deletes-saved-files.md) |
| 2.13 | Two losses between sealing and commit | Fixed | Sealed outputs commit even with no holder left, and free nothing until then: `keeping matches::outputs_that_are_sealed_when_every_server_stops_all_commit` |
| 2.14 | Root writes into the bare folder | Open | [lazily-unmounted-folder-takes-writes](bugs/lazily-unmounted-folder-takes-writes.md) |
| 2.15 | Wall clocks decide two things | Open | [away-host-brings-back-old-rules](bugs/away-host-brings-back-old-rules.md), [disk-from-an-undone-history-takes-over](bugs/disk-from-an-undone-history-takes-over.md) |
| 2.16 | A crash that looks like a close | Declared | `"close"` asks for a commit at any close. `commits declared::a_close_on_a_programs_way_out_is_a_close`, beside a plain folder |
| 2.17 | A pool's failed job closes its file | Declared | The same. `commits declared::so_is_the_end_of_a_worker_whose_failed_job_left_its_file_open` |
| 2.18 | A mapping's worker dies unseen | Open | [killed-mapping-writer-commits](bugs/killed-mapping-writer-commits.md) |
| 2.19 | A hidden writer on an old kernel | Open | [unknown-status-is-taken-for-a-known-one](bugs/unknown-status-is-taken-for-a-known-one.md), for Python only |
| 2.20 | A slow `scancel` | Open | [cancelled-job-saves-half-results](bugs/cancelled-job-saves-half-results.md) |
| 2.21 | A reader's refused result | Fixed | [refused-result-frees-its-inputs](bugs/refused-result-frees-its-inputs.md) |
| 2.22 | A second night with no reset | Open | [success-speaks-for-later-tasks](bugs/success-speaks-for-later-tasks.md) |
| 2.23 | A temporary name fires a directory | Open | [outsiders-temporary-name-fires-a-directory](bugs/outsiders-temporary-name-fires-a-directory.md) |
| 2.24 | A directory fires on work that then fails | Open | [directory-fires-on-a-failed-attempts-link](bugs/directory-fires-on-a-failed-attempts-link.md), [directory-fires-on-a-provisional-success](bugs/directory-fires-on-a-provisional-success.md) |
| 2.25 | A store's copy keeps removed names | Open | [removed-store-leaves-a-mixed-copy](bugs/removed-store-leaves-a-mixed-copy.md) |
| 2.26 | A short scan's mark is missed | Open | [pipe-drops-the-mark-of-a-short-scan](bugs/pipe-drops-the-mark-of-a-short-scan.md) |
| 2.27 | An archiver packs the size so far | Open | [unknown-archiver-packs-a-part-before-6.6](bugs/unknown-archiver-packs-a-part-before-6.6.md) |
| 2.28 | A lock shows half of an unlocked rewrite | Declared | A disk does the same. `commits declared::a_lock_does_not_guard_against_a_writer_that_takes_none_but_a_rule_does`, beside a plain folder |
| 2.29 | io_uring's guard is inferred | Open | [hidden-calls-can-be-misplaced](bugs/hidden-calls-can-be-misplaced.md) |
| 2.30 | `RWF_NOAPPEND` appends | Open | [hidden-calls-can-be-misplaced](bugs/hidden-calls-can-be-misplaced.md) |
| 2.31 | A folder's rename leaves old rules in force | Fixed | [growing-file-keeps-its-old-rule](bugs/growing-file-keeps-its-old-rule.md) |
| 2.32 | Only the last 65,536 are remembered | Open | [daemon-overwrites-a-repeat](bugs/daemon-overwrites-a-repeat.md), [wait-ends-during-retry](bugs/wait-ends-during-retry.md) |
| 2.33 | Leavings of old releases | Open | [upgrade-forgets-a-failed-folder](bugs/upgrade-forgets-a-failed-folder.md), [saved-copy-is-taken-for-another-with-its-own-crc](bugs/saved-copy-is-taken-for-another-with-its-own-crc.md) |
| 2.34 | A rejecting firewall | Open | [rejecting-firewall-shows-old-names](bugs/rejecting-firewall-shows-old-names.md) |
| 2.35 | A folder's times | Open | [folders-times-miss-some-changes](bugs/folders-times-miss-some-changes.md) |
| 2.36 | `weir retries` is incomplete (a pipe that is fed late is fixed; failures past about 7,700 are not listed) | Open | [unlisted-failure-counts-twice](bugs/unlisted-failure-counts-twice.md), [retries-line-drops-its-callers-pipe](bugs/retries-line-drops-its-callers-pipe.md) |
| 2.37 | Granted creates go with their node | Fixed | [closed-files-vanish-with-their-node](bugs/closed-files-vanish-with-their-node.md) |
| 2.38 | Another user's library is preloaded | Fixed | [submitted-job-loads-anothers-library](bugs/submitted-job-loads-anothers-library.md) |
| 2.39 | An eavesdropper can keep callers out | Open | [idle-callers-keep-nodes-out](bugs/idle-callers-keep-nodes-out.md) |
| 2.40 | Declared openings | Declared | [operations.md](../docs/runbook.md), [install.md](../docs/install.md), [file-calls.md](../docs/file-calls.md), [preload.md](../docs/preload.md) |
| 2.41 | Listings that never end | Declared | The rules say that more may come, and a hint says what would end the wait. `readers loops`, `readers missing` |
| 2.42 | Circles that get no `EDEADLK` | Declared | [tasks.md](../docs/model.md#tasks), "Circles" |
| 2.43 | A pool's owner waits for ever | Open | [pool-jobs-caught-stopiteration-holds-a-good-file](bugs/pool-jobs-caught-stopiteration-holds-a-good-file.md) |
| 2.44 | dash and a redirected `"exit"` file | Open | [dash-script-waits-for-its-own-output](bugs/dash-script-waits-for-its-own-output.md) |
| 2.45 | Writers stall for good | Open | [full-node-stalls-while-others-have-room](bugs/full-node-stalls-while-others-have-room.md), [wrong-scan-gets-the-oldests-share](bugs/wrong-scan-gets-the-oldests-share.md) |
| 2.46 | A scan below `at_least` | Declared | The rule asks for that many. `faults short` |
| 2.47 | A silent holder of a grant | Fixed | [No node asks for grants](no-early-answers.md) |
| 2.48 | A signal that does not end a wait | Open | [earlier-signal-hides-sigint](bugs/earlier-signal-hides-sigint.md), [timer-ends-wait-when-short-of-descriptors](bugs/timer-ends-wait-when-short-of-descriptors.md) |
| 2.49 | A hung disk keeps a server alive | Declared | It keeps files that may have no other copy. `disks hung::as_root::servers_that_are_told_to_stop_outwait_a_disk_that_hangs` |
| 2.50 | A shard's size | Open | [large-shard-stops-for-a-retirement](bugs/large-shard-stops-for-a-retirement.md) |
| 2.51 | Programs that the library ends or fails | Open | [exit-beside-writing-thread-leaves-zeros](bugs/exit-beside-writing-thread-leaves-zeros.md) |
| 2.52 | The fifth voter comes back late | Open | [Two waits of 20 s](three-copies.md#two-waits-of-20-s) |
| 2.53 | A disk that fills can cost memory past the limit | Open | [refusing-disk-passes-its-memory](bugs/refusing-disk-passes-its-memory.md) |
| 2.54 | A clean retry removes a shared folder | Open | [clean-retry-removes-a-shared-folder](bugs/clean-retry-removes-a-shared-folder.md) |
| 2.55 | A wait for a folder ends during a clean retry | Fixed | [removed-folder-counts-as-whole](bugs/removed-folder-counts-as-whole.md) |
| 2.56 | A failed rename removes its empty target | Open | [racing-names-give-needless-errors](bugs/racing-names-give-needless-errors.md) |
| 2.57 | A refused `--max-level` is remembered | Fixed | [refused-hold-keeps-a-cluster-down](bugs/refused-hold-keeps-a-cluster-down.md) |
| 2.58 | Races of names | Open | [racing-names-give-needless-errors](bugs/racing-names-give-needless-errors.md) |
| 2.59 | `ESTALE` on older handles | Open | [Older handles](older-handles.md) |
| 2.60 | Good Python files fail or wait | Open | [caught-exception-fails-a-workers-file](bugs/caught-exception-fails-a-workers-file.md) |
| 2.61 | Listers that cannot wait | Open | [early-lister-gets-eio](bugs/early-lister-gets-eio.md) |
| 2.62 | Errors that the program did not earn | Open | [read-ahead-fails-a-task](bugs/read-ahead-fails-a-task.md) |
| 2.63 | Leaks | Open | [faults-leave-small-leaks](bugs/faults-leave-small-leaks.md), [a-holder-that-starts-last](a-holder-that-starts-last.md) |
| 2.64 | Bytes with one copy have no hard bound | Speed | Such bytes have not committed, so no promise covers them. [memory.md](../docs/memory.md), [pacing-second-copies](pacing-second-copies.md) |
| 2.65 | Goals of speed | Speed | [Performance](../docs/performance.md) |
