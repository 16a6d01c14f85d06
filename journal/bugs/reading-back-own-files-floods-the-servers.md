# A task that read back its own files flooded the servers

A task wrote 1,000 small files and read each back. At its end, its server passed twice its memory limit.

**Found** by independent testing of the clients (`reading-back-own-files-floods-the-servers.sh`).

**Cause.** Before each commit, the home asked the catalog for the mark of every growing file that the task had opened, all at once. N files that commit together made N times N requests.

**Fix.** A file that grows on the same node needs no request, since its marks reach its followers there before its bytes do. For the others, the commits that are waiting share one round of questions, with at most 64 under way.

**Test.** `firing records::a_task_that_reads_back_its_own_files_keeps_its_server_within_its_memory`.
