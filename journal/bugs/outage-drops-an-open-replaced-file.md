# An outage dropped a replaced file that a task had open

Also: `long-outage-fails-a-waiting-reader`, `short-pause-leaves-an-open-file-one-copy`.

**How it showed.** The network was down for 25 s, and no node was retired. A task that had a replaced file open then got `EIO` for good. After 60 s, so did one that was reading a healthy file. A checker of the promises found both.

**Cause.** A holder kept a deleted file for one timeout after its reader's link broke. And a read gave up after six timeouts, even if the catalog had not answered.

**Fix.** The holder's timeout begins when the reader's node can be reached again, or is retired. A read's begins again whenever the catalog gives no answer.

A holder that was paused could also drop the file before it heard of the reader, which went on counting it. Such a file now counts as exposed, and the reader's node takes a copy.

**Tests.** `plane keeping::a_holder_that_drops_a_file_before_it_hears_of_a_reader_is_not_counted_on`, `plane keeping::a_deleted_file_that_is_open_outlasts_an_outage_that_retires_nobody`, and the simulator's `a_read_waits_out_an_outage_of_the_whole_network`.

**Cost.** A holder dials a member that it cannot reach once a second, and keeps that member's deleted files for as long as the cut lasts.
