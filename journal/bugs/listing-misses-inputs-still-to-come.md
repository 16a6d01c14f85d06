# A listing gave a part of the inputs

Reproducers: `listing-misses-inputs-still-to-come`, `mv-of-unfinished-folder-loses-files`.

**How it showed.** `cat raw/*.vis` took one file of two. `mv` copied a part of a folder and deleted the whole.

**Cause.** Only a directory rule, or `**` with `"exit"`, made a listing wait, and `mv` never waited.

**Fix.** Wherever a rule has a wildcard, its reader's listing waits for the task that made the folder, and for a writer step that has `tasks`. Only `rm` is spared.

**Test.** `answers listings`.

**Cost.** A program that lists such a folder for no reason, as GDAL does, waits too. Waiting in every OPENDIR hung `gzip` and `find`, which open a folder only to look up names in it. So only `opendir`'s flags wait, and
any other listing that comes too soon gets `EIO`.

**Open.** Two cases remain, each with a test that is expected to fail.

- A later task of a step without `tasks`. That step ends only on `weir finish`, so to wait would hang every script that runs its writers and then its readers. Refusing such rules would refuse most pipelines.
- Python listing its working directory by the full path. Its imports do the same. With those waiting too, 13 of the mount's tests hung in `python3 -c`.
