# A reader of a zarr store got zeros for chunks that were still to come

Under a rule for `cubes/*.zarr`, a listed reader's `open` of a chunk that had not come gave `ENOENT`. zarr read its fill value, and the result was saved with status 0.

**Found** by independent testing with real programs (`reader-of-a-store-gets-zeros.sh`).

**Cause.** Listings and saving went by the folder's rule. A look at a name in it went by that name's own rule, and it had none. A chunk that was closed also committed as soon as the reader wanted it, though its task might write it again.

**Fix.** A name with no rule is a part of the nearest folder above it that a file rule matches, if that rule's writer made the folder. A listed reader waits for a missing part until it comes, a directory rule fires or the step ends, as its listing does. It does not make a growing part commit early.

Giving such names the folder's whole rule was turned down. Its `bytes` or `keep` would then fail or free each chunk.

**Cost.** A look for a chunk that is never written lasts until the writer step ends, unless the store has a directory rule. At first so did one for a format's optional part, such as `.zattrs`. An independent test of the fix found that (`reader-hangs-in-a-committed-store.sh`), and those now end with their main file's commit, as under their own rule.

**Test.** `firing stores`.
