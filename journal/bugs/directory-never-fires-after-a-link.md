# A directory's `after` is never met by a link

**Open.** With `after = ["done"]`, a directory never fires if `done` is a symbolic link to a committed file, or a finished folder with no rule. Its readers wait on, though `weir wait done` gives 0. A tester found it.

**Cause.** The proof of a directory's rule (core `view/proof.rs`) takes only a committed file or a fired directory. A file's `after` also follows links, and knows whole folders. No fix has been tried.

**To avoid it,** name the link's target, or give the folder a directory rule.

**Test.** `answers listings::a_directory_fires_after_a_link_to_a_committed_file`, which is expected to fail.
