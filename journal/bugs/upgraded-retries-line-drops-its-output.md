# The line for a task that failed before an upgrade drops its output

**Found by** independent testing of upgrades, from a lead.

**How it shows.** Under 0.10.0, `weir run --step cal --task 1 -- cal raw/1 > result` fails, with `result` on another disk and `raw/*` kept `"until-read"`. After `weir down`, the upgrade and `weir up`,
`weir retries | bash -e` prints the result to the terminal and gives 0. `raw/1` is freed, and `result` stays empty. If the task fails after the upgrade, its line ends in `>result`.

**Cause.** 0.10.0 did not record an output outside the mount. `judge_outputs` (`commands/retries.rs`) cannot tell such a record from that of a task which had none, so the line has no `--needs stdout`.

**Left open in 0.11.0.** No fix has been tried.

**Test.** There is none. A test needs a record that 0.10.0 has made of such a task.

**Ended in 0.12.0.** The line still lacks its `>`, but its task has no result, so its inputs stay and status names them: see [freeing on evidence](../freeing-on-evidence.md). If its step is then declared a sink, add the `>` yourself.
