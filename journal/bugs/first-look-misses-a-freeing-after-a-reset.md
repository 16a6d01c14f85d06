# After a reset, an attempt's first look missed the freeing of its input

**Found by** running the earlier reproducers before release 0.12.0: `reset-under-a-worker-destroys-input-and-output`. No release has it.

**How it showed.** `weir reset` came while attempts ran. Each match was run again, removed its output, and then got `ENODATA` for its input. Both were gone, in four runs of four.

**Cause.** A first attempt looks at its match in the round trip of its start. The root group holds that start until the earlier success has freed its inputs, so the look is older than the freeing.
It is thrown away for any repeat, but a reset makes the root group forget that this is one.

**Fix.** An attempt looks only after its start is logged. Keeping the early look for steps that have never been reset was tried and failed, since a reset of one step does not always date a night.

**Cost.** Each attempt starts one round trip later, as in 0.11.0.

**Test.** `work matches::a_reset_under_running_attempts_leaves_each_match_its_output`. It races for the order, and was seen to fail without the fix.
