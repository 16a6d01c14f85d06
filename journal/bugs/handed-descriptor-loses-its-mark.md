# A handed descriptor loses its mark

**Found by** independent testing of the guards and the admitted limits: `handed-descriptor-loses-its-mark`.

**How it shows.** A task that inherits a marked file, whose name has since been replaced, makes outputs with no mark.

**Cause**, from reading the code. The file behind an inherited descriptor is looked up by its path, and not by its handle.

**Fix.** The descriptor's inode leads to its handle, and the task notes that handle's generation as an `open` would. Only a file of another node's mount is still looked up by its path.

**Cost.** A task's start goes through the mount's handles once for each inherited input.

**Test.** `firing marks::an_inherited_file_passes_its_mark_on_after_it_is_replaced`.
