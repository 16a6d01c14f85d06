# A reader in a removed folder got `ENOENT`, and status 0

**Found by** independent testing of the clients.

**How it showed.** A reader had entered its scan's folder. The writer's retry on the same node removed that and wrote it again. The reader found no input, and committed an empty result.

**Cause.** The kernel marks a folder dead after an `rmdir` or a rename over it, and answers all looks there by itself.

**Fix.** When a task removes a folder into which its step writes inputs, each task of their readers on that node fails if it has a process that stands there. That comes before the removal returns.

**Cost.** Such a reader fails even if it had finished with the folder, unless its step `handles_errors`. Each such removal takes a look in `/proc` for each of the readers' processes.

**Open.** It is not noticed if the reader has only a descriptor on the folder, or if the remover is not of the writer step. To count those would fail a `find` that passes a temporary folder, or a reader whose scan is cleaned up after it has read all.

**Tests.** `calls remade::a_reader_fails_if_its_writer_removes_the_folder_that_it_stands_in`. `open calls::a_reader_fails_if_an_operator_removes_the_folder_that_it_stands_in` shows what is left, and is marked as known to fail.
