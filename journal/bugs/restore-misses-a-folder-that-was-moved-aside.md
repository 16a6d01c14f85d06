# A restore misses a folder that was moved aside

**Found by** independent testing of the fixes of saving.

**How it shows.** A task runs `mv store/arr OLD; mkdir store/arr`, writes chunks there, and fails. `weir salvage --restore` gives 0, and the store lacks that array's chunks.
So it does after `mv f g; rm g/0; mv g f` and a new `f/0`.

**Cause.** It has not been traced. A restore removes the files that the failed task added, and spares one only if that task had [taken another's file from its path](restore-removes-a-chunk-that-was-made-again.md).
A folder's rename records that for none of its files, so the new chunks probably pass for added ones.

**Open.** There was no time to try a fix.

**Test.** A test that is marked with this bug's name shows it, and is known to fail.
