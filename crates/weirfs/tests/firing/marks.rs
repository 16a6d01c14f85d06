//! Whatever is made from a short scan is marked, however its bytes were come by.

use crate::*;

/// A cluster whose directory `scan` has fired with one file of two.
fn with_short_scan() -> Cluster {
    let rules = r#"[[directories]]
        path = "scan"
        writer = "w"
        readers = ["r"]
        commit = { files = 2, matching = "*" }
        at_least = 1
        deadline = "1s""#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir scan; echo short > scan/1; echo whole > gains").succeeds();
    cluster.weir(&["wait", "scan"]).succeeds();
    cluster
}

#[track_caller]
fn assert_marked(cluster: &Cluster, path: &str) {
    cluster.wait_state(2, path, "committed");
    assert_eq!(std::fs::read_to_string(cluster.path(2, path)).unwrap(), "short\n");
    let mark = cluster.attribute(2, path, "user.weir.incomplete").expect("a mark");
    assert_says(&mark, &["fired with 1 of 2 files"]);
}

#[test]
fn a_salvage_counts_a_marked_file_as_incomplete() {
    let cluster = with_short_scan();
    cluster.task(0, "r", "mkdir images; cat scan/* > images/a").succeeds();
    assert_says(
        &cluster.weir(&["salvage", "images", "all"]).succeeds(),
        &["0 committed", "1 incomplete"],
    );
    assert_says(
        &cluster.weir(&["salvage", "images/a", "one"]).succeeds(),
        &["fired with 1 of 2 files"],
    );
}

#[test]
fn a_salvage_into_the_mount_passes_a_mark_on() {
    let cluster = with_short_scan();
    cluster.task(0, "r", "mkdir images; cat scan/* > images/a").succeeds();
    let line = "cp gains images/b; ln -s images link; $WEIR wait images/b; $WEIR salvage images all
        $WEIR salvage images/a one; $WEIR salvage images/a link/two";
    cluster.shell(1, line).succeeds();
    ["all/a", "one", "images/two"].into_iter().for_each(|name| assert_marked(&cluster, name));
    cluster.wait_state(2, "all/b", "committed");
    cluster.attribute(2, "all/b", "user.weir.incomplete").expect_err("no mark");
}

#[test]
fn a_lock_that_moves_a_handle_to_a_marked_version_passes_the_mark_on() {
    let cluster = with_short_scan();
    let line = format!("exec 3< gains; {PAUSE}; flock -s 3; cat <&3 > image");
    let imager = paused(cluster.task(1, "image", &line));
    cluster.task(0, "r", "exec 3< gains; flock 3; cat scan/* > gains").succeeds();
    resumed(imager).succeeds();
    assert_marked(&cluster, "image");
}

#[test]
fn an_open_database_passes_on_the_mark_of_a_later_version() {
    let cluster = with_short_scan();
    let sql = |code: &str| python(&format!("import sqlite3; db = sqlite3.connect(\"db\")\n{code}"));
    cluster.task(0, "prepare", &sql(r#"db.executescript("create table t(x)")"#)).succeeds();
    let report = r#"rows = lambda: [row[0] for row in db.execute("select x from t")]
rows(); print("paused"); input()
text = "".join(rows())
with open("report", "w") as report: report.write(text)"#;
    let reporter = paused(cluster.task(1, "report", &sql(report)));
    let insert = r#"db.execute("insert into t values(?)", [open("scan/1").read()]); db.commit()"#;
    cluster.task(0, "r", &sql(insert)).succeeds();
    resumed(reporter).succeeds();
    assert_marked(&cluster, "report");
}

#[test]
fn a_short_scan_marks_what_a_program_outside_a_task_makes_from_it() {
    let cluster = with_short_scan();
    let copy = r#"text = open("scan/1").read()
with open("image", "w") as image: image.write(text)"#;
    cluster.shell(1, &python(copy)).succeeds();
    assert_marked(&cluster, "image");
}

#[test]
fn a_scan_stays_short_under_rules_that_allow_no_short_ones() {
    let cluster = with_short_scan();
    apply(
        &cluster,
        r#"directories = [{ path = "scan", writer = "w", commit = { files = 2, matching = "*" } }]"#,
    );
    cluster.task(1, "other", "cat scan/1 > image").succeeds();
    assert_marked(&cluster, "image");
}

#[test]
fn a_driver_that_only_lists_a_short_scan_marks_no_tasks_output() {
    let cluster = with_short_scan();
    let line = "echo scan/*; exec 3> image; $WEIR run --node n2 --step image -- cat gains >&3";
    cluster.shell(1, line).succeeds();
    cluster.wait_state(2, "image", "committed");
    assert!(cluster.attribute(2, "image", "user.weir.incomplete").is_err());
}

/// A shell on node 1, in which `run STEP LINE` starts a task.
fn with_tasks(cluster: &Cluster, line: &str) {
    let run =
        format!(r#"run() {{ $WEIR run --node {} --step $1 -- sh -c "$2"; }}"#, cluster.name(1));
    cluster.shell(1, &format!("{run}; {line}")).succeeds();
}

#[test]
fn an_inherited_file_passes_its_mark_on_after_it_is_replaced() {
    let cluster = with_short_scan();
    for (name, change) in [("a", "cp gains new; mv new image"), ("b", "rm image")] {
        cluster.task(0, "r", "cat scan/* > image").succeeds();
        with_tasks(
            &cluster,
            &format!("exec 3< image; run redo '{change}' 3<&-; run view 'cat <&3 > {name}'"),
        );
        assert_marked(&cluster, name);
    }
}

#[test]
fn a_mark_follows_a_pipe_out_of_its_task() {
    let cluster = with_short_scan();
    with_tasks(
        &cluster,
        "run r 'cat scan/*' | tee a | run pack 'tee b' | sort > c; run r 'cat gains' | cat > whole",
    );
    ["a", "b", "c"].into_iter().for_each(|name| assert_marked(&cluster, name));
    assert!(cluster.attribute(1, "whole", "user.weir.incomplete").is_err());
}

#[test]
fn a_mark_reaches_a_pipelines_files_that_commit_before_its_task_ends() {
    let cluster = with_short_scan();
    for (rest, name) in [("sed 1q > a", "a"), ("split -l 1 - part", "partaa")] {
        let end = format!("until test -s {name}; do sleep 0.05; done; $WEIR wait {name}");
        with_tasks(&cluster, &format!("run r 'cat scan/* scan/* | cat; {end}' | {rest}"));
        assert_marked(&cluster, name);
    }
}

#[test]
fn an_inherited_input_passes_its_mark_on_outside_a_task() {
    let cluster = with_short_scan();
    cluster.task(0, "r", "cat scan/* > image").succeeds();
    cluster.shell(1, "dash -c 'tee a < image; cat < image > b; true'").succeeds();
    ["a", "b"].into_iter().for_each(|name| assert_marked(&cluster, name));
}

#[test]
fn a_database_gets_the_mark_of_rows_that_another_task_has_left_in_its_write_ahead_log() {
    let cluster = with_short_scan();
    let sql = |code: &str| {
        python(&format!("import sqlite3; db = sqlite3.connect(\"db\")\n{code}\ndb.close()"))
    };
    let insert = |path| {
        format!(r#"db.execute("insert into t values(?)", [open("{path}").read()]); db.commit()"#)
    };
    let prepare = r#"db.executescript("pragma journal_mode=wal; create table t(x)")"#;
    cluster.task(0, "prepare", &sql(prepare)).succeeds();
    let last =
        paused(cluster.task(0, "r", &sql(&(insert("gains") + r#"; print("paused"); input()"#))));
    cluster.task(0, "r", &sql(&insert("scan/1"))).succeeds();
    resumed(last).succeeds();
    cluster.attribute(0, "db", "user.weir.incomplete").expect("a mark");
}

#[test]
fn a_salvage_through_standard_output_keeps_its_mark() {
    let cluster = Cluster::start(WEIR, "files = [{ path = '*.fits', save_to = 'results' }]");
    cluster.task(0, "w", "echo half >draft; false").fails();
    cluster.weir(&["accept", "draft"]).succeeds();
    cluster.shell(0, "$WEIR salvage draft - >sky.fits").succeeds();
    cluster.weir(&["wait", "--saved", "sky.fits"]).succeeds();
    let names = std::fs::read_dir(cluster.root().join("results")).unwrap().flatten();
    assert!(
        names.map(|it| it.file_name()).any(|it| it.to_string_lossy().starts_with("sky.fits.weir-"))
    );
}
