# `weir why` advised a retry that overwrote the sky

After an ingest node's loss, the first advice was `weir retries | bash -e`. That recorded again, and put later data in the place of what had survived.

**Cause.** Every failed task was taken to be repeatable.

**Fix.** For a step that is no rule's reader, `weir why` advises no second run, and `weir retries` prints its line as a comment, unless the step says `retry = "clean"`.
This holds even if the task has left no failed file: the root group does not know which files it committed, and a second run would overwrite those too.

**Test.** `retries failed_files::weir_advises_no_second_run_of_a_source_step_unless_it_starts_clean`.

**Cost.** A first step that can be repeated needs the key, or its lines must be uncommented.
