# A private file could be read while it was being saved

**How it showed.** Another user read all of a file of mode 600.

**Cause.** Its draft had mode 644 until it was whole.

**Fix.** Drafts have mode 600, in a folder of mode 700.

**Tests.** `saving targets::a_private_file_is_never_open_to_others_while_it_is_copied`.
