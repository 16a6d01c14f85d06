# `weir wait --saved` passed a link to unsaved results

**How it showed.** `weir wait --saved out/latest` gave 0 once the link was saved, with under 100 of its folder's 4,000 files in the archive. A tester of the operator's commands found it.

**Cause.** The wait for the commit followed the link, and the wait for the copies did not.

**Fix.** After the link, it waits for what that leads to in the mount.

**Test.** `saving waits::a_wait_for_a_link_lasts_until_what_it_leads_to_is_saved`.

**Cost.** It now gives an error for a link to files that no rule saves.
