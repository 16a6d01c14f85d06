# Last night's success fired a directory that was in use tonight

A folder from before a reset fired as soon as it was renamed under an `"exit"` rule. So did one whose failed member a new task removed in order to write it again. Readers got a short listing, and writers `EPERM`.

**Cause.** The roster keeps the last night's success, so that a reset cannot overtake a firing. Neither change told the directory of the new night.

**Fix.** [Both do](../which-night.md).

**Test.** `tasks firing::a_folder_that_is_renamed_into_a_rule_waits_for_tonights_success`, `last_nights_success_does_not_fire_a_directory_that_tonights_task_clears`.

**Cost.** Renaming a folder walks it, if an `"exit"` rule can match below its new name.
