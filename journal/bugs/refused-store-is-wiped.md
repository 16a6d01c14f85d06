# `weir up` replaced a secret, and wiped the store that it then refused

Also `up-overwrites-own-secret`.

**How it showed.** With `cluster.toml` missing, `weir up` wrote a new secret, found the stored data to be another cluster's, and deleted it as its own failed start. A user's own `secret` of 64 hex digits, and the `pipeline.toml` beside it, were replaced too.

**Cause.** Any well-formed secret marked a folder as half made by weir, and clearing a node did not ask whose its files were.

**Fix.** A file of its own, `.weir-unfinished`, marks a folder only while it is being made or emptied. Clearing checks the owner in the log's header.

**Test.** `commands`: `a_store_whose_settings_are_missing_is_left_as_it_is`, `up_replaces_no_secret_that_only_looks_like_its_own`.
