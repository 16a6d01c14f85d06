# An older output freed what a folder's rename had not dated

**Found by** independent testing of the core.

**How it showed.** A folder was renamed under an `any_version` rule while another node added files to it. Last night's image freed hundreds of those at once. It also freed a version that `weir salvage --restore` brought back after such a rename.

**Cause.** The rename dated only the current versions that one walk found, and any output passed for later than a file with no date.

**Fix.** The rename dates every version. A file whose name has no date goes by the date of its commit.

**Tests.** `keeping any_version::an_older_output_frees_no_version_that_is_restored_…`, and core's `a_file_that_its_folders_rename_has_missed_…`, since the race cannot be forced through a mount. The first failed without the fix, as did the race's reproducer.

**Cost.** A file that such a rename has missed, or that began before level 12, is not freed by an output that committed while it grew.
