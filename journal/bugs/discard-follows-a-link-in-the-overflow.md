# A discard followed another user's link in the overflow

**Found by** independent testing of the guards and the admitted limits: `discard-follows-anothers-link-in-the-overflow`.

**How it showed.** Another user put a link to the owner's archive in the place of the cluster's folder. The servers used it, and `weir down --discard` emptied the archive.

**Cause.** The servers checked the owner of what the link led to. The discard checked nothing, and deleted every name.

**Fix.** Servers check the link's owner too. The discard works from folders that it has opened as its own, follows no link, and deletes only names of weir's layout. That also covers an archive that has been renamed into that place.

**Limit.** Between two checks, servers still go by the path. So `weir up --overflow` refuses a path on which any user can rename a folder, which `commands as_root::an_overflow_is_refused_where_any_user_could_swap_its_folder` shows. A folder that only its group can write is accepted, as most projects' are.

**Tests.** `commands as_root::a_discard_takes_only_weirs_own_from_the_overflow`.

The swap in a group's folder has no test, since nothing outside a server can hold it between its check and its use of the path. To refuse such folders would refuse most projects' disks.
