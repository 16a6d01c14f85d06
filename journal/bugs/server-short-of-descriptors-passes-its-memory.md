# A server that was short of descriptors passed its memory limit

**How it showed.** In the outside check with seed 485526 on f390da20, one server with `--memory 64MiB` had 178 MiB resident, where 160 are promised. Its peak rose from 121 MiB in about 7 s, for the last six of which it could open no descriptor.

**Cause.** The server opened `/proc/self/statm` for each measurement, and took a failure for nothing resident. It then gave the arena back all that it had withheld for the heap, which is up to 54 MiB here, and touched those pages.
It also let any number of writes wait on the heap. This was found by reading, and fits the rise of 57 MiB. The run was not repeated.

**Fix.** The file stays open from the start. Sockets' queues, which cannot be listed without a descriptor, keep their last figure.

**Test.** The store's `memory_is_measured_with_no_descriptor_to_spare`.
