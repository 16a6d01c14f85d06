# A refused discard lost the results that it had refused to delete

**Found by** independent testing of the operator's tools: `refused-discard-loses-results-on-a-full-disk`.

**How it showed.** One full disk held `save_to` and the nodes' folders. `weir down --discard` said that nothing was discarded, and stopped servers that could not save their memory.

**Cause.** The trial save was skipped whenever a discard was asked for, even if it was then refused.

**Fix.** A refused discard is a plain stop, which stops nothing unless every disk has taken its files.

**Cost.** To give up results that fit neither `save_to` nor the nodes' disks, apply rules without `save_to` first. The error says so.

**Tests.** `saving as_root::a_refused_discard_stops_no_server_that_cannot_save`.
