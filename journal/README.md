# Journal

One file for each key decision: the problem, the options with their numbers, and the wrong guesses. Each tells of the code as it
then was; [the manual](../README.md#manual) describes it now. [The thresholds that were settled on](thresholds.md) are in one place, and [each bug](bugs/README.md) has a file of its own.

## Where 0.12.0 stands

Each of these has a subject's goals, the figures, and what stands in the way of those that were missed:
[full size](where-full-size-stands.md), [bursts](where-bursts-stand.md), [tasks](where-tasks-stand.md), [slow and full nodes](where-slow-and-full-nodes-stand.md), [bytes](where-bytes-stand.md), [stores](where-stores-stand.md), [watching](where-watching-stands.md), [known bugs](where-known-bugs-stand.md), and [CI, the source and the manual](where-the-house-stands.md).

## The protocol

| Decision | The design that lost, and its commit |
|---|---|
| [Raft library, and who may vote after a restart](consensus-and-seats.md) |  |
| [How the catalog names directories](directories-and-shards.md) |  |
| [Renames between shards, hard links, and removing a night](renames-between-shards.md) |  |
| [Shards or one group; a push tree or cached pulls](shards-and-views.md) | Cached pulls: 86c930e. One group: `--shards 1` |
| [Packing the catalog, and where it stops](packed-catalog.md) | Plain maps: da61ac0 |
| [Freed names](freed-names.md) |  |
| [An encoding that can grow](encoding.md) | Postcard: f69eea6 |
| [Levels: two releases in one cluster](levels.md) |  |
| [Level 13 is spoken alone](one-level-alone.md) | Two levels, and grants: 5b1eb715 |
| [The Raft log: sync before acknowledging, or write behind](raft-log.md) | Write behind: e23daaf |
| [Creates: wait for the log, or return under a lease](creates.md) | Creates under a lease: 8ccc029 |
| [Writers that do not wait](writers-that-do-not-wait.md) | Always waiting, and never waiting: 6681936 |
| [Every create gets the log's answer](the-logs-answer.md) | Going ahead of the log: 965d4d2 |
| [Queues at a directory](queues-at-a-directory.md) | A round trip that serves any first use: 1269609 |
| [What a small file costs](small-files.md) | Commits that wait for a create: f69eea6 |
| [Who leads a shard](who-leads-a-shard.md) | The lead follows the busiest writer: f69eea6 |
| [The catalog at a scan's start and end](scans-on-500-nodes.md) |  |
| [What heartbeats wait behind](heartbeats.md) |  |
| [A group whose majority is gone for good](lost-majorities.md) |  |
| [Old and empty disks](old-disks.md) |  |
| [Connections between nodes](links.md) |  |
| [Racks](racks.md) |  |
| [Three copies](three-copies.md) |  |
| [Sharing out a step's work, and running it again](work.md) |  |
| [Stuck work](stuck-work.md) |  |
| [A night on 50 servers with no operator](unattended-night.md) |  |
| [Directories that fire short, and incomplete files](short-firings.md) |  |
| [One cut link](cut-links.md) |  |
| [One entry for a commit, and creates outside the kernel's lock](entries-and-locks.md) |  |
| [A scan's burst](a-scans-burst.md) | Creates that give way to commits: a3c0c348. Followers that apply late: eeb4b09d |
| [Granting a directory to the node that fills it](grants.md) |  |
| [Leaders that are slow, and not silent](slow-leaders.md) |  |
| [The last change of a killed program or a dead node](changes-of-the-dead.md) |  |
| [Answering nothing ahead of the log](no-early-answers.md) |  |
| [What a node hears](what-a-node-hears.md) |  |
| [A fence that needs no answer](a-fence-without-an-answer.md) |  |
| [Moving slow work](moving-slow-work.md) |  |
| [Where a burst waits](where-a-burst-waits.md) | Applying in slices: 17bc6f4e |
| [What an attempt costs](what-an-attempt-costs.md) | A look during the start: 2f3ab060 |
| [What a commit costs its leader](what-a-commit-costs.md) |  |
| [A scan's first creates](a-scans-first-creates.md) |  |
| [Dealing by size and pace](dealing-by-size-and-pace.md) |  |
| [Parts](parts.md) |  |
| [Ranks as one task](ranks-as-one-task.md) |  |
| [A store is one file](a-store-is-one-file.md) |  |
| [A server that comes back](a-server-that-comes-back.md) |  |

## Bytes

| Decision | The design that lost, and its commit |
|---|---|
| [Second copies while every node spills](pacing-second-copies.md) |  |
| [Several links for one file](several-links.md) |  |
| [Fresh memory](fresh-memory.md) |  |
| [Mapping a node's memory](mapping-memory.md) |  |
| [Imaging a scan on many nodes](imaging-on-many-nodes.md) |  |
| [The arena, and checksums that do not depend on how a file was written](arena-and-checksums.md) |  |
| [How bytes move between nodes](data-plane.md) |  |
| [The data plane's decisions, apart from its I/O](decisions-without-io.md) | A model in the simulator: f69eea6 |
| [Four ways in which bytes stopped moving](stalls-in-the-data-plane.md) | A full share for a step with no rule: 8bd7379 |
| [Where the second copy goes](where-the-second-copy-goes.md) | Chosen at create: 845d3d3 |
| [A second copy waits for the log, and keeps its turn](second-copies-in-order.md) |  |
| [Sending each byte once, again](sending-each-byte-once.md) | A first directory as a cache: f921c99 |
| [Racing a second holder that is slow](racing-a-slow-second.md) | A trial only after a close has waited: ac67f34 |
| [Sharing a full network among steps](sharing-a-full-network.md) |  |
| [Where a night's time goes](the-end-of-a-night.md) |  |
| [Gathering a scan](gathering-a-scan.md) | Guessing strides: f69eea6. Only a cache, or only second copies: 7fdad2d |
| [Full memory: what is spilled, who stalls, and what the cap covers](full-memory.md) | Slowing writers early: 1eb1057 |
| [The overflow, and room for repairs](overflow.md) |  |
| [Spilling nothing while readers keep up, and what a disk allows](spilling-nothing.md) | Precedence for the first step: 0cd72da |
| [Readers that fall behind: how spill shares the disk with the log](readers-that-fall-behind.md) | A queue with two depths: e7ab439 |
| [Where a server's heap goes](heap.md) |  |
| [Closed files that wait for their task](closed-files.md) |  |
| [When a copy may go](when-a-copy-may-go.md) |  |
| [Room for the oldest directory](oldest-directory.md) |  |
| [What survives the crash of every node](power-cuts.md) |  |
| [The cost of a byte: copies, wake-ups and encryption](the-cost-of-a-byte.md) | Encrypted records of weir's own: bfb9304 |
| [A budget for each byte](a-budget-for-each-byte.md) | Unbuffered rustls: cbea66e, and its 0.24: bf2f9af. Batched writes: 757760e |
| [Small calls: busy-polling or a preloaded library](small-calls.md) | Busy-polling: 9e099a3 |
| [Programs that seek](programs-that-seek.md) |  |
| [Rings beside threads](rings-beside-threads.md) | Large buffers: 84f244c1 |
| [Reading from a file's own shared memory](windows.md) |  |
| [Feeding a cache from the second copy](feeding-a-cache-from-the-second.md) |  |
| [Ranks that read a slice of every file](slices.md) |  |
| [The floor of FUSE](the-floor-of-fuse.md) |  |
| [Straight into the node's memory, or through rings](straight-into-memory.md) | Straight into memory: cd29d64 |
| [A library that does no harm](good-neighbour.md) |  |
| [A holder that starts last is replaced](a-holder-that-starts-last.md) |  |
| [Ranking what survives of a failed file](ranking-remains.md) |  |
| [A rank's bytes, before the last close](a-ranks-bytes.md) |  |
| [Admission by scan](admission-by-scan.md) |  |
| [Larger calls for programs with threads](larger-calls.md) |  |
| [Sealed copies for mapped inputs](sealed-copies.md) |  |

## The mount

| Decision | The design that lost, and its commit |
|---|---|
| [Which node id a caller gets](node-ids.md) |  |
| [Keeping a file's node ids in step](node-ids-in-step.md) |  |
| [Handles that are older than a change](older-handles.md) |  |
| [The shape of the mount](shape-of-the-mount.md) | Layers: f921c99 |
| [How few requests a committed file needs](requests-for-a-committed-file.md) | Filling the page cache ahead: 3773812 |
| [Does lingering pay on a real night?](lingering.md) |  |
| [A deep path without a round trip for each name](paths.md) |  |
| [Knowing what a caller is doing](callers-and-signals.md) | Restarting calls by `ptrace`: f69eea6 |
| [What size to tell a reader of a growing file](sizes-of-growing-files.md) | Failing tasks afterwards: f69eea6 |
| [`stat` of an input that has not come yet](missing-inputs.md) |  |
| [Crashes that look like a clean close](crashes-that-close.md) |  |
| [Knowing Python](knowing-python.md) |  |
| [When a task fails, and when its files commit](when-a-task-fails.md) |  |
| [What is left of a failed task](remnants.md) |  |
| [What a lock protects](locks.md) | Only exclusive locks between nodes: f69eea6 |
| [Retrying a file that several tasks wrote](retrying-a-shared-file.md) |  |
| [Undoing nothing for a retry](undoing-nothing-for-a-retry.md) | Hiding failed files from a retry: 7173be9 |
| [io_uring and the kernel's offset](io-uring.md) | Answering POLL: e49c5cb |
| [What an open listing holds](open-listings.md) |  |
| [Ordinary users on a distribution's kernel](old-kernels.md) |  |
| [Opening a file before it is asked for](opening-ahead.md) |  |
| [From the firing to the image](from-firing-to-image.md) |  |
| [What a chunk costs](what-a-chunk-costs.md) |  |

## Rules and commands

| Decision | The design that lost, and its commit |
|---|---|
| [Matching paths to rules](pattern-matching.md) |  |
| [Translating CAPIO-CL](capio-translation.md) |  |
| [Which task is which](which-task-is-which.md) |  |
| [A task is its name](a-tasks-name.md) | Knowing a repeat by its files: 7173be9 |
| [Which night a directory belongs to](which-night.md) |  |
| [What a directory counts](what-a-directory-counts.md) | Guessing temporary names: 7173be9 |
| [`until` frees what was opened](until-frees-what-was-opened.md) | Tracing inputs through other files: 7173be9 |
| [Circles of waits](circles-of-waits.md) |  |
| [When a listing ends](when-a-listing-ends.md) |  |
| [Finishing a night after a failure](finishing-a-night.md) |  |
| [Saving what was committed](saving.md) |  |
| [One saver](one-saver.md) | Each shard's leader saves: 965d4d2 |
| [Saving in parallel](saving-in-parallel.md) |  |
| [What `save_to` matches is saved as one thing](stores.md) |  |
| [Commands and launching](commands-and-launching.md) |  |
| [Launching over ssh and in Slurm](launching-on-many-hosts.md) |  |
| [The night's report](the-night-report.md) |  |
| [A storm of tasks](task-storms.md) |  |
| [What a server costs while it waits](a-cheap-node.md) |  |
| [Freeing only on what cannot be taken back](one-decision-frees.md) |  |
| [Proving a save](proving-a-save.md) |  |
| [Rounds of a step](rounds-of-a-step.md) |  |
| [Dependencies are declared](declared-dependencies.md) |  |
| [One order for a task's life, and cheaper attempts](a-tasks-life.md) |  |
| [Freeing only on evidence](freeing-on-evidence.md) |  |
| [Folders must be declared](declaring-folders.md) |  |
| [The table of scans](the-table-of-scans.md) |  |
| [Reading what a failed job has left](diagnostic-files.md) |  |

## Evidence

| Decision | The design that lost, and its commit |
|---|---|
| [The simulator, and what it found](simulator.md) |  |
| [File semantics under the simulator](reference-model.md) |  |
| [Readers' decisions under the simulator](readers-in-the-simulator.md) |  |
| [Asserting the core's invariants](invariants.md) |  |
| [Names, old formats and the tests' places](arranging-the-code.md) |  |
| [Checking the promises from outside](checking-the-promises.md) |  |
| [What broke on 500 machines](five-hundred-machines.md) |  |
| [Benchmarks that do not flatter weir](benchmark-design.md) |  |
| [What the fixes of 0.5.0 to 0.8.0 cost](what-the-fixes-cost.md) |  |
| [Measured on release 0.4.0](timing-0.4.0.md) |  |
| [What 0.9.0 costs beside 0.8.0](timing-0.9.0.md) |  |
| [What 0.10.0 gains and costs beside 0.8.0](timing-0.10.0.md) |  |
| [What the fixes of 0.11.0 cost beside 0.10.0](cost-of-the-fixes.md) |  |
| [0.4.0 against 0.3.0](against-the-last-release.md) |  |
| [The road from `baseline`](from-the-baseline.md) |  |
| [Reading the finished code against its promises](review.md) |  |
| [Reading it against the sources of what it relies on](reading-the-sources.md) |  |
| [Reading the sources again](reading-the-sources-again.md) |  |
| [The tests that had been eased](eased-tests.md) |  |
| [Which admitted limits are bugs](admitted-limits.md) |  |
| [Leads that have not been followed](leads.md) |  |
| [What failed when the suite ran under load](failures-under-load.md) |  |
| [Where CI's time goes](ci-schedule.md) |  |
| [Splitting the two big crates](splitting-the-crates.md) |  |
| [A manual that can be read](the-manual.md) | A page for each branch: 84f244c1 |
| [Figures of earlier releases](earlier-figures.md) |  |
| [An observatory's night as the benchmark](a-night-as-the-benchmark.md) |  |
| [Where the time goes at full size: 0.11.0](full-size-0.11.0.md) |  |
| [Where the time goes at full size: 0.12.0](full-size-0.12.0.md) |  |
| [Where the time goes at full size: parts](full-size-parts.md) |  |
| [Where the time goes at full size: workers and parts](full-size-workers.md) |  |
| [The cost of a byte in 0.12.0](timing-bytes-0.12.0.md) |  |
| [Nights on one machine in 0.12.0](timing-nights-0.12.0.md) |  |
| [The last timing of 0.12.0](timing-the-release-0.12.0.md) |  |
