# Workers give 0 though the rows that their attempts printed are lost

**Found by** independent testing of freeing: `printing-workers-lost-rows-end-in-success`.

**How it shows.** Attempts only printed, into `weir work … | cat > FILE`. Their node was lost, and the file with it. Status counted them as failed, but no match ran again, and another worker gave 0. The inputs stayed.

**Cause**, from reading the code. Such a success is provisional, and has no sealed outputs. A node's loss takes it back in the step's count, and the queue keeps its match as done.

**Open.** No fix has been tried. `lose_workers` should take such a match back, as a failed `Settle` does.

**Test.** `open steps::a_match_whose_printed_row_is_lost_with_its_node_is_run_again`, which is marked.
