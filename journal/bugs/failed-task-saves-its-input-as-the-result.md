# A failed task saved its input as its result

**How it showed.** A task edited a committed file, moved it to a saved name, and failed. The unedited file was saved under that name, over an earlier night's result. A tester of the operator's commands found it.

**Cause.** The version from before the edit is kept behind the new one. It counted as owed under whatever name it was taken along to.

**Fix.** It does not, whether the file or its folder is renamed. It is saved if `weir salvage --restore` gives it the name.

A first fix withheld every earlier version in a folder that moves. But files that grow again only to meet the new rule are such versions too, and have the very bytes that were moved.
They were no longer saved if the mover's node died, which two tests showed. So the mover names those that are being edited, before it has the others grow again.

**Test.** `saving folders::a_failed_task_does_not_save_its_input_under_its_results_name`.

**Cost.** A folder with growing files is walked once more when it moves to a saved name. The shards' edition 4.
