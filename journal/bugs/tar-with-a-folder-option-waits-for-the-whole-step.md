# `tar -C` waited for a whole step

**How it showed.** A tester of real programs ran `tar -C raw -cf 1.tar 1.vis`. It lists nothing, yet waited for all the writer's tasks.

**Cause.** Any folder that `tar` opened was taken for one that it would list.

**Fix.** GNU tar opens the folder of `-C` with flags of its own, and those do not wait. A listing through them that came too soon would get `EIO`.
A review of the first version got that from `tar -g`, whose flags differ only by `O_NOFOLLOW`.

**Test.** `readers listings::tar_waits_for_a_folder_of_inputs`.
