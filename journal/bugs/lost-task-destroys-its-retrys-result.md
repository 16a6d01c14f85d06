# A lost task overwrote its retry's results

A paused node came back, and its lost task deleted and rewrote what its retry had committed.

**Cause.** The mount carried the task's calls out under the node's next incarnation.

**Fix.** A task remembers its incarnation. `Call::admit` refuses it afterwards, and a change that is under way is dropped at the retirement, also between the halves of a `mkdir` or rename.

**Test.** `tasks endings::a_lost_task_changes_nothing_when_its_node_comes_back`.

**Cost.** A lost task gets `ENOTCONN` for reads by name too.
