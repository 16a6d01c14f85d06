# Checking the promises from outside

Numbers after a P in this journal are those that the fault tests printed up to 0.10.0. They now print the row of [the one list](../promises/PROMISES.md).
P1 to P5 are unchanged, and the others became: P6 row 8, P7 row 11, P8 row 9, P9 row 13, P10 row 22, P11 row 20, P12 row 24, P13 row 26, P14 row 45, P15 row 31, P19 row 12, P25 row 46, P26 row 48, P38 row 32, P44 row 40.

## The problem

weir's failures are silent by nature: a false end-of-file looks like success to every program. A test
that asserts "the reader exited 0" cannot tell. And under random faults a test cannot know which files
should have failed, so the easy assertion, "errors are allowed", lets a server that fails everything pass.

## What was chosen

Programs record every call, and a separate checker judges the record. It links nothing of weir's and
reads no server state. These choices were reasoned, not measured:

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How to know the right bytes | Each 16 bytes name their attempt and offset | A checksum of the whole file says nothing about a prefix, and cannot tell a splice from a gap |
| How to judge | For each attempt, the earliest it could have committed, the earliest it could have failed, and when a commit was first seen. Each answer needs one attempt that explains it | A general linearizability search. One writer at a time makes the order of attempts known, so there is nothing to search |
| What a fault excuses | Errors of tasks on that node, until the cluster is healthy | Excusing the whole cluster would hide "the loss of any other node fails nothing" |
| How to cut links | A network namespace for each node, and nftables | A proxy closes sockets where a real partition is silent, and weir treats those very differently. It would not need root |
| How to clean up | A janitor process that waits on a pipe, and kills whatever carries the test's mark in its environment | `Drop` does not run when a test is killed, and servers leave their process group |
| When to go on after a fault | After 40 more tasks have succeeded | A fixed sleep is too short on two cores, and proves no progress |

## What it found

In the first half hour after the first night ran:

| Finding | Seen by | Kind |
|---|---|---|
| A node that got its seat by snapshot panicked in Raft | 18 of 28 tests | Crash |
| `tar` archived a failed file of size 0 as an empty file and exited 0, since it never opens one | A test written after the next row | Wrong answer |
| A failed file's size fell from 489,856 to 0 after every node restarted | P11, in one run of three | Wrong answer |
| A task that outlived `weir down` wrote into the bare folder, and readers there got ends-of-file | P3 and P4, by accident: a "nonsense" frame was a valid order to unmount | Silent loss |
| `open` returned a generation that had just been replaced, and the first read gave `EIO` | P5, once in about 50 runs | Needless error |
| `weir salvage` found nothing just after the writer's node died, though `fsync` had returned | Its own test, every run | Race |

These are fixed. A soak then met the `open` race again, once in about 200 rounds, for a file that was
still growing: a node with a slow link opens it from its own view, and no holder hears of the handle before the
file is committed, replaced and dropped. The soak's logs were lost, because a release build aborts without running
`Drop`, and the same seed did not repeat it. Two guesses from the server's code led nowhere. Cutting the reader's link
for the moment of the `open` showed it every time, and is now a test that passes.

A 40-minute soak at df6d760 failed its memory check: one server went from 144 to 170 MiB in six rounds, and was
then killed by the next fault. The [third check](#the-third-check) found the likely cause.

No run has shown a wrong byte or a splice without a planted bug.

## The second check

At cfb1b3a, a soak with a new seed passed at its first run. It was too short to clear the growth to 170 MiB.
Every cell of [who sees what](../docs/model.md#readers) was then tried by hand on four nodes, and held. So did the 10-minute
limit: `ETIMEDOUT` came after 600 s, and after 606 s to a program with a timer. These were surprises, and all but the fourth have since been changed:

| Tried | Result |
|---|---|
| A committed file is renamed to an `"exit"` name, and then that task or its node is lost | The old name is gone and the new one gives `EIO`. `weir salvage` gave all 40 MiB three times of three, but called them incomplete, and `--restore` refused |
| A handled signal during a streaming `read` of 5 MB | 2 MB came back, even with `SA_RESTART` |
| `getfattr` by a listed reader that does not stream | It waits for the commit, as the tool calls `stat` first. `getxattr` itself does not wait |
| The second close of `closes = 2` from another node | `EBUSY`, though nobody has the file open |
| A symbolic link or a folder is made in a directory that has fired | It is allowed, and listed |

Changes to tests were read too. Two of [the simulator's narrowed checks](simulator.md#where-the-simulator-was-wrong) excused more than they
needed to. Both have since been tightened, and read again:

- **A file that is gone.** A request on any name that it ever had now excuses it, even one made after its rename had succeeded.
  Only the names of refused or unanswered renames are in doubt. The check on views still catches it where a node watches.
- **A wipe during founding.** The excuse goes to any storm that began before founding was known to be over, however late its wipe,
  and then to all of the catalog. On real servers, nine wipes straight after `weir up` and a first commit lost nothing.

## The third check

Comparing the promises with the load showed that no name ever changed under a fault, that no node was filled, and that memory was
read only while the cluster was idle. Closing each of those gaps, and using default settings on separate machines, found three faults:

| Finding | Seen by | Fixed in |
|---|---|---|
| An open handle on a rewritten file got `EIO` when one other node was lost. Only the copy being read was kept. The manual admitted this for `unlink` | Churn, after 80 s, and then three times in ten minutes | 2c16cd1 |
| `weir init` gave every node half of the memory of the host that ran it: a cap of 63 GiB on hosts of 8 | Reading `weir status` on separate machines | 62f97ac |
| A server went from 136 to 190 MiB and back within seconds, 30 over its cap | The kernel's high-water mark, once in 192 faults | a911b2f |

The last showed in no sample, at ten seconds apart. The logs placed it in a minute with a pause and two partitions, and Raft was the
guess: a follower that wakes answers all its heartbeats at once, and each answer has the leader queue the same MiB again. With 800 creates
and deletes a second, pausing a follower for 7 s took a leader from 26 to 51 MiB at the moment that it resumed. After the fix, no server passed 29.

To follow renames, the checker keeps each name's changes, and a call may meet any that it need not know to be overtaken. The other
option, only reasoned, was a set of possible states of all four names. It is stricter, but a request from a node that died can take effect
after its task has ended, and that would have convicted an honest server. Atomicity is checked apart: a task that finds the old name gone must find the new one.

Three things in the tests were changed, and the first two were read by someone else:

| What | Why | Now |
|---|---|---|
| A soak of da61ac0 stopped after 14 minutes: a paused node had committed a file | `kill` returns before the threads stop. The server itself answered the `close`, 2 ms later | The pause is recorded once `/proc` shows it. P14 is unchanged |
| The soak counted the record for `weir report` as disk that must stay flat | It is meant to grow to 64 MiB, which takes an hour or more. No run had failed on it yet | It is held to that limit, and the rest of the disk must be flat without it |
| The handles of a file with no name had to outlast any number of losses | The fix above keeps both copies, but does not repair them, and the manual says so. No run had failed on it | One loss is demanded. A file with a name must still outlast any number |

The repair benchmark used to demand that status showed files to repair, and on a fast machine it panicked. A count of zero can mean that the
death is not yet noticed as well as that repair is over, so it now also waits for the bytes, and proves the result with a second death.

The hour-long soaks of a911b2f and the run of a208369 on separate machines then found three more failures. No check was changed for them:

| Failure | Where to start; all reasoned |
|---|---|
| A size shrank on the writer's node | There `stat` gives the live size. Once the node is retired it gives the last size that the catalog heard, which is smaller |
| The disk check | Each group keeps 4 MiB of entries, and the file is rewritten at twice what is live plus 4 MiB. Bursts of small files made that cycle visible. Smaller constants would flatten it |
| An `open` of 10.006 s | `Reader::held` waits that long for both holders' pins. A member that is fetched ahead, as this one would have been, is also held for 10 s |

The last was seen by accident. A script began to delete the night while one machine's audit was still running, which spoiled the end of that record, so
that part was run again. The audit was late because of the stall, which had begun at least 0.7 s before the first delete.

| Failure | What it was, and the fix |
|---|---|
| The size | As reasoned, and a test met it at once (820 bytes, then 725). The mount now remembers the most that it has shown |
| The disk | A small group's log is replaced after 1 MiB. By its constants the file then stays under 14 MiB |
| The `open` | A relay that repair had made a holder was opened twice on one link, and the pin's answer was taken for the fetch's. A test of that waits the same 10 s. The node that is read from is no longer pinned |

The pins were two hours old. Reusing the fetch's messages had spared a change to the wire, but one link can carry only one open of a file.

## The fourth check

The promises and the manual were compared with the load again. `keep` and `save_to` had only fixed tests, few files were long enough to get
a ring, and no fault met a full node. A task had two minutes, which is why the `open` of 10 s above was seen only by accident.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How to find a stall | For each call, the time since the writers had done all that it could wait for, less what a fault may hold up | A limit on each call. A follower may rightly wait for as long as its writer takes |
| Who holds a nameless file | A task asks `weir ls` after each step of churn. The answer can only take an excuse away, so a wrong one hides nothing | Reading the servers' state, which the checker must not trust |
| `ENODATA` at the first read after a good `open` | A broken promise | Excusing it as a race with `keep`. An open handle outlives its name everywhere else |

A soak of 8facff0 on three nodes then broke P11 once in 117,080 sizes: a reader that does not stream got 0 from `stat`. Its task had outlived
a server that was restarted within half a second, and the new server took it for a program outside any step. Done on purpose, that was worse: the task listed
an unfired directory to its end, and committed an image of half the data under `"exit"`. A child that outlived a killed `weir run` could commit too.
3a4dabe has the fault, and 017c382 mends it. Earlier soaks probably missed it because most tasks make a call while their server is dead, and end at that error.

## The check of c19926b

After the last fix, the soaks, the nights on separate machines, the fault and memory tests and both sets of planted bugs were run again, with seeds
drawn beforehand. All passed at the first run. The changes to the checks since 3a4dabe were read apart from their writing:

| Change | As strict as before? |
|---|---|
| f3673dc, the checker | Stricter. `ENODATA` passes only at an `open`, under a `keep` rule that may have been met. A nameless file's excuse gained a condition and lost none. Older tests' seeds draw the same nights |
| 11a921e, stdio and vectors | Yes, since it touches only the long streams, which are new. `fread` repeats a short read and the load drops bytes that come with an error, so neither is judged on those |
| 6ef08db, twelve scans for six | Yes. It lengthens the night before the fault, in a test that f3673dc added |
| 548a12f, the simulator | No. After a rewrite overtakes a rename, any request on the old name excuses the file's loss, even a delete after the rename's answer |

The last needs to excuse only a create that was asked before that answer. A checker narrowed to that passes seeds 0 to 99,999 too, and they meet the case
once, so the slack hid nothing in them. That checker is 2fb85c0, and had a second reading.

The load has one writing step, so two telescope nights were added to put a crash under the window limits of `link/intake.rs`. In the second, a healthy writer's `close`
took 5.0 s, where files as large otherwise took up to 2.1 s. The likely cause is that its capped link also carried repair and the retried tasks' reads; that was not measured.

### The runs of c19926b

Commit c19926b passed both of these at their first runs. Each had 8 cores of a busy machine, nodes of `--memory 64MiB`, and disks on tmpfs.
Pairs of figures are the largest server's peaks in the middle third and the last.

| | An hour, five nodes | 20 minutes, three nodes |
|---|---|---|
| Options | `--seed 181461240 --partitions` | `--seed 201443528 --nodes 3 --restarts --no-encryption` |
| Faults; tasks; reads | 363; 217,299; 8.3 million | 186; 60,992; 2.3 million |
| Promises | All kept | All kept |
| The longest call with nothing to wait for, of 5 s allowed | 2.3 s | 1.4 s |
| The wait that is limited to 600 s | 600 s | |
| Resident memory when idle | 136, 136 MiB | |
| The most under load, of 160 allowed | 142 MiB | |
| Descriptors | 106, 104 | |
| Threads | 52, 52 | |
| Disk, with the spill empty | 15, 13 MiB | |
| The record for `weir report`, which grows by 1 MiB a minute here | 37, 55 MiB | |

Commit c19926b was run on six virtual machines of 2 cores and 8 GiB, 1 ms apart, with default settings. Five had Linux 7.3, and one 6.18.
Each record kept every promise at its first run: 40,630 tasks and 1.6 million reads in all. No call with nothing to wait for took 0.9 s.

| Seed | Faults under load | Beyond the record |
|---|---|---|
| 511327077 | A crash; a return with an empty disk; pauses of 2 and 14 s; partitions, whole and each way | Healthy within 4 s of each return |
| 2622213235 | One node's 3.8 GiB of memory and 7.7 GiB of spill are full, and another crashes | Writers stalled and went on. The full server peaked at 3,985 of 4,005 MiB |
| 234742633 | One machine loses power | Healthy 9 s after its return |
| 1186422688 | Every machine loses power | 42,629 files were lost, [as expected](../docs/runbook.md#nodes). The night went on |
| 147413179 | A machine is cut off, destroyed and drained | No committed file was lost |

Five of them then ran two flat-out [telescope nights](../docs/performance.md) of about 3 GB on links of 1,000 Mbit/s. `strace` showed the calibrating nodes
limiting their TCP windows. In each night one server was killed and restarted, and the 96 images equalled those of a run on disk.

| The killed node | Rules | Tasks that failed | Longest call by a writer |
|---|---|---|---|
| Ran no task | With `keep` | None | 1.9 s |
| Calibrated and imaged | Without `keep` | Its own three, which succeeded when run again | 5.0 s, to close a file of 51 MB |

These were last run on separate machines at commit a208369, on eight, and kept every promise:

| Faults under load | Beyond the record |
|---|---|
| A return with an old disk | Healthy within 2 s |
| A crash, and a silence, with 10,000 files open | Every reader had `EIO` within 0.33 s, and 9.4 s |
| 352 strangers, and another cluster's node; a clock that jumps by 400 and 800 days; 18 damaged packets | Every stranger was hung up on |
| 22,600 bits of a full node's spill are flipped | The damaged files read right |
| Two machines lose power and their disks at once | `weir status` named 10 lost files |
| Five machines are destroyed, 20 s apart | Nothing was lost |

## The fifth check

About twenty ways to get a wrong result with status 0 were found by hand at f69eea6, and the load had met none. It had one writing step, whose programs stopped
at their first error, and no locks, signals, appends or steps that end. The promises then changed, and the load was widened to match.

| Question | Chosen | Not chosen, and why; all reasoned |
|---|---|---|
| How to judge a chain of steps | Each step writes its own pattern, and its programs ignore errors. An attempt whose task was given an error can never commit, so any reader that reaches its end breaks P3 | Comparing the last product with a run on disk. That says nothing of the tasks that failed, and cannot name the step that lied |
| How to judge locks | A ledger of ids. Each reader must find every id whose `weir run` exited 0 | A counter, which cannot say whose update was lost, nor tell a repeat from a loss |
| What a task does when its input is lost for good | After twelve tries it writes without it | Running the step before it again, which on separate machines would race with that step's own machine |
| What a crash of all nodes excuses | Only files that were committed in the last 90 s | Everything, as before. A soak's rounds are shorter than that, so only a long night is held to it |

The soaks found these. Each was mended in the system, and none showed in the soaks of the narrow load.

| Finding | Seen by | Kind |
|---|---|---|
| A task joined another's growing file and was told 0. The other failed, and its retry started from the last committed version | P44, within two minutes | Lost update |
| The same after that fix, once a third task had failed a rewrite of the name | P44, twice in 26 minutes | Lost update |
| `open` gave `ESTALE` to a reader that waited below folders that were being made. The kernel had made the error, so the task did not fail | P5, P6 | Wrong result with status 0 |
| A retry's create got `ENOENT` just after its `mkdir -p` | P8 | Needless error |
| Under `after`, a retry failed for its own earlier attempt's file | P8, three times | Needless error |
| A `closes` file whose task died between closes kept its retry off every other node | P8 | Needless error |
| A streamed listing gave `EIO` without the failed name | P13, twice | Missing name |
| A retry's `mkdir -p` looked into every folder of the night, one round trip at a time: up to 10 s | P38, in three rounds | Stall |

About 330 small scripts were also run twice: one task after another on a disk, and all at once on weir with default settings. Some 60 ways of reading a half-written stream
were right at once, and so were 44 ways of ignoring a failed one. These were not:

| With status 0 | Now |
|---|---|
| `pathlib`'s `glob`, make's `wildcard`, `find`, `less` and `zstd` took a name that was yet to come for absent | `stat` waits too. The first fix missed the old `stat` call, which make uses |
| A name that came as a symbolic link gave its waiter `ESTALE` | It is followed |
| A reader on the writer's node renamed its growing input, and read half | `EBUSY` |
| A program ignored `EPERM` from a directory that had fired, or from a file with two names | Its task fails |
| `test -e` of a name under a pattern that ends in `**`; `O_PATH`, `statfs` and extended attributes of any name that is yet to come | Still `ENOENT` |
| A listed reader appends to its growing input; a task sizes a file that its own step is writing; a ruled name is a link to a file with no rule, which its writer reopens; `chmod` of one of two hard links | Still so. The rules allow each |

The checker itself was wrong three times:

| It convicted | Why it should not have | Now |
|---|---|---|
| A read of the right bytes | Two of 2,000 processes started in the same nanosecond, and drew the same id | Ids are counted from the task's |
| The freeing of a file with 2,655 bytes unread | The rule now allows 4 KiB | So does the checker |
| A write that failed after its create had succeeded | A create may now go ahead of the log, so `EBUSY` can come late | That passes only while another node may be writing the name |

### The soaks

All ran on one machine of 32 cores, whose load average was 10 to 200, with disks on tmpfs. Resources were flat in each.

| Commit | Seed and options | Minutes; faults; tasks | Rounds that failed |
|---|---|---|---|
| 7fdad2d | 1211, the narrow load | 8; 42; 25,430 | None |
| 7fdad2d | 1219, racks | 8; 39; 25,556 | P44 twice |
| 7fdad2d | 1220, restarts, no library | 5; 30; 23,345 | P44 |
| 2f9e696 | 1226, racks | 12; 48; 40,446 | Six: P5, P6, P8, P44, and the 4 KiB |
| 2f9e696 | 1227, restarts, wide chains, no library | 12; 81; 60,051 | Three: P6, P44, and the id |
| a470918 | 1240, racks | 14; 60; 49,178 | P8, P13 |
| a470918 | 1241, restarts, wide chains, no library | 14; 90; 46,833 | P44 |
| 9c6d15c | 1250, partitions, 256 MiB | 12; 54; 41,738 | P8, P38, P44 |
| c29fc66 | 1256, racks, no library | 15; 66; 48,622 | P13, and P38 twice |
| df0f8ba | 1305, racks | 15; 69; 51,884 | None |
| 0aed29c | 1321, racks, no library | 11; 48; 37,948 | None |
| 0aed29c | 1322, restarts, wide chains | 11; 75; 46,726 | None |
| 0f68457 | 1333, racks | 15; 63; 53,689 | None |
| 0f68457 | 1334, restarts, wide chains, no library | 15; 102; 60,013 | P38 |

In the last, as a chain of 2,000 tasks began, 138 calls took up to 5.6 s where 5 are allowed. The next check found why.

## The sixth check

### On separate machines

The wider load had never left one machine, and nothing measured what a fault costs the nodes that it spares. All of this is of f921c99: no hosts were to be had later.

| Question | Chosen | Not chosen, and why; all reasoned |
|---|---|---|
| Which load to time | A new one that keeps to the clock, with the same programs and record, so that one run gives both the figures and the verdict | The random night, which slows down when it is held up, and so hides the stall. The benchmark's night, which keeps no record to judge |
| Who inflicts a fault | Each host, on its own server, at a time given to all | One host that logs in to the others, which needs a launcher and is late by its round trip |

| Run | Result |
|---|---|
| 12 hosts, 34,746 tasks: a kill, a wipe, a pause, a limp, a slow disk, partitions whole, partial and one-way, a power cut of one host, a destroyed host | Seven `mkdir -p` of 5.0 to 5.5 s broke P38. P14 met no case, and P26 was not judged. The rest were kept |
| Then a power cut of all 11 | 220 files that were 90 s old were whole. 160 that had just been rewritten, by truncation or rename, were new and whole. 40 with a rewrite under way were restored. 335 saved copies were unchanged. New files that were seconds old gave `EIO` |
| 47 hosts, 45,762 tasks, 13 faults | Every promise was kept. [Scaling](earlier-figures.md#a-night-with-faults-on-47-hosts) has the table |

The check itself was wrong twice:

- P26 was convicted 230 times. Each host saved to a folder of its own, and the audit looked for each copy on one host. It now looks on all, but that run could not be repeated.
- P1 was convicted 14 times, all on one host, for reads of the right bytes that ended before their writes began. The clocks had been guessed to be within 50 ms, and not measured.
  The record shows a spread of 55 ms or more, evenly over the hosts. The same records pass with 100 ms.

A drill on 15 nodes of one machine paused each shard's leader in turn. A healthy writer's longest call, always `mkdir -p`, got worse:

| Commit | First run, ms | Second run, both at once |
|---|---|---|
| f921c99 | 244, 29, 30, 920 | 264, 370, 56, 1,016 |
| 073bde7 | 22, 1,156, 929, 1,317 | 33, 932, 897, 1,381 |

The first runs met load averages of about 40 and 120. The cause is not known.

### Other programs

About 470 scripts with Ruby, PHP, Lua, Tcl, zsh, ksh, 7-Zip, bsdtar, ripgrep, fd, LMDB, gdbm, RRDtool and others were run on a disk and on weir.

| With status 0 | Now |
|---|---|
| A waiting reader got `ESTALE` when 7-Zip replaced its archive, and went on | It goes on waiting |
| A follower reached the end of a file that its writer had moved aside for another | `EIO` |
| A ruled name was a link that its writer later replaced; `test -x` before the writer's `chmod` | They wait |
| LMDB on three nodes lost entries, in 5 of 217 tries | None in 96, of which 11 gave errors |
| A glob or `find` in a folder with no rule, or a file below a folder whose name only a file's rule matches, comes too early | Still so. The rules allow it |
| `FIONREAD` on a growing stream gives 2 GiB, from the stand-in size | Still so. The kernel does not ask |
| A waiting listing ends with `ENOENT` when the writer removes its directory and makes it again, and the task does not fail | Still so. The shell then fails, but a program that ignores it would not |

Waiting for names under `**` made ripgrep and fd hang on `.git`, and the first fix missed paths below it. gdbmtool lost entries too, but does so on tmpfs: it exits 0 when it cannot take its lock.

### The soaks

All ran on one machine of 32 cores that was building and testing too, at load averages of 50 to 250. Resources were flat in all but the longest.
"1334" is the run that had failed: four nodes, restarts, no library, and a wide chain every 150 scans.

| Commit | Seed and options | Minutes; faults; tasks | Rounds that failed |
|---|---|---|---|
| cc8f02d | 1452, racks | 7; 24; 16,792 | None |
| 8258044 | 1334, but five nodes and every 100 scans | 9; 63; 41,887 | None |
| 8258044 | 1334 | 15; 90; 56,083 | P38, 5.5 s |
| ffe105c | 1334 | 15; 84; 54,311 | P38 twice, 7.6 and 11.9 s |
| ce08e33 | 1540, racks | 6; 24; 20,057 | P8: `mkdir -p` gave `EEXIST` for a folder that was then hidden. Mended in f2746df |
| 8fde1d4 | 1334 | 15; 99; 57,931 | P38, 7.6 s. P44: a task was told 0 for a file that another had renamed over, and a retry then went back past both. Mended in 544846f |
| 8fde1d4 | 1550, racks, on 8 shared cores | 44 of 60, then stopped; 177; not counted | P38: seven `mkdir -p` of up to 6.6 s, with no wide chain. **Memory grew past P37** |
| 544846f | 1334 | 20; 123; 75,183 | None. The longest stall was 3.4 s. Nothing had been done for P38 since it last failed |
| 59da160 | 1640, racks | 5; 21; 14,968 | P38: six calls of up to 5.9 s, with no wide chain. The four looked at were `mkdir -p` on a node that had limped in that round |

In the long soak, the two servers that lived longest stayed at 136 MiB for six minutes, since the store gives up room as the heap grows. They then rose to 160 when idle, and 168 at most,
more slowly in the last ten minutes. Descriptors and disk stayed flat. At 32 minutes each had 60 to 62 MB resident in glibc's arenas, of which 34 to 38 was in use; a
server that was a minute old had 39 and 27. So it is part fragmentation and part live data. What is kept was not found, and a limit on arenas was not tried. No shorter soak shows it.

[Queues at a directory](queues-at-a-directory.md) has what was done about P38. It is not cured.

## The seventh check

Each run had 4 cores of a machine at a load average of 100, and a debug build. "Narrow" is an earlier form of [the outside check](../promises/README.md), with fewer faults and rules.
On release 0.4.0 it gives 300 to 500 violations a run.

| Commit | Check and seed | Faults; tasks | Violations |
|---|---|---|---|
| 6e97729 | Narrow, 4711 | 42; 66,754 | `crowd` 290, `fresh` 64, `memory` 1 |
| 7b3619b | Full, 30049 | 54; 85,117 | `crowd` 199, `dirlock` 96, `fresh` 47, `memory` 4, `live` 2, `durable` 1, `room` 1, `update` 1 |
| 48a0c9e | Narrow, 4711 | 42; 58,789 | `crowd` 264, `clean` 25 |
| cd94b76 | Full, 16584 | 54; 79,843 | `dirlock` 74, `clean` 31, `crowd` 18, `memory` 6, `durable` 2, `update` 1 |
| After 8d0bc89 | Narrow, 17841 | 42; 55,872 | `clean` 32, `memory` 1, `writer` 1 |
| 1edc30e, a release build | Narrow, 4711 | 42; 61,307 | `clean` 23, `crowd` 13, `writer` 2 |
| The same | Full, 16518 | 54; 81,289 | `crowd` 300, `dirlock` 80, `clean` 28, `why` 1 |

- `fresh`: after its rename over a growing file, a retry read the version from before a write that got 0. b318626 mended that, and left `clean`.
- `update`: a task joined a file as another ended, and its retry dropped that one's bytes. 8d0bc89 is the fix.
- `durable` in the fourth run: two synced files were on their home's disk alone. That was wiped, and every node crashed 29 s later. 16c7165 is the fix.
- `writer`: a rename between folders on a sound node gave `EINVAL` after 5 s, while two others were cut off, one of them a shard's leader. It changed nothing. [The likely cause](bugs/rename-refused-beside-silent-holders.md) was fixed after the last run.
- `live` and `durable` in the second run were false alarms. The load had skipped writing a file that another waited for, and had rewritten one that a full node kept from committing.

| Commit | Soak, seed 1550 with racks | What broke |
|---|---|---|
| 6e97729 | Ended itself after 5 minutes | P26: a removed `save_to` folder was not made again. Mended in 6d7b406 |
| 6e97729 | 19 minutes, with that folder made again from outside | P38, up to 18 s, and tasks passed their time limit. Comparing each new task with every failed one took 73% of the servers' time. Mended in 09e0f6a |
| cd94b76 | 27 minutes, likewise; 90 faults; 73,933 tasks | P13 and P5 from minute 18: with the list of failures full, a failure whose retry had succeeded counted as another task, and failed its step. P37, with 166 MiB of 160 |

The soaks also broke P25, where the checker still demanded that an older output free a rewritten input. weir now keeps such an input, and the checker was changed to match.

## The eighth check

All are release builds, on one machine that was building and testing too.

| Commit | Run | Violations |
|---|---|---|
| 1c3e282 | The first outside check, seed 4711 | 243: `crowd` 208, `clean` 35 |
| 1c3e282 | `promises`, seed 90417 | 292: `crowd` 165, `dirlock` 74, `clean` 49, `memory` 3, `why` 1 |
| 582b988 | `promises`, seed 90417 | 75: `dirlock` 70, `memory` 5, at up to 191 MiB of 160 |
| 8bd650a | The first outside check, seed 4711 | 4: `clean` 2, `memory` 1, and `durable` 1, [a loss](bugs/repair-leaves-a-disk-file-in-memory.md) |
| 8bd650a | `promises`, seed 85543 | 62: `dirlock` 57, `memory` 4 at up to 164 MiB, `restore` 1 |
| 1c3e282 | The soak, seed 1550 with racks, an hour: 234 faults, 179,573 tasks | P8 in 3 rounds of 78, from [one bug](bugs/file-vanishes-for-a-task-that-ran-beside.md). Memory reached 162 MiB of 160 after 50 minutes |
| 1c3e282 | `scripts/rough-night`, seed 2, 15 minutes: 34 kills, 39 restarts, 20 drains | None in 101 scans |
| 8bd650a | The simulator, 20,000 seeds from 99000000 | [2](bugs/storm-leaves-the-root-waiting.md) |

Testers who read the code and tried it as users wrote 94 cases beside these. About half were faults of 1c3e282, and the rest were faults of the fixes, or gaps in them. Reading each fix found more than the checks did.
The fixes that read a program's intent, such as when a listing may end or what a retry may see, drew the most.

## The ninth check

All are release builds, on one machine that was building and testing too. The runs on ca0fa05 shared six cores, and those on 6a6232a had eight each.

| Commit | Run | Violations |
|---|---|---|
| ca0fa05 | The first outside check, seed 4711 | 297, all `crowd` |
| ca0fa05 | `promises`, seed 10071 | 190: `crowd` 141, `dirlock` 49 |
| ca0fa05 | The soak, seed 1550 with racks, an hour: 210 faults, 162,176 tasks | 3 rounds of 70. Two were [one bug](bugs/lost-task-takes-its-retrys-success.md), and the third was the checker's. Memory stayed under 155 MiB of 160 |
| 92b3b3e | The soak, seed 1550 | None in five rounds. It then stopped, since the `rm -r` of a round took over 60 s at a load of about 120. That did not happen again: see below |
| 6e91818 | The soak, seed 1550 with racks, an hour on six cores of its own: 225 faults, 177,878 tasks | None in 75 rounds. Memory stayed within 144 MiB of 160 |
| 6a6232a | The first outside check, seed 4711 | None |
| 6a6232a | `promises`, seed 33784 | 98, all `dirlock`. Memory stayed under 144 MiB |

Only the soak met the worst bug: it needs a node's death within milliseconds of a task's exit, beside tasks with the same command line.
Three testers found some 50 bugs in an hour, most of them in 0.4.0 too. Four more tried the fixes and found 28, most of them new faults. Those of hosts with their own copies of the folder had been out of every check's reach.

`rm -r` grows in step with what it removes. On 6e91818, with five nodes at a load of about 100, one run each:

| Folders × files | Kept | Freed | Freed, with a node paused |
|---|---|---|---|
| 10 × 200 | 1.1 s | 1.3 s | 1.7 s |
| 40 × 200 | 5.0 s | 5.0 s | |
| 100 × 2 | 2.5 s | | |
| 400 × 2 | 9.2 s | | |

So a folder cost 23 ms there, since each `rmdir` waits for [several log entries in turn](bugs/rmdir-succeeds-for-a-folder-that-was-renamed.md). That is the likely cause of the slow round, and not a proven one.

## The tenth check

All are release builds, on one machine that was building and testing too, at a load of 90 to 170 on 32 cores.

| Commit | Run | Violations |
|---|---|---|
| 6e91818 | The first outside check, seed 4711 | 4, all `crowd` |
| 6e91818 | `promises`, seed 830417 | 123: `dirlock` 122, and [`fresh` 1](bugs/run-gives-0-while-a-rename-holds-its-file.md) |
| 6e91818 | `promises`, seed 92821 | 273: `crowd` 175, `dirlock` 97, and [`product` 1](bugs/rename-in-a-deleted-store-mixes-two-saved-versions.md) |
| aafb940 | The soak, seed 1640 with racks and restarts | None in six rounds. It then stopped, with three servers not started again after `weir down`. The harness had started only those that had already exited, and now waits for all |
| 4772b81 | The same, for nine minutes | None in 12 rounds: 36 faults, 25,905 tasks |
| 4772b81 | The first outside check, seed 4711 | None |
| 4772b81 | `promises`, seed 92821 | 214: `crowd` 119, `dirlock` 95 |

Three testers found 32 bugs in under an hour. Five more tried the fixes and found 25 faults that those had made or left. Most were again in what a retry sees and in what counts as one product, where a fix must guess what a program means.
Those fixes were mended, or undone in whole or in part. The few that stay with a new fault are among the known issues.

## The eleventh check

The check gained 13 rules and 27 lies for 0.9.0, and two faults. Nine of the new or widened rules were also run on 0.8.0, with the new keys left out, and each was broken there.
Lies are now planted in a calm minute, since 20 s had left 15 of them without a place. These are release builds, on six cores of a busy machine.

| Commit | Run | Violations |
|---|---|---|
| caf52d2e | `promises`, seed 423764. It stopped at its ninth fault, since the cluster did not heal. 56,053 tasks | 46: `dirlock` 43, and `durable` 1 and `live` 2 from [one bug](bugs/hollow-copy-counts-after-a-refusing-disk.md) |
| caf52d2e | The other 49 faults, with that seed. 126,147 tasks | 90, all `dirlock` |
| 2e70efaf | The first nine faults after the fix, in another order. 30,609 tasks | 28, all `dirlock` |

All 98 lies found a place in each run, and the first two caught them all. In the third, `hidden_failure` landed on a name for which two tasks had raced, where `clean` says nothing, and only `fresh` caught it.

Two excuses that came with the new behaviour were wider than it, and were narrowed. `clean` had excused `EIO` beside any overlapping task, even a later one, and now asks for one that had joined the file and succeeded.
An append's `ESTALE` now needs another node's write to have begun before it.

The whole check was then run on 645ed868 with the fresh seed 347316: 58 faults and 145,201 tasks. Its only violations were 102 of `dirlock`, each with a task that lacked the library, and all 98 lies were placed and caught.
Trials by hand of the last rules found four bugs that it does not look for: [a late helper's output](bugs/late-helper-of-a-task-loses-its-output.md), which the bar on a succeeded task's processes brought in, [`weir wait` through a link](bugs/wait-through-a-link-takes-a-restored-version.md),
and two marks that miss another node's mount ([a member](bugs/mark-misses-a-member-on-another-mount.md), [an output](bugs/mark-misses-an-output-on-another-mount.md)).

## The twelfth check

For 0.10.0 the list gained promises 85 to 102, and the check eight rules, 19 lies and seven faults. Its cluster now has an overflow, and starts with one server held at the older level.
Late members and failed files move there on a cluster that is not full, so they can lie there through every fault. `fill` makes the overflow read-only, and so still stalls writers.
The slow link is a cap of 20 Mbit/s, since the kernel had no `netem` to add delay.

The whole check ran on f390da20 with the fresh seed 485526, at load averages of 80 to 390: 65 faults and 187,868 tasks. 337 late or failed files were seen to move. All 117 lies were placed and caught.

| Rule | Count | What it was |
|---|---|---|
| `astray` | 32 | [An older node did not fail a task of an added one](bugs/older-node-knows-no-added-mount.md). Fixed since |
| `eof` | 1 | [A reader of a failed file got an uncommitted append](bugs/reader-of-a-failed-file-sees-an-uncommitted-append.md), with no fault, as in 0.9.0. Fixed since |
| `cancel` | 3 | [A task was cancelled as it exited, and its outputs committed](bugs/cancel-fails-a-task-whose-outputs-commit.md). Open |
| `memory` | 1 | [A server had 178 MiB of its 160](bugs/server-short-of-descriptors-passes-its-memory.md). Fixed since |
| `fsync` | 1 | With two links cut, `weir salvage` waited 11 s and gave 1, as the file had just moved. The manual lists that limit |
| `queue` | 5 | One match had four attempts of its three, and the last succeeded. Its input had failed and been rewritten while the first waited, and [that one was not counted](bugs/rewritten-match-gets-an-attempt-too-many.md). Fixed since |
| `moved` | 1 | A file was synced and failed a second before a crash of all, which may take its bytes. It was then listed as moved, and `weir salvage --partial` [gave 0 and an empty file](bugs/salvage-takes-a-lost-file-for-an-empty-one.md). Fixed since |
| `crowd`, `dirlock` | 310, 134 | The known bugs. The longest call of a crowd took 11.9 s |

No rule was loosened for these. The check has not been repeated on the two fixes, nor run without an overflow.

## The thirteenth check

These builds are at `opt-level = 2` without LTO. The whole check ran on 5c2ae534 with the fresh seed 496652, on eight cores of its own: 65 faults and 203,670 tasks. 116 of 117 lies found a place, and all were caught.

| Rule | Count | What it was |
|---|---|---|
| `dirlock` | 132 | The known bug |
| `queue` | 3 | One match's attempt too many, as in the twelfth check. Fixed since |
| `cancel` | 2 | One was the twelfth check's race, fixed since. In the other the fence met a task before its wait, and it exited at that `EIO` before any signal could come |
| `fsync` | 1 | A file moved under `weir salvage`. Fixed since |
| `memory` | 1 | A server whose disk refused writes went from 142 to 166 MiB in 3 s. Each retry read its whole log, which b51f0172 ends. That cause is reasoned: six short repeats before the fix stayed within 121 MiB |

`crowd` was not broken on these cores. `scripts/rough-night` last ran on 6f83f9ef, with 66 scans and 59 faults, and every byte and image was right.

The list then gained promises 103 to 108, and the check the rules `copies` and `granted`, five faults and eight lies. With the key left out of the rules, one death of two holders broke `copies` 56 times.
Two rules were wrong, and each change was read apart from its writing. `cancel` asks no signal of a task that has exited at its fence. `opened` allows `ENOENT` between the load's own removal of a file and its create. Each has a new lie beside its excuse.

| Later run | Violations |
|---|---|
| 15a353a0, seed 297383, `--copies 3 --no-overflow`, on four cores: 65 faults and 172,601 tasks | `dirlock` 124 and `crowd` 10. With no overflow the load made two tasks with no calls, which stopped the judge. The record was judged without them |
| 2d1db67b, seed 784206, beside the whole test suite. It ended at its fourth fault | 901. `crowd` 238, `dirlock` 13, and [a new `overdue`](bugs/time-limit-counts-a-wait-for-a-directorys-lock.md). The rest of those that were read followed one server's stop |
| 74807c63, seed 297536, on eight cores: 68 faults and 217,060 tasks | `dirlock` 162, and [a new `memory`](bugs/quick-creates-pass-the-memory-limit.md). All 125 lies were caught |

The server that stopped was being starved. It did so in good order, as it does for a signal. The check sent none, and the log names no sender, so **the cause is unknown**. Three more such faults on that build did not repeat it.

### Trials of the new code

| Trial, on real servers | Result |
|---|---|
| 20 ways into a rule with three copies, each followed at once by the death of two holders | 17 held, and two were refused. One lost synced bytes, seven times of seven: `fsync` kept two copies after another node had renamed the directory. Fixed in 18e6f1a6 |
| 12 random series of renames, swaps and `rmdir`s, then five or six of seven disks from a backup | Every old file had exactly one name. Five of them needed `--accept-loss` |
| Synced files with parts in the overflow, renamed, through restarts | Whole after kills in turn, and after SIGTERM to all. A crash of all took them, as it may any growing file |
| 86 races of links, `mkdir`s, appends and renames with a node that fills a directory, most under a kill or pause | No name was made twice, and none was missing before a commit |
| 50 saves of 40 MiB while a node was paused or killed | Every saved copy was the right version |
| Ten uses of a `--map-memory` mapping whose file is deleted, also with a retirement, a cancel or a drain | All kept their bytes |

### Changed tests, read apart from their writing

| Change | As strict as before? |
|---|---|
| The simulator lets copies go once a file is in the overflow | Yes. Only the overflow's scenarios put one there, and they check what is listed against what is stored |
| It need not fire a directory that was made after its step's success | Yes, that is the promise. A planted bug that calls every directory late fails 9 of 60 nights. That a late one does not fire is left to `night` |
| The model lets a refusal come after a fence | Yes. It must still be the right refusal, and changes nothing |
| `Ending` names half of its late children as daemons | Yes. Only a daemon can still outlive `weir run`, and the rule is the same |
| `fill` makes the overflow read-only | Yes. Writers still stall |
| The check's cluster has an overflow | No. Failed files leave the nodes within seconds, so fewer faults meet them there. `--no-overflow` gives the old load, and both need running |
| The writer of 10,000 files had 60 s for each thousand | No, so it has 60 s in all again. Its calls take 21 to 22 s on two cores |
| A test's cluster could live for 600 s | No, so it has 400 s again. The slowest of 2,053 tests took 189 s on a crowded host |
| `a_jobs_log_does_not_keep_the_inputs_of_its_tasks` gained `2>&3` | No, but the old form demands [a loss](bugs/loop-into-one-file-frees-inputs-before-its-output.md). A new test without it passes more inputs than the cluster holds, and names the two that stay |

## A check of 0.11.0's fixes

On 185b16f7, beside the whole suite, the outside check ran for ten minutes with seed 380914 and weir's defaults: 23 faults and 84,151 tasks. Only `dirlock` was broken, 51 times. It caught all 126 lies that found a place.
That run was the first to demand that a synced file is on disk at its commit, with no 30 s of slack. Not every kind of fault fitted in it.

## The check of release 0.11.0

All of these shared 32 cores with builds and other clusters, at loads of 100 to 250.

| Run | Build | Violations |
|---|---|---|
| The unattended night, seed 230601, for its hour | c3a21394 | None in 60 faults and 900 images. 871 images were short and marked so, since ingest nodes were lost for good |
| The outside check with `--held`, seed 230617, for eight minutes | c3a21394 | `dirlock` 46, `consumed` 9 and `stall` 5. Status showed stalled writers on half-full nodes, and [the cause was not traced](leads.md) |
| The outside check, seed 4100551, for ten minutes | 4ac2bdbf | `dirlock` 34, `crowd` 242 and `stall` 3. The stalls, of 5.2 to 6.6 s, were not traced. All 126 lies were caught |
| The soak, seed 4100552, with six nodes in racks, for its hour: 177 faults and 149,069 tasks | 4ac2bdbf | P8 nine times, by [a bug that 0.10.0 has too](bugs/killed-task-fails-a-closed-after-file.md), and P32 three times in one round, by `mkdir`s beside a slowed node. It also said ["disk use grows"](#the-soaks-disk-use), from 22 to 34 MiB |
| The same seed for 12 minutes, with `--largest 131072 --every 400ms` and 192 MiB of spill: 39 faults and 24,601 tasks | 20bf3c86 | P8 three times, each for an `after` file |
| The outside check, seed 510337, with 63 faults and 194,137 tasks | dc818b1e | `dirlock` 119 and `crowd` 39. All 126 lies were caught |
| The outside check, seed 510339, for ten minutes: 28 faults and 112,068 tasks | After the last fix | `dirlock` 62, and `memory` once: 161 MiB of 160, during `kill_with_open_files`. That looks like [the quick creates](bugs/quick-creates-pass-the-memory-limit.md), and was not traced. All 126 lies were caught |
| The soak, seed 510338, with six nodes in racks, for 18 minutes: 57 faults and 49,589 tasks | After the last fix | None |

Neither of the first two runs of the outside check had time for every kind of fault. The held run missed two lies, which it had planted in an answer that was wrong already. They are now planted only in right ones, and are caught in that record.

Of the six bugs that `scripts/plant-bugs` plants, one patch had been landing in the wrong function, and did not compile. It is mended, and a patch must now fit exactly.
Four of the simulator's 115 planted bugs had lost their places too, and its script overlooked a failed scenario in a module. Three of the four are caught again. The fourth, `wait-passes-folder-being-written`, and the other 111 were not run.

The script then missed `commit-with-one-copy`, whose test broke P31 and not P5. That patch named a second holder without waiting for it, but the bytes were still sent. In the run that was traced, the files that the test reads straight after each loss were all there.
Others were gone: 25 could not be repaired, so the test's wait for a healthy cluster ran out before the audit that would have read them. A test that stops early lists its running tasks under P31.
The patch now sends no second copy at all, and broke P5 eight times in each of three runs. **That is a cruder bug:** the script no longer shows that a commit which only runs ahead of its copy is caught. The test does fail for that one, but at its wait.

### The soak's disk use

The growth was first put down to the record for `weir report`, but the soak leaves that out of the figure which must stay flat. The record is two files of 32 MiB, of which the older is dropped, and the soak holds it to that by itself.

The hour's disks were not kept, so every `data_dir` was sampled 20 times a second during the shorter run:

| File | The most that it took | What bounds it |
|---|---|---|
| `catalog.log` | 21.2 MiB | It is compacted at twice its live records plus 4 MiB, and has 8 MiB in reserve. A group's records give way to a snapshot once they pass both 1 MiB and the last snapshot |
| `catalog.log.new`, a compaction's draft | 11.6 MiB | It has the live records, and a reserve of its own |
| The spill's `index` | 0.2 MiB | It is rewritten at two records for each copy, plus 4,096 |
| The record | 6.0 MiB | 64 MiB |

The log and its draft together reached 31.4 MiB. A finished draft takes the log's place only at the next write, so a quiet node kept one for 40 s, and one of the soak's own figures went from 17 to 21 MiB and back to 15 by it.
So 22 MiB fits a full log, and 34 a full log beside its draft. That is the likely cause, though the hour was not repeated. No leak was found, and neither weir nor the soak was changed.
The soak can thus give this alarm falsely. Waiting for the draft to go would hang on a quiet node, and leaving it out would make the check less strict.

## The check of release 0.12.0

Independent testing added promises 110 to 127, the rules `drift`, `evidence` and `sealed`, and three faults that silence a node for 4 s while its tasks are repeated. Half of the programs that use stdio now start a thread.
`--held` went with level 11, and `level` now demands 13. A removed member that may come back must give `EIO`, since `ENOENT` was allowed only at the older level. The rule `granted` is unchanged, under the name `filled`.

The first two runs shared 32 cores with builds and tests, at loads of up to 390.

| Run | Build | Violations |
|---|---|---|
| A trial of seven scenarios, seed 5: 3 faults and 2,772 tasks | 6708384a | `evidence` 40, as it should, since that build had no freeing on evidence. `fence` 12, by repeats that waited for a paused node |
| The defaults, seed 1579: 66 faults and 240,512 tasks | ac927c0f | `dirlock` 140, `fence` 24, `stall` 4 and `memory` 2. All 137 lies were caught. Three need an overflow, and found no place |
| After the last fix, seed 817308, at loads of under 40: 19 chosen faults and 84,552 tasks | d647bfa9 | `dirlock` 40, and nothing else. All 137 lies were caught. The three faults of fences, `refusing_disk` and `crowd_after_limp` were among them, and 24 of 36 repeats were held to the limit. There was no time for `kill_with_open_files` or a crash of all nodes |

| Rule | Cause |
|---|---|
| `dirlock` | [The open bug](bugs/directory-flock-has-two-holders.md). Each had a task without the library |
| `fence` | Repeats waited for the silent node, because [gathering held a lock there](bugs/gathering-keeps-a-silent-node-from-being-fenced.md). No fenced run changed anything |
| `memory` | 163 MiB of 160 with [10,000 open files](bugs/quick-creates-pass-the-memory-limit.md), and 192 MiB as [a refusing disk](bugs/refusing-disk-passes-its-memory.md) began to work again. Both are open |
| `stall` | In `crowd_after_limp`, four tasks on other nodes took 5.2 to 6.6 s to end. The starved node led the root group and a shard, and was replaced only after about 3 s of their wait. One began to end after that. The machine's share in this was not told from weir's |

**One new limit was narrowed after the trial.** The manual said that a repeat waits for a silent node only if that holds a lock or writes a shell's file, and the new rule demanded a start within the silence.
In the trial a task on the paused node was removing folders, and [the design](a-fence-without-an-answer.md) waits for the lock that this takes. The manual now says so, and the rule excuses a lock, `rename` or `rmdir` that is under way on that node.
That was the first guess at the trial's cause. Gathering's lock, which was found only in the full run, may have been held too. The rule does not excuse that one.

Not run: `--overflow`, `--copies 3`, the unattended night and the soak. Nothing here demands that an attempt is moved, only that a move is harmless: 11 attempts were run again with no node lost.

## The check of parts, ranks, stores and restarts

Independent testing added promises 128 to 154, the rules `parts`, `ranks`, `sets`, `log` and `revived` with 17 lies, and the faults `kill_supervised` and `restart`.
The older load needed no change for the new refusals, and no older rule was changed.

| Run | Build | Violations |
|---|---|---|
| A trial, seed 13: 4 faults and 19,451 tasks | A debug build, shortly before the next | None. All 154 lies were caught. Three need an overflow, and found no place |
| Seed 707024, with faults for 21 minutes: 58 faults and 234,637 tasks, on 10 cores of a machine at loads of 43 to 243 | 252fd58d | `revived` 6, `memory` 5, `save` 1 and `live` 1 |
| Seed 587683, with six chosen faults: 26,044 tasks | 252fd58d | `save` 1 and `live` 1, as before, and `sets` 1 |

| Rule | Cause |
|---|---|
| `revived` | [Earlier failures had left no room for a lost task's record](bugs/earlier-failures-bar-a-comeback.md), so it could not go on. It is fixed. Only a long run fills that room, so a short repeat does not test the fix |
| `memory` | 161, 164, 177 and 194 MiB of 160 [as servers started](bugs/starting-server-passes-its-memory.md), and 183 with [10,000 open files](bugs/quick-creates-pass-the-memory-limit.md). Both are open |
| `save`, `live` | [A store that was lost unsaved, and then removed](bugs/lost-store-is-owed-unseen.md), stayed owed, and status did not name it. It is open |
| `sets` | `weir salvage --restore` gave 1 with "Connection reset by peer", since the node that it had asked was killed. No answer was wrong. The rule may ask too much, as `accept` excuses its command under any fault. It is unchanged |

`dirlock`, which had failed in every earlier run, held. So did `fence`, `stall` and `crowd`.

**The new load of ranks was changed after its first trial.** Its task closed a file of its own under `"close"` before its ranks started, and the rule demanded that this fail with them. It stayed committed, 60 times of 60.
The manual promises all or none for the ranks' files, and this one had met its rule. The task's own file is now under `"exit"`, and the rule is unchanged.

All 154 lies were caught in the long run too. Not in it: ten of the 68 faults, among them `old_disk`, `split` and `drains_then_kill_all`; nor `--overflow`, `--copies 3`, the unattended night and the soak.

**After the last fix,** seed 848768 ran on 79c5f036, with the six faults of the short run, 52,895 tasks and 705,036 checks. It failed by `save` 1 and `live` 1: after the crash of all nodes, status still counted one unsaved file once everything had been deleted. That is how the listed bug of a lost store shows, and it was not traced again. The largest server had 153 MiB, and all 154 lies were caught.

## The check of whole results and declared folders

Independent testing added promises 155 to 170, the rules `rows`, `heirs`, `owed` and `folders`, eight lies and four faults. `sets` now also reads what `weir salvage` copies.
The step `cal` says `raw_closes = false` and half of its tasks start a thread, and some readers use `fopen`. No older rule was changed.

**The new rules find the old bugs.** On 7a91932b, five faults gave `rows` 4, `heirs` 8, `owed` 3 and `folders` 192. A first form of the clean tasks' fault struck before any had committed, so their exits are now spread from 4 ms to 0.8 s before it.

Two halves ran side by side on f48554ae, with the defaults, at loads of up to 243. Each had 36 of the 72 kinds of fault, and repeated some.

| Run | Violations |
|---|---|
| Seed 136957: 45 faults and 220,822 tasks | `writer` 2,765, `crowd` 66, `durable` 3 and `live` 1 |
| Seed 569331: 42 faults and 236,678 tasks | `writer` 3,105, `memory` 1 and `live` 1 |
| Seed 853097, with the load mended, a kill, a pause and a cut | None |

| Rule | Cause |
|---|---|
| `writer`, `live` | **The load was wrong.** `Moves` renames a folder with a subfolder under a rule with `save_to`, which now gives `EPERM`, and it tried again without end. That rule now says `separate`, and a second reader has checked the change. So only the short run saved a renamed folder |
| `durable` | That scenario's last task got `ENOTCONN` three times, 0.1 s after the record's end, as the check stopped the servers under it. Three of each half's `writer` are from then too |
| `memory` | 167 MiB of 160, with [10,000 quick creates](bugs/quick-creates-pass-the-memory-limit.md). It is still open. A refusing disk took a server to 159 MiB, and no start passed the limit |
| `crowd` | Hundreds of creates in one folder took 5.0 to 6.5 s on a sound node, while another was starved. The same fault kept the limit at its second turn. They were plain creates, which [the known queue](bugs/slowed-node-queues-mkdirs.md) leaves out, and the machine's share was not told from weir's |

No read was wrong, nothing was lost that the promises keep, and status named the three stores that were lost unsaved. In these runs no node was struck between a clean task's success and its last commit. In a trial one was, and all its files committed.

The eight new lies were caught in a trial. Not run: `--overflow`, `--copies 3`, the unattended night, the soak, and a full run with the mended load.

## Wrong guesses

- **That a `mkdir` of 5.2 s at a load average of 187 was the machine's doing.** It was the retry's walk. The next soak showed the calls growing longer with the night.
- **That a stalled writer is always in `write`.** With every node full, one of four waited in `close` for room for its second copy.
- **That clocks measured at the start hold for a run.** Eight virtual machines were 3 ms apart, and 33 ms a quarter of an hour later. Judged with 10 ms,
  a record had 240 reads that came before their writes. With the measured 33 it had none. Clocks are now set before each part, and measured after it.
- **That Python can time 2,000 blocked reads.** On two cores its last thread saw the error after 3.3 s, while the server's log had
  answered all within 0.4 s. The figure for separate machines comes from a C program.
- **That a short read is always the server's doing.** With both copies damaged, reads came back with
  28,672 of 262,144 bytes, and `EIO` only next time. The kernel splits page-cache reads and those of 1 MiB,
  and returns what came before an error. No server can prevent it. The checker now passes such a read only if the
  next read and the close both fail, and never for a small read of a growing file.
- **That libfaketime reaches every clock.** The server read the wall clock through `rustix`, which calls
  the vDSO itself, so the first clock test moved nothing. It failed only because it also demands a
  file whose time is 20 years off. Each fault test now proves that its fault happened where that is in doubt: bits flipped, packets damaged, a file lost.
- **That one planted line makes a retired node answer.** With a lease that never lapsed, the partition
  test still passed: the node's views went stale by themselves and its programs waited. The patch has to
  remove both defences. So these tests do not show the lease alone to be needed.
- **That a planted bug fails at the checker.** Two failed earlier, at a test's own assertion or wait,
  which says much less. A test that panics now prints the verdict on its record so far.
- **That three seconds are enough for deleted files to leave the disk.** A soak failed with 194 MiB still there,
  which was gone later. Emptying takes up to 4 s under load. The soak now waits for every node's spill to be exactly zero.

After the last fix, on the code of 3166e187, seed 454758 ran six faults: a supervised kill, a restart, a kill, an empty disk, a pause past a fence and a crash of every node. Its 17,213 tasks broke no promise, and the 162 lies that had a place in its record were all caught.
The same build opened what 0.8.0, 0.10.0 and 0.11.0 had stored, and ran 0.11.0's README, tutorial and four examples again.
