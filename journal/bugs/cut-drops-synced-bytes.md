# A truncation dropped synced bytes below the cut

**Found by** independent testing of the data plane. Reproducer: `truncate-drops-synced-bytes-below-the-cut`.

**How it showed.** A writer synced files of 400,000 bytes, cut one byte off each, and lost its node. `weir accept` left some of them empty.

**Cause.** A spilled extent has one checksum, so it cannot be cut until it is loaded. The second holder dropped the whole piece instead, and asked for it again.

**Fix.** It keeps the piece, notes the cut, and pauses the push until the extent is loaded (data-logic `copy_holder.rs`). It then cuts, and asks again only for frames that landed beyond the cut meanwhile. That costs one read from its own disk in place of a resend.

**Test.** `plane remains::a_cut_inside_spilled_bytes_keeps_the_synced_ones_before_it`.
