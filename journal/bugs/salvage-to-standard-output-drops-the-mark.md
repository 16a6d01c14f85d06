# A salvage to standard output drops a mark

**Found by** independent testing of the operator's tools, from a lead.

**How it shows.** `weir accept` has cut `draft` short. `weir salvage draft - > MOUNT/sky.fits` commits a file with no mark. It is saved over the whole copy, which is not set aside, and it has no note.
`weir salvage --force draft MOUNT/sky.fits` marks it. Both commands say that the copy is incomplete.

**Cause.** [The fix for a named destination](salvage-into-the-mount-drops-a-mark.md) tells the server which file is to get the mark. `print` (`commands/salvage.rs`) names none, and does not look where its standard output leads.

**Fix.** It looks, and names that file if it is in a mount. A pipe still [passes no mark on](pipe-drops-the-mark-of-a-short-scan.md).

**Test.** `firing marks::a_salvage_through_standard_output_keeps_its_mark`.
