# A slow follower failed at a later rotation

**How it showed.** A follower's `close` got `EIO` for a file that had committed whole.

**Cause.** It only asked whether the file had been moved and replaced, and not when.

**Fix.** A follower notes that its file has committed under the name that it opened.

**Test.** `a_rotation_after_the_commit_fails_no_follower`.
