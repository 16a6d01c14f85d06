# A link with `..` is followed by its text

**Found by** independent testing of suspected faults: `link-with-dots-fires-half-a-scan`.

**How it shows.** A link whose target has `..` after another link is followed wrongly, so `weir wait` gives 0, and `after` fires, for a file that does not exist.

**Cause**, from reading the code. `join` in `awaiting/links.rs` drops the name before a `..`, though that may be a link.

**Open.** No fix has been tried.

**Test.** `open firing::a_wait_follows_dots_after_a_link_as_the_kernel_does`, which is marked as known to fail.
