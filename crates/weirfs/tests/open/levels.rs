//! What is fixed only once the cluster has risen.

use crate::*;

#[test]
fn an_old_output_that_is_linked_into_place_frees_nothing_at_level_11() {
    let rules = "files = [{ path = 'raw/*', keep = { until = 'cal/{1}', any_version = true } }]";
    let cluster = Cluster::builder(WEIR, rules).arg("--max-level=11").start();
    cluster.task(0, "cal", "mkdir raw cal; echo old > old").succeeds();
    cluster.task(0, "ingest", "echo sky | tee raw/{a,later}").succeeds();
    cluster.task(0, "cal", "ln old cal/a").succeeds();
    cluster.task(0, "cal", "cat raw/later > cal/later").succeeds();
    wait_until("the later input to be freed", || is_freed(&cluster, "raw/later"));
    let answers = Answers { right: false, wrong: true };
    known_bug("old-output-passes-for-a-later-one", is_freed(&cluster, "raw/a"), answers);
}
