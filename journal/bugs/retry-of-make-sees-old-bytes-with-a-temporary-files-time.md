# A retry saw old bytes with the failed attempt's time, on a node that knew the file

`make` took last night's file for up to date, and gave 0. A tester of ordinary programs found it under random kills and a watcher's `ls -lR`.

**Cause.** A lookup showed the retry [the old attributes](retry-sees-old-bytes-with-new-time.md). But when the kernel asked again about the old version, the answer had the attributes of its name.

**Fix.** That answer goes back too.

**Test.** `tasks going_back::a_retry_sees_the_old_time_of_a_file_that_its_node_already_knows`.
