# A new version of a folder joined the old

Reproducers: `large-saved-folder-mixes-two-versions`, `retry-mixes-saved-folder`.

**How it showed.** Only 64 names were tried, and a retry did not count as its folder's maker.

**Cause.** The writer's mount guessed from samples, and from its own attempt's `mkdir`.

**Fix.** [One saver](../one-saver.md) compares every name with its listing, and knows the maker by its task's key.

**Tests.** `saving folders::every_name_of_a_large_folder_is_tried`, `saving folders::a_retry_goes_on_with_its_first_attempts_folder`.
