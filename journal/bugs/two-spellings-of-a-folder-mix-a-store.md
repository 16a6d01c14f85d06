# Two spellings of one `save_to` mixed a store's versions

**Found by** independent testing of the operator's tools: `trailing-slash-takes-files-out-of-a-saved-store`.

**How it showed.** With `results` in a store's rule and `results/` in an inner one, the new file overwrote the old one, and was then set aside with the old store.

**Cause.** Debts are ordered by the text of their folder, so there were two savers.

**Fix.** `weir up` and `weir apply` give all rules that lead to one folder the first spelling. Rules that are already stored need a `weir apply`.
Until then, and where two names come to lead to one folder later, the wait compares those files with the store's copy too, and gives 1 if it is mixed.

**Cost.** Two look-ups of a path for each store and each inner rule with another `save_to`.

**Tests.** `saving keeping::two_names_of_one_folder_save_a_store_in_order` and `saving nights::no_copy_is_confirmed_that_an_earlier_releases_rules_have_mixed`.
