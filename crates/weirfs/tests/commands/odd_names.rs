//! Links and quotation marks, where commands copy or rewrite names.

use weir_testkit::Cluster;
use weir_testkit::scripts::{answer, script};
use weir_testkit::tasks::named;

const WEIR: &str = env!("CARGO_BIN_EXE_weir");

#[test]
fn a_forced_salvage_replaces_a_link() {
    let cluster = Cluster::start(WEIR, "");
    named(&cluster, 0, "reduce", "1", "mkdir store; echo old >store/1; ln -s 1 store/current")
        .succeeds();
    cluster.weir(&["salvage", "store", "copy/store"]).succeeds();
    named(&cluster, 0, "reduce", "2", "echo new >store/2; ln -sfn 2 store/current").succeeds();
    let found =
        answer(script(&cluster, "weir salvage --force store copy >&2; cat copy/store/current"));
    assert_eq!(found, "new");
}

#[test]
fn a_forced_salvage_fails_if_its_copy_is_mixed_with_an_older_one() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "w", "mkdir -p store/c; echo old | tee store/c/{0,1}").succeeds();
    cluster.weir(&["salvage", "store", "copy/store"]).succeeds();
    cluster.task(0, "w", "rm store/c/1; echo new >store/c/0").succeeds();
    let forced = || cluster.weir(&["salvage", "--force", "store", "copy"]);
    assert!(forced().fails().contains("copy/store/c/1"));
    assert_eq!(answer(script(&cluster, "cat copy/store/c/*; rm copy/store/c/1")), "new old");
    forced().succeeds();
}

#[test]
fn a_steps_name_may_have_both_kinds_of_quotation_mark() {
    let cluster = Cluster::start(WEIR, "");
    let rules = r#"steps."5'30\"".tasks = 1
        files = [{ path = "a", writer = "5'30\"" }]"#;
    std::fs::write(cluster.root().join("new.toml"), rules).unwrap();
    cluster.weir(&["check", "new.toml"]).succeeds();
    cluster.spawn_weir(&["apply", "new.toml"]).succeeds();
}
