# Other users could read drafts, notes and what was set aside

**Found by** independent testing of the guards and the admitted limits: `anothers-work-folder-gets-the-drafts`, `set-aside-copy-leaves-its-private-folder`, `incomplete-note-is-open-to-all`, `salvage-opens-a-private-file-to-all`.

**How it showed.** Another user made `.weir-saving-…` first, and read a private result there. A copy from a folder of mode 700 was set aside below folders of mode 755. Notes and salvaged files had mode 644.

**Cause.** The saver asked for no owner, and nothing took its mode from its source.

**Fix.** `trust::open_own_folder` opens each of weir's folders: it follows no link, and refuses another user's. On a disk that maps users, it goes by the owner that a new file gets. `.weir-replaced` has mode 700, and if that name is another user's, weir uses `.weir-replaced-UID`. A note or a salvaged copy is no more open than its file.

**Cost.** A group can no longer read what has been set aside. A user who takes the work folder's name holds the copies up, and `weir status` says so.

**Tests.** `saving as_root::nothing_is_drafted_in_another_users_folder`, `what_is_set_aside_is_private` and `a_note_and_a_salvaged_copy_are_as_private_as_their_file`.
