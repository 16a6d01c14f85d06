# A busy server passed its cap

**How it showed.** Under crowds of tasks and repeated faults, servers of 64 MiB peaked at up to 166, where 160 are allowed. The outside check found it, and saw 179 with 10,000 open files and 210 when a cut between all nodes healed.
The soak saw 165 after 50 minutes. A node of 32 MiB with 10,000 open files had 163 of 128 when their tasks ended, and 148 when they ended while it was cut off.

**Cause.** The store gives up memory for what the heap takes, but only after it has measured that, and spilled. So the cap broke when the heap jumped, or when the store had nothing left to give.
The first five rows come from sampling every server's allocations during the outside check, and from its mappings at each peak.

| What took the memory | MiB | Fix |
|---|---|---|
| Requests for a lock that [signals had abandoned](lock-is-never-taken-under-a-quick-timer.md) during a cut, and the voters' answers to them | 30 to 130 in a second | A node has 128 under way for each shard at most |
| The program's own pages. The kernel maps all that it has cached around one in use, so unmapping them helped for 20 ms | 34 | Under 4 GiB of `--memory`, each page is a mapping of its own, and 15 MiB are resident |
| A snapshot of the root group, with its records of failed tasks. Only the shards' snapshots were expected | Up to 22 for a moment | The store leaves room for it |
| The same snapshot, as it comes to a node that has just been given a seat | 24 for a moment | Every server keeps 40 MiB of its cap free, where it kept 24 |
| 10,000 open files. No one record is over a seventh of that | 65 | The limits on files and waiting calls count only on what the store has given up, or still can |
| Locks, which had no limit, and their unlocks when their programs ended | 29 for 20,000, and then 56 more | Unlocks are logged 128 at a time. More locks than fit get `ENOLCK` |
| Commits while they are logged | 27 for 10,000 | A few hundred are logged at a time, and as many failures |

A commit that takes over a second gives up its place, since it may be waiting for room that the next will make. It does so only once the catalog has answered.
The store used to give up half of its memory at most. It now begins 16 MiB sooner if it has room to spare, and if it must, gives up all but 10 MiB or an eighth.

Fewer heaps of glibc's changed nothing.

**Result.** Single runs of a debug build, on a busy host:

| | Peak, MiB | Allowed |
|---|---|---|
| The outside check's 17 faults of the six worst kinds: with 10,000 open files | 151 | 160 |
| Its other servers | 142 | 160 |
| A node of 32 MiB with 10,000 open files that end at once | 107 | 128 |
| The same, while the records of failed tasks are at their limit and are stored again | 123 | 128 |

**Test.** `waits_for_a_lock_that_signals_end_during_a_cut_leave_nothing_behind`, `the_parts_of_the_program_that_a_server_does_not_run_are_not_resident`,
`room_is_left_for_a_snapshot_of_the_failed_tasks_and_no_name_is_refused_for_it`, `a_busy_server_with_little_spill_leaves_room_for_a_snapshot_that_it_cannot_foresee`, `a_node_whose_open_files_all_end_while_it_is_cut_off_stays_within_the_cap`,
`a_full_node_with_all_the_locks_that_it_takes_stays_within_the_cap`, `a_full_node_with_all_the_open_files_that_it_takes_stays_within_the_cap`, `more_than_half_is_given_up_only_for_a_heap_that_needs_it`.

**Cost.** A full node with little spill refuses new files sooner: from 6,300 that grow, where the smallest took 10,240. It refuses locks from four times as many. A small node with a large heap spills more.
A small server has about 10,000 more mappings, of the 65,530 that Linux allows by default.

**The margin had no slack.** The test of room for a snapshot failed once in a whole CI run of 0.12.0: the server's own memory kept reaching 107 MiB, where 106 leave 40 free. In six runs by hand, on 84f244c1 and 79c5f036 alike, it rested at 105 to 106.
The store aimed at the very line that it must stay below, and withholds only whole pieces. It now aims 2 MiB lower. The test is unchanged.

Writes that have nowhere else to wait left 12 MiB of the cap, and their test then peaked at 121 to 124 MiB of 128 in eight runs, and at 129 in one beside a build. What takes that room after they are refused was not traced. They now leave 16 MiB, so they are refused a little sooner.
