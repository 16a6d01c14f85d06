# Freed names

A file that its `keep` rule had freed kept its whole entry, charged at about 200 bytes with snapshots. After enough nights a cluster refused every create.

The name cannot simply go. A reader must get an error and not wait. A listing without it would look whole. And a retry that wrote it again would
count twice towards its directory's rule, which would fire early.

| Option | Why not |
|---|---|
| Forget the oldest, and keep a count | All three faults above |
| Keep a hash of each | No listing, a false error on a collision, and still 32 bytes charged |
| Compress cold blocks | Times and checksums do not compress: about 16 bytes a name, and it still grows |

**Kept: beyond a shard's latest 1,024, a freed entry keeps only its name, size and mode, and names that count up are one record.** A run is
exact, so nothing is guessed. It lives inside `Entries`, and neither shards nor views know of it.

With 5,000 such names and then 5,000 more, the second lot costs 0 bytes each. Names that do not count up, or whose sizes differ, still cost a small record
each, which was not measured. A directory costs what it did. A condensed entry has no times, and a new inode number.

The size is kept because `stat` must not give a wrong one. A file that was saved also keeps [what its copy is known by](bugs/saved-copy-is-taken-for-another-with-its-own-crc.md), and so joins no run.

## Names that do not count up

Real names carry times and hashes, and real sizes differ, so each freed file still cost a record, and a cluster still came to refuse creates. Nothing exact can keep any names in no memory.

| Option | Why not |
|---|---|
| Keep them on disk | A lookup in a view, and a shard's decision, would have to wait for a disk |
| A filter for each directory | A false hit fails a reader of a file that is still to come |
| Forget at `weir reset` | A cluster that runs on without resets would still fill, and one with room would forget for nothing |
| **Forget the oldest when a node has used three quarters of its limit** | Kept |

The three faults at the top are met one by one. A rule that has not fired forgets nothing, so no name counts twice. A fired directory keeps its count, takes no new names, and answers a listed
reader's listing with `ENODATA`, so it does not look whole. A directory with no rule must tell a forgotten name from one that is still to come, so it keeps a digest of each. At 64 bits,
a million of them give a false hit once in 10^13 waits.

Twenty nights of 1,000 names of 240 random letters, on nodes whose catalog was two thirds full, are charged more than is left. None is refused.
