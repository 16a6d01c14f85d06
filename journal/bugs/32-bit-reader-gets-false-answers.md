# A 32-bit reader gets false answers

**Found by** independent testing of old kernels and containers: `32-bit-reader-gets-false-answers`.

**How it shows.** A listed reader that is a 32-bit program gets `ENOENT` from `readlink` for an input to come, gets `EEXIST` for a new folder, and waits in a create.

**Cause**, from reading the code. `Raw::meaning` reads every system call by its 64-bit number. The program's ELF class would tell which table applies.

**Open.** No fix has been tried.

**No test.** It needs a kernel that runs 32-bit programs, which the tests cannot count on.
