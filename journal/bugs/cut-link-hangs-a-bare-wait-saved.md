# A cut link hung a wait

**Found by** independent testing of [a fix](wait-saved-passes-a-file-that-was-just-closed.md): `cut-link-hangs-a-bare-wait-saved`, `cut-link-hangs-a-wait-for-a-folder`.

**How it showed.** With one link cut, `weir wait --saved` never ended while a result grew on its far node. Nor did a wait for a folder that had been made there outside `weir run`, also in 0.10.0.

**Cause.** The server asked that node directly, until it answered or was retired. It stays a member, since the catalog's messages go round the cut.

**Fix.** After half a second with no answer, two other members are asked to pass the question on. That needs level 12.

**Cost.** Half a second for each such question across a cut link, and four more connections for one that is slow.

**Test.** `saving as_root::a_cut_link_holds_up_no_wait_and_no_removal`.
