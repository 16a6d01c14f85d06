# The draft of `weir accept` becomes a match

**Found by** independent testing of tasks and workers, and of the operator's tools: `accept-makes-a-false-match`, `accept-hands-its-draft-to-workers`.

**How it showed.** The temporary name of `weir accept` matches a pattern such as `raw/*`, is given up, and fails the step.
A worker waited for `raw/*` while a failed file of 60 MB there was accepted.

**Cause**, from reading the code. The remains grow beside the failed file as `.weir-accept-…`, and the scout reports every name that matches. It should pass over a growing generation whose author is `Author::Remains`.

**Fix.** The scout passes over a draft.

**Test.** `keeping workers::a_draft_of_weir_accept_is_no_match`.
