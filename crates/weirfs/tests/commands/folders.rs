//! A folder as one product, for `wait`, `salvage`, `rm` and a failed task's report.

use weir_testkit::{Cluster, wait_until};

use crate::{WEIR, assert_says};

const PIPELINE: &str = r#"
[[files]]
path   = "raw/**"
commit = "exit"

[[files]]
path   = "closed/**"
commit = "close"
"#;

/// Writes as casacore does: a table's header comes by a rename.
const TABLE: &str = "mkdir -p raw/a.ms/FIELD; cd raw/a.ms
    for t in . FIELD; do echo 1 > $t/table.f0; echo 1 > $t/tmp; mv $t/tmp $t/table.dat; done";

const FAILED_UPDATE: &str = "cd raw/a.ms; mkdir NEW; echo 2 > NEW/table.dat; echo 2 > table.f1
    for t in . FIELD; do echo 2 >> $t/table.f0; echo 2 > $t/tmp; mv $t/tmp $t/table.dat; done; exit 1";

#[test]
fn a_folder_that_a_failed_task_changed_is_one_failure_and_is_restored_whole() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "ingest", TABLE).succeeds();
    cluster.shell(2, "cp -r raw/a.ms $SCRATCH/before").succeeds();
    let failed = cluster.task(1, "flag", FAILED_UPDATE).wait();
    let line = "raw/a.ms failed, in 6 files: its task exited with status 1";
    assert_eq!(failed.stderr, format!("weir: {line}\n"));
    assert_says(&cluster.weir(&["wait", "raw/a.ms"]).stderr, &[line]);

    let copied = cluster.shell(0, "$WEIR salvage raw/a.ms $SCRATCH").succeeds();
    assert_says(&copied, &["6 files", "4 as last committed, 2 incomplete"]);
    cluster.shell(0, "cd $SCRATCH; rm -r a.ms/{NEW,table.f1}; diff -r before a.ms").succeeds();

    let restored = cluster.weir(&["salvage", "--restore", "raw/a.ms"]).succeeds();
    assert_says(&restored, &["4 files", "Removed 2 files"]);
    cluster.task(2, "check", "diff -r raw/a.ms $SCRATCH/before").succeeds();
    cluster.weir(&["wait", "raw/a.ms"]).succeeds();
}

#[test]
fn a_file_that_a_failed_task_renamed_over_is_restored() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.shell(0, "mkdir raw closed tmp").succeeds();
    // Growing beside it, growing in another folder, and committed under another rule.
    for temporary in ["raw/f.tmp", "tmp/f", "closed/f"] {
        cluster.task(0, "ingest", "echo 1 > raw/f").succeeds();
        let line = format!("echo 2 > {temporary}; mv {temporary} raw/f; exit 1");
        assert!(!cluster.task(1, "flag", &line).wait().status.success());
        assert_eq!(cluster.state(1, "raw/f").as_deref(), Some("failed"));
        cluster.weir(&["salvage", "--restore", "raw/f"]).succeeds();
        assert_eq!(cluster.task(2, "check", "cat raw/f").succeeds(), "1\n", "from {temporary}");
    }
}

#[test]
fn a_wait_for_a_folder_lasts_until_its_maker_has_ended() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let line =
        "mkdir -p closed/x.ms; echo 1 > closed/x.ms/a; $WEIR wait closed/x.ms; touch $SCRATCH/half
        until [ -e $SCRATCH/go ]; do sleep 0.05; done; echo 2 > closed/x.ms/b";
    let writer = cluster.task(0, "ingest", line);
    wait_until("half of it", || cluster.scratch().join("half").exists());
    assert_says(&cluster.weir(&["wait", "closed/x.ms", "--timeout", "1s"]).stderr, &["timed out"]);
    let reader = cluster.task(1, "check", "$WEIR wait closed/x.ms; cat closed/x.ms/*");
    std::fs::write(cluster.scratch().join("go"), "").unwrap();
    writer.succeeds();
    assert_eq!(reader.succeeds(), "1\n2\n");

    let own =
        cluster.task(0, "ingest", "mkdir -p raw/z; echo 1 > raw/z/a; $WEIR wait raw/z").wait();
    assert_says(&own.stderr, &["raw/z/a commits only when this very task has ended"]);
    cluster.task(0, "ingest", "mkdir closed/y.ms; echo 1 > closed/y.ms/a; exit 3").wait();
    assert_says(
        &cluster.weir(&["wait", "closed/y.ms"]).stderr,
        &["made it has failed", "status 3"],
    );
}

#[test]
fn rm_removes_a_tree_and_frees_its_bytes() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let line = "mkdir -p raw/n/{1,2}/{a,b} raw/kept; ln -s ../kept raw/n/link; echo k > raw/kept/k
        head -c 5000000 /dev/zero > raw/n/2/a/large; cd raw/n/1; seq 2100 | xargs touch";
    cluster.task(0, "ingest", line).succeeds();
    assert_eq!(cluster.shell(1, "ls raw/n/1 | wc -l").succeeds(), "2102\n");
    assert_says(&cluster.weir(&["rm", "raw/n"]).stderr, &["add -r"]);
    assert_says(&cluster.weir(&["rm", "-r", "."]).stderr, &["top of the mount"]);
    assert_says(&cluster.weir(&["rm", "-r", "raw/none"]).stderr, &["does not exist"]);
    assert_eq!(cluster.weir(&["rm", "-r", "raw/n"]).succeeds(), "Removed 2109 names.\n");
    assert_eq!(cluster.task(1, "check", "find raw").succeeds(), "raw\nraw/kept\nraw/kept/k\n");
    wait_until("the memory to be free", || {
        let status: serde_json::Value =
            serde_json::from_str(&cluster.weir(&["status", "--json"]).stdout).unwrap();
        let nodes = status["nodes"].as_array().unwrap();
        nodes.iter().all(|node| node["kept_memory_bytes"].as_u64().unwrap() < 1 << 20)
    });
}

#[test]
fn a_restore_removes_the_links_that_the_failed_task_added() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "ingest", &format!("{TABLE}; ln -s table.dat old")).succeeds();
    let update = "cd raw/a.ms; echo 2 | tee -a table.f0 f1; mkdir NEW; ln -s x NEW/x; ln -s f1 new
        ln -sfn table.dat old; exit 1";
    cluster.task(1, "flag", update).fails();
    cluster.weir(&["salvage", "--restore", "raw/a.ms"]).succeeds();
    let names = cluster.task(2, "check", "echo $(ls raw/a.ms)").succeeds();
    assert_eq!(names, "FIELD old table.dat table.f0\n");
}

#[test]
fn a_salvage_counts_an_accepted_file_as_incomplete() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "ingest", "mkdir raw; echo half > raw/a; exit 1").fails();
    cluster.weir(&["accept", "raw"]).succeeds();
    let copied = cluster.shell(0, "$WEIR salvage raw $SCRATCH").succeeds();
    assert_says(&copied, &["0 committed", "1 incomplete"]);
}

#[test]
fn a_restore_removes_a_new_link_to_an_old_file() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster
        .task(0, "ingest", &format!("{TABLE}; ln -s table.dat again; ln -s table.dat moved"))
        .succeeds();
    let update = "cd raw/a.ms; echo 2 >> table.f0; ln -s table.dat new
        rm again; ln -s table.dat again; rm again; ln -s table.dat again
        ln -s table.dat tmp; rm moved; mv tmp moved; exit 1";
    cluster.task(1, "flag", update).fails();
    cluster.weir(&["salvage", "--restore", "raw/a.ms"]).succeeds();
    let names = cluster.task(2, "check", "echo $(ls raw/a.ms)").succeeds();
    assert_eq!(names, "FIELD again moved table.dat table.f0\n");
}

#[test]
fn a_restore_keeps_a_link_that_a_failed_repeat_has_made_again() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "ingest", TABLE).succeeds();
    let job = "cd raw/a.ms; readlink cal; echo 2 >> table.f0; rm -f cal; ln -s table.dat cal";
    let run = format!("$WEIR run --step flag --task x --node {} -- sh -c", cluster.name(1));
    cluster.shell(1, &format!("{run} '{job}'")).succeeds();
    cluster.shell(1, &format!("{run} '{job}; exit 1'")).fails();
    cluster.weir(&["salvage", "--restore", "raw/a.ms"]).succeeds();
    let found = cluster.shell(2, "cd raw/a.ms; cat table.f0; readlink cal").succeeds();
    assert_eq!(found, "1\n2\ntable.dat\n");
}
