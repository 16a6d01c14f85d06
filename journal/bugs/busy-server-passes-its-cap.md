# A busy server passed its cap

**How it showed.** Under crowds of tasks and repeated faults, servers of 64 MiB peaked at up to 166, where 160 are allowed. The outside check found it, and saw 179 with 10,000 open files. The soak saw 165 after 50 minutes.
A full node of 32 MiB with 10,200 open files had 133 of 128, and 163 when their tasks ended.

**Cause.** There were four.

- The store gave up half of its memory at most. A server that has run for long has 104 MiB outside the store even when idle, which left 24 for all that a fault brings.
- The store gives up memory for what the heap takes, but only after it has measured that, and spilled.
- A node past its first share gives up next to none, since later steps need that room to drain it. The limits on open files and waiting calls counted on half of `--memory` all the same.
- Each commit takes 2.7 kB while it is logged, and only one task's were limited.

**Fix.** A node with room to spare begins to give memory up 16 MiB sooner, and if it must, gives up all but 10 MiB or an eighth.
It then unmaps the program's own pages too, which are a third of the allowance. 8 MiB of them stay out.
The limits count only on what the store has given up, or still can. A few hundred commits are logged at a time, and as many failures. One that takes over a second gives up its place,
since it may be waiting for room that the next will make. So thousands of commits that are all stalled still take 1.3 kB each.

Tried in vain: fewer heaps of glibc's changed nothing.
A profile showed no one record to trim: the largest is 0.9 kB of a file's 6.5.

**Open.** When a cut between all nodes heals, a server's heap can grow by 30 MiB in a few seconds, before the store has spilled as much. The outside check saw 168 MiB of 160 in a debug build with these fixes,
and 191 without the last of them: `python3 -m promises --seed 90417 --faults kill_with_open_files,cut_all`. Leave 32 MiB more than the cap.
What grows was not measured. The catalog's queue for each peer may hold 32 MiB, and is counted only once it is resident.
A node of 32 MiB also reaches 148 of 128 if its 10,000 open files all end while it is cut off, since their commits stall and give up their places.
`a_node_whose_open_files_all_end_while_it_is_cut_off_stays_within_the_cap` shows that, and is expected to fail.

**Test.** `a_full_node_with_all_the_open_files_that_it_takes_stays_within_the_cap`, `more_than_half_is_given_up_only_for_a_heap_that_needs_it`.

**Cost.** A full node with little spill refuses new files sooner: from 6,300 that grow, where the smallest took 10,240. A small node with a large heap spills more.
