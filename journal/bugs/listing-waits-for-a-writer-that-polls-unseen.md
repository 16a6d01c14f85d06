# A listing waits for a writer that polls in a way that is not seen

**In 0.8.0.** A writer waits for its reader's output by listing a folder again and again, by reading a file's contents, by looking outside the mount, or with an input still open. The reader's listing waits for that writer, so both wait for ever. A reading of the code found it.

**Cause.** A listing [goes on](../when-a-listing-ends.md) only past a writer that asks for a missing name or waits for the reader's file.

No fix is possible. An ingest that idles between scans and prints `ls cal | wc -l` makes the same calls as one that waits for a name in `cal`. To go on would give its reader a part. That reader then writes in `cal`, so nothing would fail it.

**To avoid it,** have the writer ask for the name, as `test -e` and `weir wait` do. Or give the folder a directory rule, or add the reader to `poll`.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). The wait is the rule, and says why after 30 s. A directory rule or `poll` ends it.

**Test.** `readers loops`: `a_glob_outlasts_whatever_its_writers_wait_for`, `a_declared_glob_ends_while_its_writers_wait_for_it`.
