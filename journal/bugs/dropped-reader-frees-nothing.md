# New rules that drop a reader free nothing

**Found by** independent testing of the core: `dropped-reader-frees-nothing`.

**How it shows.** A file is kept `"until-read"` by `a` and `b`, and a task of `a` has read it. `weir apply` then takes `b` out of its `readers`, as an operator would whose cluster is filling up because `b` cannot run. The file is still there 15 s later. It is freed if the rules change before the read.

**Cause.** `"until-read"` is judged only in `Shard::put`. New rules build the index again, but put no entry, so the file stays until something else changes its entry.

**Open.**
