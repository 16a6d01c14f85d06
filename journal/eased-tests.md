# The tests that had been eased

An independent audit of 0.8.0 to 0.10.0 found fourteen tests and checks that had become less strict. Each was then restored, or read beside its predecessor by a developer who had written neither.

| Test | What had changed | Outcome |
|---|---|---|
| `every_old_file_keeps_one_name_though_some_shards_lose_its_move` | It was ignored, because it showed a real loss | Turned on again with that loss's fix |
| Three tests of a close on a program's way out | Expected failures became demands that `"close"` commits the part | The successors stay. The old tests passed only while the part was committed, and on any panic. The new ones compare the bytes with a plain folder's, and demand `EIO` under `"exit"`. The rule says that a close commits |
| A mapping's forked worker; a lock beside a writer that takes none | The same | The same: each successor runs its programs on a plain folder too |
| A look at a header through a large buffer | The same | The successor stays. The kernel has given the program every byte, and that is what `"until-read"` counts. It also demands that a larger file is kept |
| `nor_does_a_disk_that_is_restored_with_its_bookmarks` | Its successor waited a second, so that the bookmark had the commit | Restored, as `a_restored_disk_waits_though_its_bookmark_matches_the_backup`. It fails, so it marks [an open bug](bugs/backup-with-its-bookmarks-undoes-commits.md) |
| `each_match_has_one_success_whose_outputs_all_commit_or_is_given_up` | 300 seeds became 100 | It runs 400, among which is seed 355, which failed for [a real bug](bugs/finished-match-runs-again-on-freed-input.md) |
| `a_restore_ends_no_listing_of_a_step_that_has_been_finished` | It no longer listed anything during the retry | It starts both globs during the retry again, and demands `EIO` or both files |
| `any_write_pattern_reaches_the_second_through_broken_links` | No second may be replaced only where no rival exists | It stays. A rival that overtakes a second with a broken link is the documented race, and a twin test checks every byte there. Each round is now seeded |
| `only_the_last_copy_on_a_disk_is_repaired_beyond_the_allowance` | "Exactly one disk" became "at most one added" | It stays, since it demands the same from the usual start. The other start costs [a spare copy](a-holder-that-starts-last.md) beyond the allowance, which is an open bug |
| `a_leader_that_limps_hands_over_and_one_that_pauses_once_does_not` | A busy leader's one pause went from 540 to 99 ms | **It is less strict, and stays so.** The `slow` scenarios demand the opposite of the old case: that a leader which keeps requests waiting that long is replaced. Both cannot hold, and neither changes an answer |
| Two listings in a full cluster; the tests of seals | They followed the new rule on listings | They stay, with that rule |
| `thousands_of_failures_with_one_command_line_do_not_slow_the_next_start` | It ran only an old edition | It runs that and the present one |
| The outside check | It had an overflow by default | Its defaults are weir's, and `--overflow` adds one |

`a_jobs_log_of_standard_output_lets_more_inputs_through_than_the_cluster_holds` was for a while replaced by a test that demanded [a stall](bugs/loop-frees-inputs-to-make-room.md). It is back as it was.

Three tests followed new behaviour. `a_second_night_never_fires_on_the_first_nights_ending` and `a_glob_waits_for_a_task_that_has_started_since_its_step_succeeded` now demand that the reader waits
for [a reopened step](rounds-of-a-step.md), so the first gets its `EIO` only from `weir finish --failed`. The old `EIO` cannot come back, since a second night with no reset now completes. In its place the test demands that the step is open,
that the directory stays unfired for 2 s, and that the reader has been given no name. `a_flag_that_is_restored_does_not_fire_a_directory_without_its_failed_member` demands that the member
is gone and a reader waits, where it demanded that the member stays failed. The simulator's check of firings briefly excused a held directory, and is as strict as before again.

Other changes came with the fixes of freeing. `a_loop_frees_what_it_cannot_hold_once_its_output_is_on_two_nodes` asserted a bug, and its workload now demands the opposite. `readers side_files` demands that a refused index fails its task.
The queues' own tests run at level 12, and none at 11. The shards' invariant that a commit lists two holders is **less strict**: it lets a task's file list only its home, as a sealed output does whose other holders are retired.

These came with [the end of early answers](no-early-answers.md), and with the fixes of file calls:

| Test | Change |
|---|---|
| `weir-sim grants`, `faults grants` | **Less is covered:** no test has a holder with unlogged creates. Six planted bugs, the check of a create with no lease, and `a_writer_whose_every_create_waits_long…` went with that code. No file that was made may now be missing |
| `preload windows` | Deleted with `--map-memory` |
| `a_link_that_finds_no_room_lets_go_of_its_folder` | It waits for the call and not for the name, and demands that the name is never made |
| `a_raw_append_never_lands_before_the_end` | It demanded a refusal, and now demands the bytes at the end |
| `a_signal_interrupts_a_blocked_read`, `a_signal_is_not_lost_between_two_waits` | A child process sends the alarms, since a thread would cost the reader its ring. The first also has a case with a thread |
| `an_unseen_read_after_a_look…` | It uses Perl, since a hidden Python's look now waits. `pythons_read_after_a_look…` keeps Python |
| `each_ring_gives_the_kernel_a_larger_false_size` | It looks by a raw `statx`, since the library's hides that size |
| Two tests of a lock on a file that another node has moved | They briefly expected `ESTALE`, which fitted them to a regression. Both are as they were |
| `a_listed_retry_is_the_very_same_command` | It briefly left out `--needs stdout`. It runs its line as printed again, and reads the same text from a file |
| `a_line_has_every_variable_of_the_tasks_launcher` | It reads the same text from a file, since a retry prints where its task did |
| `down_fails_in_a_job_whose_results_are_not_saved` | It demanded that the unsaved result was wiped, and now that the next job saves it |
| The outside check's rule `opened` | It took `ENOENT` for a member that its writer had removed. From level 12 it demands `EIO` and status 125. An independent check found three gaps in the first version, which are closed |

These were replaced with the fixes to the overflow, stores, marks and handles. Each was read beside its predecessor by a model that had written neither.

| Test | Change |
|---|---|
| `a_jobs_log_of_standard_output_alone_stalls_a_full_cluster_and_loses_nothing` | It demanded the stall. `a_killed_loop_cannot_write_over_the_rows…` now demands that nothing is lost |
| `a_loop_keeps_all_its_inputs_however_much_room_they_take` | It is `…_its_inputs_though_they_take_much_of_memory`, with the same body |
| `a_discard_takes_only_weirs_own_from_the_overflow` | Its folder has mode 1777, since 777 is refused. The other user still plants the link |
| `an_exception_fails_its_file_though_a_shell_reaps_python` | Its first Python is slow to exit, where it left at once. Another case still leaves at once, and a third is new |
| `a_hole_that_is_renamed_does_not_meet_a_bytes_rule` | **Less is covered** than while it was marked: its reader starts after the writer's end, and not between the rename and the write. It also demands that an unfilled hole fails |
| `the_longer_of_two_capio_patterns_wins`, which was marked | **Less is covered:** its successor tests the translated rules, with no cluster |
| `a_store_is_mirrored_though_a_separate_rule_matches_its_files`, which was marked | Its successor demands that such rules are refused. **Less is covered:** stored rules still have [the bug](bugs/separate-inner-rule-leaves-a-store-mixed.md), and no test shows it |
| `a_file_whose_parts_were_lost_with_the_overflow_does_not_commit`, which was marked | It makes the folder again before it awaits the writer, which now waits for that. It also demands that later writers go on |
| `a_directory_waits_for_the_growing_file_of_a_task_that_prints_into_the_mount`, which was marked | Its successor gives the flag a rule, and waits 2 s where it waited 20. It also demands that the directory then fires. **Less is covered:** a flag with no rule |
| `a_restart_makes_nothing_in_the_place_of_an_overflow_that_is_away`, which was marked | Its successor restarts the whole cluster, where it killed one server |
| One row each of `a_lock_follows_a_file_that_another_node_has_renamed_and_changed` and its neighbour | For a file that was changed and then removed, they demanded the old bytes, which is [a bug](bugs/lock-leaves-a-handle-on-an-old-version.md). They demand `ESTALE` and status 125, and a new row keeps the bytes of one that was only removed |

The simulator's check changed three times with the last fixes, and marked tests were turned round or replaced. A model that had written none of them read each beside its predecessor, and ran nothing. Those that are not named here cover as much or more.

| Test or check | Change |
|---|---|
| The simulator's "has not fired" | It follows [the hold for a failed member](bugs/taking-a-failed-member-away-erases-its-failure.md), and needs both the shard's hold and the ledger's evidence. The evidence is a `.vis` file that was given up or lost its node, and that some request may have taken from its vacant name there. For a while any uncommitted file would do, and at first also under count and `"exit"` rules |
| The simulator's "is no longer fired" | It counts `BeginReplacing` as a drop, since [`rmdir` now sends that](bugs/dead-nodes-rmdir-takes-effect-later.md). The view must still say that the directory is gone. A request that its node has called off excuses nothing, though it did for a while |
| The simulator's check of holders | It is stricter: no disaster excuses a last copy that weir itself discarded |
| `a_drain_lets_a_file_have_its_last_close` | Its rule now names a writer, and it demands that other steps are refused. `a_drain_lets_any_step_close_a_file_whose_rule_names_no_writer` has the old rule |
| `an_unlocked_part_of_a_range_is_free_for_other_nodes` | `only_what_is_left_of_a_range_keeps_other_nodes_out` demands more. It unlocks the middle of the range, where this unlocked its start |
| `a_flag_that_is_written_again_for_a_freed_input_keeps_its_image` | **It is less strict:** its successor expects `EIO` until `weir salvage --restore` brings the outputs back, where it demanded that the image stays committed. The command that opens no input has a new marked test |
| `an_ordinary_user_takes_files_and_they_are_freed` | It [could starve itself](failures-under-load.md#a-shelfs-test-that-could-not-go-on), and now ends its session once it has tried every name. **It is slightly less strict:** a later session may give the file |
| `the_stores_are_the_parents_to_check` | It demanded the half-made mapping, and now marks that as [a bug](bugs/killed-mapping-writer-commits.md) |

These changed with the fixes that followed. A model that had written none of them found the first five less strict.

| Test or check | Change |
|---|---|
| The planted bug "a short firing's image frees what it lacks" | **It is less strict:** it now removes two guards, so it does not show that the loss of one alone is caught |
| `promises/loss_lies.py` | **It is less strict:** it plants its lie about a freed input among fewer outputs, those that are not already wrong |
| `a_match_whose_printed_row_is_lost_with_its_node_is_run_again`, which was marked | **It is less strict:** it opens its file before the worker starts, where the pipeline used to open it |
| `a_task_keeps_its_inputs_until_it_has_written_a_file_that_was_busy` | **It is less strict:** its careless task overwrites the file where it appended, since [that append now fails the task](bugs/busy-output-frees-its-input.md). A new test demands that failure |
| `a_line_refuses_to_run_without_what_the_task_read_from_a_pipe` | **It is less strict** about an unread here-string: it demanded that the line runs, and now that [it refuses](bugs/retries-line-drops-an-unread-standard-input.md). A loop's unread list is the case that must still run |
| The planted bugs "a short firing is undone by a rename", "a success from before a reset counts" and `wait-passes-folder-being-written` | They follow code that has changed or moved |
| `a_new_cluster_makes_nothing_below_a_mount_point_that_the_host_lists` | Its overflow is a folder below the mount point, where it was the mount point itself |
| `so_does_one_whose_side_file_a_task_of_its_own_step_replaces` | It has a second case, which overwrites the file |
| `so_does_a_cut_of_a_backups_file_to_its_own_size`, which was marked | `so_does_an_edit_of_a_backups_file_or_a_link_to_it` has its case and three more |
| The marked tests of a small hole, a lost task's link, a second writer in a store, a linked handle and a socket's late input | Those cases were fixed, and each bug's marked test now shows what is left of it |
| The other marked tests whose cases were fixed | They moved to their subjects' programs, and demand the right answer |

These changed [to end chance failures](failures-under-load.md#pjdfstest-and-the-tests-nearest-their-limits). A model that had written none of them checked each.

| Test | Verdict |
|---|---|
| `programs suites::pjdfstest` | It is as strict about answers. The 15 groups do not overlap, and one run with no filter has the same 398 cases. Their count is a new demand. Its 60 s now hold groups that run side by side with no other test, so it would miss a slowdown that it once caught |
| The three tests of `faults remnants` that use `delay_requests` | They are as strict. With the trace kept, 14, 62 and 66 reads of `/dev/fuse` were held up in them. They do not themselves demand that any is |
| `calls locks::the_maker_of_a_lock_directory_is_told_the_true_size` | It demands the same 18 sizes. **It is less strict** about the lock: it no longer demands that the first `mkdir` after another node's `rmdir` succeeds. That is [an open bug](bugs/mkdir-finds-a-name-that-has-just-gone.md), which now has no test |
| `disks one_shard::so_it_does_if_that_had_committed` | It is as strict. It waits for the commit that its name assumes |
| `demo ctrl_c_leaves_nothing…` | It is as strict, but no longer runs beside other tests |
| The two tests of `keeping loops` that now wait for their pipeline's open | They have the same assertions. **They are narrower:** a late open is [an open bug](bugs/killed-loops-rows-are-lost.md), with a marked test of its own |

The patch `commit-with-one-copy` of `scripts/plant-bugs` changed too, and was checked in the same way. **It is less strict:** it [sends no second copy](checking-the-promises.md#the-check-of-release-0110), where it only did not wait for one.

## Marked tests

`known_bug` took a closure and passed on any panic in it, a time-out included. `racing_bug` passed whatever happened.
A marked test now names the right answer and the bug's, and passes only on the second.

Two of the four racing tests could be given a fixed order. The retry keeps its folder away until the reader's node has missed it, and the test of `git clone` makes git's comparison itself.
The other two race inside the kernel, where [no order can be forced](bugs/copy-of-own-file-gets-zeros.md). They lost only the assertion that could not fail.

## Release 0.12.0

[Level 13 is spoken alone](one-level-alone.md), so no server can be held at an older level.

| Test | What became of it |
|---|---|
| The simulator's `no_program_can_tell_that_a_directory_was_granted`, its five planted bugs, and "a batch is sent below its level" | Their code has gone, but for the replay of a stored grant |
| `open levels::…at_level_11` and `copies confirmed::nor_does_it_at_level_11`, which were marked | Their bugs needed a running cluster at level 11 |
| `faults upgrades::`, and four of `commands levels::` | **It is less strict:** the rise, a step back and a late hold are tested only in the simulator. Two new tests refuse an older hold, node and command |
| `saving proofs::…after_an_upgrade` and `…deleted_before_an_upgrade_ends` | **They are gone, and their code is not.** They ran a night at level 11 first, and no stored cluster has a saved result that was deleted |
| `order commands::a_task_that_a_repeat_has_replaced…` | It runs at the one level that is left |

A developer who had written none of them read the changes that came with that level, with the fence, the task's state machine, moved attempts, admission and freeing on evidence. The tests were read and not run.
The rows above are fair, and leave none out.

| Test | What had changed | Verdict |
|---|---|---|
| About 35 files, and the fault tests' workload | Readers with no output under a rule say `sink = true`, or their output got a rule | As strict: a sink frees what any success did. But no fault test now frees by a result |
| `keeping successes::a_job_that_a_script_started_before_it_became_the_task_frees_nothing` | Nothing, so its task had no result, and it could not fail | Its step is now a sink, and it is as strict as before |
| Three tests of a job's log | They demand that no input is kept, where the first one or two were | As strict, by the new rule |
| `keeping loops::an_input_stays_until…` (two), `the_logs_of_many_nodes…` and `a_match_whose_printed_row…` | They are gone | Their code has gone, and `keeping evidence` demands that such inputs stay. None of them had a ruled log, so none would have shown [this loss](bugs/standard-error-counts-as-a-result.md) |
| `keeping loops::a_log_with_the_only_rows…` and `successes::a_killed_loop_cannot_write_over…` | They are gone | **It is less strict.** A guard that an earlier release has stored still binds, and no test shows it. In one run by hand, such a file refused a `>` after an upgrade from 0.11.0 |
| Six marked tests of `open steps`, and one of `hosts printed` | Six demand the right answer now, and a pipeline's scratch file keeps its input by rule | Stricter. But the loop's side file has no rule, and with one [the loss remains](bugs/side-file-frees-the-input-of-a-lost-result.md), unmarked |
| `keeping until::nor_does_the_end_of_another_of_its_tasks` | The second task's input stays | As strict, by the new rule |
| `keeping taken::so_does_one_whose_side_file…` | The side file has no rule | It demands less freeing, by the new rule. The old case now keeps its input, which only a removal is tested for |
| `retries shared_output::the_failed_table_of_a_loop…` | The table has a rule, so the retries rebuild it | As strict on the table's rows. It no longer has a table with no rule |
| `keeping matches::a_match_that_is_freed…`, and the rules' `likely_slips_are_warned_of` | One's task has an output, and the other's rule has no `"until-read"` | As strict |
| The reference model's checker | A replaced run may see its repeat's files, may get three more refusals, and its files may fail once the repeat has started | **It is less strict,** as the fence requires. `NotFound` is excused for any replaced run, even before the fence. No change may outlast its fence, as before |
| `faults disks::a_full_cluster_stalls…` and `memory stalls::a_writer_that_has_filled…` | One large file takes the place of several small ones, which now move away | As strict: each stalls, and demands what it did |
| `memory full::so_is_one_whose_first_members…`, which was new | It is gone | It demanded [a bug](bugs/estimate-refuses-a-scan-that-fits.md) |
| `work moving::one_whose_output…`, which was new | Its reader is checked after the workers' end | As strict |
| `memory full::a_node_that_is_full_of_its_own_files…` | It was a marked hang | Stricter: it checks every byte after a kill |
| `memory full::later_scans_leave_room…`, which was new | It hung in one run of about eight, and was then staged | It was less strict. The first test is back as it was, beside the staged one, which no longer sleeps |

## Large buffers

The feature [has gone](rings-beside-threads.md), and `preload buffers` is now `preload threads`.

| Test | What has changed |
|---|---|
| `a_writer_holds_nothing_back_once…` | It is gone, as stdio's own buffer is all that holds anything back. Its killed writer is in `a_kill_beside_threads_that_write_fails_their_files` |
| `a_committed_file_is_read_far_ahead_only_if…` | `a_reader_that_renames_and_changes…` demands the new bytes themselves |
| `a_follower_does_not_wait…` and `a_buffer_does_not_count…` | For a while they did not ask whether anything was lent. **Restored:** each demands that its reader has had a ring, and the follower again finds its bytes waiting on its node |
| The tests of rings beside threads in `preload`, `calls library` and `handles` | Their steps now say `raw_closes = false`, without which most of their calls would [use no ring](rings-beside-threads.md#raw-system-calls). Programs, seeds and assertions are as they were |

## The declared steps and a filled file's test, read independently

| Test | Verdict |
|---|---|
| Those whose steps say `raw_closes = false` | As strict. The key keeps them on the rings that they were written for, and no program, seed or assertion was eased. With the key reversed in the shared rules, all of `preload`, `calls library`, `handles appends` and `handles sizes` passed once, so it hides no failure of the default. That also shows that, of those with threads, only the seeded calls on one descriptor would notice if the key lent no ring |
| `keeping loops::nor_of_one_that_fails_after_it_has_filled`, which replaces the marked `open commits::a_file_that_fills_under_a_task…` | It has the same workload, demands the right answer where the old test recorded the wrong one, and adds the task's success and the input's bytes. It fails with its fix taken out. Where the old test watched the input for 60 s, it waits for a later input's freeing on another node, so a wrong freeing that is slower than that could pass |

## The earlier rows, revisited

Each row above "Release 0.12.0" that says that a test is less strict, narrower or covers less was looked at again, by a developer who had written none of them.

| Test or check | Outcome |
|---|---|
| The shards' invariant of two holders | **Restored.** A commit must list two unless it is a sealed output's, where any task's file was excused |
| `a_hole_that_is_renamed_does_not_meet_a_bytes_rule` | **Restored.** Two readers start between the rename and the write |
| `the_longer_of_two_capio_patterns_wins` | **Restored** on a cluster, as `programs capio::the_longer_of_two_patterns_wins` |
| The planted bug "a short firing's image frees what it lacks" | **Made up for.** Core's `any_version_frees_nothing_for…` demands each guard by itself |
| The simulator's check of freeing, in 35524083, which these rows had missed | It no longer demands that a lost output frees its input, and the rule now forbids that. The same new test demands the opposite |
| `weir-sim grants`, `faults grants`; `a_match_whose_printed_row…`; the two tests of `keeping loops` | Their code has gone |
| `a_directory_waits_for_the_growing_file…` | A flag with no rule is now refused |
| `a_store_is_mirrored_though_a_separate_rule…` | Such rules are refused. **Rules that were stored still have no test** |
| `a_task_keeps_its_inputs_until…busy`; `a_line_refuses_to_run_without…a_pipe` | Each old case now demands the safer answer, a failure or a refusal, in a test beside it |
| `promises/loss_lies.py` | As strict: a lie among answers that are wrong already would prove nothing |
| `an_ordinary_user_takes_files_and_they_are_freed` | It stays. Its predecessor took a file from any later session too, since one lapses by itself |
| `a_leader_that_limps…` | **It stays less strict.** The `slow` scenarios demand the opposite of the old case |
| `the_maker_of_a_lock_directory…` | **It stays less strict.** The old demand is [an open bug](bugs/mkdir-finds-a-name-that-has-just-gone.md), and goes beyond the 1 s that is promised |
| `a_flag_that_is_written_again…` | **It stays less strict,** for [an open bug](bugs/finished-match-runs-again-on-freed-input.md) |
| The patch `commit-with-one-copy` | **It stays cruder.** A commit that runs ahead of its copy is planted only in the simulator, as "a check overtakes its bytes" |

Four changes of 0.12.0 had had no second reader:

| Change | Verdict |
|---|---|
| Four gathering tests count `new_bytes` | As strict on which files come, and a file that is evicted and fetched again still counts twice. They no longer bound the bytes that come twice, but five older tests beside them do |
| The simulator's `check/sights.rs` judges only the names that a partial view has | Sound, since a view answers for no other. It misses a member that comes after a firing if that node first asks for it later, which whole views still show. Four planted bugs were caught with it: a fired directory that grows in 225 of 500 nights, an older update in 44, a sync that does not wait in 18, and a failed file that commits in 71 |
| The outside check's `fence` excuses a silent node with a lock, `rename` or `rmdir` | Sound. It excuses only the repeat's delay, as promise 111 does, and never a change after the fence. It also excuses a lock that a running task has given back, which is more than it need |
| Two tests of saved results across an upgrade were deleted | They are back in `saving proofs`, across `weir down` and `weir up`. `saving upgrade::a_wait_for_a_result_that_was_deleted_before_an_upgrade_ends` has the second on a cluster that 0.4.0 stored. **A reset under an earlier release is still not covered** |

These changed with the fixes that came next. [All but the first](#a-second-reading-of-those) have had a second reader.

| Test | Change |
|---|---|
| Three of `handles locks`, and one each of `calls locks` and `handles shelf`, on a directory's lock without the library | They demanded that holders take turns, and now demand [the refusal](bugs/directory-flock-has-two-holders.md) |
| `so_does_slurms_however_late…`, which was marked | It sends `SIGCONT` first, as Slurm does. Its predecessor signalled only the command |
| `hosts ssh::nor_does_it_if_its_clock_is_ahead`, which was marked | Tomorrow's date is planted before the start, since a running server no longer writes its clock's |
| `a_copy_of_the_cluster…` and `nor_does_a_start_after_a_discard…`, which were marked | One has a real copy where it had a restore. The other unmounts a disk where it renamed a folder, which another test demands is made again |
| `a_file_of_two_modules_ends_once_both_have`, which was marked; `a_pattern_for_files_does_not_make_a_second_writer…` | The first's workflow is refused, which `weir-rules` tests. The second's says `on_close` |
| Two of `retries lines` | Their old demands hold under `--ignore-pipes`, and they refuse without it |
| `faults overflow`'s list of stored files | It leaves out `used-by` |
| Fourteen marked tests, which now call `shared_limit`, as two new ones do | They demand the same answer as before, and that a plain folder gives it too. [Their bugs](../docs/known-issues.md#limits-that-a-plain-folder-shares) are listed as limits, and are not fixed |

### A second reading of those

An independent tester read each change. "Fails before" means that the new test was run on 84f244c1's program, and failed there.

| Test | Verdict |
|---|---|
| `so_does_slurms_however_late…` | **Narrower.** The old case, in which only the command is signalled, still succeeds and now has no test. The new one is what `scancel` does, and it holds the last signal back for 2 s, not for the 30 s that are allowed |
| `nor_does_it_if_its_clock_is_ahead` | As strict, and fails before. A date that the founders have not seen is no longer staged, and [is still ordered by clocks](bugs/away-host-brings-back-old-rules.md) |
| `a_copy_of_the_cluster…` | Stricter for a copy, since it also reads the original's file back, and fails before. A restore in place still sweeps that file, by design |
| `nor_does_a_start_after_a_discard…` | As strict for a disk that is away, and fails before. It drops the renamed folder, where the old demand was wrong |
| `a_file_of_two_modules…`; `a_pattern_for_files…` | As strict. The same two patterns are refused, and the second keeps its assertions. Its old workflow is now refused too, as the upgrade steps say |
| Two of `retries lines` | As strict. The first also demands the refusal. The second no longer looks at the lines without `--ignore-pipes`, which `the_line_of_a_task_that_was_fed_just_before_its_loss_refuses` does |
| `faults overflow`'s list | As strict. It leaves out one exact name, which holds no data |
| The tests that call `shared_limit` | As strict on weir's answer. But eight of the 17 limits are bugs again, and their tests are marked |

A limit stays only if it breaks none of the four promises, and its test gives a plain folder the same events.

| Moved back | Why |
|---|---|
| `backup-with-its-bookmarks-undoes-commits` | A commit is undone, and readers get older bytes, while a node still has it. The plain folder was never changed or rolled back |
| `unseen-damage-and-one-crash-lose-a-file` | One node's loss takes a file that status calls safe, against promise 2. The plain side compared a `stat` with `weir status`, and had no second holder |
| `container-writes-below-the-mount` | The container had the mount until weir's restart took it away. The plain side's never had it |
| `clean-retry-doubles-rows-of-a-half-committed-task` | A clean retry is to find what its first run found. The plain side made no such retry |
| `killed-task-fails-a-closed-after-file` | The writer dies and its reader gets half a file, against promise 3. A plain folder frees no inputs either |
| `folder-moved-aside-ends-its-readers-wait-with-0` | A listed reader's listing ends with no commit, against promise 3 |
| `removed-working-folder-gives-a-reader-enoent-and-0` | A listed reader is told that an input is missing though it comes, against promise 4. A plain folder says that of every late input |
| `job-ends-well-without-its-results` | A job that writes to a plain folder has its results when it ends. The plain side needed a `cp … &` to fail |

Of the nine that stay, two are close. `weir wait` asks only whether a file is there, like the plain side's `test -s`, and the read then gets `EIO`. A cleaner empties any folder in `/var/tmp`, though it is weir's default that puts the files there.

Independent testing read three changes to `weir-sim/tests/room.rs`, each made after a failure.

| Change | Verdict |
|---|---|
| The imager was made to read after 100 still ticks, since seed 408 stopped at 70% | The model was at fault: all six scans had fired, and the imager had lost 200 draws in a row. But the change also altered the workload. The imager is as it was again, and a night now counts as stopped only if no fired scan is left to read |
| `a_chunk_that_never_comes…` lost its case of 35%, since seed 11 stopped | **That hid [a real gridlock](bugs/scans-that-fit-can-gridlock.md).** The case is back as the test of an open bug, which allows that seed and no other |
| The control `without_the_reserve_some_do_not` went from 70% to 80% | It stays. Better turns drain all 500 nights at 70% without the reserve, and the main test gained 80%. It now rests on seed 372 alone, so it shows little: of 1,500 other nights at 80%, five stop with the reserve and five without |

## The library's and the directory locks' changes, read independently

| Change | Verdict |
|---|---|
| `a_writer_holds_nothing_back_once…` is gone | Sound. Its demands were on a buffer that no longer exists. A killed writer's files must still fail, and `seeded_streams…` compares what streams leave with a plain file's. The kill is no longer of a streamed file, nor through stdio |
| `a_reader_that_renames_and_changes…` | Stricter for `read_only`, since it demands the bytes. It drops the two other rules, where the old test demanded only the absence of a buffer |
| `a_follower_waits_only…` and `a_ring_does_not_count…` | As strict on answers. **Neither shows that a ring was lent,** so both would pass on the mount alone. The second's "not freed" is shown by the next reader's success, as before |
| `a_mapped_file_cannot_be_changed_through_a_descriptor…` accepts `ENODEV` | As strict on safety: a store that succeeds still fails it, and so do changed bytes. **It is wider than it need be,** since it accepts `ENODEV` on any kernel |
| `a_directorys_lock_is_refused_without…`, `so_is_one…`, and those of `calls locks` and `handles shelf` | As strict, for a weaker feature. Each demands the refusal and the task's failure, and two demand an unchanged counter. Programs whose updates took turns without the library now fail, as the changelog says |
| `a_task_fails_for_such_a_lock_though_it_uses_no_name` | **Less strict.** It waits until polling has found the lock. Its predecessor demanded `ESTALE` for the second of two holders that update an open file, however quick they were. No test now has two such holders that let go between two looks. Run once by hand, the second still got `ESTALE` |

## The replacements that still lacked a second reader

A tester who had written none of them read each beside its predecessor.

| Test | Verdict |
|---|---|
| `weir-sim/tests/room.rs`, as restored in a4c55621 | The workload is the first one again. Its verdict only waits for a fired scan to be read, which cannot hide a gridlock, and the two marked tests allow exactly their seeds |
| Its control, `without_the_reserve_some_do_not` | **It is less strict, and cannot be restored.** Of 3,000 nights at 70%, three stop with the reserve and two without, and none stops only without. At 80%, eight stop with it and eleven without. So the model no longer shows that the reserve helps, and `scans_that_fit_always_drain` holds for its 500 seeds only |
| `a_rollback_of_the_clusters_folder_too_undoes_no_commit` | As strict. It passes on the same one answer as before, which it now calls wrong |
| `a_program_that_closes_its_flag_as_it_fails…`, in Perl | As strict as its draft, and 0.11.0 had no test. It no longer looks for the flag, without which the file could not have committed |
| The outside check's load of ranks | The change was right, since a task's own `"close"` file is promised to commit at its close. That case was left with no test, and is now `work ranks::the_tasks_own_file_stays_whole…` |
| `a_task_fails_for_such_a_lock_though_it_uses_no_name` | It was less strict. **Restored** beside it, as `two_such_holders_that_no_look_finds…`, which demands `ESTALE` for the second holder and that never both succeed |
| `so_does_slurms_however_late…` | Its predecessor's case is **restored** as `a_command_that_alone_is_signalled…`, with the same answer and a plain folder's. The first still holds its last signal back for only 2 s of the 30 |

## A follower's move

`work moving::a_follower_that_falls_behind…` started its spare worker within the 15 s in which the move must come. Now both workers are there first, and the writer goes on by itself. It demands one try on each of the two nodes, in either order, and the same output. The 15 s remain, since they are the product's. A second reader found it as strict: the first try is still held, and the second must run on the other node.

## Tests of inferred stores

[That inference has gone](declaring-folders.md). A second reader's verdicts follow the table. Tests that only got `separate = true` or `store = true` in their rules, or the store's writer as their step, are not listed.

| Tests | Change |
|---|---|
| `saving edits`: a removal by a task that fails, is lost or still runs, or outside a task (seven tests) | They demanded that the name leave the copy. They now demand that the copy stay the last whole version |
| `saving edits`: `a_remover_can_wait…`, `what_any_failed_attempt_deleted…`, `and_one_that_is_changed_outside_weir_run` | Gone with their code. A declared store refuses each, as `stores` tests |
| `saving folders`: `a_version_that_is_replaced…` and `a_large_folder_that_replaces…`; the cases with an outage of two tests in `saving contents` | **Less strict.** They no longer demand that a version which was replaced before it was saved is set aside |
| `saving folders`: `what_a_task_deletes…` and `a_store_that_is_made_again…`; those two of `contents` without an outage | They wait for the first version's copy, and then demand that all of it is set aside |
| `saving folders::a_file_that_is_cut_short_on_two_nights…`; `keeping`: `a_store_keeps_the_copy_that_its_own_maker…`, `two_names_of_one_folder…`; `names::a_freed_file_is_saved_when_its_folder_is_renamed_within_a_product` | Gone with their code: a store's files have no rules, notes, copies or freeing of their own |
| `saving folders::a_file_that_its_task_renamed_and_back…`; the cases in `names` and `parked` with `is_separate` false; `parked::its_copy_is_found…` | The half about a store has gone with its code. The half about separate files is unchanged |
| `saving keeping::a_store_keeps_its_whole_copy…` | It demands the last committed version, and not the task's edits |
| `saving proofs::a_wait_mends…` | It demands an error for each kind of difference, and a true copy after the next version |
| `saving targets::rules_that_go_back…` | **Less strict.** An unchanged store may be set aside and saved again |
| `saving nights`: `a_wait_with_no_path_fails…` | It demands that there is no copy, and that a wait for the store fails |
| `saving nights::no_copy_is_confirmed_that_an_earlier_releases_rules_have_mixed` | Gone, since no test can make such a folder now. `saving upgrade` has an extra name in a stored folder's copy, but **not under two names of one `save_to`** |
| `saving upgrade::a_stored_rule_for_any_depth…` | It converts the folder before its second removal |
| `saving model` | Its products are declared stores. The seeds and draws are unchanged |
| `firing stores`: a reader's own folder, its try at a lock file, a staged folder behind a link, a link above a scan, a link inside a store | They demanded no wait, or a wait by inference, and have gone with that code. `a_link_to_a_file_to_a_ruled_folder…` has the links that still hold no reader |
| `firing stores`: the two tests of adding to a fired set | The case of `*.ms` has gone, and that of `*.ms/**` is unchanged |
| `firing members::a_removed_draft…` | It demands the opposite, which is the safe answer |
| The simulator's check that a directory fires | It allows a hold for a removed failed file of any name, and not only for `*.vis` |
| The rules' `a_later_separate_rule…`; `open saving::a_whole_store_is_confirmed_after_a_restart…` | Gone with their code |
| The outside check's `Product` and `Mirror` | They use declared stores. After a removal that makes no version, `Mirror` restores the store before it compares |

A tester who had written none of them read these.

| Tests | Verdict |
|---|---|
| `saving folders` and `contents`, for a version that was replaced before it was saved | **The easing hid a loss.** A store that another task had removed is to be saved all the same. If a half store then took its path and was accepted, the whole one was never saved, where a file's is set aside. The saver is [fixed in part](bugs/second-night-drops-unsaved-folder.md), and the demands for a removed store are back. Those for a version that a task replaces are **still less strict**, and that bug is listed |
| `saving edits`: the seven removals | Stricter. They demand a whole version, where a thinned copy passed. `nor_do_those_of_a_task…` no longer looks at that task's status, which was not its subject |
| `saving proofs`, for a copy with other names | As strict on what a wait confirms. Its `touch` became a write, and **that hid [a wrong mode and time](bugs/stores-copy-keeps-its-old-mode.md)**, which is listed |
| `saving targets::rules_that_go_back…` | Less strict on cost only. Both copies are still compared whole. It cannot be restored, since a store remembers one folder that it was saved to |
| `saving nights::no_copy_is_confirmed…` | Less strict, and not restored: it needs another stored cluster. Its code for two names of one `save_to` stays, with no test |
| `saving nights`, for a killed program's half store | Sound. That half can no longer reach the copy, and a wait with no path passes over what has failed |
| `saving keeping` and `upgrade`, and `firing members` | Sound. What has gone cannot happen in a declared store, and `members` demands the safe answer |
| `firing stores`, and the rows for `saving names`, `parked` and `model` | Read by their names and this table only. The deleted wait had [one more user](bugs/separate-folder-is-listed-empty.md), which has a test again |
| The simulator's check that a directory fires | Sound, and it cannot be restored: the catalog now holds the directory for any name, on purpose. It still demands a hold in the catalog, a vacant name, and a file there that may have failed. But no check demands that hold, which only `firing members` does |
| `until::a_folder_that_has_forgotten…` in the simulator, which the table omits | It asks `check_remembered` itself, so it no longer shows which renames ask. **Less strict,** and not restored |
| The outside check's `Product` and `Mirror` | Sound. They lose the files under `"close"`, which a store cannot have |
| `saving edits::separate_results_stay_saved…` | Changed by this tester, and a second reader found it stricter. It demanded 0 from a wait before the folder was converted, which was [wrong](bugs/stores-rule-gives-up-unsaved-results.md), and now demands 1 |
