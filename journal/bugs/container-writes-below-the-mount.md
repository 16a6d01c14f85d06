# A container's task wrote to a bare folder, and got 0

**How it showed.** A container had its own table of mounts, and its node was restarted. Its next task synced a file that was on no node, and the step succeeded. Found by independent testing of containers.

**Cause.** A new server removes the folder beneath the dead mount, and Linux then detaches that mount in every namespace. One that receives no new mounts is left with a folder, whose mode does not stop root. `weir run` never looked.

**Fix.** `weir run` refuses to start unless `$WEIR_MOUNT` is a mount of weir's. A task that is running at the restart fails with its server.

**Tests.** `calls hosts::a_task_is_refused_where_its_mount_is_a_bare_folder`.

**What is left.** Root's programs in such a container can still write to the folder if they run outside `weir run`, or if `weir run` is outside the container. The node then refuses its next start, and names the folder.
`open as_root::a_container_cannot_write_below_the_mount_after_a_restart` shows what is left, and is marked as known to fail.

**Reproducers.** `kernels/container-writes-below-the-mount.sh`.
