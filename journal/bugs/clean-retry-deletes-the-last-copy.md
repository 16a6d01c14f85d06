# A clean retry deleted all that was left of an older file

Two jobs ended with status 0 and without bytes that were there before their first attempt.

- One replaced a link: `cat f more > new; mv new f`, where `f` was a symbolic link. The restore removed the failed `f`, and the retry found nothing there.
- One appended to a file under `"close"`, copied it into its result, and removed it. The restore removed the failed result.

**Cause.** Neither was logged as having taken anything. What a task's own file replaces was thought to be kept until that commits, which holds only for files. And a version that the attempt had committed itself counted as new, though it held the older bytes.

**Fix.** Replacing a link is logged. An attempt remembers the names at which it has written over an older version, and removing or moving what is there is logged too. Nothing of that attempt is then restored.

**Test.** `retries going_back::clean::nothing_is_restored_after_an_attempt_has_replaced_a_link_or_removed_an_older_files_bytes`.

**Cost.** Eight bytes and a set's overhead for each such name. Past 65,536, any removal counts.
