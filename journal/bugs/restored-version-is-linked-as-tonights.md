# `ln` and `mv` took a restored version for tonight's

While a clean retry ran, a listed reader linked or moved the restored file to a saved name. Last night's bytes were saved as tonight's result.

**Found** by independent testing of old bugs by new routes (`restored-version-is-linked-as-tonights.sh`).

**Cause.** Only `open` and `stat` waited for the retry, and under its new name the file had no listed reader.

**Fix.** `link` and `rename` give such a reader `EIO` until the retry has succeeded, also for a folder that holds the file. They cannot wait, since they hold locks in the kernel that the retry may need.

**Cost.** A task's rename of a folder walks that folder, if another step retries clean.

**Test.** `firing flags::a_reader_cannot_link_or_move_a_restored_version_until_its_retry_has_succeeded`.
