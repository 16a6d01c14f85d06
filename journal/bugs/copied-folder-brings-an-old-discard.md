# A copy of the folder brought an old discard, and wiped a later night

**How it showed.** Three hosts were started by hand, and a stopped cluster was discarded on each. After the next night the first host's folder was copied to the others. They deleted their disks at the next start, with status 0. A tester of the operator's commands found it.

**Cause.** The word for an absent node, `discarded-N`, stayed for ever, and named no date.

**Fix.** A `weir down` that saves the files removes the word for every member, from each host's folder. The word also has its date, and a node notes when it joins. One that has joined since refuses to start, and says how to keep its files or delete them: two clocks may differ, so weir does neither by itself.

**Test.** `hosts ssh::a_copy_of_the_folder_brings_no_old_discard`.
