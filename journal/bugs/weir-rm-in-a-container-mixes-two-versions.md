# In a container, `weir rm` mixed two versions of a saved folder

**How it showed.** A task with its own process ids ran `weir rm out/a.z/b` and rewrote `a`. The saved folder kept the old `b` beside the new `a`. A tester of real programs found it.

**Cause.** The command [told the server its id](weir-rm-in-a-task-mixes-two-versions.md), which there is another process's. `weir wait` did the same.

**Fix.** Both ask the mount, to which the kernel gives the id that the server knows.

**Test.** `commands as_root::weir_rm_in_a_container_removes_as_its_task`.
