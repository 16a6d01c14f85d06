# A rename got `EINVAL` while the file's holders were silent

**How it showed.** In the check of the promises, a rename on a sound node failed after 5 s during a pause or a partial cut. It changed nothing. Release 0.4.0 waited.

**Cause.** Since 6420f5a, a file that replaces one on disk goes to disk first. A holder that did not answer counted as one whose disk had refused.

**Fix.** The rename looks up the holders and asks them again, for twice the cluster's timeout.

**Test.** `copies on_disk::a_rename_over_a_synced_file_waits_for_paused_holders`.

**Cost.** If both holders' disks really are full, the error comes that much later.
