# `down --discard` deleted unsaved results after servers had died

**How it showed.** With every server dead, or a result's two holders, it deleted the only copies and gave 0.

**Cause.** A file without holders was not counted as unsaved, and no catalog at all counted as nothing unsaved.

**Fix.** Such files are counted. Servers leave `may-lack-results` in the cluster's folder, and while that is there a discard without a catalog is refused once.

**Tests.** `saving discarding::a_discard_is_refused_once_after_every_server_has_died`, `saving discarding::a_discard_is_refused_while_a_results_holders_are_dead`.
