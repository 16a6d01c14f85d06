# Answering nothing ahead of the log

0.10.0 answered two kinds of call before the log had them: [creates under a grant](grants.md), and the unlinks of GNU rm. Independent testing showed that programs could tell both:
[closed files vanished](bugs/closed-files-vanish-with-their-node.md), [two files got one inode](bugs/two-files-get-one-inode.md), and [rm deleted later files](bugs/rm-through-a-link-deletes-later-files.md).

**Kept: both fast paths are taken out.**

| Option | Verdict |
|---|---|
| Have `fsync` wait for a node's unlogged creates, and give each grant a range of inodes | Reasoned. It mends two bugs. A closed file would still vanish with its node, where a reader is promised an error |
| Have `close` wait too | Reasoned. The [earlier lease](creates.md) did that, and gained 2 to 12% |
| Have each look at a name wait for that name's unlink | Reasoned. Other nodes could still see the name after rm had exited, and a refusal would reach nobody |
| Take them out | Chosen. Every answer is then the log's |

Shards still serve grants, and other nodes still wait for a holder. A cluster at level 11 may have nodes of 0.10.0 that ask for them, and that release's logs must replay.
`weir-sim grants` now asks for grants as such a node would. The holder's side is deleted, so no test has a holder with unlogged creates any more.

## The cost

A task makes or removes one file for each round trip to the log. At a load of 110, a task that writes 2,000 small files took 7 to 16 s, and 1 s on 0.10.0. By [the figures from when grants came](grants.md#measured), `weir bench small-files` falls from
about 2,400 files a second to 1,450, and one Python task on a loaded host from about 2,500 to 300. `weir rm -r` still removes a directory's files in a few log entries.
