# A Slurm job that has lost its first rack keeps its files

**Found by** independent testing of large sites.

**How it shows.** A job of 63 hosts lost its first 21, with every result saved. At its end the hosts kept their files, and the next night was refused.

**Cause.** Host number I began to look for the proof after I seconds, and all gave up after 20. Those 20 s also assumed Slurm's default `KillWait` of 30 s. And every host ran `squeue` at the same moment.

**Fix.** The hosts take their turns in the order of their numbers times the golden ratio, modulo 1. The first few then lie far apart, whether racks hold neighbours or take hosts in turn.
Reversing the numbers' bits would spread them as evenly, but its first turns are all multiples of a power of two, and so can share a rack.
`weir up` reads `KillWait` once, and the hosts use two thirds of it. Four hosts ask Slurm at once, and note its answer in the cluster's folder. The others wait 1 to 5 s for that note before they ask.

With stand-ins for Slurm's programs, the 42 hosts that were left ran `squeue` twice in all, and cleared up.

**Open.** Where the hosts share no folder, each still asks once, spread over 4 s.

**Tests.** `hosts slurm::a_job_keeps_its_results_where_slurm_gives_it_only_seconds_to_end`, and a unit test of the order. No test counts the questions.
