# A folder that is moved into place fires on last night's success

**Found by** independent testing of the pipeline file's rules: `rotated-folder-fires-on-last-nights-success`.

**How it shows.** A folder from an earlier night that a script moves into an `"exit"` rule fires on that night's success, though it is half filled.

**Cause**, from reading the code. `stamp_arrivals` dates a folder only if the writer step moves it. Any arrival should set `made_at`.

**Open.** No fix has been tried.

**Test.** `open firing::a_folder_that_is_moved_into_place_waits_for_tonights_success`, which is marked as known to fail.
