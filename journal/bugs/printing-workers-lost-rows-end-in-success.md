# Workers gave 0 though the rows that their attempts printed were lost

**Found by** independent testing of freeing: `printing-workers-lost-rows-end-in-success`.

**How it showed.** Attempts only printed, into `weir work … | cat > FILE`. Their node was lost, and the file with it. Status counted them as failed, but no match ran again, and another worker gave 0. The inputs stayed.

**Cause.** Such a success is provisional, and has no sealed outputs. A node's loss took it back in the step's count, and the queue kept its match as done.

**Fix.** The entry that retires the node takes those matches back too, by the same code as when the file fails on a live node.

**Test.** `keeping loops::a_match_whose_printed_row_is_lost_with_its_node_is_run_again`, which failed without the fix.

**Cost.** Each such match uses up one of its attempts. weir cannot see what goes into a pipe, so one that printed nothing and wrote only outside the mount is run again too, as under `weir work … 2>&1 | sed … > LOG`. Keep such a worker's log outside the mount. A worker that had ended before the loss has still given 0, since the success then stood.

**That cost is listed as open.** Independent testing of the fix found it (`teed-log-repeats-a-workers-finished-matches`), and a test that is marked with this bug's name shows it. Such an attempt makes the same calls as one in the test above, which must be run again.

**Ended in 0.12.0.** No pipe is followed any more, so neither the bug nor that cost remains: see [freeing on evidence](../freeing-on-evidence.md). The test is `keeping evidence::a_lost_log_repeats_no_finished_match_of_a_sink`.
