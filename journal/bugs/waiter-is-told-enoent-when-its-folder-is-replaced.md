# A waiting reader was told that its input was missing

**How it showed.** A listed reader waited in `test -e cal/a.vis`. Its writer moved `cal` aside, made it again and wrote the file. The reader got `ENOENT`, and succeeded. A tester of ordinary programs found it.

**Cause.** The wait is for a path, but it ended by sending the kernel to the bare name, in the old folder.

**Fix.** If the name has come in another folder, the kernel is sent along the whole path again.

**Test.** `readers missing::a_waiting_look_goes_on_to_the_folder_that_takes_its_folders_path`.
