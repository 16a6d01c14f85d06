# A power cut just after the founding leaves a shard waiting

**How it showed.** In the simulator's fresh night 41001237, every node lost power under a second after the last had joined. One shard then waited for `weir up --accept-loss`, though no disk was wiped. 0.7.0 does the same. It has not been seen on real servers.

**Cause.** By its log, most of that shard's voters had synced none of it, which cannot be told from [disks that were emptied](storm-leaves-the-root-waiting.md).

In that night, no node that reported had any log of the waiting shard. Another shard had been re-formed first and was in use, and one node had an audit pending at the unused one. A roll call counts that as a sign of use.

**Open.** No fix was tried. The wait gives no wrong answer, and `weir status` says what to do.

**Test.** `weir-sim nights::a_shard_recovers_by_itself_from_a_power_cut_just_after_its_founding`, which is expected to fail.
