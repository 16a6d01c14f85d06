# An emptied directory stayed fired for the next night

The operator emptied a directory and ran `weir reset`. It took tonight's files, since they had last night's names, and its reader listed those so far with status 0.

**Found** by independent testing of the pipeline file's rules (`emptied-directory-stays-fired-next-night.sh`).

**Cause.** Nothing undid a firing, and a removed member may come back.

**Fix.** The first writer of a later night takes the firing back, unless the directory fired short or its count is still met. So does a waiter that finds it emptied. With no reset, the first name that comes back into an emptied directory makes all the others missing, so listings give `EIO` until it is full again.

**Cost.** One more log entry for the first writers of each night, in a ruled directory that an earlier night has made.

**Test.** `firing nights::an_emptied_directory_is_listed_only_once_it_has_been_filled_again`.
