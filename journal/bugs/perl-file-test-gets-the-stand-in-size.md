# Perl's `-T` leaves the stand-in size in `_`

**Found by** independent testing with real programs: `perl-file-test-gets-the-stand-in-size`.

**How it shows.** A streaming reader runs `perl -e 'print -s _ if -T "list"'` while `list` grows. It prints 4611686020574867456 with status 0, where the file has 97,788 bytes. It does so too if the writer is then killed. With `-s "list"` it waits, and is right.

**Cause.** `first_answer` in `calls/caller/programs.rs` gives the stand-in to any first `fstat` from Perl on a descriptor above 2, taking it for that of `open`. `-T` and `-B` open the file themselves, and keep that answer for later tests on `_`.

**Open.** It has not been fixed.

**Test.** `open calls::perls_test_for_text_keeps_the_true_size_of_a_stream`, which is marked as known to fail.
