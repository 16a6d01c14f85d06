# A dash script waits for its own output

**Found by** independent testing of the guards and the admitted limits: `dash-script-waits-for-its-own-output`.

**How it shows.** After a dash script has run `weir run … > FILE` under `"exit"`, its reader on another node waits for ever. Redirect inside the task.

**Cause.** dash opens the file before it forks, so the script's shell is one of its writers, and the file commits only when that exits. [An earlier fix](sh-script-hangs-on-its-tasks-redirected-exit-file.md) covers readers on the script's own node.

**Fix.** While the script has a child that is another node's `weir run`, its node asks the others who waits. A waiter below the script then counts like one of its own.

**Cost.** That question goes to every node about once a second, for as long as such a script runs such a task.

**Tests.** `calls callers::a_dash_script_reads_all_of_its_redirected_output_on_another_node`, and for what is left, `open commits::a_dash_script_reads_its_redirected_output_on_another_host`.

**Open.** Nothing ties a reader that `ssh` or `srun` has started to the script. To take any waiting task of that step for it would commit the file before the script's next append, which is a [wrong answer](sh-script-hangs-on-its-tasks-redirected-exit-file.md).
On one host, the hang also stays if the reader's `weir run` is behind a wrapper, such as `timeout`.

So it does if the script runs `weir wait FILE`, as in 0.10.0. Outside a task, that command asks any node and names no process, so the file's home sees no waiter. It would have to wait on each of its host's nodes too, and there was no time to try that.
`open commits::a_dash_script_waits_for_its_redirected_output_with_weir_wait` shows it.
