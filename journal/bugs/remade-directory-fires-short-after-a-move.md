# A remade directory fired short after a move

**Found by** independent testing of the fixes: `remade-directory-fires-short-after-a-move`.

**How it showed.** Two tasks filled a draft folder, which was then moved under `"exit"`. Its maker's repeat made it afresh, and it fired without the other's files.

**Cause.** A directory [notes that it is shared](repeats-new-folder-never-fires.md) only while it has that rule.

**Fix.** One that is moved there counts as shared, unless the mover's task made it and every file below it. That costs a walk of the folder.

**Test.** `firing remade::a_folder_that_two_tasks_filled_under_another_name_does_not_fire_on_one_repeat`.
