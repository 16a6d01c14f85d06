# A stalled `ln` kept its folder locked

**How it showed.** `rm` in that folder hung on that node, and outlived SIGKILL.

**Cause.** A link is a copy, which waited for room under the kernel's lock on the folder.

**Fix.** A link's copy that finds no room for 10 s gets `ENOSPC`. So does a rename's, which has the next step's share if its source is on this node.
So has a link to the task's own file: without that, `ln tmp name; rm tmp` failed behind any slow reader.
Copying after the reply was not done: every later call of the task would have to wait for it.

**Test.** `a_link_that_finds_no_room_lets_go_of_its_folder`, `a_file_that_is_put_in_place_by_a_link_waits_for_no_slow_reader`.

**Cost.** On a cluster that stays full for 10 s, any other `ln` fails where it waited. Calls in its folder on that node wait as long.
