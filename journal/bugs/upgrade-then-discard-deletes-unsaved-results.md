# A discard straight after an upgrade deleted unsaved results

0.4.0 was stopped while its `save_to` folder was out of order. The next release's first command was `weir down --discard`, which deleted the results and gave 0. A tester of the operator's commands found it.

**Cause.** With no server running, `weir down` goes by the file `may-lack-results` in the cluster's folder. 0.4.0 never made one, and its absence was taken for proof.

**Fix.** The absence counts only once `weir down` has accounted for the folder's results, which leaves `results-checked`. Until then, a discard is refused once if the rules save anything and a node may have files.

**Cost.** The first discard of a stopped cluster from an earlier release is refused even if all was saved. `weir up` first, or a second discard, gets past it.

**Test.** `saving discarding::a_discard_is_refused_once_in_a_folder_that_the_last_release_left`.
