# A retry found its folder, with only a link in it

A task ran `[ -d ref ] || tar xf ref.tar`, and failed later. The archive held one symbolic link. Its retry found the folder with no files, and committed an empty result. A tester of ordinary programs found it.

**Cause.** A folder was hidden from a retry only if it held nothing but failed files.

**Fix.** A failed attempt's links do not keep its folder in sight. They are there once the retry has made the folder again, and go only if it removes or replaces that.
The first fix removed them at the `mkdir`. A review showed links that were all that was left of a queue: `retrys-mkdir-p-deletes-links-that-it-cannot-make-again`. The link of an earlier attempt that succeeded is kept, and so is its folder.

**Test.** `tasks going_back::a_folder_with_only_a_failed_attempts_files_and_links_is_absent_to_its_retry`, `a_retry_that_makes_its_folder_again_finds_the_links_in_it`.
