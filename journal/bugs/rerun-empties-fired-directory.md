# A retry emptied a fired directory

A retry unlinked its file in a fired directory, and could never make it again. Readers listed one file of two, with status 0.

**Cause.** A fired directory refused every new name, and did not notice a removal.

**Fix.** It remembers the members that it has lost, and lets them come back. While one that the writer step removed is missing, a listed reader's listing ends in `EIO`, until `weir expect` says otherwise. A reader or an operator may still clear it as on a disk.

**Test.** `tasks firing::a_member_that_its_writer_removes_is_missed_until_it_comes_back`.

**Cost.** One more log entry when the writer step removes or renames a member, and 8 bytes for each removed member until the directory goes.
