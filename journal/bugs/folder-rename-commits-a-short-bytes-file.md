# A growing file that moved with its folder into a `bytes` rule committed at any size

**How it showed.** A task wrote 400 bytes in a folder with no rule, and moved that to where files must have 1,000. The file committed, and its directory fired. A checker of the promises found it.

**Cause.** A growing file's declared size is in the log and cannot follow, so it kept its old rule. Only committed files were checked.

**Fix.** The rename gives `EXDEV` unless the file has that size. `mv` then copies the files one by one, and each meets its rule or fails.

**Test.** `answers renames::a_growing_file_that_moves_with_its_folder_must_have_its_declared_size`.

**Cost.** A program that renames the folder before its files are full gets `EXDEV`.
