# `wait --saved` took last week's copy for tonight's

**How it showed.** It gave 0 at once, and the script went on to delete the running night.

**Cause.** A name that the mount lacked and the archive had counted as deleted and saved.

**Fix.** Such a copy counts only if the name's folder has lost a name, and no writer may bring another.

**Cost.** A wait for a file that was saved and deleted lasts while its writer step runs.

**Tests.** `saving waits::an_earlier_nights_copy_does_not_end_the_wait_for_tonights`, `saving waits::a_copy_from_another_cluster_does_not_end_the_wait`.
