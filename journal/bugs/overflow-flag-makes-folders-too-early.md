# `--overflow` made its folder before anything was checked

**Found by** independent testing of the guards and the admitted limits: `overflow-flag-opens-the-clusters-folder`, `overflow-may-lie-in-the-mount-by-a-link`.

**How it showed.** An overflow inside a new cluster's folder had that folder made by the umask, so the group could remove the secret. One that led into the mount by a link was accepted.

**Cause.** The check of the flag made every missing folder, and compared paths as text.

**Fix.** The check makes nothing, and follows links to the mounts. The folder is made after the cluster's.

**Tests.** `commands as_root::an_overflow_opens_no_clusters_folder_and_lies_in_no_mount`.
