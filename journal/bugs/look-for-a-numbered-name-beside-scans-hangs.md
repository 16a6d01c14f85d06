# A look at a numbered name beside the scans waits

**Open.** Under `raw/*/*.vis`, with `tasks` on the writer step, a listed reader's `test -e raw/ack1` or `cp x raw/ack1` waits until that step ends. If the writer is waiting for that name, both hang. A review of the fix found it.

**Cause.** Such a name may be [a scan that has not begun](glob-of-a-scan-that-has-not-begun-is-empty.md), and the call is the same. The wait stays, since without it `pathlib` finds no inputs and succeeds.

**To avoid it,** put a dot in the name, or keep it in another folder.

**Test.** `a_look_at_a_numbered_name_beside_the_scans_does_not_wait`, which is expected to fail.
