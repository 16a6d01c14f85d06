# Workers ended while their matches' directory was still being filled

**Found by** independent testing of the core: `directory-writer-is-no-source-of-its-files`.

**How it showed.** They exited 0 in the middle of the ingest, and their own directory fired short.

**Cause.** Sources came from the rules for the matches and below them. An unrelated `**` rule then gave the only one.

**Fix.** Unless the matches have a writer of their own, the writers of the directories and stores above them are sources too, if those list the step as a reader.

**Cost.** The workers wait for those steps.

**Test.** The rules' `the_writer_of_a_directory_or_a_store_is_a_source_of_what_is_in_it`.
