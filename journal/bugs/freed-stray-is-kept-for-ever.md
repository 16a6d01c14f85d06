# A freed file's copies stayed for ever after an accepted loss

**Found by** the simulator, in a night in which three of four disks were wiped, once other messages had changed what its seed does.

**How it showed.** A file had been renamed into another shard. Both shards were re-formed, and its `keep` rule then freed it. Its holders never dropped their copies.

**Cause.** After a re-forming, a holder asks every shard before it drops a copy, and waits while any has a forward for it. A forward stays for as long as its file's name does, freed or not. This is from reading the night's log and the code.

**Fix.** An audit says which of its discards are freed names, and a forward that leads to one no longer counts (core `client/copies.rs`).

**Test.** `a_stray_goes_if_the_only_forward_leads_to_its_freed_name` in the core.
