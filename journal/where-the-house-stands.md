# Where CI, the source and the manual stand

| Goal | 0.11.0 | Now | |
|---|---|---|---|
| CI in 15 minutes | 38 to 47 | 25 to 27 from an empty folder, before three more were added for the two longest tests | **Missed** |
| One new level, with the older forms and the grants deleted | | [Done](one-level-alone.md) | Met |
| `weir-proto`, `weir-catalog` and `weir-archive` | | [Done](splitting-the-crates.md) | Met |
| A small common part for `Generation` and `ShardOp` | | [Done for `Generation`](what-a-commit-costs.md). Stored logs name `ShardOp`'s variants, so it stays | **In part** |
| Fewer than 145,000 lines of source | 145,000 | 170,300 | **Missed** |
| A manual of 18,000 words, beside its known issues | 42,000 | 22,600, and 5,500 for those who work on weir | **Missed** |
| A newcomer follows it and predicts ten calls | | Twice: [7 of 10 whole](the-manual.md#a-newcomers-ten-calls), and after the mending 12 of 13 | Met |
| Installing from a package and a git URL | | `packaging/check` does both in every run of CI | Met |

## CI

These are the parts of one run of 7a91932b's predecessor on 32 idle cores, with the tests built beforehand. [The schedule](ci-schedule.md) says why each runs where it does.

| Part | Seconds | What bounds it |
|---|---|---|
| The builds, where none is there | About 400 more | Three builds side by side: the tests, the package, and `cargo install` from the repository |
| `logic` | 47 | The cores |
| `clusters` | 324 | 3,000 tests, 37 at a time |
| `faults` | 336 | 370 tests that need two cores each. With more at once, one took 400 s and failed |
| `alone` | 65 | Tests that need a quiet machine |
| `kernels` | 307 | An emulated processor, since CI has no KVM. One guest's 25 tests take all of that |

A run of 3166e187 from a fresh clone took 1,648 s, on a slower day. In it `a_catalog_that_is_nearly_full…` took 343 s of its 400, beside the guests and, for its second half, other checks. With no guests it then took 160 to 190, where it had taken 107.
That other test had slowed from 70 to between 86 and 99 s, so some of this is the machine, and the rest was not traced. The two now run before the guests, which adds their time to the whole.

Splitting the guests again would save about 150 s, which is not enough. Running `faults` beside `clusters` was tried, and starved them. So the goal needs fewer or cheaper tests, or a kept build folder, and no test was dropped or eased for it.

## The source

Lines below `crates/*/src`, counted by a script:

| Kind | Lines |
|---|---|
| The product | 138,400 |
| What reads earlier releases' logs | 600 |
| Unit tests | 5,900 |
| The simulator, the fault load, the benchmarks, the telescope and the test kit | 25,500 |

The release added parts, ranks, declared stores, supervision, the table of scans, moving work and admission. Deleting the inference of stores took out 1,457 lines, and its refusal and conversion put 949 back.
A search for six repeated lines finds about ten pairs in the product, and they are mostly lists of fields and signatures. No public item is unused. So a smaller source now means fewer features, or the redesigns that were not built.

## The manual

The pages for users were read again for cuts. Nearly every sentence that is left states a limit, a default, an error or an upgrade step, and those may not be lost. The two tables of promises in the page on testing repeated [the list](../promises/PROMISES.md), and have gone.
The second newcomer's one wrong prediction was that `stat` of a failed file gives an error in a plain shell. The model now says that it does not.
