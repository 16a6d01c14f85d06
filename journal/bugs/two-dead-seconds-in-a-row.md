# A lost rack delayed a scan by over three seconds

**How it showed.** The simulator's target failed for 8 seeds of 24, none of which it had used until other changes shifted them.

**Cause.** A file whose second had gone silent could try a neighbour in the same rack next, at 0.8 s each.

**Fix.** A rescue first looks at least a sixth of the list away. The longest of 48 seeds is 2.9 s, and the median 2.2 s where it was 2.9 s.

**Tests.** `a_scan_meets_no_cold_link_and_a_lost_rack_delays_it_by_three_seconds_at_most`, unchanged.
