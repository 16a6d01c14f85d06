# A retry found its folder, with only a link in it

A task ran `[ -d ref ] || tar xf ref.tar`, and failed later. The archive held one symbolic link. Its retry found the folder with no files, and committed an empty result. A tester of ordinary programs found it.

**Cause.** A folder was hidden from a retry only if it held nothing but failed files.

**Fix.** A failed attempt's links do not keep its folder in sight. They are removed when the retry makes the folder again. The link of an earlier attempt that succeeded is kept, and so is its folder.

**Test.** `tasks going_back::a_folder_with_only_a_failed_attempts_files_and_links_is_absent_to_its_retry`.
