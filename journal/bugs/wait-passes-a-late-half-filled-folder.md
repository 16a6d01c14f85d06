# `weir wait` passed a folder that was still being filled

Once a process outside `weir run` had made 4,096 folders, `weir wait` gave 0 for any later one while that process was still filling it.

**Found** by independent testing under stress (`wait-passes-a-late-half-filled-folder.py`).

**Cause.** The record of a process's folders ignored any past 4,096, and a missing record meant that nobody was filling the folder.

**Fix.** Later folders are recorded by a digest of 16 bits, so the record stays bounded and drops none. Two paths with one digest pass for each other, which can only make a wait last until that process has ended.

**Test.** `firing records::a_wait_for_a_folder_lasts_while_a_program_that_has_made_thousands_fills_it`.
