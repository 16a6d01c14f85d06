# Inputs that have not come yet

A listed reader's `open` waited for a missing file, but its `stat` got `ENOENT` so that it could poll. Then `pathlib`'s `glob`, `find`, make's `wildcard` and
`test -e` went on as if there were no input, and exited 0. Twelve of the 115 readers gave up if they started first.

## Who waits

| Option | Verdict |
|---|---|
| A longer list of programs that wait | It was six names, and a guess |
| Wait, unless the step polls, the rule has no `writer` or its path ends in `**` | Built first, to spare casacore's probes. It left the wrong result in place for just the formats that are folders. And under `cal/*`, SQLite's look for its journal still lasted until the step ended |
| Wait unless the step polls, and end the waits for optional files another way (chosen) | Below |

## Where they wait

LOOKUP holds the directory's lock, so it cannot wait. It showed a file, and the wait was in the GETATTR that follows. But `O_PATH` and `statfs` send nothing about the file, so
each system call had to be listed, and the unlisted ones were told `ENOENT`.

Now the missing name is shown as a symbolic link to itself. Whatever the call is, the kernel then sends READLINK, under no lock, and afterwards looks the name up afresh without using its one
retry. The list is turned round: it has the calls that make or remove a name, and an unknown call waits. Only `lgetxattr` needed more, since the kernel answers it for a link by itself.
`O_PATH | O_NOFOLLOW` gets the link, and its `fstat` an error that fails the task.

A waiting `stat` had one `ESTALE` to spend. `7z a` replaces its archive twice, and the second reached the reader. Now the wait goes on until the name is committed, and only then is the kernel sent back.

## When an optional file is missing

No answer but the step's end is certain, since any task of the step may write any name.

| Option | Verdict |
|---|---|
| Absent once the task that made the folder has ended | Wrong for `cal/scan1`, which the first task makes and 1,599 others fill. It looks the same as a MeasurementSet |
| Absent once a file whose name it extends has committed | Wrong for `out` and `out.1` from two ranks |
| Either, and log the answer so that a later writer fails | Reasoned. It is right, but turns those two good pipelines into errors at the writer, and each probe into a log entry |
| A table of formats whose parts are known (chosen) | `a.db-journal` is part of `a.db`. To add it after the commit is to write the file again, which readers never wait for |
| Hidden names, once their directory has fired (chosen) | Without it, ripgrep and fd hung on `.git`. My first fix missed `.git/info/exclude`, because I tested with `test -e` and not with the programs |

A chunk that a sparse zarr store lacks cannot be told from one that another task is about to write, so that waits for the step's end. Where only a person would end the step, it
is an error after 10 quiet minutes.

## Listings

A listing of a folder with no directory rule waits for the writer step if that has `tasks`. If not, only a person ends the step, so the listing waits for the tasks that are running, and for later ones
while the folder changes. To wait until none runs would starve the readers of a step that runs all night. A MeasurementSet, which a wildcard names and `**` takes whole, waits for the task that made it.
[What is left](bugs/listing-misses-inputs-still-to-come.md) is a task that starts after a lull.

## Links

A ruled name that is a symbolic link was final at once. Its writer could replace it, or reopen an unruled target that had committed because the reader wanted it.
I first wrote a walk along the link to its target, with waits for a missing target, a growing one and a folder. It still missed `ln -sf`. A link now records the task that made it, and READLINK waits for
that task's end. That is less code, and covers all of them.

## A follower whose file is moved aside

`mv log old; seq 3 > log` gave a follower of `log` the old file, whole. Its `close` now fails if the file lives on under another name and another task's file has this one. A follower watches
for its file's commit under the name that it opened, so a later rotation fails nothing.

## `ESTALE`

The kernel lets a directory have one parent. Shown the same node id below another, it moves it, and gives `ESTALE` if it cannot take the rename lock at once. The server cannot see that error.
With renames running in a loop, 3 of 9 readers that waited below missing directories got it. My first guess was that the note for their second walk had been lost.
Now a directory has another id below each parent's id, also after another node has moved it, so the kernel never has to. The price is that `getcwd` fails inside a directory that another node has moved to another parent.

The server's own `ESTALE` is usually a request to walk again, but reaches the program on a descriptor, or the second time. The kernel does not say which.

| Option | Verdict |
|---|---|
| Fail the task at a second one | A kernel that is only confirming a name ignores one, so good tasks would fail |
| See whether the thread looks the same name up next | Any later probe of the program's own could pass for the retry |
| Note the thread's system call, and compare at its next request or its task's end (chosen) | Two reads of `/proc` for each. An `open`'s first is left out, as it is always retried |
