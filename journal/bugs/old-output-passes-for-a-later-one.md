# An old output passed for a later one under `any_version`

An image that was moved aside and back, or copied for a move that was then refused, freed a chunk that had come after it. So did an image that was made while a chunk was failed, as soon as that was accepted.

**Found by** independent testing of the rules and of the operator's commands. Reproducers: `old-image-moved-back-frees-new-raw-data`, `refused-move-frees-new-raw-data`, `accept-frees-a-file-older-than-its-keep-rule`.

**Cause.** An input knew only which generations were at the output's path when it got its name. Any other old one passed for new.

**Fix.** The root group gives a number to each commit and to each name under `any_version`, and the output's must be the greater. The copies that renames and links make keep their original's. An accepted file is numbered anew, and keeps `predates_keep`.

**Test.** `keeping any_version`.

**Cost.** Only in a pipeline with `any_version`: an entry in the root group and one in the shard for each commit, and for each create or rename under that key. It needs level 12.

**Open** for an input that got its name at level 11, as the outside check's rule `consumed` found. That level's log cannot hold the numbers. Keeping every such input was weighed and not built: no later output would free them, so an upgrade during a night would fill the cluster and stall its ingest. `open levels` shows it.
