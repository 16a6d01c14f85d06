# Forgotten names were taken out of a saved store

**Found by** independent testing of the operator's tools: `forgotten-names-gut-a-saved-store`.

**How it showed.** A nearly full catalog forgot the names of a store's freed chunks. A task removed another file there, and its node was lost. The chunks' only copies went to `.weir-replaced`, and `weir wait --saved` gave 0.

**Cause.** The comparison of the copy with the store kept only the names that a walk found.

**Fix.** A directory that has forgotten freed files keeps all its copies.

**Test.** `weir-node save::round::mirror::tests`, for the comparison alone. A test that filled a real catalog took 160 s, and was dropped.
