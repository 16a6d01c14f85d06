# A reader fails if its writer idles and looks for a stop flag

**How it showed.** Between two scans, a writer did nothing for over 10 s but look for `STOP`. Its reader's listing went on without it, and that reader then failed. A review of the fix found it.

**Cause.** Those are the very calls of [a writer that polls for the reader's output](folder-reader-and-peer-wait-for-each-other.md).

**Fix.** A look for a name with no `writer` that holds a word such as `stop`, `abort` or `pause` lets no listing go on. The name only makes it wait, so it changes no answer.

**Cost.** If the reader is the one to make such a flag, and its writer only polls for it, both wait. A rule that names the reader as the flag's `writer` lets it go on.

**In 0.8.0.** With a flag of any other name, the reader still fails. No fix is possible: a poll for `dawn` that a person ends and a poll for `gains` that the reader ends are the same calls, and an error in one was chosen over an endless wait in the other.
Give the folder a directory rule, or give the flag a rule whose `writer` is not the reader or a step after it.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). What the writer looks for is not asked. The reader waits, and gets every input.

**Test.** `readers loops::a_glob_outlasts_whatever_its_writers_wait_for`.
