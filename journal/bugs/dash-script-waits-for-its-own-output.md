# A dash script waits for its own output

**Found by** independent testing of the guards and the admitted limits: `dash-script-waits-for-its-own-output`.

**How it shows.** After a dash script has run `weir run … > FILE` under `"exit"`, its reader on another node waits for ever. Redirect inside the task.

**Cause**, from reading the code. dash opens the file before it forks, so the script's shell is one of its writers, and the file commits only when that exits. [An earlier fix](sh-script-hangs-on-its-tasks-redirected-exit-file.md) covers readers on the script's own node.

**Open.** No fix has been tried.

**Test.** `open commits::a_dash_script_reads_its_redirected_output_on_another_node`, which is marked as known to fail.
