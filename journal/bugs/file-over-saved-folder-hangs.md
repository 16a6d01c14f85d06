# A file could not replace a saved folder

**How it showed.** Its copy got `EISDIR` for ever.

**Cause.** Only a file on the way to a folder was set aside.

**Fix.** Whatever is of another kind is set aside.

**Tests.** `saving folders::a_file_and_a_folder_take_each_others_place`.
