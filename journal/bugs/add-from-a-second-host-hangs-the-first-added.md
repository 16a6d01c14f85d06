# A second node with one number hung the first

**How it showed.** `weir add` was run on two hosts, each with its own copy of the folder, and gave both nodes one number. The second was refused. But the first one's tasks then hung, while `weir status` called it up. A tester of the operator's commands found it.

**Cause.** The number came from the folder alone. Links are known by number, so the refused node's took the place of the member's.

**Fix.** A caller gives its name, and a server turns it away if the roster has another for that number. `weir add` refuses a copy of the folder that lacks a running member.

**Test.** `hosts ssh::a_second_node_with_one_number_is_refused_and_does_not_hinder_the_first`.

**Cost.** A field in the greeting, under protocol 7.
