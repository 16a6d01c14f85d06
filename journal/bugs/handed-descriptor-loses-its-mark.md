# A handed descriptor loses its mark

**Found by** independent testing of the guards and the admitted limits: `handed-descriptor-loses-its-mark`.

**How it shows.** A task that inherits a marked file, whose name has since been replaced, makes outputs with no mark.

**Cause**, from reading the code. The file behind an inherited descriptor is looked up by its path, and not by its handle.

**Open.** No fix has been tried.

**Test.** `open marks::an_inherited_file_passes_its_mark_on_after_it_is_replaced`, which is marked as known to fail.
