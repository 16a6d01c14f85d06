# A discard leaves an unmounted overflow full

**Found by** independent testing of copies and the overflow: `discard-leaves-an-unmounted-overflow-full`.

**How it shows.** With the overflow unmounted, `weir down --discard` says that all files are discarded, and those in the overflow stay for good.

**Cause**, from reading the code. A missing root is taken for one that has been removed, and the next catalog sweeps only its own folder.

**Open.** No fix has been tried.

**Test.** `open copies::a_discard_tells_of_an_overflow_that_is_away`, which is marked as known to fail.
