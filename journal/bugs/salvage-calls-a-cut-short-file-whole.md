# `weir salvage` called an accepted file whole

**How it showed.** After `weir accept`, a salvage counted the file as committed and none as incomplete. A tester of the operator's commands found it.

**Cause.** Any committed generation was taken for whole.

**Fix.** One that is cut short is reported as incomplete.

**Test.** `commands folders::a_salvage_counts_an_accepted_file_as_incomplete`.
