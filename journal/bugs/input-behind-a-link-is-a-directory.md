# A missing input behind a link passes for a directory

**Found by** independent testing of the library and the mount: `input-behind-a-link-is-a-directory`.

**How it shows.** Under a rule with `**`, a read-write `open` of a missing input through a symbolic link gives `EISDIR`, and does not wait.

**Cause**, from reading the code. `ends_at` compares names with the path that the program passed, so a link's target counts as a folder on the way.

**Open.** No fix has been tried.

**Test.** `open calls::a_read_write_open_waits_for_an_input_behind_a_link`, which is marked as known to fail.
