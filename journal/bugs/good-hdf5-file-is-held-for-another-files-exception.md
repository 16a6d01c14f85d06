# A good HDF5 file was held for another file's exception

**How it showed.** A tester of real programs wrote a result with h5py in an `except` block, and closed it properly. It failed if the program then raised, and in a pool's worker it waited for the owner.

**Cause.** [Arguments of an earlier `__exit__`](checkpoint-saved-in-an-except-block-fails.md) lay on the stack. They needed no further sign where a C library closed the file.

**Fix.** They need it too if the thread is in a Python function called `close`. An `__exit__` that is written in Python always leaves one.

**Test.** `commits unwinding::an_hdf5_file_fails_for_its_own_exception_and_not_for_another_files`.
