# A follower kept a draft whose folder had been moved aside

**How it showed.** Under `"exit"`, a writer filled `out/a`, moved it to `out/a.bad` and wrote it afresh. A streaming `cat out/a/f` gave the draft with status 0. A tester of ordinary programs found it.

**Cause.** The follower's `close` asked only whether the file itself had been moved.

**Fix.** If its folder has had another path since before the commit, the `close` looks at what has the old path now, and gets `EIO` if that is another file.

**Still wrong after that.** A reader that had entered the folder, as by `cd out/a; cat f`, stayed in it and got the committed draft. Run after its writer, it would have got the final file.

**Second fix.** A task remembers the path by which it last came to each folder (mount `tasks/views.rs`). If the folder has left that path, a listed reader's `open` asks whether the file was ever there once committed. If not, and another file is, it gets `EIO`.

| What the catalog could keep | Verdict |
|---|---|
| A digest of the path at the commit | 9 bytes for every file. It also refuses a folder that was published by a rename and rotated later |
| The paths that it left while growing | Misses a file that was made after the move |
| Digests of the first 16 paths with readers that it has left since its commit | Chosen. A file that stays has none |

**Third fix.** Any look at the moved folder's new name, as by `ls -l ..`, replaced the remembered path, and `cat f` gave the draft again. The old path now stays while a process of the task stands in that folder or below it, or has it open.
The first try compared only inodes, and missed a shell that had merely entered the folder: until a `stat`, the kernel has the lookup's id for its inode.

**Cost.** Such a task gets `EIO` for that file by its new name too, since the calls are the same. It gets the file once it has left the folder.

**Test.** `readers reads::a_follower_fails_if_its_folder_is_moved_aside_for_another_before_the_commit`, `a_reader_that_stands_in_a_folder_which_is_moved_aside_gets_no_draft`, `nor_does_one_that_has_seen_the_folders_new_name`, `one_that_has_left_the_folder_gets_it_by_its_new_name` and `a_reader_that_stands_in_a_folder_keeps_what_was_committed_there`.
