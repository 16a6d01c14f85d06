# A discard leaves an unmounted overflow full

**Found by** independent testing of copies and the overflow: `discard-leaves-an-unmounted-overflow-full`.

**How it showed.** With the overflow unmounted, `weir down --discard` says that all files are discarded, and those in the overflow stay for good.

**Cause**, from reading the code. A missing root is taken for one that has been removed, and the next catalog sweeps only its own folder.

**Fix.** If the cluster has files or parts there and the folder is missing, the command gives 1. Running it again with the disk mounted empties the folder.
A stopped cluster cannot say what it has, and may have been discarded before, so for that it prints the same sentence and gives 0.

**Cost.** None.

**Test.** `copies overflow::a_discard_fails_while_it_is_away`.
