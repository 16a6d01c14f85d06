# A retry found an unedited input under its output's name

`sed -i … todo/1; mv todo/1 done/` was killed. Its retry was shown the raw bytes as `done/1`, and built on them. Testers of ordinary programs and of the promises both found it.

**Cause.** The old name's last version came along, and passed for the new name's.

**Fix.** The retry gets `EIO` there. To show the name as absent would hide that the input is gone. `weir salvage --restore` gives that version its old name back, or refuses if that is taken or in another shard.

**Test.** `retries going_back::a_retry_does_not_find_an_unedited_input_under_its_outputs_name`.

**Cost.** The same goes for a log that a task appended to, rotated to a new name, and failed.

**Related.** The tester of the promises reported it as `retry-finds-unedited-input-under-the-outputs-name`. The other tester's report had a second case, [a progress file](retry-trusts-a-progress-file.md), which is open.
