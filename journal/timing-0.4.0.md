# Measured on release 0.4.0

These were not measured again, and its creates did not wait for the catalog. [Side by side](what-the-fixes-cost.md), later releases are a third as fast at small files, so expect
less of everything below that makes many. The processor was of family 25, without AVX-512.

## Nights

From `weir bench night --only paced,flat-out`, with and without `--warm`. A range covers all six runs unless its row says which.

| | | Goal |
|---|---|---|
| Paced: CPU time, times the staged run's | **1.8 to 2.5** | 1.2 |
| Flat out, with `--warm` | **0.84 to 1.0 GB/s**, at 7.0 to 8.2 CPU-s/GB | 2, twice release 0.3.0 |
| Flat out, staged | 2.6 to 3.0 GB/s | |
| Flat out with `--will-read`, in three other runs: bytes sent for each written | 1.02 to 1.08 | 1.1 |

[Beside release 0.3.0](against-the-last-release.md), the flat-out night is level on warm servers and up to a quarter slower on fresh ones. Its writers stall less, and its last image comes later.

## Pairs

From `weir bench pairs --run-ms 300`. The ranges at 64 KiB cover two machines. Most encrypted ratios are to a run of SST just afterwards.

| Four pairs: GB/s (median CPU-s/GB) | 4 KiB calls | 64 KiB | 1 MiB |
|---|---|---|---|
| ADIOS2 SST, one copy | 2.5 to 3.2 (1.7) | 3.4 to 3.7 (1.7) | 4.1 to 4.4 (1.6) |
| weir, mount, plain | | 1.5 to 1.8 (3.8) | |
| Plain, times SST; the goal is 2 | **1.2 to 1.5** | **1.0 to 1.5** | **1.1 to 1.2** |
| Encrypted, times SST; the goal is 1.5 | **0.86 to 1.0** | **0.76 to 0.92** | **0.66 to 0.74** |
| Mount, plain, times the bare chain; the goal is 0.8 | | **0.68 to 0.71** | |

On 2 cores, encrypted pairs make 1.0 to 1.1 GB/s at 64 KiB. `sudo bench/budget.py COMMAND` runs a benchmark under `perf`, and divides its CPU time among copies, the cipher,
wake-ups and the rest. [That budget](a-budget-for-each-byte.md) shows how far the goals are from what two copies over TCP must cost.

## Small things

From `weir bench small-files` and `stat --seconds 1`.

| | | Goal |
|---|---|---|
| Small files a second, times MooseFS | 2.5 to 3.0 | 2 |
| `stat` calls a second on growing files under `weir run` | 8.7 to 9.2 million | 10 times CAPIO: 0.18 million |
| The same through the mount | **17,000 to 18,000** | 2 times CAPIO: 35,500 |
| That as a share of bare FUSE: growing files; missing names | **59 to 79%; 53 to 77%** | 80% |
| Size lag, p99 | 0.26 to 0.45 s | 1 |

## Real programs

`bench/programs/floor.sh` runs each on tmpfs, on weir and on libfuse's pass-through example, and checks that they read the same. The example is run *asked*
about every name, as weir must be, and with all *cached*. These are times as long as on tmpfs, medians of three, from a **busy** machine of family 26
(load 50 to 90 on 32 cores). [The journal](the-floor-of-fuse.md) has the ranges and the causes.

| | weir | Goal | Bare FUSE: asked; cached |
|---|---|---|---|
| A MeasurementSet: writing | **1.9** | 1.5 | 21; 18 |
| Reading its rows | 1.4 | 2 | 3.6; 1.1 |
| Opening it | **14** | 3 | 37; 2.5 |
| h5py appends | 0.71 | 2 | 21; 14 |
| Writing through `mmap` | **2.8** | 2 | 3.0; 3.0 |
| Spectra from a mapped FITS cube | **4.6** | 2 | 7.6; 9.0 |
| Editing a FITS header | **4.9** | 3 | 5.7; 4.4 |
| WSClean | **1.6** | 1.15 | 3.3; 1.3 |
| aoflagger | **1.7** | 1.15 | 2.6; 1.1 |
| A zarr store: writing | **16** | 5 | 31; 11 |
| Reading it | **15** | 2 | 31; 5.1 |

Not tuned to: `numpy.savez` 1.1, HDF5 groups 1.2, `fpack` 1.1, SQLite 6.5, `fits.append` 3.7, and splitting a MeasurementSet 2.9.

## Measured only on release 0.3.0

| | Family 25 | Family 26 | Goal |
|---|---|---|---|
| Four pairs at 4 KiB, encrypted, through the mount | 0.16 to 0.18 GB/s | 0.27 to 0.30 GB/s | |
| Four pairs at any size of call: plain; encrypted | | 9.6 to 12; 6.8 to 8.7 GB/s | |
| A night of 20 times memory: writers' share of their limit | **70 to 172%** | 89 to 164% | 80% |
| Creates a second on one node | **3,700 to 5,600** | **6,400 to 6,800** | 10,000 |
| Listing 50,000 names | 0.090 to 0.11 s | 0.057 to 0.079 s | 0.2 |

[Scaling](earlier-figures.md) has the figures from many hosts, and [Testing](../docs/testing.md#how-fast-a-death-is-handled) those for a node's death.
