# A listing gives `EIO` while the retry runs

**Found by** independent testing of tasks and workers: `listing-gives-eio-before-the-retry`.

**How it showed.** A listing of a folder with no rule gives `EIO` while its failed file's retry runs, and each such error uses up an attempt.

**Cause**, from reading the code. The listing calls `check_whole` before it waits, and that does not ask whether the file will be written again. `failed_input` then counts the attempt, since the folder has no rule.

**Fix.** The listing waits for the maker's failed file to be written again, as an `open` of that file does.

**Test.** `work waits::a_listing_waits_for_the_retry_of_the_folders_maker`.
