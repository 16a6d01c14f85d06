# A store's copy keeps its old mode and time

**Found by** the conversion of the tests of inferred stores, and confirmed by independent testing.

**How it shows.** A task runs `chmod 600` or `utime` on a file of a saved store. `weir wait --saved` gives 0, and the copy has the old mode and time. A file that stands alone is copied again, and so was one in 0.11.0's inferred stores. No name or byte is wrong.

**Cause.** Only a change of names or bytes begins a version, and a store is owed by its version.

**Open.** To begin a version would make every `chmod` hold up the store's readers, and set a whole copy aside. A count of such changes beside the version would do, but it changes a stored type.

**Test.** None.
