# A reader that had seen 65,536 folders read a draft that was set aside

A reader stood in a folder that was moved aside, looked at 66,000 others, and then read the draft there with status 0.

**Found** by independent testing of leads from a review (`many-folders-hide-a-set-aside-draft.sh`).

**Cause.** The record of how a task came to each folder emptied itself when it was full.

**Fix.** It keeps the folders that the task holds, and those above them. The task can come to any other only by a lookup.

**Test.** The unit test in mount `tasks/views.rs`.
