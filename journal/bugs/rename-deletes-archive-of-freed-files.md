# Renaming a folder deleted the only copies of its freed files

**How it showed.** An all-night writer renamed its folder at dawn, and the saved scans that `keep` had freed were gone.

**Cause.** The writer's old names were withdrawn without asking whether the files could be saved again.

**Fix.** A freed file's copy is linked to the new name, and the old one stays. Any other copy is withdrawn only once the new name has one.

**Tests.** `saving names::a_freed_files_copy_follows_its_folders_rename`, `saving names::a_renamed_files_copy_stays_until_the_new_name_has_one`.
