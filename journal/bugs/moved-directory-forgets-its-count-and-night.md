# A moved directory forgot its count and its night

A directory that was moved aside and back fired at its rule's count, and not at the higher one from `weir expect`. One that a script moved under `"exit"` fired half full, on last night's success.

**Found** by independent testing of the pipeline file's rules (`folder-moved-and-back-forgets-its-count.sh`, `rotated-folder-fires-on-last-nights-success.sh`).

**Cause.** The count was dropped whenever the rule changed. Only a move by the writer step dated a folder.

**Fix.** The count stays through a place with no rule, and under any rule with a lower one. Whoever moves a folder under `"exit"` dates it by its latest file.

**Test.** `firing new_rules::a_directory_that_is_moved_aside_and_back_keeps_its_higher_count` and `nights::a_folder_that_a_script_moves_into_place_belongs_to_the_night_of_its_files`.
