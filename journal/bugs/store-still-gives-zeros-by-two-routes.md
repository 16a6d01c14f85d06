# A store's chunks to come can pass for missing

**Found by** independent testing of the fixes for 0.11.0: `store-still-gives-zeros-by-two-routes`.

0.10.0 has it too. It is `reader-of-a-store-gets-zeros` where a1655da5 does not reach. The manual's new sentence states both limits, but not that the answer is then wrong.

**How it showed.** Three nodes, no fault. `*/*.zarr` is written by `w` and read by `r`. A task of `w` writes `x.zarr/head`, and 10 s later `x.zarr/0`. In between, `test -e x.zarr/0` in `r` fails at once, for which zarr gives zeros, if either:

1. a later rule `{ path = "saved/**", save_to = "copy", separate = true }`, with no writer and no readers, matches the chunk too; or
2. a setup task made the empty `x.zarr` beforehand.

**The promise.** docs/file-calls.md: "A listed reader is told that an input is missing … only when no input can still come there."

**The cause.** 1: `input_around` (`weir-rules/src/inflows.rs`) stops at the first rule, also one that says nothing of readers. 2: `is_part_of_input` (`weir-fs/src/inputs/missing.rs`) goes by the folder's maker, and not by who has written in it.

**Fix.** A rule further in takes a name out of its store only if it speaks of the reading step, names another writer, or spells the name out.
A folder that a rule such as `*.zarr` singles out is an input whoever made it, but for the reader's own step. Looks and listings share that test, `is_input_folder`.

A rule that takes every name, such as `cubes/*`, also matches scratch folders and staged ones, where a wait would hang plain jobs. There the writer step must have made the folder, or added a name below it.

**Cost.** A look for a name that never comes, in a store that was staged beforehand, lasts until the writer step ends or the store's directory rule fires.

**What failed.** Chunks also pass for missing in a store that has only a directory rule. A listed reader's look for a member was made to wait for the firing, as its listing does.
That was undone, since it [hung plain readers](directory-rule-hangs-a-readers-own-looks.md), so this route is open too.

**Open.** Under a rule that takes every name, chunks pass for missing in a store that another step made, until the writer step first writes in it.
Until then nothing tells it from a staged folder that the writer will never touch, where a wait would hang a script that runs a writer and a reader for each scan.

**Test.** In `firing stores`: `a_reader_waits_for_the_chunks_of_a_store_whoever_made_it_and_whatever_else_matches_them` and `under_a_rule_for_any_name_a_folder_is_an_input_once_the_writer_has_worked_in_it`. `open firing` shows what is open.

**Since then.** The route by a rule that takes every name has ended, since [such folders must be declared](../declaring-folders.md). That of a directory rule without `store` is open.
