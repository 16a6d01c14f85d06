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

#[test]
fn an_earlier_nights_copy_is_not_taken_for_tonights_after_an_upgrade() {
    let rules = "steps.image.tasks = 1
        files = [{ path = '*', writer = 'image', save_to = 'results' }]";
    let cluster = Cluster::builder(WEIR, rules).arg("--max-level=11").start();
    cluster.task(0, "image", "echo monday >a").succeeds();
    script(&cluster, "weir wait --saved; weir rm a; weir reset; weir down").succeeds();
    cluster.weir(&["up", "--max-level=12"]).succeeds();
    cluster.restart();
    cluster.wait_status("the rise", |status| status.more["level"]["cluster"] == 12);
    cluster.task(0, "image", "true").succeeds();
    let status = cluster.weir(&["wait", "--saved", "a"]).status.code();
    let answers = Answers { right: Some(1), wrong: Some(0) };
    known_bug("wait-saved-takes-a-copy-of-what-never-came", status, answers);
}
