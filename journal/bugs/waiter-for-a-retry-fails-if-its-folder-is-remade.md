# A reader that waited for a retry failed if that made its folder afresh

**Found by** a check of the fix for listings.

**How it showed.** Under `--wait-for-retries`, `cat cal/7/a` waited for a failed file. The retry began with `rm -rf cal/7`, and the reader got `ESTALE`, though the retry succeeded.

**Cause.** The wait ended when the name went. The kernel's one second walk was then spent before the folder was back.

**Fix.** A listed reader's wait goes on until the path exists again, or cannot any more. It costs nothing.

**Test.** `waits paths::a_reader_waits_for_a_retry_that_makes_its_folder_afresh`.
