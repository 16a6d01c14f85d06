# Finishing a night after a failure

## The problem

After the loss of an ingest node, `weir why` on the image stopped at "its task exited with status 1". The operator had to find each failed task, salvage each file to a disk, copy it back, and delete the failed outputs,
because astropy, casacore, SQLite, rsync and `>>` all got `EIO` over their own.

## What a retry sees

| Option | Against it |
|---|---|
| Roll the failed files back when the retry starts | Every other reader would get the old version, or none, in place of the error |
| Roll back what is left when the retry succeeds | The same, for a retry that only looked |
| Change only what the retry is shown | Built |

A growing or failed generation records its attempt: the task's key, and the root's version at its start. The commit drops that, so a file at rest pays one byte. A retry is shown the previous generation, or nothing, where the key is
its own and the version lower. The shard lets its create replace what it has not seen, in one entry, so nobody else ever sees the name empty.

Folders were the surprise, twice. casacore refuses to make a table in a folder that has subfolders and no `table.dat`, which is just what hiding the files leaves. Hiding such folders altogether would break a retry with the same ID and
another command line, which may not make them again. So at first they were only left out of listings. Then the test with real tools ran `cp -r tree part; mv part out`: `mv` found `out`, moved the tree into it, and the task exited 0 with its
product still failed. Now a folder is absent altogether if the command line is the same, and `mkdir` takes it over. That in turn made `rm -rf out` do nothing, and left a failed file with a random name in the new product. So `rm` is still shown the folder.

## Accepting what survives

| Option | Against it |
|---|---|
| Turn the failed generation into a committed one | Its two copies may differ, and open readers have been told that it failed. A generation leaves `growing` once |
| Write a new generation under the name | The create releases the failed one. If the copy is then interrupted, the only bytes of that sky are gone |
| Copy under a temporary name, and rename | `save_to` could publish the temporary name, and the rename could replace a retry's good file |
| Copy under a temporary name, and let the commit move it, if the failed generation is still there | Built |

Each file is copied on a node that holds it, 16 at a time in each of up to 32 requests. After a node was killed with 10,000 synced files of 10 kB open, one command accepted them all in 5.2 s, and a reader found every byte (four
nodes on one busy machine, one run).

A lost node's files fail before their second copies are claimed, and a file with no holder is accepted as empty. So the command waits while claims are still arriving, and refuses while a member is silent.

## The list of tasks

The root keeps the command line, directory and rank of each running task, and keeps them on if it fails, with the first path whose error failed it. `weir why` follows those paths. Nothing is kept of a success, so a lost committed file
cannot be traced to a command.

`weir retries` prints a script and runs nothing. The operator's environment, hosts and scheduler are not weir's to guess.

The report counted `weir wait` as work, because the wait went to any node and so belonged to no task. In a task it now goes to that task's node, which also puts it into `top`, `why` and the search for circles.
