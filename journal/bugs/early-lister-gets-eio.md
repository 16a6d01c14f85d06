# A program that opens a folder of inputs by itself gets `EIO`

Go, Java and `os.fwalk` get `EIO` if they list a folder with no directory rule before its writer step has ended.

**Found by** an audit of the limits that the manual and the journal admitted.

**Cause.** The wait is in the C library's `opendir`. The kernel locks a folder while it is read, so weir cannot wait there.

**Open.** A wait in every OPENDIR hung `gzip` and `find`, which open folders that they never list.

**Test.** `open limits::a_lister_that_opens_its_folder_by_itself_waits_for_its_inputs`.
