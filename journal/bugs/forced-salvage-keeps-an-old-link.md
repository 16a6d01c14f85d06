# `weir salvage --force` kept an old link

**Found by** independent testing of suspected faults: `forced-salvage-keeps-an-old-link`.

**How it showed.** A folder was salvaged, its link was pointed at a new file, and it was salvaged again with `--force`. That gave 0, and the copy's link still led to the old file.

**Cause.** The command passed over any link that was there already.

**Fix.** It replaces the link.

**Test.** `commands odd_names::a_forced_salvage_replaces_a_link`.
