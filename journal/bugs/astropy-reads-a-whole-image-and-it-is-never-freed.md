# An image that was read through a mapping was never freed

A tester of ordinary programs had astropy sum every pixel of an `"until-read"` image. The file stayed if its last page held only padding, as with a third of all sizes.

**Cause.** [A mapping's pages count without slack](header-read-frees-whole-file.md), so that part of a page was a gap.

**Fix.** A last page that is not whole need not be touched, unless the file has under 20 KiB, where a look at the header would do.

**Test.** `tasks freeing::read_ahead_does_not_count_as_reading`.
