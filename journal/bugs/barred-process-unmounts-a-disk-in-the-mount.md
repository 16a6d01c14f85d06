# A barred process's look takes a folder from others

**Found by** independent testing of the library and the mount: `barred-process-unmounts-a-disk-in-the-mount`, `barred-process-breaks-anothers-getcwd`.

**How it shows.** When a process of a task that has ended looks at a folder, a disk that is mounted below it is unmounted, and `getcwd` fails for tasks that stand there.

**Cause**, from reading the code. `admit` refuses lookups of folders too, and the kernel drops a name whose lookup fails, with all that is mounted below it.

**Fix.** A barred caller's lookup of a folder is answered. Whatever it then asks of the folder is refused (mount `calls/lookup/barred.rs`).

**Cost.** None.

**Test.** `calls callers::a_barred_process_leaves_anothers_current_folder_alone`.
