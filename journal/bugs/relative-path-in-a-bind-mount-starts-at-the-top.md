# `weir accept .` in a bind mount accepted every failed file

**Found by** independent testing of the operator's tools: `accept-in-a-bind-mount-accepts-everything`.

**How it showed.** In a bind mount of one folder, `.` was taken for the top of the cluster.

**Cause.** Only `weir rm` refused a current directory in a mount that it does not know.

**Fix.** The one function that reads a typed path refuses it, for every command.

**Tests.** `commands as_root::a_command_in_a_bind_mount_does_not_take_it_for_the_top`.
