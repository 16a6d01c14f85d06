# A mark did not pass through names that one task made for another

**How it showed.** One task listed a short directory, and made a folder of symbolic links to its members. A task that was not the directory's listed reader made an image from that folder. The image had no mark, and was saved with no note.

**Cause.** Only files carry marks. The members are whole, and neither the links nor their folder say that there should have been more.

**Fix.** Opening any file of a directory that has fired short marks the task, unless it is of the directory's writer step.
A mark on the folder of links was the other option, but a folder that many scans share would then mark them all.

**Test.** `faults short::a_mark_passes_through_links_that_another_task_has_staged`.

**Cost.** A task that needs only one member is marked too, if it opens that after the firing.
