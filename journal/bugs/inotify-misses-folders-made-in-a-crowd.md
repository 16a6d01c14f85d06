# inotify misses folders that are made in a long queue

**How it showed.** A tester of real programs watched a folder in which four threads made 40 others, and heard of one.

**Cause.** In [a crowd](slowed-node-queues-mkdirs.md), the kernel's `mkdir` is turned away and the library's next request makes the folder, so the kernel sends no event.

**Fix.** A crowd now takes over 16 queued calls, in a queue that has lasted half a second.

**Open.** Such a queue's folders are still made with no event, so a watcher misses them and gets no error. Run their makers with `--no-preload`, or have the watcher list the folder too.
Left to try: once the folder exists, have the library repeat the `mkdir`, and the mount answer that call with it.

**Test.** `hangs crowds::inotify_hears_of_the_folders_that_a_few_threads_make`. `inotify_hears_of_a_folder_that_is_made_in_a_long_queue` is expected to fail.
