# A mark does not pass through names that one task makes for another

**How it shows.** One task lists a short directory, and makes a folder of symbolic links to its members. A task that is not the directory's listed reader makes an image from that folder. The image has no mark, and is saved with no note.

**Cause.** Only files carry marks. The members are whole, and neither the links nor their folder say that there should have been more.

**Open.** A folder would have to take the mark of each task that adds a name to it, and give it to each that lists it. A folder that many scans share would then mark them all, so this needs a declaration.
List the short directory in the task that makes the image, or hand over a file of names, which is marked.

**Test.** `faults short::a_mark_passes_through_links_that_another_task_has_staged`, which is expected to fail.
