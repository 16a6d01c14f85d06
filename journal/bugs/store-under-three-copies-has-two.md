# A store under `copies = 3` had two

**Found by** independent testing of real programs: `store-under-three-copies-has-two`.

**How it showed.** Under a rule for `cubes/*.zarr`, status was healthy, and two crashes lost 10 of 40 chunks.

**Cause.** Only a file's own rule gave its copies, though `save_to` and readers go by the nearest folder that a rule matches.

**Fix.** A file with no rule has that folder's copies. Shards follow this from level 12, and then raise the files that they already have.

**Cost.** Such stores take half as much room again.

**Test.** `copies confirmed::a_stores_files_have_its_three_copies`.
