# A hard link that was moved hid a change

**How it showed.** A tester with the promise check linked a file, and moved the link, alone or with its folder, under an `"exit"` rule. An append to the first name then gave 0, and the link kept the old bytes.

**Cause.** A file that has yet to meet its new name's rule grows again as a new generation, which had no twins.

**Fix.** It takes over those of the generation that it was copied from.

**Test.** `handles names::a_link_that_is_moved_under_an_exit_rule…`.

**Cost.** The other names still list the old generation, which a retry may bring back. That made their `st_nlink` [too high](moved-links-count-their-old-selves.md) for a time.
