# Thousands of open files of the overflow stopped a server

**Found by** independent testing of the overflow. Reproducer: `open-overflow-files-stop-a-node`.

**How it showed.** With 5,000 open under a limit of 4,096 descriptors, the programs waited for ever, and the server answered no command.

**Cause.** Each kept a descriptor, so that it would outlast its deletion.

**Fix.** Those take a quarter of the limit at most. Any further file is kept by a hard link in the node's own folder there, and opened for each read. The next server deletes links that a crash has left. `ENFILE` would have been simpler, but programs are to see no difference; a mapping would turn the shared disk's errors into `SIGBUS`.

The first version waited for the link, so a full disk hung the readers that would free it (`full-overflow-hangs-its-readers`, from independent testing of the fix). A file whose link is refused now takes a descriptor up to half of the limit, and beyond that is read by its name.

**Test.** `copies overflow::more_files_can_be_open_there_than_the_server_has_descriptors` and `many_open_files_are_read_from_a_disk_that_takes_no_links`.
