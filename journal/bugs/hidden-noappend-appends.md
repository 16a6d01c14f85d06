# A hidden program's `RWF_NOAPPEND` was appended

After `ftruncate`, its bytes went to the end.

**Cause.** The server guesses from the offset, and did not count the truncation.

**Fix.** It does, so the write is refused.

**Test.** `handles as_root::a_hidden_program_that_declines_to_append_is_not_appended`.
