# A killed task failed a closed `after` file

**Found by** the soak, with seed 4100552, on a host at a load of 100 to 200. It broke P8 three times in its first ten rounds.

**How it showed.** A task closed a file under `"close"`, and one that commits `after` it, and was killed 10 to 85 ms later. The second file failed, and its readers got `EIO`. Nothing that was confirmed was lost.
0.10.0 has the same race. Of 12 tasks that were killed 0, 3, 20 and 300 ms after their closes, it committed 0, 1, 11 and 12 files.

**Cause.** The task's failure was told to its files at once. But a `close` returns before its RELEASE is served, before its commit is logged, and before a file that waits for that commit has heard of it.
So the failure could overtake any of the three. A program outside `weir run` had the same race, and a last close under `closes` had the first of them.

**Fix.** When a `weir run` ends badly, each closed file of its under `after` or `closes` is held if every file that it waits for is committed in this node's view, or is the task's own and closed.
It commits if those very generations turn out to be committed, and nobody has written or closed it since. Otherwise it fails as before. Files that wait for each other are judged in rounds, so none can wait in a circle.

Putting off the whole failure until the task's commits had landed would have been shorter. But a flag that somebody made meanwhile could then have committed half a file, and so could a look at a file with no rule.

| Of 25 programs that were killed straight after their closes | Before | After |
|---|---|---|
| The `after` file committed | 0 | 25 |
| A file whose second flag came after the kill committed | 0 | 0 |

**Cost.** Such a file's readers wait for those commits, which the task's end already waited for. It also takes a few more looks at the catalog, only when a task has failed.

Independent testing found that a program which closes both files as it unwinds, as Perl's `die` does, now commits half of the `after` file in 10 runs of 10. That was 2 of 10 before, and 10 of 10 if its task lasted 0.3 s longer.
It is [a crash that looks like a close](../../docs/programs.md#crashes-that-look-like-a-close), but only the flag's rule asks for a commit at any close, so it is an open bug. `open commits::a_program_that_closes_its_flag_as_it_fails_commits_nothing_that_waits_for_that` is marked as known to fail. Kills, open files, late flags and Python's exceptions still failed the file.

**What was undone.** The first fix also held the files of a program outside `weir run`. But nothing waits for such a hold, so that program's shell ran on into it, and independent testing found two faults.
An `mv` gave a held file the terms of `"close"`, under which half of it committed, in 108 runs of 200. An append joined a held file and gave 0, and the file then failed, in 40 of 40.
That part was undone, and a held file that is not saved is now failed outright, whatever its name has become. No test forces that rename, since it and the hold's end wait for the same log.

Independent testing then found both of those cases right, and no half file among 278 failed writers beside paused nodes. An outside program can still append within the hold of a failing `weir run`.
Of 100 appends timed at that failure, 86 were kept, 10 got `EIO`, and 4 gave 0 though the file then failed. Of 200 on 0.10.0, 3 were kept and the rest got `EIO`. A call that would change such a file now waits for its end, which `an_append_waits_for_the_end_of_a_closed_file_whose_task_has_failed` shows.

**What it leaves.** Outside `weir run` the race remains, and there is no test of it, since such a program's `close` waits for the other nodes.
The file still fails, as the manual allows, if the news that it lacked was of a directory or a link, or if its node had no fresh view of a flag that had just committed.
A task that weir has [given an error](../../docs/model.md#tasks) or fenced still fails its growing files at once.

**Tests.** In `tasks endings::after`: `a_closed_file_commits_after_a_closed_flag_though_its_task_is_killed_at_once` and `a_closed_flag_saves_no_file_that_lacked_more_when_its_task_was_killed`.
Also `faults remnants::a_close_takes_effect_before_its_tasks_failure_however_late_it_is_served`, and in `weir-tasks`, `late_news_of_a_close_or_commit_gives_a_failed_tasks_file_the_end_that_timely_news_would`.
