# A reader could not remove its own scratch folder

**How it showed.** A tester of real programs used `tempfile.TemporaryDirectory` in a reader, under `**.dat`. While a writer ran, its removal got `EIO`, and the task failed.

**Cause.** The pattern could match in that folder, and `shutil.rmtree` lists in a way that [cannot wait](listing-misses-inputs-still-to-come.md).

**Fix.** `shutil.rmtree` sees what is there now, as `rm` does. The first fix let any program list a folder that its task had made and later removed. A review of it had a reader make its inbox, find it empty and remove it, with status 0.

**Test.** `readers listings::a_reader_can_remove_its_own_scratch_folder_while_a_writer_runs`.

**Related.** The review's case was `reader-that-removes-its-inbox-lists-it-empty`.
