# `weir accept` passes over a failed file

**Found by** independent testing of the operator's tools: `accept-passes-over-a-failed-file`.

**How it showed.** `cal/*` has `commit = "exit"`. `raw/a` fails and is accepted. A task runs `ln raw/a cal/a; false`.
`weir accept cal` prints "Accepted 0 failed files" and gives 0. `cal/a` is still "failed, cut short", gives `EIO`, and can be neither accepted nor restored. After `mv` in place of `ln` it gives 0 too, where a failed rewrite should be refused.

**Promise.** M15: it commits what survives of each failed file at or below its paths, or refuses.

**Cause.** `settled_failures` (`crates/weirfs/src/commands/accept.rs:119`) takes every failed file that is cut short for one of its own drafts. A fix: test the draft's name too, as `remove_drafts` does.

**Fix.** The command [takes only its own drafts for drafts](clean-retry-misses-a-failed-link.md).

**Test.** `commands accepting::a_failed_link_to_an_accepted_file_can_be_accepted`.
