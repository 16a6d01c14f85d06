# A file that is bound into a container gives `EIO`

**Found by** independent testing of old kernels and containers: `file-bound-into-a-container-gives-eio`.

**How it shows.** A single file that is bound into a container gives `EIO` if it still grows, or is written to. Bind its folder.

**Cause**, from reading the code. An `open` that needs another FUSE inode answers `ESTALE`, and counts on a second lookup, which a bind mount of a file never makes. Binding its folder avoids that.

**Open.** One fix was weighed, and not built: to make the bound FUSE inode private when the kernel comes back with it. But all who have bound that file have the same one.
A reader in one container would then share a writer's handle in another, and get a false end. Its size in the kernel would also be that of the generation that was bound, which ends `sendfile` early.

**Test.** `open as_root::a_file_that_is_bound_elsewhere_can_be_appended_to`, which is marked as known to fail.
