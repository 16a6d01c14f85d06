# Workers ended while their matches' directory was still being filled

**Found by** independent testing of the core: `directory-writer-is-no-source-of-its-files`.

**How it showed.** They exited 0 in the middle of the ingest, and their own directory fired short.

**Cause.** Sources came from the rules for the matches and below them. An unrelated `**` rule then gave the only one.

**Fix.** Unless the matches have a writer of their own, the writers of the directories and stores above them are sources too, if those list the step as a reader.

**After the fix.** The first version took the writer of every directory above. Independent testing showed that workers on an outsider's files then exited 0 with nothing run, once an unrelated step had ended (`unrelated-directory-ends-the-workers`). That is why the directory must list the step.

**Cost.** The workers wait for those steps.

**Test.** The rules' `the_writer_of_a_directory_or_a_store_is_a_source_of_what_is_in_it`.
