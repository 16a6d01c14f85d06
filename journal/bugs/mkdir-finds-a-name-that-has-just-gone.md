# `mkdir` found a name that another node had just removed

**Found by** the test suite, once, at a load near 200.

**How it showed.** Two running tasks on two nodes took turns through a pipe outside the mount. Each ran `mkdir lock`, and then `rmdir lock`. One `mkdir` gave `EEXIST`, though the other's `rmdir` had returned. The same loop showed that once in 600 turns.

**Cause**, from reading the code. The kernel looks the name up first, and refuses the `mkdir` itself if it is there. A lookup answers from the node's view, which may trail a running task by up to 1 s. So only a `mkdir` that gets past its lookup has the catalog's answer.

**Open.** No fix was tried. A lookup does not say which call it serves, so each one that finds a name would have to ask the catalog, or look in `/proc`. A lock still never has two holders, and a loop that waits for it gets it.

**Test.** None. No way was found to hold a view back while its node still answers.
