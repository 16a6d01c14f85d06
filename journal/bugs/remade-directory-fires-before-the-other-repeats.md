# A remade directory fired before its step's other repeats

**Found by** independent testing of the fixes: `remade-directory-fires-before-the-other-repeats`.

**How it showed.** Two tasks filled an `"exit"` directory, and were run again in turn with no reset. The first removed the directory, made it again, and wrote two files where it had written one.
The reader listed those two with status 0, and the second task then got `EPERM`. Before [the fix to remade directories](repeats-new-folder-never-fires.md), the reader got `EIO` and the second task succeeded.

**Cause**, from reading the code. `Remade::hand_on_dates` gives the new directory the old one's date if it has no fewer members. It compares their number, and not their names.

**Fix.** That fix was undone, at the cost of its bug. The old names are gone by the time of the `rmdir`, so they could not be compared.

**Test.** `firing remade::a_folder_that_a_repeat_makes_afresh_does_not_fire_before_the_other_repeats`.
