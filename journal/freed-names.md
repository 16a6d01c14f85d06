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

The size is kept because `stat` must not give a wrong one.
