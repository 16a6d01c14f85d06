# A later, general rule broke a saved store

**Found by** independent testing of the operator's tools: `general-rule-leaves-a-file-out-of-its-store`, `separate-inner-rule-leaves-a-store-mixed`.

**How it showed.** A rule for `**/table.dat` with no `save_to` left that file out of a store's copy. A `separate` rule for `out/**` kept removed chunks in one. The wait and the discard gave 0.

**Cause.** A file's own rule won over its store's, wherever it stood.

**Fix.** Only a rule that stands before the store's declares an exception. After it, a rule with no `save_to` makes the wait and the discard give an error. To save that file instead would have changed how old logs replay.

**Cost.** A rule that is meant to leave a store's files out must be moved before the store's.

**What failed.** Letting a store win over a later `separate` rule took earlier nights' images out of the archive under `out/*` followed by `out/images/*.fits`, which has the very same form (`upgrade-sets-aside-separate-results`). That was undone. A file whose own rule says `separate` is separate, as `weir check` shows.

**Tests.** `saving proofs::a_later_rule_takes_no_file_out_of_a_store`.
