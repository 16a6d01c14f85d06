# `weir run` gave 0 for a lost task, whose files had failed

**How it showed.** The soak, seed 1550, broke P5, P11, P13 and P26 in two rounds. In each, a node was killed within 30 ms of a command's exit, before its files had committed. `weir run` still gave 0, so nothing wrote them again.

**Cause.** With its server gone, `weir run` [asks the other nodes](task-told-it-failed-has-freed-its-input.md) how its task ended. It asked whether the task's failure was still unmended. A retry's success mends one, and the soak's tasks share a command line, so any of them passed for that retry.

**Fix.** The root group keeps the numbers of the last 65,536 attempts that failed, whatever becomes of their tasks. `weir run` asks about its own attempt alone.

**Test.** `tasks endings::a_task_whose_report_is_lost_does_not_take_its_retrys_success_for_its_own`.

**Cost.** Up to 512 KiB in the root group, under log format 7.

**The same soak's P25 was a fault of its checker.** A task opened an input, the input was written again, and the task then began its output. weir rightly [kept the new version](until-frees-for-last-nights-output.md), and the checker called that late.
It now requires that this version stays, and as before that one which the task opened is freed.
