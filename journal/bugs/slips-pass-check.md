# Everyday slips passed `weir check`

**How it showed.** A variable in `save_to`, two steps in one string, a trailing space and lists with commas were valid, with no word.

**Cause.** Each is legal text.

**Fix.** `slips.rs` warns of each, in `check`, `up` and `apply`. They are not refused, since such names can exist.

**Test.** weir-rules `check`: `everyday_slips_are_pointed_out`.
