# An upgrade mixed a folder that was yet to be saved with its last version

**How it showed.** 0.4.0 was stopped during an outage of the target. Its successor saved the new chunks among the old, and left a renamed file's first name.

**Cause.** The one saver dropped the replacements and withdrawals that were waiting in a log of edition 1.

**Fix.** It runs them, in the order that 0.4.0 would have. Turning them into new folders' errands was no way: a version may be half saved, and only the old errand says which half.

**Tests.** `saving upgrade::what_the_last_release_had_yet_to_save_is_saved_as_it_would_have_been`.
