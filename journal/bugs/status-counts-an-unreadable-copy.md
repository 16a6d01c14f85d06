# Status counted a copy that its holder could not read

**How it showed.** `under_replicated` was 0 a second after a node had logged that it could not read its copy.

**Cause.** Status went by the catalog, which lists a damaged copy until the other holder has proved its own, and the disowning is logged. If neither is sound, both stay listed.

**Fix.** A holder notes a whole copy as bad at the first piece that it cannot read. Status counts it until it is mended, the background check has read it all, or the catalog has stopped listing it. A copy of a file that still grows is not counted.

**Test.** `copies damage::status_counts_a_copy_that_its_holder_cannot_read_until_the_file_is_gone`.
