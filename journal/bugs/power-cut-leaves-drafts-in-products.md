# Power cuts left empty `.weir-*` folders in saved products

**How it showed.** After a power cut, a saved MeasurementSet had folders such as `.weir-c1d04330` in it.

**Cause.** Each file was drafted in a folder beside its place, and a cut could come before that was removed.

**Fix.** Drafts are made in `.weir-saving-*` at the top of the target, which the cluster's next round clears. Folders that 0.4.0 left stay, since a user's may have such a name.

**Tests.** `saving targets::a_file_is_drafted_outside_its_product`.
