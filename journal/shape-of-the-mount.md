# The shape of the mount

Eleven of `weir-mount`'s top-level files imported each other in a circle, and an `open` went back and forth through eight.

| Option | Verdict |
|---|---|
| A crate each for tasks, handles and growing files | Reasoned. A task fails its files and a file reports to its tasks, so it needs traits whose only use is to hide that |
| Folders by topic, each with its own calls | Reasoned. Every topic would still import the request, and the request every topic |
| Layers: `fuse`, `commands`, `calls`, `state` (chosen) | `state` knows of no request, and what is learnt of processes is the crate `weir-process` |

Inside `state`, tasks, handles and growing files still refer to each other. `impl Call` is in more files than before, but in none outside `calls` and `fuse`.
