# What a directory counts

## The problem

Release 0.8.0 guessed twice. It held back names with six suffixes, or that looked random, and [any other temporary name fired the directory](bugs/temporary-name-fires-a-directory.md).
And it took any counted file for the night's work, so [a `README` fired tomorrow's directory](bugs/prepared-directory-fires-a-night-early.md).

## Which names

| Option | Against it |
|---|---|
| A longer list of suffixes | The next program has another |
| Always require `matching` | It breaks the tutorial's pipeline, whose files commit with their tasks and are safe |
| Require it where a name with a `*` can commit before its task ends | Built |

The refusal alone is not enough, for three reasons:

- A name with no rule commits as soon as another task opens it.
- A file can commit elsewhere, and arrive in a folder that is moved into place.
- The check goes by one example path for each directory rule, and a stored cluster is not checked at all.

So the mount holds the line too. Where the rule has no `matching`, a task's file waits for its own rule and for its task's end, and one that arrives committed grows again.
That only adds a wait. The other way for stored rules, never to fire, would have stopped nights that were sound.

Outside `weir run` each process is a task, so `cp a b.tmp; mv b.tmp b` still counts `b.tmp` unless `matching` leaves it out.

## Which night

Only a task of the writer step now dates a directory under `"exit"`. The shell's redirection was the reason for counting others' files. So at its end a task dates the directories above
its standard output, and above each file that it wrote through another's descriptor. That is one log entry for each such directory, and none for other tasks.

A directory that `weir apply` brings under the rule goes by its newest file from any task, since a committed file does not record its step.

## Stored rules

The catalog reads stored rules without the checks that compare them. New refusals are all in rules `lint/declared.rs`, which `weir up` and `weir status` run on the stored text.

Nothing here was timed.
