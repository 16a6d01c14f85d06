# An encoding that can grow

Messages, log entries and snapshots were postcard, which writes fields by position with no lengths. Each new field had cost a log format,
and a variant of the stored state to read the old one. Tasks' identities, racks and renames between shards needed a dozen more.

**Kept: MessagePack (`rmp-serde`), with structs as arrays.** A new field goes last, with one attribute.

One committed file's entry, encoded and decoded 500,000 times in a release build, twice. The slower run:

| | Bytes | Encode, ns | Decode, ns | How it grows |
|---|---|---|---|---|
| postcard | 75 | 101 | 101 | It does not |
| MessagePack, arrays | 102 | 184 | 201 | At the end. A reader refuses what it does not know |
| MessagePack, named fields | 258 | 491 | 468 | Anywhere. A reader skips what it does not know |
| postbag, slim | 91 | 915 | 2,290 | At the end, skipping |
| postbag, full | 271 | 2,370 | 4,110 | Anywhere, skipping |

postbag looked best on paper, but it allocates for every struct. `prost` was not tried: it needs a second set of types, and a conversion for each.

Skipping is wrong for a replicated log, where a voter that ignores a field applies another entry than the rest. So releases that differ
in a field still cannot run side by side. What is gained is that a newer one reads every older log with no code for it.

## Reading formats 1 to 3

An old entry may be sent to a follower, or written into a new record, long after the upgrade. So the format cannot be a property of the
file. Each stored value starts with `80 00`, a number that postcard never writes so. Without it the value is read by postcard into
today's types, and each added field gives its default and consumes nothing. It learns which decoder it is in from `is_human_readable`,
the only question that serde lets a type ask. Old blocks of names are packed again as they are loaded.

A packed name is stored as its differences from a neighbour, so the variants' names cost little. On three servers with 10,000
small files, each voter is charged 189 bytes a name with its snapshots, where it was 183. That includes two new fields.

The default commit rule changed at the same time, and we expected to migrate stored rules. They have always been stored with `commit`
spelled out, so nothing was needed. The test of the upgrade checks it.

## An entry that cannot be read

A voter used to skip it, on the reasoning that all would skip alike. With two releases they would not. Giving up the seat is no better, since that
erases its log, and all five would do so. The voter now stops, says nothing, keeps its log, and is named by `weir status`.
