# A finished match was run again on its freed input, and wiped its output

After `weir reset`, a rename, a remade folder or a pause of the scout's node, a command that begins with `rm -f` ran a second time. Neither its input nor its output was left.

**Found by** independent testing of workers. Reproducers: `reset-under-a-worker-destroys-input-and-output`, `reset-reruns-a-freed-match-and-loses-its-output`, `worker-reruns-a-freed-match-and-destroys-its-output`, `remade-folder-is-run-twice-and-loses-its-image`, `renamed-scan-is-run-again-and-loses-its-image`.

**Cause.** A success freed inputs by what it had read, and the queue booked it by path, by night and by the claimed version. Where the two differed the match was new, and nothing asked whether its input was still there.

**Fix.** Each attempt looks at its match, with views that are up to date, before its command starts. It is not started if an input there is freed, or has a committed output that is about to free it. A match may be only a flag, so the queue remembers one file for each `keep` rule that its last success opened elsewhere, and the attempt looks at those too. Beside that, a success follows its version through renames, counts for the folder that was really read, and starts a new round of the scout whenever it opened a version that the scout had not reported.

Independent tests found the first fix too broad. A success that had only skipped a temporary name followed the rename (`renamed-match-that-was-skipped-is-never-run`), so now it must have opened something.
A folder was given up for last night's freed file (`folder-with-last-nights-freed-name-is-given-up`), and now waits for that to be written again. Its mere removal is not enough (`clearing-freed-names-reruns-a-folder`). Another step's freed input counted too (`folder-is-given-up-for-a-file-that-it-never-reads`).
A folder of links (`reset-reruns-a-folder-of-links-and-loses-its-image`) is covered as a flag is. What a flag read counts only for that version of it (`rewritten-flag-is-given-up`).

Seed 355 of the queues' nights was the scout's case: the step failed for a version that no longer existed. It fails again with only that part of the fix taken out.

**Test.** `keeping matches`, and core's `a_version_that_the_scout_saw_between_the_claimed_and_the_opened_one_is_not_run` and `a_version_that_is_renamed_under_its_attempt_runs_again_only_if_that_fails`.

**Cost.** A round trip for each directory of the match's path, and of a matched folder's tree, before each attempt, and one to the root group. A folder with freed inputs that is still there after `weir reset` is given up.

**More routes** came from reading the code, and from independent testing of the core. Each has a test in `keeping matches`.

| Route | Fix |
|---|---|
| A folder was emptied of its freed names before a reset | Inputs below a match are remembered too. One that has gone bars it until another has come under its rule |
| A flag's night was renamed and reset | Inputs are remembered by the match's version, and their paths follow its rename |
| A flag was written again | It waits until the step has some input |
| `dropped-keep-rule-reruns-a-freed-scan` | A freed input counts whatever its `keep` is now |
| `flag-remembers-only-its-last-input` | Four are remembered for each rule, first those that the success frees |
| `match-done-by-hand-first-is-run-again` | Any task whose id is a path logs its inputs, and the queue takes its success over |
| `narrower-pattern-forgets-freed-inputs` | A survey keeps the latest 16,384 records that its pattern leaves out |
| `refused-repeat-counts-for-a-new-scan` | A repeat that is not started leaves the success with the version that had it |
| `scan-moved-back-is-rerun-on-freed-inputs` | It also keeps the latest 2,048 of matches that have gone |
| `renamed-match-is-run-twice` | A rename to another commit rule tells the queues what its copy stands for |

They cost the look in pipelines with no `keep` too, a second question to the root group before each attempt, and about 400 bytes for each success with such inputs. Where any rule has `keep`, each task with an id looks that up as a path.
A rename that copies makes one request for each step that has a queue.

Independent testing found these too broad at first. Another step's freed files or forgotten names barred a folder (`freed-raw-bars-a-second-image`, `others-forgotten-names-bar-a-match`).
Inputs that had gone with last night's match barred a new one (`next-nights-reader-is-refused`, `last-nights-optional-input-bars-a-new-match`). Neither counts now.
One cost stays: a rewritten file that no longer needs its last success's freed input is given up, unless that name has been removed.

**A flag that is made anew** is started if any other input is there, or if the freed name has gone. So is an old one whose four remembered inputs are all there (`flag-remembers-four-of-its-inputs`), or whose success was under 0.10.0 (`upgraded-workers-rerun-a-freed-scan`). Which input it stands for shows only once its command runs.
So an attempt's removal of a file that an earlier run of its match had committed now counts as a rewrite. The shard keeps that version without a name, as it does an unsaved one, until the attempt ends.
If that fails for want of an input under `keep`, the version comes back behind a failed version, with any folders that it needs.

| Option | Why not |
|---|---|
| Refuse the match, or the removal | It gives up each flag that is used for scan after scan (`rewritten-flag-is-given-up`) |
| Leave the name, and hide it from the attempt alone | Each lookup, listing, create and `rmdir` would need a case |
| Move it to a hidden folder | Patterns with `**` would save it, and take it for a match |
| Put it back as committed | After an ordinary failure, readers would take the last scan's image for this one's |

Independent testing found two faults in the first version. It brought names back after any failure, and so a removed flag started its readers (`removed-flag-comes-back-and-starts-its-readers`). Now an ordinary failure leaves the removal, and an empty file never comes back.
A second version also brought them back if the attempt had opened no such input, which did the same to a flag with a date in it (`dated-flag-still-comes-back`).
And only a later attempt saw to a lost one's files, so they could take room for good (`spared-output-of-a-lost-attempt-stays-unseen`). Now the scout does, when the workers end.

**Its cost.** The earlier outputs take room until the attempt ends, and the scout asks each shard once at the step's end. Only pipelines with some `keep` pay either.

**A flag with another name** is another match, so its removal of the output stood. A file does not say which step wrote it. So now any earlier task's file is spared, unless a rule gives it to another step, the attempt has read it, or it is part of the match.
Independent testing found that an attempt then stalled which had removed a large file to make room (`spared-file-leaves-no-room-for-its-successor`). So such files are spared only up to a 32nd of a node's memory for each attempt, and a larger one is still lost.
`keeping spared::a_large_file_that_…` tests the room. Any `ENODATA` now counts as a missed input too, as for a freed file that has left its rule, or a folder whose freed names have been forgotten.

**Still open.** The removal stands if the command fails without asking for the freed input, as one does that finds its folder cleared. Somebody must have removed the freed name for that, so the same commands lose the same output on a disk.
No safe fix is known. The attempt's calls are those of an ordinary failure, after which bringing files back started a flag's readers, and keeping them without names took room for good. Both were tried, as above.
The marked test is `open steps::a_new_flag_keeps_its_image_if_its_command_finds_no_input_to_open`.
And nothing is known of a lost attempt's inputs, so if its match is given up, a flag with bytes in it that it had removed comes back as a failed file.

**Its tests** are in `keeping spared`.
