# A clean retry let a listing end without its failed member

A reader got one file of two with status 0, and the retry then got `EPERM` for the other.

**Cause.** The failed member was all that held the listing, and the restore removed it. It looked for that only under `after`, and before it had restored the flag. It missed a step that `weir finish` had ended, and a flag whose older version was about to come back.

**Fix.** Rewritten files go back first, and new ones are judged after that. A new input stays failed while its step counts as succeeded.

**Tests.** `retries going_back::clean::a_restore_ends_no_listing_of_a_step_that_has_been_finished`, `a_flag_that_is_restored_does_not_fire_a_directory_without_its_failed_member`.

**Cost.** Such a retry must empty or replace those files, as in any other step.
