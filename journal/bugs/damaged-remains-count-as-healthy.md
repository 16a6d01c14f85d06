# Damage to what survives of a failed file was neither mended nor counted

**Found by** independent testing of the data plane. Reproducer: `damaged-remains-count-as-healthy`, `streaming-reader-gets-eio-from-its-own-disk`, `salvage-ignores-the-overflows-copy`.

**How it showed.** A salvage met a bad byte and read the other copy. A minute later status was healthy, and one crash left nothing to salvage. A stream's reader got `EIO` for a bad byte in its own node's copy. A lone damaged copy was preferred to a sound one in the overflow.

**Cause.** The background check and mending took only whole copies, since only those have a sum to judge the result by. A salvage read a copy back only if several nodes had one.

**Fix.** Every copy is checked, and damage counts as a missing copy from when it is met. Other nodes may have other versions of an unfinished file, so a piece is mended only with bytes that have this copy's own extents' checksums (data-io `files/mend.rs`). If no node has such bytes, status names the file. A salvage counts the overflow's copy among its choices.

**Test.** `copies confirmed::damage_that_a_salvage_has_met_is_mended`.
