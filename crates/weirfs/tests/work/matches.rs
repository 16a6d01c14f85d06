//! What is a match, how often it is tried, and how the step ends.

use super::*;

#[test]
fn workers_share_out_a_night_and_end_with_it() {
    let cluster = start("");
    let mut workers = Vec::from_iter((0..3).map(|node| calibrator(&cluster, node, 2, COPY)));
    let image = r#"mkdir -p img; cat "$1"/* > img/$2"#;
    workers.push(worker(&cluster, 1, ("image", "cal/*"), 1, image));
    ingest(&cluster, 0, "{1..5}/{a,b}");
    finish(&cluster, "ingest");
    workers.into_iter().for_each(|worker| assert!(exits(worker, 0).contains(" 0 given up")));
    for scan in 1..=5 {
        assert_eq!(read(&cluster, 2, &format!("img/{scan}")), format!("{scan}/a\n{scan}/b\n"));
        for name in ["", "-a", "-b"] {
            assert_eq!(notes(&cluster, &format!("tries-{scan}{name}")).len(), 1);
        }
    }
    assert!(exits(calibrator(&cluster, 0, 1, "false"), 0).contains("10 tasks succeeded"));
}

#[test]
fn any_name_reaches_the_command_as_text() {
    let cluster = start("");
    let names = r#"'a b' '$(touch x)' '{1}{mount}' $'new\nline' $'\xff' --help '*' "'\"" $(printf 'n%.0s' {1..255})"#;
    let make = format!(r#"mkdir in out; for n in {names}; do printf %s "$n" > "in/$n"; done"#);
    cluster.task(0, "make", &make).succeeds();
    let mut copy = work(&cluster, 1, "copy", "in/*", 4);
    copy.args(["cp", "{}", "{mount}/out/{1}"]);
    let copy = cluster.spawn(copy);
    let compare = format!(
        r#"for n in {names}; do until [ -e "out/$n" ]; do sleep 0.02; done; done; diff -r in out"#
    );
    cluster.task(2, "check", &compare).succeeds();
    finish(&cluster, "copy");
    assert!(exits(copy, 0).contains("`weir finish copy` must end this one"));
}

#[test]
fn bad_patterns_and_placeholders_are_refused() {
    let cluster = start("");
    let refusal = |each, word| {
        let mut command = work(&cluster, 0, "cal", each, 1);
        command.args(["echo", word]);
        exits(cluster.spawn(command), 125)
    };
    for each in ["raw/[a", "../*", "raw/{a", ".", "!raw"] {
        assert!(refusal(each, "{}").contains("is no pattern"), "{each}");
    }
    assert!(refusal(RAW, "{3}").contains("has 2 wildcards"));
    let _first = calibrator(&cluster, 1, 1, "await never");
    ingest(&cluster, 0, "1/a");
    await_notes(&cluster, "tries-1-a", 1);
    assert!(refusal("raw/*/a.vis", "{}").contains("works on \"raw/*/*.vis\""));
}

#[test]
fn a_match_is_given_up_after_its_attempts_and_the_others_go_on() {
    let cluster = start("steps.cal.attempts = 2");
    let worker = calibrator(&cluster, 1, 1, &format!("{COPY}; [ $3 = b ] || exit 7"));
    ingest(&cluster, 0, "1/a 1/b");
    cluster.task(2, "image", "ls cal/1").fails_with("Input/output error");
    finish(&cluster, "ingest");
    let said = exits(worker, 1);
    assert!(
        said.contains("gave up raw/1/a.vis: attempt 2 failed: it exited with status 7"),
        "{said}"
    );
    assert_eq!(notes(&cluster, "tries-1-a").len(), 2);
    assert_eq!(read(&cluster, 2, "cal/1/b.vis"), "1/b\n");
    cluster.task(2, "image", "cat cal/1/a.vis").fails_with("Input/output error");
}

#[test]
fn an_attempt_counts_for_the_version_that_it_opened() {
    let cluster = start("steps.cal.attempts = 2");
    let worker = calibrator(&cluster, 1, 1, r#"await rewritten; cat "$1"; exit 7"#);
    ingest(&cluster, 0, "1/a");
    await_notes(&cluster, "tries-1-a", 1);
    ingest(&cluster, 1, "1/a");
    release(&cluster, "rewritten");
    finish(&cluster, "ingest");
    exits(worker, 1);
    assert_eq!(notes(&cluster, "tries-1-a").len(), 2);
}

#[test]
fn a_failed_input_uses_up_no_attempt() {
    let cluster = start("steps.cal.attempts = 1");
    let worker = calibrator(&cluster, 1, 3, r#"exec 0< "$1" 1> cal/$2/$3.vis; note opened; cat"#);
    let line = "mkdir -p raw/1 cal/1; exec 3> raw/1/a.vis 4> raw/1/b.vis 5> raw/1/c.vis; echo part >&4; read -r; kill -9 $$";
    let mut dying = cluster.task(0, "ingest", line);
    await_notes(&cluster, "opened", 3);
    dying.send_line("");
    dying.fails();
    ["a", "b", "c"]
        .iter()
        .for_each(|it| cluster.wait_state(1, &format!("cal/1/{it}.vis"), "failed"));
    ingest(&cluster, 0, "1/a");
    cluster.weir(&["accept", "raw/1/b.vis"]).succeeds();
    finish(&cluster, "ingest");
    let said = exits(worker, 1);
    assert!(
        said.contains("gave up raw/1/c.vis") && said.contains("2 tasks succeeded, 1 given up"),
        "{said}"
    );
    assert_eq!(read(&cluster, 2, "cal/1/[ab].vis"), "1/a\npart\n");
}

#[test]
fn a_match_runs_again_when_another_input_that_had_failed_is_written_again() {
    let cluster = start("steps.cal.attempts = 1");
    cluster.task(0, "solve", "echo bad > gains; false").fails();
    let worker = calibrator(&cluster, 1, 1, r#"cat gains "$1" > cal/$2/$3.vis"#);
    ingest(&cluster, 0, "1/a");
    cluster.wait_state(1, "cal/1/a.vis", "failed");
    cluster.task(0, "solve", "echo good > gains").succeeds();
    assert_eq!(read(&cluster, 2, "cal/1/a.vis"), "good\n1/a\n");
    finish(&cluster, "ingest");
    exits(worker, 0);
}

#[test]
fn a_new_generation_and_a_reset_make_new_matches() {
    let cluster = start("");
    let worker =
        calibrator(&cluster, 1, 1, r#"{ echo $try; cat "$1"; } > cal/$2/$3.vis; note done"#);
    ingest(&cluster, 0, "1/a");
    await_notes(&cluster, "done", 1);
    cluster.task(0, "ingest", "echo again > raw/1/a.vis").succeeds();
    await_notes(&cluster, "done", 2);
    assert_eq!(read(&cluster, 2, "cal/1/a.vis"), "2\nagain\n");
    cluster.weir(&["reset"]).succeeds();
    finish(&cluster, "ingest");
    assert!(exits(worker, 0).contains("1 task succeeded"));
    assert_eq!(read(&cluster, 2, "cal/1/a.vis"), "3\nagain\n");
}

#[test]
fn what_an_attempt_makes_or_moves_is_no_match() {
    let cluster = Cluster::start(
        WEIR,
        "[[files]]\npath = 'd/*'\nwriter = 'ingest'\nreaders = ['own']\nseparate = true",
    );
    let line = r#"cp "$1" "$1.copy"; mkdir "$1.dir"; ln -s "$2" "$1.link"; mv "$1" "$1.done""#;
    let first = worker(&cluster, 1, ("own", "d/*"), 2, line);
    cluster.task(0, "ingest", "mkdir d; echo a > d/a").succeeds();
    finish(&cluster, "ingest");
    assert!(exits(first, 0).contains("1 task succeeded"));
    cluster.weir(&["reset", "own"]).succeeds();
    assert!(exits(worker(&cluster, 2, ("own", "d/*"), 2, line), 0).contains("0 tasks succeeded"));
    assert_eq!(cluster.task(0, "check", "ls d").succeeds(), "a.copy\na.dir\na.done\na.link\n");
}

#[test]
fn a_match_that_was_given_up_can_be_run_by_hand() {
    let cluster = start("steps.cal.attempts = 1");
    let worker = calibrator(&cluster, 1, 1, "false");
    ingest(&cluster, 0, "1/a");
    finish(&cluster, "ingest");
    exits(worker, 1);
    cluster.weir(&["run", "--step", "cal", "--task", "raw/1/a.vis", "--", "true"]).succeeds();
    exits(calibrator(&cluster, 1, 1, "false"), 0);
    assert_eq!(notes(&cluster, "tries-1-a").len(), 1);
}

#[test]
fn a_match_that_its_attempt_took_away_before_it_met_a_failed_input_is_given_up() {
    let cluster = start("[[files]]\npath = 'gains'\nwriter = 'solve'\nreaders = ['cal']");
    cluster.task(0, "solve", "echo half > gains; exit 1").fails();
    ingest(&cluster, 0, "1/a");
    finish(&cluster, "ingest");
    let worker = calibrator(&cluster, 1, 1, r#"mv "$1" taken; cat gains taken > cal/$2/$3.vis"#);
    assert!(exits(worker, 1).contains("gave up raw/1/a.vis"));
}

#[test]
fn a_step_that_ends_by_its_own_tasks_does_so_when_one_is_given_up() {
    let cluster = start("steps.own.tasks = 2");
    cluster.task(0, "prepare", "mkdir in; touch in/a in/b").succeeds();
    let said = exits(worker(&cluster, 1, ("own", "in/*"), 1, "[ $2 = a ]"), 1);
    assert!(said.contains("1 task succeeded, 1 given up"), "{said}");
    assert_eq!(notes(&cluster, "tries-b").len(), 3);
}

#[test]
fn a_match_that_is_restored_after_an_attempt_on_its_rewrite_is_given_up() {
    let cluster = start("");
    let worker = calibrator(&cluster, 1, 1, r#"{ note opened; cat "$1"; } > cal/$2/$3.vis"#);
    ingest(&cluster, 0, "1/a");
    cluster.weir(&["wait", "cal/1/a.vis"]).succeeds();
    let mut rewriter = cluster.task(0, "ingest", "exec > raw/1/a.vis; echo two; read -r; exit 1");
    await_notes(&cluster, "opened", 2);
    await_waiter(&cluster, "raw/1/a.vis");
    rewriter.send_line("");
    rewriter.fails();
    wait_until("its failure", || cluster.state(1, "cal/1/a.vis").as_deref() == Some("failed"));
    cluster.weir(&["salvage", "--restore", "raw/1/a.vis"]).succeeds();
    finish(&cluster, "ingest");
    assert!(exits(worker, 1).contains("gave up raw/1/a.vis"));
}

/// Each match is run again as soon as its attempt has ended, while that is freeing its input.
#[test]
fn a_reset_under_running_attempts_leaves_each_match_its_output() {
    let rules =
        "files = [{ path = 'raw/*', writer = 'ingest', readers = ['cal'], keep = 'until-read' },
        { path = 'cal/*', writer = 'cal' }]";
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_weir"), rules);
    cluster
        .task(0, "ingest", "mkdir raw cal; for n in {1..8}; do echo $n >raw/$n; done")
        .succeeds();
    let line = r#"rm -f "$1"; cp "$0" "$1"; echo >>"$SCRATCH/runs"; until [ -e "$SCRATCH/go" ]; do sleep 0.02; done"#;
    let work = ["work", "--node", "n2", "--step", "cal", "--each", "raw/*", "--slots", "8", "--"];
    let worker =
        cluster.spawn_weir(&[&work[..], &["sh", "-ec", line, "{}", "{mount}/cal/{1}"]].concat());
    let runs = || std::fs::read(cluster.scratch().join("runs")).map_or(0, |it| it.len());
    weir_testkit::wait_until("the attempts", || runs() == 8);
    cluster.weir(&["reset", "cal"]).succeeds();
    std::fs::write(cluster.scratch().join("go"), "").unwrap();
    cluster.weir(&["finish", "ingest"]).succeeds();
    worker.wait();
    assert_eq!(cluster.task(2, "look", "cat cal/* | xargs").succeeds(), "1 2 3 4 5 6 7 8\n");
}
