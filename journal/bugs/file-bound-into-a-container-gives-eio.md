# A file that is bound into a container gives `EIO`

**Found by** independent testing of old kernels and containers: `file-bound-into-a-container-gives-eio`.

**How it shows.** A single file that is bound into a container gives `EIO` if it still grows, or is written to. Bind its folder.

**Cause**, from reading the code. An `open` that needs another FUSE inode answers `ESTALE`, and counts on a second lookup, which a bind mount of a file never makes. Binding its folder avoids that.

**Open.** No fix has been tried.

**Test.** `open as_root::a_file_that_is_bound_elsewhere_can_be_appended_to`, which is marked as known to fail.
