# `weir run` gives 0 though a file that it wrote through another node's mount has failed

**How it shows.** Several nodes share a host. A task of one writes an `"exit"` file through the mount of another, which is then killed. The task exits 0, and so does `weir run`. The file gives `EIO`, so no wrong byte is read, but its step counts a success.

**Cause.** The file grows on the other node, which knows the task only by its tag. The task's own node never hears of the file.

**Open.** Its own node would have to ask every shard for files with that tag at each task's end, or be told of each by the other node. Neither was built. Write through `$WEIR_MOUNT`, or run `weir wait` on the file.

**Test.** `answers declared::a_task_fails_if_it_has_lost_a_file_with_another_nodes_mount`, which is expected to fail.
