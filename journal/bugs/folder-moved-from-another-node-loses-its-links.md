# Links and empty folders were not saved if another node moved their folder

**How it showed.** A task made a MeasurementSet and ran on, while one on another node moved it to a saved name. `weir wait --saved` and `weir down --discard` gave 0 without its links and empty folders. A tester of the operator's commands found it.

**Cause.** The saver drops such errands while their maker runs, since that brings its own when it succeeds. But it looked for them where its own node had last seen the folder.

**Fix.** The mover brings them, as it does for a link that it moves alone. A task that succeeds also asks each of its other links and empty folders where it is by now.

**Test.** `saving folders::links_and_empty_folders_are_saved_though_another_node_moves_them_while_their_task_runs`.

**Cost.** One more walk of a folder that is moved to a saved name. Where any rule has `save_to`, a task's end takes a round trip for every 16 links and empty folders that it has made under other names.
