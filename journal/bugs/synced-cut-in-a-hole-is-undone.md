# A crash undid a synced truncation inside a hole

**Found by** independent testing of the fixes for remains. Reproducer: `synced-truncation-in-a-hole-is-undone`.

**How it showed.** `weir accept` left 90,000 bytes of a file that had been synced at 1,003.

**Cause.** The home told its second only of cuts that removed written bytes, and the second vouches for its own size.

**Fix.** It tells of every truncation that shortens the file.

**Test.** `plane remains::a_synced_cut_inside_a_hole_reaches_the_second`.
