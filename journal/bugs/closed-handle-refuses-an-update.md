# A handle that had been closed got its task's write refused

Of four tasks that took turns at `astropy.io.fits.open(mode="update")` under `flock`, one or two got `ESTALE` in about half of the runs with the library.

**Cause.** The server still had a record of a closed handle, with pages that were out of date. No lock could renew them, since the kernel had forgotten the node id.

**Fix.** A task's handles are only those that are open.

**Test.** `handles mappings::a_mapping_that_was_closed_is_not_held_against_its_task`.
