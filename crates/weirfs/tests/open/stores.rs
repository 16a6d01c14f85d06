//! Folders that are read and saved as one thing.

use crate::*;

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
