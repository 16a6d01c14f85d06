# Swapped stores with a freed chunk and a link stopped the saver for good

**Found by** independent testing of the operator's tools: `swapped-stores-stop-the-saver-for-good`.

**How it showed.** While the archive was away, two stores swapped names three times. One had a freed chunk, and the other a link of that name. They were never saved, and status named no cause.

**Cause.** The link was owed twice at one path, and both debts passed for the one that the mount has, which goes last. So the earlier waited for the freed chunk that came between them. That waited for its new folder, which waited for the earlier link.

**Fix.** Of the links with one target at one path, only the last can be the mount's, as was already so for freed files.

**Cost.** None.

**Test.** `saving parked::stores_are_saved_though_a_link_has_come_to_a_path_before_and_after_a_freed_file`.
