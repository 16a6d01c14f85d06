# Races of names give errors that a disk does not

A create that loses its name to another node's symbolic link, or an `open` whose file moves twice, gets `ESTALE`. A rename onto an empty folder can fail, and still remove it, if its shard is formed anew just then.

**Found by** an audit of the limits that the manual and the journal admitted.

**Cause.** The kernel walks a path again only once. See [the create](create-takes-a-link-for-a-directory.md) and [the rename](failed-rename-removes-the-empty-target.md).

**Open.** The library announces its creates, which saves that second walk for them.

**Test.** None, since neither order can be forced from outside.
