# A store's subfolder was listed short

Under a rule for `cubes/*.zarr`, a listed reader's listing of `7.zarr/beams` ended at once. zarr summed one array of two, with status 0.

**Found** by independent testing with real programs (`stores-subfolder-is-listed-short.sh`).

**Cause.** A listing went by the file rule of that very folder. Only looks knew of the store around it.

**Fix.** A folder in a store is listed as the store's top is, unless the reader's own step made it.

**Cost.** Such a listing lasts until the writer step ends, unless the store has a directory rule.

**Test.** `firing stores::a_stores_subfolder_is_listed_only_when_nothing_more_can_come`.
