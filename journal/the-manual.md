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
