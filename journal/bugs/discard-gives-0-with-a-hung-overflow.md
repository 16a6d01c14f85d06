# A discard gave 0 though it had not emptied the overflow

**Found by** independent testing of the overflow.

**How it showed.** With a hung overflow, `weir down --discard` printed a warning and gave 0. The cluster's files stayed on the shared disk.

**Cause.** An error from emptying the folder was only printed.

**Fix.** The command finishes its other work, and then gives 1. Running it again empties the folder. A link, or a name that is not weir's, is still only a warning, since no repeat would take that away.

**Cost.** A script that ends in this command now fails while the shared disk does.

**Test.** `copies overflow::so_it_does_if_its_files_there_cannot_be_deleted`. A disk that hangs gives the same error after 5 s.
