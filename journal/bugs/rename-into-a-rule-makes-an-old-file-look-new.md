# A rename into a rule made an old file look new

**How it showed.** A tester of real programs moved a cached result under an `"exit"` rule. It got the present time, so `make` called it up to date and the task gave 0.

**Cause.** A file that has yet to meet its new name's rule grows again, and a growing file commits with the time of its last write. Only a folder's rename put the old time back.

**Fix.** A file's rename does too.

**Test.** `handles names::a_file_that_is_moved_under_an_exit_rule_keeps_its_time`.
