# An optional part came after a reader was told that it was missing

**How it showed.** A reader skipped `sky.msk` once `sky` had committed, and another task then wrote it.

**Cause.** The name was guessed to be a part of a finished file.

**Fix.** The answer is logged on the main file before it is given. A part that was denied does not commit, unless a listed reader writes it, or the main file is written again.

**Test.** `a_part_that_was_denied_cannot_come_later`.

**Cost.** One log entry for each part that is denied.
