# Ten thousand waiting commits took a server past its cap

**How it showed.** `memory heap::a_node_whose_open_files_all_end_while_it_is_cut_off_stays_within_the_cap` found a peak of 129 MiB where 128 are allowed. It had passed in an earlier run of the same change, so it looked like chance. It was never released.

**Cause.** The outputs of `weir work` skip the pacing of commits, and that branch awaited the commit unboxed. A future is as large as its largest branch, so every end that waited for its turn took about 2 KiB more.

**Fix.** The branch is boxed. The test's load peaked at 107 to 109 MiB on 0.8.0, 125 to 127 before the fix, and 107 to 108 after it, in three or four runs each.

**Test.** The same one.
