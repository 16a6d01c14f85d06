# A growing file that moved with its folder into a `bytes` rule committed at any size

**How it showed.** A task wrote 400 bytes in a folder with no rule, and moved that to where files must have 1,000. The file committed, and its directory fired. A checker of the promises found it.

**Cause.** A growing file's declared size is in the log and cannot follow, so it kept its old rule. Only committed files were checked.

**Fix.** A file that has that size, or is open and short of it, takes the new rule, though readers are not told its size early. For any other the rename gives `EXDEV`. `mv` then copies the files one by one, and each meets its rule or fails.
At first an open file got `EXDEV` too. A review of the fix found that `mv` then copied half of it.

**Tests.** In `names renames`: `a_growing_file_that_moves_with_its_folder_must_have_its_declared_size` and `an_open_file_that_moves_with_its_folder_may_go_on_to_its_declared_size`.

**Cost.** A program that renames the folder while a closed file in it is short gets `EXDEV`.
