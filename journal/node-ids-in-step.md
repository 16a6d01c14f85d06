# One file, several node ids

The kernel keeps pages and a size for each node id, and one file has several. One id for all writers would show an idle read-write handle another step's uncommitted bytes,
so the ids stay, and the mount keeps them in step (`calls/pages.rs`).

| When | What the kernel is told |
|---|---|
| A write past the page cache | To drop those pages under every id on the generation, and the new size under the others |
| A write-back or a truncation | The same for the other ids, waiting at most 1 s: two of them could wait for each other |
| An `open` or a lock moves a handle | To drop all of its pages, and the new size |
| A lock, or an `open` or truncation under one | First to write back the pages of ids whose tasks have unlocked |
| An `open`, direct read, write or truncation by a task that has mapped the file under another id | First to write back those pages |

A task's read-write handles on a generation all get one id, so its mappings show each other's changes. So do its truncations, and under an exclusive lock its read-only handles.

A size is given by storing the file's last byte, and dropping that page again. That can only raise it. A size that is too large is cut by the next short read.

Two ids that have both changed a page are not merged: the later write-back is refused, and fails each task that could have changed it. An exclusive lock makes an id's pages current again, and a task's own writes leave them so.
A shared one does not, since LMDB writes under that.

## What it costs

A write is answered on the spot, or goes through a ring, only while its id is the generation's only one and has no pages. Any other takes a turn on a second thread.
A file that one task writes, as the main job's are, is not affected. The slower path was not measured.

## What was not taken

| Remedy | Why not |
|---|---|
| Refusing a write while another id has pages | It gives errors where a disk works, as for LMDB on one node |
| Caching read-write handles | Cached pages would hide a file's failure. Skipping a write's bytes in a write-back is enough |
| Refusing short pages to read-only handles | A mapping of one's own open file would get `SIGBUS` |
