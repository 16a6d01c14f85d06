# A reader with no lock followed the next writer

It read uncommitted bytes, and an end-of-file.

**Cause.** It had been given the writers' node id for its size, waited for the commit there, and then shared their open file.

**Fix.** A reader of a committed generation leaves that id, and its second walk never leads back to it.

**Test.** `handles locks::a_reader_with_no_lock_does_not_follow_the_next_holder`.
