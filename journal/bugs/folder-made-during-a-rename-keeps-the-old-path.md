# A folder that was made during its parent's rename kept the old path

**How it showed.** In 1 of 2,000 fresh runs of the reference model, with no fault, a rename into a new folder was refused for good. The folder went by its old path, and so by that path's rules, until somebody looked its name up.

**Cause.** `mkdir` reads the parent's path first and logs the name last. A rename between the two gave new paths only to the folders that had names by then.

**Fix.** Once the maker's view has caught up with the new name, it compares the paths and mends the folder.

**Test.** `weir-sim model::a_folder_that_is_made_while_its_parent_is_renamed_gets_the_new_path`.

**Cost.** A short task for each `mkdir`, and no request. As after any rename, the old path holds for a moment.
