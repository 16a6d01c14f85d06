# A copy missed a later mode or time

**How it showed.** A file that was made private stayed readable, and a touched temporary name stayed in the archive.

**Cause.** A change of attributes owed nothing, and a withdrawal knew its copy by its time.

**Fix.** Such a change owes the file again. A withdrawal goes by the checksum, and sets aside any other file.

**Cost.** The file is copied again.

**Tests.** `saving names::a_later_mode_and_time_reach_the_copy`.
