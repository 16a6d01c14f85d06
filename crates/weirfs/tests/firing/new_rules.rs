//! A growing file goes by the rule in force.

use crate::*;

#[test]
fn new_rules_reach_the_files_that_are_growing() {
    let rules = |commit, flag| {
        format!(
            r#"files = [{{ path = "a", commit = "{commit}" }}, {{ path = "b", commit.after = "{flag}" }},
                {{ path = "{flag}", writer = "w" }}]"#
        )
    };
    let cluster = Cluster::start(WEIR, &rules("close", "misspelt"));
    cluster.task(0, "w", "echo > b; echo > flag").succeeds();
    let line = format!("exec 3> a; echo half >&3; {PAUSE}; exec 3>&-; cat flag; exit 1");
    let writer = paused(cluster.task(0, "w", &line));
    apply(&cluster, &rules("exit", "flag"));
    cluster.wait_state(0, "b", "committed");
    resumed(writer).fails();
    assert_eq!(cluster.state(0, "a").unwrap(), "failed");
}

#[test]
fn apply_waits_for_a_node_that_has_yet_to_judge_its_files_again() {
    let rules = |commit| format!("files = [{{ path = 'a', commit = '{commit}' }}]");
    let cluster = Cluster::builder(WEIR, &rules("close")).arg("--timeout=60s").start();
    let line = format!("exec 3> a; echo half >&3; {PAUSE}; exec 3>&-; exit 1");
    let writer = paused(cluster.task(2, "w", &line));
    std::fs::write(cluster.root().join("new.toml"), rules("exit")).unwrap();
    cluster.pause(2);
    let mut apply = cluster.spawn_weir(&["apply", "new.toml"]);
    wait_until("the rules to be logged", || cluster.weir(&["why", "a"]).stdout.contains("exit"));
    assert!(weir_testkit::poll(std::time::Duration::from_secs(10), || apply.try_wait()).is_none());
    cluster.resume(2);
    apply.succeeds();
    resumed(writer).fails();
    assert_eq!(cluster.state(0, "a").unwrap(), "failed");
}

#[test]
fn rules_that_would_change_a_growing_files_declared_size_are_refused() {
    let rules = |bytes| format!(r#"files = [{{ path = "chunk", commit.bytes = {bytes} }}]"#);
    let cluster = Cluster::start(WEIR, &rules(4));
    let writer = paused(cluster.task(1, "w", &format!("exec 3> chunk; {PAUSE}; echo abc >&3")));
    std::fs::write(cluster.root().join("new.toml"), rules(8)).unwrap();
    assert_says(&cluster.weir(&["apply", "new.toml"]).fails(), &["chunk", "growing"]);
    resumed(writer).succeeds();
    apply(&cluster, &rules(8));
}

#[test]
fn a_folder_cannot_take_a_file_that_grows_out_of_reach_into_a_stricter_rule() {
    let rules =
        r#"files = [{ path = "in*/*", commit = "close" }, { path = "raw/*", commit = "exit" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let writer = paused(cluster.task(0, "w", &format!("mkdir in; exec 3> in/a; {PAUSE}")));
    for (node, step) in [(1, "w"), (0, "other")] {
        cluster.task(node, step, "mv in raw").fails_with("busy");
    }
    cluster.task(1, "w", "mv in incoming").succeeds();
    resumed(writer).succeeds();
    cluster.task(1, "w", "mv incoming raw").succeeds();
}

#[test]
fn a_closed_file_that_another_node_moves_under_close_commits_for_its_reader() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "done/*", commit = "close" }]"#);
    let _writer = paused(cluster.task(0, "w", &format!("mkdir work; echo x > work/f; {PAUSE}")));
    cluster.task(1, "tidy", "mv work done").succeeds();
    assert_eq!(cluster.task(2, "r", "cat done/f").succeeds(), "x\n");
}

#[test]
fn a_stream_that_is_set_aside_does_not_commit_for_a_look_at_it() {
    let rules = r#"files = [{ path = "raw", writer = "w", readers = ["r"], stream = true }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let line = format!("echo half > raw; read -r; mv raw aside; {PAUSE}; exit 1");
    let writer = cluster.task(0, "w", &line);
    let reader = started(&cluster, 1, "r", "dd if=raw bs=1");
    let writer = paused(resumed(writer));
    let mut look = cluster.task(2, "monitor", "cat aside");
    wait_ended_or_waiting(&cluster, &mut look, "aside");
    resumed(writer).fails();
    reader.fails_with(EIO);
}

#[test]
fn a_directory_that_is_moved_aside_and_back_keeps_its_higher_count() {
    let cluster = Cluster::start(
        WEIR,
        r#"directories = [{ path = "scan", commit = { files = 1, matching = "*" } }]"#,
    );
    cluster.shell(0, "mkdir scan").succeeds();
    cluster.weir(&["expect", "scan", "--files", "2"]).succeeds();
    cluster.task(0, "w", "touch scan/a").succeeds();
    cluster.shell(0, "mv scan aside; mv aside scan").succeeds();
    cluster.task(0, "w", "touch scan/b").succeeds();
    cluster.weir(&["wait", "scan"]).succeeds();
}

#[test]
fn a_chunk_that_comes_while_its_short_scan_has_no_rule_is_left_out() {
    let rules = r#"directories = [
        { path = "scan", writer = "w", readers = ["r"], commit = { files = 2, matching = "*" }, at_least = 1, deadline = "1s" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir scan; touch scan/a").succeeds();
    cluster.weir(&["wait", "scan"]).succeeds();
    apply(&cluster, "");
    cluster.task(0, "w", "touch scan/late").succeeds();
    apply(&cluster, rules);
    assert_eq!(cluster.task(1, "r", "ls scan").succeeds(), "a\n");
}

#[test]
fn one_rank_can_move_a_folder_into_place_while_another_that_wrote_there_still_runs() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "out/*", writer = "w" }]"#);
    let other = paused(cluster.task(1, "w", &format!("mkdir tmp; echo > tmp/1; {PAUSE}")));
    cluster.task(0, "w", "echo > tmp/0; mv tmp out").succeeds();
    resumed(other).succeeds();
    cluster.wait_state(2, "out/1", "committed");
}
