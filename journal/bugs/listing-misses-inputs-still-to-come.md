# A listing gave a part of the inputs

Reproducers: `listing-misses-inputs-still-to-come`, `mv-of-unfinished-folder-loses-files`.

**How it showed.** `cat raw/*.vis` took one file of two. `mv` copied a part of a folder and deleted the whole.

**Cause.** Only a directory rule, or `**` with `"exit"`, made a listing wait, and `mv` never waited.

**Fix.** Wherever a rule has a wildcard, its reader's listing waits for a writer step that has `tasks`. For one that has none, it waits for the tasks that are running, and for the first to succeed if there is no input yet.
Only `rm` and Python's search for modules are spared.

The first fix waited for the folder's maker in place of the running tasks. It missed the mount's root and every folder that a launcher had made. It also gave `EIO` for good in a shared folder
whose `mkdir -p` had been a failed task's, and spared `Path.cwd().glob` along with imports.

**Test.** `answers listings`.

**Cost.** A program that lists such a folder for no reason, as GDAL and `make` do, waits too. Waiting in every OPENDIR hung `gzip` and `find`, which open a folder only to look up names in it. So only `opendir`'s flags,
`tar` and `rsync` wait, and any other listing that comes too soon gets `EIO`. A step without `tasks` costs each listing one question to the root group for each running task.

**Open.** Two cases remain, each with a test that is expected to fail.

- A task of a step without `tasks` that starts after all the others have ended. That step ends only on `weir finish`, so to wait would hang every script that runs its writers and then its readers. Refusing such rules would refuse most pipelines.
- Python's `os.listdir` of its working directory by the full path. Its imports make the very same call. With those waiting too, 13 of the mount's tests hung in `python3 -c`.
