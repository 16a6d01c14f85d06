# Thousands of files that are opened quickly take a server past its memory limit

**How it shows.** In the outside check with seed 297536 on 74807c63, a task created 10,000 files and held them open, on a busy node with `--memory 64MiB`. The server's peak rose from 128 to 177 MiB in 6 s, where 160 are promised.
Two short repeats reached 147 and 156 MiB. Nothing was lost, and no answer was wrong.

**Cause.** It is not proven. The rise kept step with some 9,000 creates under a grant, which 5c2ae534 did not have, and that build kept the limit in this fault. The heap may now grow faster than the arena can spill to make room for it.

**Open.** Grants have since been taken out, and seed 1579 on ac927c0f still reached 163 MiB, from 109. So they were not the only cause. Seed 707024 on 252fd58d reached 183 MiB, from 145. The same 10,000 creates beside a bulk writer reached only 108 to 113 MiB, with grants and without. Leave some memory free beyond the limit.

**No test.** No short case shows it, even on 0.10.0. The outside check's rule `memory` saw it in the fault `kill_with_open_files`, but not each time.

**Since then,** two causes have been found by reading, and ended. The process was measured only twice a second while its store was quiet, and is now measured after each 256 uses of a name. And busy writers could take each piece that was spilled for the heap's sake, which they must now leave.
A call waits up to 50 ms if the process is within 28 MiB of its limit and the arena can still shrink. No short case showed the bug before that either, so it stays listed until the outside check has passed.

It has not: seed 569331 on f48554ae reached 167 MiB in that fault.
