# inotify misses folders that are made in a long queue

**How it showed.** A tester of real programs watched a folder in which four threads made 40 others, and heard of one.

**Cause.** In [a crowd](slowed-node-queues-mkdirs.md), the kernel's `mkdir` is turned away and the library's next request makes the folder, so the kernel sends no event.

**Fix.** Once the folder exists, the library repeats the `mkdir`. The mount hides the name from that one thread, and answers its call with the folder, without asking the log. The kernel then sends the event.

During that repeat the kernel takes the name for gone, so `getcwd` fails in a process that has entered the folder already. So a `mkdir` that finds it made waits for the repeat, for 2 s at most.
A process that enters it in that moment with no `mkdir` of its own, or without the library, can still get `ENOENT` from one `getcwd`. That has not been seen.

At first a crowd was only made rarer: over 16 queued calls, in a queue that has lasted half a second.

**Test.** `waits crowds::inotify_hears_of…` and `a_crowd_that_makes_and_enters_one_folder…`.

**Cost.** Each `mkdir` in a crowd takes the kernel's lock on its parent twice.
