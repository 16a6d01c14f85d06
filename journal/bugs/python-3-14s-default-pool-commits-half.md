# Python 3.14 committed half a file in two more ways

**How it showed.** A tester of real programs ran Python 3.14. An exception in a worker of its default pool committed half. So did a `gzip` file left open in a task that was started with `&` (`python-3-14-in-the-background-commits-half-a-gzip`).

**Cause.** Its [fork server](forkserver-pools-exception-commits-half.md) has a new start to its command line. And its shutdown is in a function of another name, to which the optimiser had added a suffix.

**Fix.** The fork server is known by a part of its command, the new functions are listed, and suffixes are passed over.

**Test.** `commits unwinding::so_it_is_with_the_fork_servers_command_line_of_python_3_14`, and process `a_function_is_known_under_an_optimisers_suffix`. The suite has no Python 3.14, so both cases were also run by hand.
