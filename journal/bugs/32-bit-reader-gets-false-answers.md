# A 32-bit reader gets false answers

**Found by** independent testing of old kernels and containers: `32-bit-reader-gets-false-answers`.

**How it shows.** A listed reader that is a 32-bit program gets `ENOENT` from `readlink` for an input to come, gets `EEXIST` for a new folder, and waits in a create.

**Cause**, from reading the code. `Raw::meaning` reads every system call by its 64-bit number. The program's ELF class would tell which table applies.

**Fix.** If a process's first stack lies below 4 GiB, its calls are given their 64-bit numbers before anything reads them. On other processors than x86-64 they count as unknown.

**Cost.** One more read in `/proc` for each look at a thread whose stack is that low.

**Test.** `calls callers::a_listed_reader_of_32_bits_makes_a_folder`. It shows nothing on a kernel that runs no 32-bit programs.
