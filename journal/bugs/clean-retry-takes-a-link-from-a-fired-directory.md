# A clean retry took a link from a fired directory

**Found by** independent testing of 0.11.0: `clean-retry-takes-a-link-from-a-fired-directory`.

**How it showed.** A task linked a scan into a directory, closed the flag that fires it, and failed. The restore before its retry removed the link, and a reader listed the rest with status 0.

**Cause.** A directory misses a failed file whoever removes it, and any member that its writer's task removes through the mount. A restore removes links, pipes and empty folders by neither way.
Before the firing, the same removal let an `after` directory fire without the member, if that had not held it already.

**Fix.** A restore first tells the directory, as the task's own `rm` would. One that has fired gives `EIO` until the member is back. One that has not is held until the task has succeeded. `weir salvage --restore` goes the same way.
What a reader has added to its input is not missed.

Leaving such a link in place was turned down, since the retry's `ln -s` or `mkdir` would then fail.

**Test.** `firing members::a_directory_misses_the_link_or_folder_that_a_clean_retry_removes`.
