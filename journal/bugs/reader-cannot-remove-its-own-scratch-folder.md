# A reader could not remove its own scratch folder

**How it showed.** A tester of real programs used `tempfile.TemporaryDirectory` in a reader, under `**.dat`. While a writer ran, its removal got `EIO`, and the task failed.

**Cause.** The pattern could match in that folder, and `shutil.rmtree` lists in a way that [cannot wait](listing-misses-inputs-still-to-come.md).

**Fix.** In a folder that the task has made, and that holds no input, such a listing goes on. The task fails at its end if the folder is still there, since it may then have been meant for the writer.

**Test.** `answers listings::a_reader_can_remove_its_own_scratch_folder_while_a_writer_runs`.
