# A rename dropped a committed file

Also: `rename-then-death-loses-committed`.

**How it showed.** `echo x >> a; mv a b`, or a rename of a committed file to an `"exit"` name that existed, and then the loss of the writer's node alone: the committed bytes of `a` were gone.

**Cause.** An entry had room for one earlier generation, and the rename released the other.

**Fix.** `Generation::brought` keeps the source beside `previous` until the commit (core `shard/kept.rs`). `weir salvage --renamed` copies it, and `--restore` gives it its old name back.

**Tests.** `copies kept::`, and two planted bugs of the simulator.

**Cost.** Two stored fields, under edition 2. Both versions take room until the commit.
