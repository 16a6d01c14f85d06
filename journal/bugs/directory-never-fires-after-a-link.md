# A directory never fired after a link, or after a folder with no rule

With `after = ["done"]`, and `done` a symbolic link to a committed file or a finished folder, a file committed and `weir wait done` gave 0. A directory never fired, and its reader's listing hung. A tester found it by reading the code.

**Cause.** A shard's leader fires from its views. It knows no mount points to follow a link by, and cannot ask whether a folder is whole.

**Fix.** Whoever waits for the directory already waits for those paths, to learn of a failure. Once they are all there, by the test that files use, it now asks for the firing itself.

**Test.** `tasks firing::a_directory_fires_after_a_link_or_a_folder_with_no_rule`.

**Cost.** Such a directory fires only when somebody waits for it, and half a second later. Until then it takes new members.
