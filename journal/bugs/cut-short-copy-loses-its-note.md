# A cut-short file's note was set aside with last night's version

**How it showed.** One name in a product was accepted on two nights. Tonight's copy was left without its `.weir-cut-short`, and passed for whole. A tester of the operator's commands found it.

**Cause.** Last night's note stood for tonight's, but was still listed as part of the earlier version.

**Fix.** It goes aside with its own file, and the new file gets a new one.

**Test.** `saving folders::a_file_that_is_cut_short_on_two_nights_keeps_a_note_in_each_version`.
