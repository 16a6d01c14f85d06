# Salvage asked only the writer's node

**How it showed.** One bad byte there failed `weir salvage` and `weir accept`, though the second had everything.

**Cause.** The best copy was chosen without being read.

**Fix.** If there are several, each is read back in order of worth until one is sound.

**Tests.** `copies remains::salvage_turns_to_the_second_if_the_home_cannot_read_its_copy`.

**Cost.** Spilled remains are read twice.
