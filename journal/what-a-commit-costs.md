# What a commit costs its leader

**A commit now takes its leader 88,000 instructions, where it took 110,000.** We had hoped for a half. The rest is spread over a dozen steps, of which the largest is a seventh.

## The problem

[A trace](where-a-burst-waits.md) showed that a scan's commits queue for one thread. Its profile blamed serde, `malloc` and `memmove`: a `Generation` had 30 fields, and each entry was encoded about four times.

## Method

`weir-measure burst` now meters the leaders of a scan's two directories, from the scan's end to its last listing. That counts their cores' work, and the encoding and decoding of their messages, but no system call or encryption.
The machine was far too busy for times, and has no hardware counters. So callgrind counted the instructions of a release build, in one scan of 512 commits:

```sh
valgrind --tool=callgrind --toggle-collect='*::metered' weir-measure burst --nodes 80 --scans 1 --message-us 20
```

## Each change alone

| Change, on top of those above it | Instructions a commit | Its own gain |
|---|---|---|
| Before | 109,600 | |
| A generation keeps 12 fields. 17 are in a box that a plain file lacks, and one that nothing read has gone | 100,600 | 8% |
| A changed entry is encoded once. Its block, its reply, its notices, the gateways and the views' blocks all take those bytes. A directory's summary is encoded once for all its notices | 92,400 | 8% |
| A commit no longer looks itself up among the members that wait to be listed, since it cannot change them | | 2,300 |
| A block's differences are found a word at a time | | 1,100 |
| `until` paths are filled in with fewer allocations | | 650 |
| Those three, with two smaller ones | 88,200 | 4% |

The gains of those three are their functions' own counts. [The table of bursts](where-bursts-stand.md) has the time on a quiet machine.

## Where the rest goes

| Step | Thousands of instructions |
|---|---|
| Writing the entry into its block: finding it again, decoding the old one, encoding, and now and then packing the block anew | 12 |
| Finding the entry by its generation, and decoding it | 8 |
| The shard's index, of which half is matching the `until` path | 5 |
| The rest of applying it, with the rules and the session | 12 |
| Decoding the request; encoding it for the log; decoding that | 6; 1; 3 |
| Encoding the reply, the notices and Raft's messages | 10 |
| Queuing, sorting and routing those | 9 |
| Looking for inputs to free, and the view of the outputs that this needs | 13 |
| Each poll's fixed work, and Raft's | 9 |

## Wrong guesses, and what was not built

- **We took the 30 fields for most of the cost.** The 18 that went were a fifth of a decode, and under a third of an encode. A field that is empty costs one byte. The time goes on the dozen numbers and the names of variants that every file has.
- **A build for tests misleads.** It counted 226,000, with encoding at 28%, because MessagePack's one-byte writes are not inlined there. In a release build encoding was 17%.
- The log holds the request and not the entry, and Raft already encoded a batch once for the disk and all followers. So there was nothing to share there.

| Not built | Gain, by the profile | Why not |
|---|---|---|
| A fixed layout for plain files, written by hand | About 12% | A second stored form of every entry, and 0.15 s would still be far off |
| Growing entries kept decoded beside their blocks | About 12% | About 400 bytes for each growing file on five voters, against the memory cap |
| The leader applies its own commands without decoding them | 4% | It could then apply something other than what its followers read |
| `ShardOp` in a common part and a rare one | None | Only the variant that is used is encoded, and the request is boxed already. Old logs name the variants, so the long list would have to stay beside the new ones |

## Stored forms

A generation used to be a list of six fields or more. It is now a list of one item, so the length tells the forms apart, and `entry/forms.rs` reads both. A snapshot's replies may hold an entry as a list or as a block's bytes, and `shared.rs` reads both.
