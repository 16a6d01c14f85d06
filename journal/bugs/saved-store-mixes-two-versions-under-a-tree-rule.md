# Under `out/*.zarr/**`, a store was saved mixed with last night's

**How it showed.** A task removed a zarr store and wrote one with fewer chunks. Its copy kept last night's others. A tester of real programs found it.

**Cause.** A folder was one product only if a rule matched its own name, which `x/**` does not.

**Fix.** So is each folder that is matched by a wildcard before a rule's last `/**`, as it would be under `out/**`. One that is spelt out, as in `images/**`, is not: that is where each night's results join the last's.

**Test.** `saving folders::a_folder_is_one_product_under_a_rule_for_all_that_is_in_each`.

**Cost.** The shards' edition 4.
