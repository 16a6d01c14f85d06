# An interrupted drain gave false advice

**How it showed.** Every `weir up` failed with "`weir up` starts it again".

**Cause.** A mount that the drain had closed was reported like one that was removed.

**Fix.** The message names the drain, and says how to finish it or keep the node.

**Test.** `commands`: `up_names_an_interrupted_drain`.
