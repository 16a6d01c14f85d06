# `flock` and `truncate` count as closes

**Found by** independent testing of the pipeline file's rules: `flock-counts-as-a-close`, `truncate-counts-as-a-close`.

**How it shows.** A `truncate` by path, or a read-only descriptor that creates the file as that of `flock` does, counts towards `closes`, so the file commits too soon.

**Cause**, from reading the code. Handles that weir makes for itself are counted like a program's. They should hold the file without counting.

**Open.** No fix has been tried.

**Tests.** `open commits::a_read_only_descriptor_that_creates_a_file_is_no_close` and `open commits::a_truncate_by_path_is_no_close`, which are marked as known to fail.
