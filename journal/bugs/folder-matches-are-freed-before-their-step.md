# A step beside the workers freed their folders' files

**Found by** independent testing of the core: `folder-matches-are-freed-before-their-step`.

**How it showed.** The workers were accepted, and each scan was freed before they had read it.

**Cause.** Only matches that are files were checked against `until`.

**Fix.** The rules below a match that list the step as a reader are checked too.

**Cost.** Such workers are refused until the rule says `"until-read"`.

**Test.** The rules' `so_are_folders_whose_files_it_frees`.
