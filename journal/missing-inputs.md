# `stat` of an input that has not come yet

A listed reader's `open` waited for a missing file, but its `stat` got `ENOENT` so that it could poll. Then `pathlib`'s `glob`, `find`, make's `wildcard` and
`test -e` went on as if there were no input, and exited 0. Twelve of the 115 readers gave up if they started first.

| Option | Verdict |
|---|---|
| A longer list of programs that wait | It was six names, and a guess |
| Always wait | casacore probes for optional files in every table, and would wait for the step's end |
| Wait, unless the step polls or the rule's path ends in `**` (chosen) | All 115 are whole. The price: under `cal/*`, SQLite's look for its journal waits until the writer step ends |

## `ESTALE` from the kernel itself

Under the fault load, a reader that waited below missing directories sometimes got `ESTALE`, with no line in any log. My first guess was that the note for its second walk had been lost.
But one came before the file existed, when the server had nothing to refuse. A missing directory and the real one that followed it showed the kernel the same node ids for their children.
The kernel lets a directory have one parent, so it moves it, and gives `ESTALE` if it cannot take the rename lock at once. That used up the one retry. With renames running in a loop, 3 of 9 readers got it.
Now a directory has another id below each of its parent's ids. The server cannot see such an error, so it cannot fail a task for one.
