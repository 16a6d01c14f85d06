# A task's removal deleted a confirmed copy from the archive

**Found by** independent testing of the operator's tools: `removing-a-store-deletes-its-saved-files`, `moving-a-file-away-and-back-deletes-its-saved-copy`.

**How it showed.** A program appended a line to a saved store's file, and then removed the whole store. That file was deleted from `save_to`, with the first task's bytes. Moving another task's file away and back, and then removing it, did the same.

**Cause.** A file counted as a task's own temporary one if the task had written its last generation, and the saver deleted such a copy outright.

**Fix.** The saver deletes a copy only when that very file is saved under another name. Any other is set aside. In a store, a task's names take their copies along only if the store is its own scratch, or if it renames them within the store. Otherwise the remover's end decides, so a store that goes whole keeps its whole copy.

**Cost.** A temporary file that commits under a saving rule, is saved, and is then deleted stays in `.weir-replaced`.

**Other options.** Asking whether the task created the file fails for `sed -i`, whose new file replaces another's copy. Nor can a mount know whether a wait on another node has confirmed a copy.

**Tests.** `saving keeping::a_store_keeps_its_whole_copy_when_a_task_that_wrote_in_it_takes_it_away` and `a_confirmed_copy_that_its_writer_removes_is_set_aside`.
