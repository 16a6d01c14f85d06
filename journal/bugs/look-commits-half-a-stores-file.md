# Anybody's look committed half of a store's file

Under a rule for `cal/*.ms`, a task closed half a file in the folder, and later failed. An outsider's `head`, a third step's `du`, or the reader's own lock or `ln` committed the half. The listed reader got it with status 0.

**Found** by independent testing with real programs (`look-commits-half-a-stores-file.sh`, `readers-lock-commits-half-a-stores-file.sh`).

**Cause.** A file with no rule commits when another task waits for it. Only the reader's plain waits were kept from asking for that.

**Fix.** Every way to ask, and every view through a lock, goes by `is_withheld`: the writer's file in a store commits early for no other step, and for no program outside `weir run`.

It still does for another task of the writer's step. Ending that was turned down: workers that fill a store read the metadata of a driver that runs until they are done, so both would wait for ever.
A rule for `cal/*.ms/**` holds each file until its task's exit.

**Cost.** A look into a store waits for the task that is writing that file, as it does under `"exit"`.

**After the fix.** Independent testing found that under `data/*` a lock file that steps share in `data/state` hung them (`shared-lock-under-a-wide-rule-hangs.sh`). A rule that takes every name now holds back only the reader's plain waits, as before.

**Second fix.** That left two routes: a task of the writer's step, and anybody under a rule that takes every name. Those still get their early commit, so nothing new waits for them. But the log now notes that it was early,
and the listed reader waits for the writing task as it would have without the look. It gets `EIO` if that task fails, until a retry has succeeded or the step is reset.
Under a rule that takes every name, a file that is kept under a lock counts as shared, and is not noted.

**Its cost.** One more entry in the log for each early commit in a store, a flag of level 12, and a request to the root group for each of the reader's opens of that file. The reader's `ln` or `mv` of it gets `EIO` while the task runs.

**Third fix.** Independent testing found two more routes (`store-still-gives-half-or-zeros-by-other-routes`). A second task's append started a version that did not know of the first task. And a file's home did not know that a link makes its folder a store.
An edit of an early version now keeps the number of the first task that has yet to succeed, and the reader waits for that one too. A writer's task remembers the first 4,096 links that it follows to a store.

**Its cost.** A field of level 12, and up to two requests to the root group for each edit of such a file. The kernel asks for such a link at each of the writer's walks.

**Fourth fix.** A reader's shared lock through a read-write handle still committed the half (`read-write-lock-shows-half-a-stores-file`, from independent testing of the clients). A lock takes an unfinished file with no rule for a lock file,
and has the log forget its task. The reader now waits for that task before it locks, as its read-only `open` would. `firing stores::a_readers_lock_through_a_read_write_handle_waits_for_the_task_that_writes_a_stores_file` shows it.
At first a call that asks not to wait did so too, which blocked a try at an empty lock file. A call that may wait still waits for the task that made such a file.
So the half still shows after a lock that does not wait, is another step's, is behind a link or is under a rule that takes every name (`lock-shows-half-by-two-more-routes`). Steps share lock files in those ways.

**Open.** A task that writes by the link's target and never follows the link does not know of the store, as `open firing` shows. To note every early commit would take the fast paths from all files with no rule.
And a version knows only its first and its last unfinished task, so one between them is not awaited. A list of all would cost a request for each at every edit of a file that thousands of tasks share.

**Test.** `firing stores::a_stores_file_commits_early_only_for_its_writers_own_step`, `a_second_writer_or_a_look_behind_a_link_gives_a_stores_reader_no_half` and `a_stores_file_that_has_committed_early_reaches_its_reader_only_with_its_tasks_success`.

**Ended** since [such folders must be declared](../declaring-folders.md). A store's reader waits for the whole store, whatever has committed in it. The tests are in `firing stores`. One of them found that a reader's `ln` still showed half a file of a declared store, which now gives `EIO`.
