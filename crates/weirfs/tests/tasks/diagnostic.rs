//! A `diagnostic` file can be read though it has failed, and nothing else depends on it.

use crate::*;

const RULES: &str = r#"
    [steps.cal]
    attempts = 1

    [[files]]
    path = "**/*.log"
    writer = "cal"
    readers = ["audit"]
    diagnostic = true

    [[files]]
    path = "*.raw"
    readers = ["cal"]
    keep = "until-read"

    [[files]]
    path = "cal/*/*"
    writer = "cal"
    readers = ["image"]

    [[directories]]
    path = "cal/*"
    writer = "cal"
    readers = ["image"]
    commit = { files = 2, matching = "*" }"#;

/// Its writer is killed with the log open, and the script goes on.
const CRASH: &str = "sh -c 'exec 3> $0; echo no solution >&3; kill -9 $$'";

#[test]
fn a_failed_log_is_read_whole_in_every_way_but_not_by_its_listed_readers() {
    let cluster = Cluster::start(WEIR, RULES);
    cluster
        .task(0, "cal", ": > empty.log; seq 200000 | tee a.log other > $SCRATCH/sent; exit 3")
        .fails();
    let code = r#"import mmap, os
sent, into = open(os.environ["SCRATCH"] + "/sent", "rb").read(), os.memfd_create("into")
opened = lambda: os.open("a.log", os.O_RDONLY)
fd = opened()
while os.sendfile(into, fd, None, 1 << 20): pass
print(os.pread(into, 1 << 22, 0) == sent, mmap.mmap(opened(), 0, prot=mmap.PROT_READ)[:] == sent)"#;
    let line = format!(
        "cat a.log | cmp - $SCRATCH/sent; cp a.log $SCRATCH/copy; cmp $SCRATCH/{{copy,sent}}
        tail -n 1 a.log; stat -c %s a.log; wc -c < empty.log; python3 -c '{code}'"
    );
    let expected = "200000\n1288895\n0\nTrue True\n";
    assert_eq!(cluster.task(1, "manager", &line).succeeds(), expected);
    assert_eq!(cluster.shell(0, &line).succeeds(), expected);
    assert_eq!(cluster.state(2, "a.log").unwrap(), "failed");
    cluster.task(1, "manager", "cat other").fails_with("Input/output error");
    cluster.task(1, "audit", "cat a.log").fails_with("Input/output error");
    let handed = r#""$WEIR" run --node n2 --step audit -- cat < a.log"#;
    cluster.shell(1, handed).fails_with("Input/output error");
    assert_says(
        &cluster.weir(&["why", "a.log"]).succeeds(),
        &["all but its listed readers can read"],
    );
}

#[test]
fn a_failed_log_fails_no_task_or_attempt() {
    let cluster = Cluster::start(WEIR, RULES);
    cluster.task(0, "cal", &format!("{CRASH} run.log || true; echo > result")).succeeds();
    let line = format!("cd $WEIR_MOUNT; {CRASH} work.log || true; echo sky > worked");
    let worker =
        cluster.spawn_weir(&["work", "--step=cal", "--each=*.in", "--", "sh", "-c", &line]);
    cluster.shell(0, "echo > a.in").succeeds();
    cluster.weir(&["wait", "worked"]).succeeds();
    cluster.weir(&["finish", "cal"]).succeeds();
    worker.succeeds();
    assert_eq!(cluster.shell(1, "cat run.log work.log").succeeds(), "no solution\n".repeat(2));
    assert_eq!(cluster.state(1, "work.log").unwrap(), "failed");
}

#[test]
fn a_log_neither_fires_a_directory_nor_holds_it_back() {
    let cluster = Cluster::start(WEIR, RULES);
    cluster.task(0, "cal", "mkdir -p cal/1; echo | tee cal/1/{a,a.log}").succeeds();
    assert_says(&cluster.weir(&["why", "cal/1"]).succeeds(), &["lacks 1 of 2 files"]);
    cluster.task(1, "cal", &format!("{CRASH} cal/1/b.log || true; echo > cal/1/b")).succeeds();
    cluster.task(2, "image", "ls cal/1").succeeds();
    cluster.task(0, "cal", "echo > cal/1/late.log").succeeds();
}

#[test]
fn a_failed_log_stops_holding_its_directory_once_new_rules_call_it_diagnostic() {
    let cluster = Cluster::start(WEIR, &RULES.replace("diagnostic = true", ""));
    cluster.task(0, "cal", "mkdir -p cal/1; echo > cal/1/a.log; exit 3").fails();
    cluster.task(0, "cal", "echo | tee cal/1/{a,b}").succeeds();
    assert_says(&cluster.weir(&["why", "cal/1"]).succeeds(), &["has not fired"]);
    apply(&cluster, RULES);
    cluster.weir(&["wait", "cal/1"]).succeeds();
}

#[test]
fn a_log_is_no_result_that_frees_an_input() {
    let cluster = Cluster::start(WEIR, RULES);
    cluster.shell(0, "mkdir -p cal/1; echo sky | tee a.raw b.raw").succeeds();
    cluster.task(0, "cal", "cat a.raw > a.log").succeeds();
    cluster.task(0, "cal", "cat b.raw > cal/1/b").succeeds();
    wait_until("b.raw to be freed", || is_freed(&cluster, "b.raw"));
    cluster.wait_status("a.raw to be kept", |it| it.more["problems"].to_string().contains("a.raw"));
    assert!(!is_freed(&cluster, "a.raw"));
}

#[test]
fn a_rule_that_waits_for_a_log_is_refused() {
    let cluster = Cluster::start(WEIR, "");
    for waits in [r#"commit = { after = ["{1}.log"] }"#, r#"keep = { until = "{1}.log" }"#] {
        let rules = format!("{RULES}\n[[files]]\npath = '*.x'\n{waits}");
        std::fs::write(cluster.root().join("waits.toml"), rules).unwrap();
        assert_says(&cluster.weir(&["check", "waits.toml"]).fails(), &["diagnostic"]);
    }
}
