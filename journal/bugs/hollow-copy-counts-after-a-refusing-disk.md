# A copy that was only holes counted as one of two

**How it showed.** The promise check, with seed 423764, had every disk refuse writes for 5 s and then killed every server. Afterwards two nodes held copies that failed their checksums, while status said healthy and `under_replicated` 0. The next loss of one node took the last good copy of a committed file. The code was the same in 0.8.0.

**Cause.** When a copy goes, a record in the spill index says so, and then its space is given back. If the disk refused that record, the space was given back all the same. After a crash the index still named the copy, the node claimed it unread, and a sound spare could be dropped in its favour.

**Options.** Keeping the space until the record is written would stall a full disk for good, since the record needs room. Reading every copy at each start would take minutes for a night's files.

**Fix.** At a start, each saved extent is looked at with `SEEK_HOLE`. One with a hole is read, and its copy is left out if the checksum fails. Space that an index has named is only ever punched or deleted, never written over, so this finds every such copy.

**Test.** `weir-store restart::a_copy_that_the_index_could_not_strike_is_not_found_again`, which failed before.

**Cost.** One `lseek` for each saved extent at a start, which was not measured.
