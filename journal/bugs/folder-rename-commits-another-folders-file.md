# A folder's rename gave its rule to a file of the folder that had its path before

**How it showed.** While a task wrote `work/tmp/part`, another node moved `work/tmp` aside. A new `work/tmp` was then renamed into a `"close"` rule, and `part` committed though its task failed. A checker of the promises found it.

**Cause.** A node finds the growing files below a folder by their remembered paths, which another node's rename leaves behind.

**Fix.** Before the rename, each of those paths is brought up to date from its directory.

**Test.** `names renames::a_folders_rename_leaves_alone_the_files_of_one_that_had_its_path`.

**Cost.** A round trip for each directory below it in which this node has growing files.
