# A successful task's appends moved for a retry

Keeping them [without the failed task's bytes](retry-gets-eio-for-good.md) closes the gaps. A table lost its header, and an index pointed at the wrong record. A review of that fix found it.

**Fix.** They are not kept, and the retry gets `EIO`, if the task had seen the file's size or position, or that its name existed. Nor are they if it appended without the library, since the kernel then tells it its position unseen.

**Test.** `tasks going_back::a_retry_does_not_start_from_what_another_task_worked_out_from_its_bytes`,
`an_append_whose_position_was_asked_without_the_library_stays_there`.

**Related.** A second review found the cases of the name's existence and of a program without the library, as `kept-appends-still-depend-on-a-failed-task`.
