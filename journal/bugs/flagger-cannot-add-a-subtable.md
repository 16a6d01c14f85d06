# A flagger could not add a subtable

**Found by** a trial of real nights: `flagger-cannot-add-a-subtable`.

**How it showed.** Under the manual's rules for a MeasurementSet, aoflagger's `mkdir` of a `QUALITY_*` subtable gave `EPERM`. Its task failed with the flag column half changed, so the raw input was unreadable.

**Cause.** A fired directory let its reader add files, whose creates name their task. The entries that name a folder did not, so the log could not tell the reader from a late writer.

**Fix.** `LinkDir` and `Rename` carry the task, and a folder is judged as a file is. Entries of earlier logs have no task, and are refused as they were.

**Test.** `firing stores::its_reader_can_add_folders_to_it_too_as_a_flagger_does`.
