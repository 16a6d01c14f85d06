# One task's mapping and its other descriptors disagreed

`numpy.load` gave old bytes after a change through `mmap_mode="r+"`, with status 0, also to a lock's next holder. A task that had mapped a file got `ESTALE` or `EIO` once it appended to it,
truncated it by path, or opened it again after a commit.

**Cause.** Each of those had another node id than the mapping. Its changed pages were unknown to them, and their writes counted as another task's.

**Fix.** A task's read-write handles on a generation share an id. Before it opens, writes or resizes the file under any other, its pages are written back, and those that a lock's last holder left.
They count as written under that lock. A task's own changes do not outdate its pages: see [one file, several node ids](../node-ids-in-step.md).

**Test.** `handles mappings::a_task_changes_its_mapping…`, `an_open_finds_what…`, `two_mappings_of_a_task…` and `an_append_does_not_carry…`, and `handles model::`.

**Cost.** Each `open` of a file that its task has mapped, other than a read-write one, drops the mapping's pages.
