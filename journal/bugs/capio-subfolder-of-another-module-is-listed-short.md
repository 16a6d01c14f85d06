# A CAPIO-CL subfolder that another module fills is listed short

**Found by** independent testing of CAPIO-CL: `capio-subfolder-of-another-module-is-listed-short`.

**How it shows.** Module `a` writes `out/*.dat`, module `b` writes `out/sub/*.dat`, and a third reads `out/`. After `weir finish a`, the reader's `find out -type f` ends with status 0 and without `out/sub/x.dat`,
which a running task of `b` then writes. A look for that file by name waits for it. If `b` writes `out/sub/*.log`, the listing waits too.

**Cause.** CAPIO-CL's stars match slashes, so both modules write `out/sub/**.dat`, and its rule has no `writer`. `out` is an `"exit"` directory of `a` alone. In `inflows.rs` of `weir-rules`, a directory above
speaks for a rule unless both have writers that differ, so the firing of `out` ends the wait for a rule with none.

**Fix.** The workflow is refused. A rule cannot name two writers, and one with none is also how TOML leaves its files to the directory above, whose firing must end that wait.

**Test.** In `weir-rules`, `capio outputs_of_two_modules_may_not_be_complete_when_one_has_ended`.
