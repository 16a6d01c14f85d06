# A killed task fails a closed `after` file

**Found by** the soak, with seed 4100552, on a host at a load of 100 to 200. It broke P8 three times in its first ten rounds.

**How it shows.** A task closes a file under `"close"`, and one that commits `after` it, and is killed 10 to 85 ms later. The second file fails, and its readers get `EIO`. Nothing that was confirmed is lost.

**Cause.** The first file's commit had not been logged, so the second one's rule was not yet met. The manual says that such a file fails with its task. The checker holds that two closes are enough, as they would be a moment later.
0.10.0 has the same race. Of 12 tasks that were killed 0, 3, 20 and 300 ms after their closes, it committed 0, 1, 11 and 12 files, and 0.11.0 committed 5, 8, 12 and 12, on a host whose load was falling.

**Open.** No fix has been tried, and the checker is unchanged, so a fault test can fail by this on an overloaded host. A task's failure could wait for the commits of its own closed files before it judges those that wait for them.

**Test.** `open commits::a_closed_file_commits_after_a_closed_flag_though_its_task_is_killed_at_once` is marked as known to fail.
