//! What an `after` rule names counts only while it is committed, and is tonight's work of a task that succeeds.

use crate::*;

#[test]
fn a_flag_that_is_restored_for_a_clean_retry_fires_nothing() {
    let rules = r#"steps.w.retry = "clean"
        files = [
            { path = "done", writer = "w" },
            { path = "scan/*", writer = "w", commit = "close" },
            { path = "later", commit.after = "done" },
        ]
        directories = [{ path = "scan", writer = "w", readers = ["r"], commit.after = "done" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "w", "a", "echo monday > done").succeeds();
    cluster.weir(&["reset"]).succeeds();
    named(&cluster, 0, "w", "a", "exec 3> done; mkdir scan; echo > scan/a; exit 1").fails();
    let retry =
        paused(named(&cluster, 0, "w", "a", &format!("{PAUSE}; echo > scan/b; echo > done")));
    cluster.task(2, "other", "echo > later").succeeds();
    let reader = waiting_reader(&cluster, "scan", "ls scan");
    assert_eq!(cluster.state(2, "later").unwrap(), "growing");
    resumed(retry).succeeds();
    assert_eq!(reader.succeeds(), "a\nb\n");
    cluster.wait_state(2, "later", "committed");
}

#[test]
fn a_reader_cannot_link_or_move_a_restored_version_until_its_retry_has_succeeded() {
    let rules = r#"steps.w.retry = "clean"
        files = [{ path = "cal/*", writer = "w", readers = ["r"] }]"#;
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "w", "a", "mkdir cal; echo monday > cal/a").succeeds();
    cluster.weir(&["reset"]).succeeds();
    named(&cluster, 0, "w", "a", "echo tuesday > cal/a; exit 1").fails();
    let retry = paused(named(&cluster, 0, "w", "a", PAUSE));
    for call in [r#"link("cal/a""#, r#"rename("cal/a""#, r#"rename("cal""#] {
        cluster.task(1, "r", &python(&format!(r#"os.{call}, "result")"#))).fails_with(EIO);
    }
    resumed(retry).succeeds();
    cluster.task(1, "r", "mv cal/a result").succeeds();
}

#[test]
fn a_link_is_no_flag_until_its_task_has_succeeded() {
    let rules = r#"files = [{ path = "s*/last", writer = "flagger" }]
        directories = [{ path = "s*", writer = "w", readers = ["r"], commit.after = "s{1}/last" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "ingest", "echo > raw; mkdir s0 s1").succeeds();
    for status in [0, 1] {
        let scan = format!("s{status}");
        let line = format!("ln -s ../raw {scan}/last; {PAUSE}; exit {status}");
        let linker = paused(cluster.task(0, "w", &line));
        cluster.weir(&["wait", "--timeout", "2s", &scan]).fails();
        let reader = waiting_reader(&cluster, &scan, &format!("ls {scan}"));
        resumed(linker).wait();
        match status {
            0 => assert_eq!(reader.succeeds(), "last\n"),
            _ => drop(reader.fails_with(EIO)),
        }
    }
}

#[test]
fn a_flag_whose_folder_has_been_removed_does_not_count() {
    let cluster = Cluster::start(
        WEIR,
        r#"files = [{ path = "{raw,seen}", commit.after = "flags/done" }, { path = "flags/done", writer = "flagger" }]"#,
    );
    cluster.task(0, "w", "mkdir flags; touch flags/done").succeeds();
    // The second file shows when this node has seen the flag.
    let line = format!(
        "exec 3> raw; echo > seen; {PAUSE}; rm -r flags; echo half >&3; exec 3>&-; cat seen; exit 1"
    );
    let writer = paused(cluster.task(0, "w", &line));
    cluster.wait_state(0, "seen", "committed");
    resumed(writer).fails();
    assert_eq!(cluster.state(0, "raw").unwrap(), "failed");
}

#[test]
fn a_file_follows_its_flag_when_another_node_moves_their_folder() {
    let rules = r#"files = [{ path = "night*/raw", commit.after = "night{1}/done" }, { path = "night*/done", writer = "flagger" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    for aside in ["night.old", "unruled"] {
        cluster.task(0, "w", "mkdir night; echo sky > night/raw").succeeds();
        cluster
            .task(1, "next", &format!("mv night {aside}; mkdir night; touch night/done"))
            .succeeds();
        let raw = format!("{aside}/raw");
        cluster.weir(&["wait", "--timeout", "1s", &raw]).fails();
        cluster.task(1, "flag", &format!("touch {aside}/done; rm -r night")).succeeds();
        cluster.wait_state(2, &raw, "committed");
    }
}

#[test]
fn a_file_fails_with_a_prerequisite_that_has_failed_since_its_commit() {
    let rules = r#"files = [{ path = "raw", commit.after = ["a", "b"] }, { path = "seen", commit.after = "a" }, { path = "a", writer = "flagger" }, { path = "b", writer = "flagger" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(1, "check", "echo > a").succeeds();
    cluster.task(0, "w", "echo sky > raw; echo > seen").succeeds();
    cluster.wait_state(0, "seen", "committed");
    cluster.task(1, "check", "echo > a; exit 1").fails();
    cluster.task(1, "check", "echo > b").succeeds();
    wait_until("its end", || cluster.state(0, "raw").unwrap() != "growing");
    assert_eq!(cluster.state(0, "raw").unwrap(), "failed");
}

#[test]
fn dots_after_a_link_lead_where_they_do_for_the_kernel() {
    let cluster = Cluster::start(WEIR, "");
    let line =
        "mkdir -p night/scan; touch done; ln -s night/scan current; ln -s current/../done ready";
    cluster.task(0, "w", line).succeeds();
    cluster.weir(&["wait", "--timeout", "1s", "ready"]).fails();
    cluster.task(0, "w", "touch night/done").succeeds();
    cluster.weir(&["wait", "ready"]).succeeds();
}

#[test]
fn the_fifo_of_a_task_that_fails_is_no_flag() {
    let rules = "files = [{ path = 'raw', commit.after = 'checked' }, { path = 'checked', writer = 'check' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "ingest", "echo sky >raw").succeeds();
    let check = paused(cluster.task(1, "check", &format!("mkfifo checked; {PAUSE}; exit 1")));
    cluster.weir(&["wait", "--timeout", "1s", "checked"]).fails();
    resumed(check).fails();
    cluster.wait_state(0, "raw", "failed");
    cluster.weir(&["wait", "checked"]).fails();
}

#[test]
fn a_wait_for_a_fifo_that_is_no_flag_does_not_wait_for_its_maker() {
    let rules =
        "files = [{ path = 'raw*', commit.after = 'done{1}' }, { path = '*', writer = 'w' }]";
    let cluster = Cluster::start(WEIR, rules);
    let maker = paused(cluster.task(0, "w", "mkfifo queue done1; echo paused; echo hi >queue"));
    cluster.weir(&["wait", "--timeout", "1s", "done1"]).fails();
    assert_eq!(cluster.task(0, "r", "$WEIR wait queue; cat queue").succeeds(), "hi\n");
    maker.succeeds();
}
