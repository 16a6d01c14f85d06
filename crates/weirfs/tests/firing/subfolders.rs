//! A firing ends only the waits for what it is known to cover.

use crate::*;

const RULES: &str = r#"steps.w.tasks = 2
files = [{ path = "scan/*/*", writer = "w", readers = ["r"] }]
directories = [{ path = "scan", writer = "w", commit = "exit" }]"#;

#[test]
fn a_count_from_the_operator_ends_no_wait_in_a_subfolder() {
    let cluster = Cluster::start(WEIR, RULES);
    named(&cluster, 0, "w", "a", "mkdir -p scan/vis; touch scan/header scan/vis/a").succeeds();
    cluster.weir(&["expect", "scan", "--files", "1"]).succeeds();
    let mut reader = waiting_reader(&cluster, "scan/vis", "ls scan/vis");
    reader.assert_blocked();
    named(&cluster, 0, "w", "b", "touch scan/vis/b").succeeds();
    assert_eq!(reader.succeeds(), "a\nb\n");
}

#[test]
fn a_subfolder_of_a_fired_directory_is_not_listed_without_what_a_failed_repeat_has_removed() {
    let cluster = Cluster::start(WEIR, RULES);
    for name in ["a", "b"] {
        named(&cluster, 0, "w", name, &format!("mkdir -p scan/vis; touch scan/vis/{name}"))
            .succeeds();
    }
    cluster.weir(&["wait", "scan"]).succeeds();
    named(&cluster, 0, "w", "a", "rm scan/vis/a; exit 1").fails();
    cluster.task(1, "r", "ls scan/vis").fails_with(EIO);
}

#[test]
fn a_count_does_not_end_a_listing_of_inputs_that_it_counts_only_in_part() {
    let rules = r#"files = [{ path = "scan/*.{vis,flag}", writer = "w", readers = ["r"] }]
        directories = [{ path = "scan", writer = "w", commit = { files = 1, matching = "*.vis" } }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir scan; touch scan/a.vis").succeeds();
    let mut reader = waiting_reader(&cluster, "scan", "ls scan");
    reader.assert_blocked();
    cluster.task(0, "w", "touch scan/b.flag").succeeds();
    end_step(&cluster, "w");
    assert_eq!(reader.succeeds(), "a.vis\nb.flag\n");
}

#[test]
fn a_scan_that_comes_as_a_link_is_listed_only_once_its_task_has_ended() {
    let rules = r#"directories = [{ path = "scan", writer = "w", readers = ["r"], commit = { files = 2, matching = "*" } }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let line = format!("mkdir real; ln -s real scan; touch scan/a; {PAUSE}; touch scan/b");
    let writer = paused(cluster.task(0, "w", &line));
    let reader = waiting_reader(&cluster, "scan", "ls scan/");
    resumed(writer).succeeds();
    assert_eq!(reader.succeeds(), "a\nb\n");
}

#[test]
fn a_fired_scan_is_read_through_a_link_and_lacks_optional_files_while_its_writer_runs() {
    let rules = r#"files = [{ path = "**/*.vis", writer = "w", readers = ["r"], commit = "close" }]
        directories = [{ path = "scan*", writer = "w", readers = ["r"], commit = { files = 1, matching = "*" } }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let line = format!("mkdir scan1; touch scan1/a.vis; ln -s scan1 scan-orion; {PAUSE}");
    let _writer = paused(cluster.task(0, "w", &line));
    let read = "ls scan-orion/; test ! -e scan1/mask.fits";
    assert_eq!(cluster.task(1, "r", read).succeeds(), "a.vis\n");
}

#[test]
fn a_look_at_a_late_scan_waits_under_a_capio_wildcard() {
    let cluster = Cluster::start(WEIR, "");
    let rules = r#"{"name": "night", "IO_Graph": [{"name": "w", "output_stream": ["scan*/*.dat", "raw/*/*.vis", "*/*.log"]},
        {"name": "r", "input_stream": ["scan*/*.dat", "raw/*/*.vis", "*.log"]}]}"#;
    std::fs::write(cluster.root().join("night.json"), rules).unwrap();
    cluster.weir(&["apply", "night.json"]).succeeds();
    cluster.task(0, "w", "mkdir raw").succeeds();
    let readers =
        ["scan1", "raw/orion"].map(|it| waiting_reader(&cluster, it, &format!("test -d {it}")));
    cluster.task(0, "w", "mkdir scan1 raw/orion").succeeds();
    assert_eq!(readers.map(|reader| reader.succeeds()), ["", ""]);
    cluster.task(1, "r", "test ! -e STOP; test ! -e scan1/STOP").succeeds();
}

#[test]
fn a_reader_can_move_a_scan_only_once_no_more_is_to_come_in_it() {
    for commit in [Some("'exit'"), Some("{ files = 2, matching = '*.vis' }"), None] {
        let rule = commit.map(|it| {
            format!("{{ path = 'raw/*', writer = 'w', readers = ['r'], commit = {it} }}")
        });
        let rules = format!(
            "steps.w.tasks = 2
            files = [{{ path = 'raw/*/*.vis', writer = 'w', readers = ['r'] }}]
            directories = [{}]",
            rule.unwrap_or_default()
        );
        let cluster = Cluster::start(WEIR, &rules);
        let write =
            |name| cluster.task(0, "w", &format!("mkdir -p raw/7; echo {name} > raw/7/{name}.vis"));
        write("a").succeeds();
        for moved in ["raw/7", "raw"] {
            cluster.task(1, "r", &format!("mv {moved} claimed")).fails_with(EIO);
        }
        write("b").succeeds();
        let claim = "ls raw/7 >&2; mv raw/7 claimed; cat claimed/*.vis";
        assert_eq!(cluster.task(1, "r", claim).succeeds(), "a\nb\n");
    }
}

#[test]
fn a_wait_for_a_ruled_directory_lasts_and_fails_with_a_file_in_its_subfolder() {
    let rules = "files = [{ path = 'a.ms/**', writer = 'w' }]
        directories = [{ path = 'a.ms', commit.after = 'a.ms/table.dat' }]";
    let cluster = Cluster::start(WEIR, rules);
    let write = "mkdir -p a.ms/FIELD; echo old > a.ms/FIELD/f0; echo head > a.ms/table.dat";
    cluster.task(0, "w", write).succeeds();
    cluster.weir(&["wait", "a.ms"]).succeeds();
    let writer =
        paused(cluster.task(0, "w", &format!("echo half > a.ms/FIELD/f0; {PAUSE}; false")));
    cluster.spawn_weir(&["wait", "--timeout", "1s", "a.ms"]).fails_with("timed out");
    resumed(writer).fails();
    cluster.spawn_weir(&["wait", "a.ms"]).fails_with("a.ms/FIELD/f0 has failed");
    cluster.task(0, "w", "echo new > a.ms/FIELD/f0").succeeds();
    cluster.weir(&["wait", "a.ms"]).succeeds();
}

#[test]
fn a_wait_for_the_folder_above_a_tasks_half_folder_lasts_and_fails_with_that_task() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'out/**', commit = 'close' }]");
    cluster.task(0, "setup", "mkdir out").succeeds();
    let half = format!("mkdir out/a; echo 0 > out/a/0; $WEIR wait out/a/0; {PAUSE}; false");
    let task = paused(cluster.task(0, "image", &half));
    cluster.spawn_weir(&["wait", "--timeout", "1s", "out"]).fails_with("timed out");
    resumed(task).fails();
    cluster.spawn_weir(&["wait", "out"]).fails_with("the task that made out/a has failed");
    cluster.weir(&["accept", "out/a"]).succeeds();
    cluster.weir(&["wait", "out"]).succeeds();
}
