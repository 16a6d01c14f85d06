# A file deleted while its holders were away was never saved

Reproducers: `deleted-while-holders-away-is-never-saved`, `rm-drops-unsaved-file-of-absent-holders`.

**How it showed.** The holders came back with it and dropped it, and `wait --saved` gave 0.

**Cause.** Only a file with a listed holder was owed.

**Fix.** A file is owed by its rule alone. If a newer one comes first, the old is logged as overtaken, and is saved aside.

**Tests.** `saving faults::a_file_that_is_deleted_while_its_holders_are_away_is_saved`, `saving faults::a_deleted_file_that_comes_back_after_its_successor_is_saved_aside`.
