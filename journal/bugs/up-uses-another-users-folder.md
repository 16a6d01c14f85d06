# Another user's folders were trusted

Also `commands-trust-another-users-scratch`.

**How it showed.** Another user's `./.weir` gave them the secret, and ran their login command as the owner. In a scratch folder that they had made, `weir run` took their socket and library, and `down --discard` deleted through their link.

**Cause.** Only `weir up` checked an owner, and only the scratch folder's.

**Fix.** Each file of the cluster's folder is judged once it is open: it must be the user's or root's, and not writable by all. So the folders above may be a group's. Every use of a `data_dir` or mount point checks it and its scratch folder. The name of the cluster's folder is judged too, since another user's link could send `down --discard` to a cluster that was not meant. A refused `weir up` used to remove the other user's empty mount point as it cleared up; that now stays.

**Test.** `commands`: `another_users_cluster_folder_is_refused`, `commands_refuse_a_scratch_folder_that_another_user_made`, `a_mount_is_not_made_on_another_users_folder`, `another_users_link_leads_no_command_to_a_cluster`, `a_cluster_works_on_a_groups_disk`.

**Cost.** Root cannot steer another user's cluster as root. It takes `sudo -u USER`.
