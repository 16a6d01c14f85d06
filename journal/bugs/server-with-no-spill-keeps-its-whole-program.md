# A server with no spill kept its whole program resident

**Fixed.** Found by CI, where `memory stalls::a_full_cluster_with_no_spill_drains` peaked at 131 MiB of the 128 that it allows. Its nodes have 64 MiB, so the promise of 160 held.

**Cause.** Only a server with under 64 MiB kept its program small from the start. A larger one counted on its arena to give way, which it hardly can with no spill.

**Fix.** A server with no spill and under 4 GiB does so too. With 12 to 20 copies of the test at once, its servers had peaked at 118 to 136 MiB, and over half of the runs failed. With 20 at once they now peak at 104 to 108, and all pass. The test is unchanged.
