# A freed file under an unsaved name lost its only copy

**How it showed.** A freed `in/a` was renamed to a name that no rule saves, and a new `in/a` was saved over its copy. Renamed to `in/b`, the freed file got no copy, or at first the new file's bytes. Found by a review of the saver.

**Cause.** Nothing told the saver that the copy at `in/a` was another name's now.

**Fix.** Such a rename logs an errand, which leaves a mark in `.weir-replaced/.weir-protected`. A marked copy is set aside where it would be overwritten or removed. When the file comes to a saved name, its copy is sought by its checksum,
in place and among all that has been set aside.

| Turned down | Why |
|---|---|
| The shards list such files | They would have to keep each one whole for good, and a rename between two shards could hide it from a round |
| Set aside all that is not proved to be an earlier version | The catalog forgets a deleted name. So each file that is deleted and written again would stay in the archive for good |
| A hard link in `.weir-replaced` at once | It holds the room after the copy has been moved out, and some storage has no links |

**Tests.** `saving parked::`, but for the two about a copy of the same size and about new rules.

**Cost.** An errand and an empty file for each such rename, and a look for the mark whenever a copy is overwritten.
