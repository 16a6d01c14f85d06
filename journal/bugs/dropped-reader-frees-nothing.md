# New rules that drop a reader free nothing

**Found by** independent testing of the core: `dropped-reader-frees-nothing`.

**How it shows.** A file is kept `"until-read"` by `a` and `b`, and a task of `a` has read it. `weir apply` then takes `b` out of its `readers`, as an operator would whose cluster is filling up because `b` cannot run. The file is still there 15 s later. It is freed if the rules change before the read.

**Cause.** `"until-read"` is judged only in `Shard::put`. New rules build the index again, but put no entry, so the file stays until something else changes its entry.

**Open.** No fix has been built. To judge the files again as new rules are applied changes what that entry of the log does, so it needs a new level.

**Test.** `open steps::an_input_is_freed_once_new_rules_drop_the_reader_that_it_waited_for`, which is marked.
