//! Folders that are read and saved as one thing.

use crate::*;

#[test]
fn a_reader_waits_for_the_chunks_of_a_store_that_was_made_beforehand() {
    let rules = "steps.w.tasks = 1
        files = [{ path = '*.zarr', writer = 'w', readers = ['r'] }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "prepare", "mkdir a.zarr").succeeds();
    let writer =
        paused(cluster.task(0, "w", "touch a.zarr/head; echo paused; read -r; touch a.zarr/0"));
    let reader =
        settled(&cluster, cluster.task(1, "r", "test -e a.zarr/0 && echo found || echo missing"));
    finish(writer);
    let found = answer(reader);
    let answers = Answers { right: "found", wrong: "missing" };
    known_bug("store-still-gives-zeros-by-two-routes", &*found, answers);
}

#[test]
fn a_store_is_mirrored_though_a_separate_rule_matches_its_files() {
    let rules = "files = [{ path = '*.run', save_to = 'results' },
            { path = '*.run/**', save_to = 'results', separate = true }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "make", "mkdir a.run; echo 1 | tee a.run/{index,chunk}").succeeds();
    cluster.weir(&["wait", "--saved", "a.run"]).succeeds();
    cluster.task(1, "edit", "echo 2 >a.run/index; rm a.run/chunk").succeeds();
    let found = answer(script(&cluster, "weir wait --saved a.run; ls results/a.run"));
    let answers = Answers { right: "index", wrong: "chunk index" };
    known_bug("separate-inner-rule-leaves-a-store-mixed", &*found, answers);
}
