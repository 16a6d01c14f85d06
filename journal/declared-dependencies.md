# Dependencies are declared

**Problem.** A file with no rule commits early for whoever waits for it, so that tasks which talk through files do not deadlock. But a directory could fire on that commit, and an `until` could free an input on it.
A flag with no rule had no known writer, so nothing showed whether it needed the directory that waited for it. And a count with no `matching` took a temporary name for a member.
Seven known bugs came from these. Each fix had picked between two programs that make the same calls.

**Decision.**

- Every count needs `matching`.
- Every path that `after` or `until` names needs a rule with a `writer`. A part of a store goes by the store's.
- A file may not wait, by any chain of `after` and of readers, for an `"exit"` directory of its own step.
- No look commits a file in a ruled directory, or one that an `until` may name.

| Option | Outcome |
|---|---|
| Note each early commit, and have readers wait for its task | Built in 0.11.0. It cost an entry and a request for each such file, and missed locks, joiners and other steps' members |
| Free the inputs of early commits one output later | Built in 0.11.0. A look at two outputs freed too much, and a quick consumer too little |
| Let the directory's rule stand for a flag inside it | It refuses fewer files. But a flag whose task runs all night would then silently never commit, so the user must choose its `commit` |
| Refuse what is undeclared | Chosen. It was built twice before, and withdrawn since it refused older pipelines |

**Cost.** Older pipelines need a line or two, which the refusal spells out. A committed file with no rule is copied when a task moves it into a ruled directory, so that it commits with that task.
The circle's check goes by steps, so it also refuses a flag from a task of the reader's step that never lists the directory.

**Stored rules** still open, and `weir status` names what they lack. Their files commit with their tasks, and their `"exit"` directories wait, even in a circle. So `Terms::outlasts_tasks` stays, for counts that were stored with no `matching`.

**Limit.** `weir check` follows one example path for each rule. An output that still has no rule gets the safe answer, and a circle that only some names fall into waits.
