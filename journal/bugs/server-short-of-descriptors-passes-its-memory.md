# A server that was short of descriptors passed its memory limit

Open.

**How it shows.** In the outside check with seed 485526 on f390da20, one server with `--memory 64MiB` had 178 MiB resident, where 160 are promised. Its peak rose from 121 MiB in about 7 s, for the last six of which it could open no descriptor.
That was a minute after another node had died with 10,000 open files. The cluster had an overflow. The other 13 nodes stayed within the limit.

**Cause.** Not found. Its log shows that it could accept no connection and could not update its spill's index.

**Tests.** Only the outside check's rule `memory`, once. No marked test.
