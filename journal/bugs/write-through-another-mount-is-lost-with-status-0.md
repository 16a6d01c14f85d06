# `weir run` gave 0 though a file that it wrote through another node's mount had failed

**How it shows.** Several nodes share a host. A task of one writes an `"exit"` file through the mount of another, which is then killed. The task exits 0, and so does `weir run`. The file gives `EIO`, so no wrong byte is read, but its step counts a success.

**Cause.** The file grows on the other node, which knows the task only by its tag. The task's own node never hears of the file.

**Options.** Its own node could ask every shard for files with that tag at each task's end, or be told of each by the other node. Marks, errors and fencing would each need such an exchange too, and it must hold while either node is dead. Refusing needs none.

**Fix.** A task gets `EPERM` for any change through another node's mount, and the logged error names `$WEIR_MOUNT`. The tag in the log, and the link by which a task read such a file at home, are deleted. A file that its `weir run` has open for writing is exempt, since a program outside has opened it. That keeps `>> FILE` and `> /dev/stdout` working.

**Tests.** `commits declared::a_task_has_no_file_to_lose_with_another_nodes_mount`, `handles outsiders::a_task_changes_nothing_through_another_mount` and `a_task_writes_what_a_shell_has_opened_for_it_in_another_mount`.

**Cost.** Such a script must use `$WEIR_MOUNT`, and relative symbolic links. A cluster with one node on each host is not affected.
