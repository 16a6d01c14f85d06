# A URL in `save_to` was taken for a local folder

**How it showed.** With `save_to = "s3://archive/night1"`, the copies went to a folder named `s3:` where `weir up` had run. `weir wait --saved` and `weir down --discard` gave 0.

**Cause.** Any text was a path, and was made absolute before it was stored.

**Fix.** `weir check` refuses a URL. A stored one reads `/work/s3:/archive/night1`, so a name that looks like a scheme counts at any depth. Such a cluster starts and serves its files, but copies nothing there.
`weir wait --saved` and `weir down --discard` give 1 until `weir apply` names a directory.

**Tests.** `weir-rules saving`, and `saving upgrade::nothing_counts_as_saved_to_a_url_that_an_earlier_release_has_stored`.
