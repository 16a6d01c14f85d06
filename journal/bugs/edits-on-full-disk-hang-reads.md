# Edits in place used up the memory that is kept for reads

**How it showed.** While the disk refused writes, a task that edited a spilled file made every other read from disk hang.

**Cause.** An extent that was loaded for a read became undroppable when it changed, with no admission.

**Fix.** A write is admitted for the spilled extents that it touches.

**Test.** `edits_of_spilled_bytes_leave_memory_for_reads`.
