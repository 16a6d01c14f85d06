# A manual that can be read

## The problem

The manual of 0.11.0 had 42,000 words beside its known issues. Many of its sentences transcribed one branch of the code, and no page gave the rules from which those branches follow. A review found that a newcomer could not tell from it whether her data was safe.

## Options

| Option | Why not |
|---|---|
| Shorten each page where it stands | The rules were spread over `tasks`, `failures`, `file-calls`, `sharing` and `pipeline`, so each page would still need the others |
| Keep the old pages as a reference behind a short guide | Every change would have to be written twice, and nobody reads the long half |
| **One page of rules, and tables for the rest** | Chosen |

## What went where

- [The model](../docs/model.md) has the rules, each with an example from one pipeline.
- Limits, defaults, formats and upgrade steps stayed, in the tables of their subjects.
- A case was cut if it follows from a rule of the model, or if weir's own message gives its cause and remedy, as for the ten causes of `weir wait --saved` giving 1. Such behaviour has not changed: [the list of promises](../promises/PROMISES.md) and the tests hold it, and the old pages are in commit 84f244c1.
- Internal thresholds, such as when a leader counts as slow, are in the journal entries that chose them.
- [Figures of earlier releases](earlier-figures.md) moved to the journal.

The recipes are run by `tests/manual.rs`, which also follows every link of the manual.

## A newcomer's ten calls

An independent tester read only the README, the tutorial and the model, and wrote down ten predictions for the model's pipeline before running anything. Seven held whole, and three in part.

| Call | Predicted | Result |
|---|---|---|
| `calibrate` runs `stat raw/1/notes.txt`, which is missing and has no rule | `ENOENT` at once | So it was |
| `stat` of a growing chunk, from a shell and from `image` | The size so far at once; the whole size after a wait | So it was |
| A task closes a `"close"` file and exits 1; another does so with an `"exit"` file | The first can be read, and the second gives `EIO` | So it was |
| One shell runs `echo x >> FAILED`, and then `: > FAILED` | `EIO`, and then an empty file | **The file failed again.** So did each file that this shell wrote later, though its children's committed |
| A shell holds a committed file open while a task rewrites it | The handle gives the old bytes, and a new `open` the new | So it was |
| `mv a.vis z.vis` and `echo > log.txt` in a fired directory | `EPERM` for both | **`log.txt` was made,** since it does not match the count |
| `timeout 1 cat MISSING; echo ok > OUT` in a reader | The task and its output fail | So it was |
| A reader copies an `"until-read"` input to a file with no rule, and then to its own rule's | It stays, and then gives `ENODATA` to `cat` and `stat` | **`stat` and `ls` still showed it,** with its size. The rest held |
| One `ingest` command runs twice, and then another; `image` lists an unfired folder after `weir finish calibrate` | A wait lasts until the third run, and gives `ENOENT`; `EIO` | So it was |
| A task appends to a file that another node is writing, with `\|\| true` | `EBUSY`, and the task succeeds | So it was |

The model now has a sentence for each of the three. The tutorial ran as printed, but `weir status` went on calling `ingest` troubled after the mending, which it now explains.
