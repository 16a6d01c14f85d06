# `weir wait --saved` passed over a file that had just been closed

**Found by** independent testing of the operator's tools: `wait-saved-passes-a-file-that-was-just-closed`.

**How it showed.** `cp new MOUNT/images/sky && weir wait --saved` gave 0 with last night's copy. A `weir rm -r images` after that deleted the result unsaved.

**Cause.** Outside `weir run`, a program ends before its file's commit is logged. A wait with no path passes over growing files, and so did the end of a Slurm job.

**Fix.** That wait first finds the nodes on which results grow. Each answers once it has logged those whose writers have done their part: closed, ended, or with their flags committed.

**Cost.** One more walk of the saved folders, and a wait for a silent node until it is retired. Other nodes are asked only from level 12.

**Limit.** A file is still passed over if its flag's commit is on its way on another node.

**Test.** `saving arriving::a_wait_with_no_path_covers_a_file_that_was_just_closed`.
