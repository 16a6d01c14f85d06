# A shard that had forgotten a rename had the file's bytes deleted

**How it showed.** In the simulator, after an accepted loss in one shard. A file that had been renamed into another shard, which had lost nothing, lost both copies.

**Cause.** Holders ask the shard that made a file, which keeps a forward to where it went. With the forward lost, that shard did not know the file, or [still listed it](lost-rename-leaves-two-names.md) and released it when the old name was deleted.

**Fix.** A re-formed shard marks the copies that it is asked about as possible *strays*. A holder drops one only after every shard has disowned it. A first try did not count a shard that answered with a forward, and went round for ever: fresh simulated nights found that. A second let a sweep end the search while the file moved to a shard that had been asked, so a shard that a forward names is now asked again.

**Tests.** The simulator's `a_file_keeps_its_bytes_though_the_shard_that_it_left_has_forgotten_it`, and `weir-core`'s `the_search_for_a_stray_ends_though_a_forward_leads_back` and `a_stray_that_moves_behind_the_search_is_kept_through_a_second_audit`.

**Cost.** Such copies are freed after a round of audits, and not at once.
