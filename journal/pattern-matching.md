# Matching paths to rules

## The problem

Every lookup on a mount asks which rule a path gets. Three more questions need more than yes or no:

- the mount asks whether anything *below* a missing directory could match, to know if a reader waits or gets `ENOENT`;
- `{1}` in `after` and `until` needs what each wildcard matched;
- `weir check` asks whether the rules above one take *all* its paths.

## Options

| | Lookup | Below a directory | Wildcards' text | Shadowing |
|---|---|---|---|---|
| `globset`, a matcher for each rule | 65.5 ns | no | no | no |
| `globset`, one set | 66.4 ns | no | no | no |
| A table for each rule, from `regex-automata`'s DFA (chosen) | 21.1 ns | a flag on each state | a second regex, off the hot path | a search of the tables run abreast |

The times are measured: three rules (`raw/*/*.vis`, `cal/*/*.vis`, `images/**/*.fits`), 4,096 paths of which a quarter
match each rule and a quarter none, best of 9 passes in one process on a busy machine. All three found the same number of
matches. `globset` was only timed in a throwaway program: the other three columns ruled it out before any was built.

One table for all rules would make a lookup independent of their number. It was not built. By reasoning, its size can be
exponential in the number of `**` rules, and pipelines have a handful of rules, most of which fail on the first byte.
A pattern without wildcards is compared directly, since CAPIO-CL files list names one by one.

## Errors and warnings

An error is something that must hang or lose data, with a case to show. The rest are warnings.

- **A circle of steps** is a warning. Self-calibration goes round such a circle by design. It is an error only when each
  step waits for the whole of the next to exit.
- **A rule that never matches** is a warning. "The first match wins" gives the file a clear meaning.
- **A circle of `after`** is found by taking one path that gets the rule and following the templates, so the error names
  real files. The shortest such path will not do: for `data*` it is `data`, and `until = "data/{1}"` then expands to the
  file itself, a false error. So each star gets a letter where it can. Circles that only some names enter are missed.

## A wrong guess

The property test's reference listed all paths of up to 7 bytes, on the guess that this settled "can something below
`a/b` match". After 2,794 cases it disagreed with the table on `**a/a?`. The table was right: `a/b/a/aa` has 8 bytes.
The reference now counts its 7 bytes from the directory.
