# A CAPIO-CL `permanent` store's copy mixes two nights

**Found by** independent testing of CAPIO-CL: `capio-permanent-store-mixes-two-nights`.

**How it shows.** A workflow has `"permanent": ["cube.zarr"]`. The first night writes chunks 0 and 1. After `weir reset`, the second removes the store and writes only chunk 0, as zarr does when a chunk is all fill.
`weir wait --saved cube.zarr` gives 0, and the copy has the second night's chunk 0 beside the first night's chunk 1. The same rule in TOML, without `separate`, gives a true copy.

**Cause.** `file_rule` in `capio/translate.rs` sets `separate` for everything that is permanent, so no folder is a store and nothing is set aside. CAPIO-CL has no key that could say otherwise.

**Open.** No fix was tried. A `permanent` folder may be a store or may collect each night's results, and CAPIO-CL does not say which. Without `separate`, the second kind would have its earlier results set aside.

**Test.** `open capio::the_copy_of_a_permanent_store_has_no_chunk_of_an_earlier_night`.
