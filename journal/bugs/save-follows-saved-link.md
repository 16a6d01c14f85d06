# The saver followed links out of its folder

Reproducers: `save-follows-saved-link`, `link-named-as-draft-empties-folder`.

**How it showed.** A folder that replaced a saved link emptied what that led to. A link named as a draft folder had another folder's files deleted.

**Cause.** It worked on whole paths, and kept drafts under names that users could take.

**Fix.** It opens one name at a time and follows no link. Names that are its own are saved aside.

**Cost.** A link that the user put inside the target is an error.

**Tests.** `saving targets::a_folder_that_replaces_a_saved_link_leaves_what_that_led_to`, `saving targets::links_with_the_names_of_the_savers_own_folders_are_not_followed`, `saving targets::a_link_that_weir_did_not_save_is_reported_and_not_followed`.
