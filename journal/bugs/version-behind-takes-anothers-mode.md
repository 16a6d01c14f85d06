# A restored version had another file's mode and time

A private file that committed behind a renamed one came back readable by all, and was saved so.

**Found by** independent testing of known leads. Reproducers: `restored-version-takes-anothers-mode-and-time`.

**Cause.** A displaced generation kept no attributes, and its commit took those of the entry.

**Fix.** They are noted as it is displaced, and its commit sets its own time.

**Test.** `keeping restores::a_version_that_committed_behind_another_comes_back_with_its_own_mode_and_time`.
