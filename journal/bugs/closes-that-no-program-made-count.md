# Closes that no program made, and those of a repeat, made up a count

A file under `closes = N` committed one part early, and its reader got end-of-file.

**Found** by independent testing of the pipeline file's rules (`flock-counts-as-a-close.sh`, `truncate-counts-as-a-close.sh`, `repeat-makes-up-a-count-of-closes.sh`).

**Cause.** weir counted the handles that it makes for itself, for a read-only create and for `truncate`. A run whose place a repeat had taken still counted too.

**Fix.** Those handles hold the file without counting. The home keeps the task behind each close, and a repeat that joins the file takes back its earlier run's.

**After the fix.** At first any repeat took back its earlier run's closes. Independent testing of the fix (`same-command-never-meets-its-closes.sh`) showed that runs of one command line which each add a row then fail their file. Only a repeat with `--task` does so now.

**Test.** `firing closes`.
