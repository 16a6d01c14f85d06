# A mapping's write-back undid a time that had been set

**How it showed.** A program filled a mapping, set the file's time, and unmapped it. The file committed with the present time. Found by independent testing of kernels and mappings.

**Cause.** The pages arrived after the time was set, and counted as a later write.

**Fix.** Setting a time first writes back the task's pages of that file.

**Tests.** `calls small::a_time_that_is_set_after_the_last_store_to_a_mapping_stays`.

**Reproducers.** `kernels/write-back-undoes-a-set-time.sh`.
