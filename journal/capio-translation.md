# Translating CAPIO-CL

## The problem

In CAPIO-CL, statements about a path add up. One module writes `out/*`, another reads `*.dat`, and `out/a.dat` has both a
writer and a reader. In weir the first rule that matches says everything. One rule for each name in the JSON would give
`out/a.dat` a writer and no reader, so its reader would get `ENOENT` where it should wait.

## Options

These were weighed by reasoning, and only the last was built.

| Option | Against it |
|---|---|
| Keep the statements and add them up at each lookup | A second engine on the hot path, and `--to-toml` could not print it |
| Add "and" to weir's patterns | A feature in the manual that only the translation needs |
| Order the rules by how particular they are, and merge a wider one into a narrower | Wrong when neither pattern contains the other, as above |
| Write each overlap out as patterns of its own (chosen) | The number of rules can grow fast, so there are limits |

The overlap of two CAPIO-CL patterns is a finite list of patterns, found by a table over their tails. Each statement
splits the regions that it partly covers. Regions that change nothing are dropped, so the usual file comes out with about
one rule a name. A property test draws six overlapping patterns and checks every short path against a plain `fnmatch`.

## What the language leaves open

- **Its manual and schema disagree** on whether a module needs both streams. The manual's own example omits one from each
  module, yet CAPIO-CL's parser cases refuse a lone module with only an input. weir asks for one stream in each module and
  an `output_stream` somewhere, which satisfies both. All 26 of those cases get their expected verdict.
- **A missing `mode`** is `update` in the manual and `no_update` in its parser. weir follows the manual: not streaming is
  slower, but cannot refuse a writer that seeks back.
- **Absolute names** are valid there, and relative to a `CAPIO_DIR` that the file does not give. Guessing the prefix could
  put a rule on the wrong file, so they were at first ignored with a warning. See the last section.
- **`*/x` is not `**/x`**, since weir's form also matches `x`. It becomes `*/**/x`.
- **`exclude` and `n_files`.** The first draft only gave excluded files no rule. An excluded `*.tmp` would then still
  count towards its directory's `n_files`, and fire it before the real files were there. That is why `matching` takes a `!`.
- **Which patterns mean directories.** On a trial workflow with `dirname` `chr1n-*`, another module's output
  `chr*-freq.tar.gz` made rules for directories called `chr1n-freq.tar.gz`, with two writers. Under `on_termination` that
  refuses the whole file. A pattern with a dot in its last name is now taken for files, unless it contains a directory's
  pattern or lies within one.

## Reading CAPIO's own matching

A `dirname` of `night/*` with a count left `night` with no rule, so its reader listed one of six files and exited 0. That sent us to
CAPIO-CL's `Engine.cpp` and `parsers/v1.cpp`, and to a list of differences.

| CAPIO-CL | weir had | Now |
|---|---|---|
| People write `d/*` as a `dirname` for the files of `d`, and `fnmatch` also lets it mean the folders in `d` | The folders only | Both. If the guess is wrong, a listing of `d` waits and ends in an error. A name below the folders, or a last slash, settles it |
| Absolute names are ordinary | Ignored with a warning, so a reader did not wait | Cut at the mount, which the command knows even before the cluster exists |
| The longest pattern that matches gives the commit rule | The one with most fixed characters | The longest |
| `[[:digit:]]` | Read as a set and a `]` | The six usual classes |
| `?` and `[!a]` match `/` | They do not | They do. It was left at first, as if each `?` needed a second rule, but a choice in braces may hold a slash. A reader of `run?a` got `ENOENT` for `run/a` where CAPIO waits |
| A longer pattern beats `exclude` | `exclude` always wins | Left: its manual says so, and `frames/*` would otherwise count `*.tmp` |
| Names that start with a dot count towards `n_files` | They do not | Left: weir then waits where CAPIO would fire |

**Ten readers of `*beam000*` to `*beam009*`** were refused: a path can hold any subset of the ten in any order. Exact regions cannot
be written down, but they need not be. Listing a reader for too many files only makes it wait for a missing one that it had not
named. So when the exact cut fails, a region with two readers, or failing that one, takes each further reader whole.
