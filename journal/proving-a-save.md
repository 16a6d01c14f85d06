# Proving a save

Operators discard a night when `weir wait --saved` gives 0. In 0.10.0 that meant that the shards owed nothing. Independent testing showed over a dozen ways in which that is not
enough: a debt was ranked too early, never made, or lost, or the path had changed during the wait.

| Option | Why not, or why |
|---|---|
| Mend each route by which a debt goes missing | A crash between a change and its errand, an upgrade and a restored backup cannot be mended at their source, and testers found three more routes within half an hour |
| Have the saver mirror each store at each wait | If the whole store is being removed just then, the comparison guts its copy |
| Give an error for any difference | Each of weir's own slips would need an operator, for a name that weir may set aside anyway |
| Compare last, and mend single names | Chosen |

The wait ends with a look at the mount and at the copies (node `save/proof.rs`). If they differ, it waits for the debts and the removers again, and looks again. What both looks show is no
change under way. A name too many is set aside, and a link or empty folder is made, by ordinary errands. A file that is missing or has another size gives an error and nothing is mended,
since that copy is another version, or has been edited. `weir down` and a Slurm job's end make the same check.

**What failed.** The first version compared every store. An upgrade test then lost an earlier night's files from a folder that a stored `**` rule had let two nights share. Only stores that a rule declares are compared.
It also set aside the later half of a confirmed store after a backup had been restored (`accepted-loss-cuts-a-saved-store-in-half`). A name too many that is older than the catalog's last start now gives an error.
A freed file's error used to come first, which hid the other checks from `weir down` (`one-freed-file-turns-off-discards-checks`). Independent testing of the fix found both.
A store with an unfinished file, or with no saved one, is not compared either: its copy may still be the earlier version.

**Cost.** A wait walks the saved folders below its path, and makes one `stat` in the archive for each link and each name of a store. That was not timed. A file that a user puts into a store's copy is set aside while the mount has that store.
The bytes of copies are not read again.
