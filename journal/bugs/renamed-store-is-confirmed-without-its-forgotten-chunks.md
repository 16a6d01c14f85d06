# A renamed store was confirmed without its forgotten chunks

**Found by** independent testing of the operator's tools: `renamed-store-is-confirmed-without-its-forgotten-chunks`.

**How it showed.** A nearly full catalog forgot the names of a store's freed chunks, and a task renamed the store. `weir wait --saved` gave 0 for a copy with 1,024 of 2,500 chunks.

**Cause.** A freed file's copy follows a rename by its name, which had gone.

**Fix.** A rename is refused if it would bring such a folder to a path in a store.

**Cost.** Such a store keeps its name in the mount. Its copy can be renamed by hand. Each rename of a folder to a saved path walks that folder.

**Test.** `weir-sim scenarios until::a_folder_that_has_forgotten_freed_names_may_not_move_into_a_store`.
