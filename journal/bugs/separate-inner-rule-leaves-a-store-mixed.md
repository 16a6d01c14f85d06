# A later `separate` rule leaves a store's copy mixed

**Found by** independent testing of the operator's tools: `separate-inner-rule-leaves-a-store-mixed`.

**How it showed.** Plain use. The rules are `out/*.zarr` with `save_to = "results"`, and after it, for everything else, `out/**` with `save_to = "results"` and `separate = true`. `weir check` gives no warning.
1. A task writes `out/a.zarr/{zarr.json,0.0,0.1}`, and it is saved.
2. Another rewrites `zarr.json` and removes `0.1`, as zarr does for a chunk that has become empty.
3. `weir wait --saved out/a.zarr` gives 0. The copy has the new `zarr.json` and the old `0.1`.

The same happens if the second rule is `out/*.zarr/**` with `separate = true`. The folder is still treated as a store when it is made again: its old copy is then set aside.

**Promise.** I3. `docs/saving.md`: "Whatever a saving rule matches is saved as one thing. If that is a folder, it is a store, and its copy mirrors it", and the stores' rules "come on top" of a file's.

**Cause.** `begin_removal` (`crates/weir-fs/src/removals.rs:109`) goes by `Pipeline::store_of` (`crates/weir-rules/src/saving.rs:24`), which finds no store for a path whose own rule is `separate`, though a folder above it is one. A fix: let the store above win, or refuse such rules.

**What failed.** [A fix](later-rule-breaks-a-saved-store.md) let the store win. It was undone, since it set aside the copies of results that had been declared separate.

**Fix.** Such rules can mean either, so `weir check`, `weir up` and `weir apply` refuse a later `separate` rule whose `**` takes the files of an earlier rule's stores. One that names its own folder or depth says what it means, and is accepted.

**Cost.** Such a pipeline file needs one more line. Stored rules still work as they did, and are reported until they are applied again.
Under those, the wait gives 1 if the copy of a store that the mount has lacks such a file, or has one too many. Nothing is set aside, since the rule may mean what it says.

**Test.** `weir-rules saving::a_later_separate_rule_may_not_take_a_stores_files` and `saving nights::no_copy_is_confirmed_that_an_earlier_releases_rules_have_mixed`.
