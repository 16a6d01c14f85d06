# A late name slipped past a seal

**How it showed.** A reading of the code found it. A task made a folder, renamed a file in, or wrote in a subfolder, just after a reader on another node had [sealed](../when-a-listing-ends.md) that folder. Both succeeded, and the reader lacked the name.

**Cause.** The writer's node checked its own view, which may trail. Only a create in the sealed folder itself looked again.

**Fix.** Each new name looks again once it is logged, with a fresh view of the folders above it that could be sealed. The call then gets `EPERM` and its task fails, though the name stays.

**Cost.** One more round trip for such a call, in a step with `tasks`, below a scan's folder that has no directory rule and that another task made.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). There are no seals. The listing waits for the late task, and has its names.

**Test.** `readers listings::a_late_task_adds_to_a_folder_whose_maker_has_ended`.
