# A second night dropped the first's unsaved files

**How it showed.** With the target out, `.weir-replaced` got a third of the first night's folder.

**Cause.** A commit dropped the deleted file that waited at its path.

**Fix.** Deleted files are kept by generation, and all are saved in order.

**Cost.** Every deleted version takes room until it is saved.

**Tests.** `saving folders::a_version_that_is_replaced_before_it_is_saved_is_set_aside_whole`.
