# A link that was made again was withdrawn from the archive

**How it showed.** While the target was away, a task made a link and removed it. Another made the same link, and a third deleted that. The archive ended without it. So it went for an empty folder. Found by a review of the saver.

**Cause.** Withdrawals run last, and one of a link knew it only by its target.

**Fix.** A link or empty folder that is logged after a withdrawal of its like cancels that. Behind a backlog the saver asks for such withdrawals, as it does for those of files.

**Tests.** `saving successors::a_link_or_empty_folder_that_is_made_again_after_its_withdrawal_is_saved` and `a_withdrawal_behind_a_backlog_leaves_a_later_files_copy`.
