# A freed file that was renamed twice never reached the third `save_to` folder

**How it showed.** While its first folder was away, a freed file was renamed to a name saved in a second, and on to one saved in a third. `weir wait --saved` gave 0, and the third had no copy.

**Cause.** The third folder's round looked in the second, found nothing yet, and gave up. It knew nothing of the other's errands.

**Fix.** Every round hears of the copies on their way to other folders, and waits for the one that it needs.

**Test.** `saving names::a_freed_files_copy_is_carried_through_a_second_folder_to_a_third`.
