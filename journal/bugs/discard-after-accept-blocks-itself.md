# A discard after `weir accept` waited for itself

**Found by** independent testing of the operator's tools: `discard-after-accept-blocks-itself`.

**How it showed.** It was silent for two minutes, gave 1, and never saved an accepted store's link.

**Cause.** Its check asked for the link to be saved, and that request waited behind the discard's own hold on changes.

**Fix.** The errands that a wait makes, and then waits for, pass the hold.

**Tests.** `saving proofs::a_discard_saves_the_links_of_an_accepted_store`.
