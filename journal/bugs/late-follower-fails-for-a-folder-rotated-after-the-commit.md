# A late follower fails for a folder that was rotated after the commit

**How it showed.** A follower's file commits in place, and a later task moves its folder aside and writes another. If the reader's node learns of both at once, as after a pause, the follower's `close` gets a needless `EIO`.
A review of [the fix for a folder that is moved before the commit](follower-keeps-a-draft-whose-folder-was-moved-aside.md) found it. It was already so for [a file that is rotated itself](slow-follower-fails-at-a-rotation.md).

**Cause.** The node asked where the file was when it noticed the commit. The catalog did not keep the path under which a file committed.

**Fix.** It keeps [the paths that a committed file has left](follower-keeps-a-draft-whose-folder-was-moved-aside.md), and `close` goes by those. The watcher that each follower had is gone.

**Test.** `readers reads::a_folders_rotation_after_the_commit_fails_no_follower_whose_node_was_paused`.
