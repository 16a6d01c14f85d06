# Another file's rewrites ended a loop over a removed list

**Found by** independent testing of the fixes: `forgotten-rewrites-end-a-loop-over-a-removed-list`.

**How it showed.** A counter had been rewritten 1,100 times since a list was made. A shell then read the list, another node removed it, and both nodes locked a third file.
The next read got `ESTALE`, though the list had never changed, and the loop ended after two jobs of five. All five had run before [locks asked the shards](lock-leaves-a-handle-on-an-old-version.md).

**Cause**, from reading the code. A shard remembers 1,024 rewrites, and what it has forgotten counts as a change. `may_miss_last_change` asks about the time since the file's entry was written, and not since it was opened.

**Open.** No fix has been tried. Remove the list after the loop.

The fix that brought this was kept, since it ends a wrong answer.
