# A failed file's synced bytes were all in one rack

**How it showed.** Three servers restarted while 60 files grew, and their writer's node was then lost. The cluster became healthy. The loss of one rack then took synced bytes from 15 to 30 of the files.

**Cause.** The catalog knew of holders in two racks, but not how much each had. The one with the most was content with any holder that had as much, and passed its bytes to its neighbour.

**Fix.** While a node in another rack is up, only such a one counts as a match (data-io `spread.rs`), and remains are passed there first. A match within the rack is looked at again when another rack is back.

**Test.** `faults racks::the_fullest_remains_of_a_failed_file_outlast_the_loss_of_their_rack`.
