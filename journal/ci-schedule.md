# Where CI's time goes

CI took 38 to 47 minutes, in four phases one after another, and its cluster tests ran 16 at a time.

## A lock that all servers share

More tests at once made the suite no faster. Each small server divided its program into about 16,000 mappings as it started, to keep unused pages from becoming resident.
Each split, and each unmapping at the exit, takes the lock of the program's file, which all servers on the host share.

| Option | Result |
|---|---|
| An environment variable with which tests skip the division | It worked, in an earlier try whose code was not kept. But most tests then ran a server that users never get |
| Divide when the process first passes its allowance | The whole program and an idle heap already pass it, so nothing is saved |
| **Divide once the arena and the heap use 24 MiB** | Chosen. Until then the untouched arena makes up for the whole program. A server with less than 64 MiB still divides at once |

## The schedule

No test's limit changed. `scripts/test` has four parts.

| Part | Beside it | Why there |
|---|---|---|
| `logic` | The end of packaging and lint | These tests use every core, and wait for no clock |
| `clusters` | Its second pass, without the library | They mostly wait, so 37 run at once |
| `faults` | The same | The fault and memory tests need about two cores each, so 13 run at once |
| `alone` | Nothing. Its two longest tests run side by side | They ran beside the guests at first, where [one came near its limit](where-the-house-stands.md#ci) |
| `kernels` | Two guests for each kernel, where there was one | Each takes its tests one by one |

The first schedule ran 15 fault tests beside 26 others. That took 675 s, and one five-node fault test passed its 400 s, at a load of 480 with other work on the machine. It had taken 50 s among seven, and 140 s among 15.
Its writers keep their pace whatever the servers manage, so a starved cluster falls ever further behind. No test was changed for that.

KVM cannot be used where CI runs, so the guests stay emulated.
The demo's test now runs alone. It has 60 s for two nights that run flat out, and missed that at a load of 260, where the other 1,400 tests that ran passed.

## What it takes

This schedule has had two whole runs, and both passed. The first, on 74a7fd0c, took 38 minutes from an empty build folder, beside other builds and guests. The second, on d647bfa9 with one test mended, had its dependencies built and shared the machine less:

| Until the end of | Minutes |
|---|---|
| The builds, lint, packaging and `logic` | 8.5 |
| `clusters` | 13.5 |
| `faults` | 19 |
| The short tests of `alone` | 20 |
| The guests, and the two long tests | 27 |

The goal of 15 minutes is missed, and a third run is owed. The guests' 25 tests of `programs` take 6.5 minutes and could be split further.
`a_catalog_that_is_nearly_full…` took 283 to 294 s of its 400 in three runs, whatever the load, so it waits for something other than the processors. That was not traced.
