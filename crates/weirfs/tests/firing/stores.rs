//! A rule that matches a folder covers the names in it that have no rule.

use crate::*;

const RULES: &str = r#"steps.w.tasks = 1
files = [{ path = "*.zarr", writer = "w", readers = ["r"] }]"#;

#[test]
fn a_reader_of_a_store_waits_for_chunks_that_can_still_come() {
    let cluster = Cluster::start(WEIR, RULES);
    let write = format!(
        "mkdir a.zarr; cd a.zarr; echo draft > head; {PAUSE}; mkdir c; echo 1 > c/1; echo 0 > head"
    );
    let writer = paused(cluster.task(0, "w", &write));
    let readers = [
        waiting_reader(&cluster, "a.zarr/c", "cat a.zarr/c/1"),
        waiting_reader(&cluster, "a.zarr/head", "cat a.zarr/head"),
        waiting_reader(&cluster, "a.zarr/none", "test -e a.zarr/none || echo missing"),
    ];
    resumed(writer).succeeds();
    assert_eq!(readers.map(|reader| reader.succeeds()), ["1\n", "0\n", "missing\n"]);
}

#[test]
fn a_reader_does_not_wait_in_its_own_folder_or_for_a_name_that_it_makes() {
    let cluster = Cluster::start(WEIR, RULES);
    let _writer = paused(cluster.task(0, "w", &format!("mkdir a.zarr; {PAUSE}")));
    cluster.task(1, "r", "mkdir own.zarr; test ! -e own.zarr/x; echo >> a.zarr/lock").succeeds();
}

#[test]
fn an_optional_part_of_a_store_is_missing_once_its_main_file_has_committed() {
    let cluster = Cluster::start(WEIR, &RULES.replace("tasks = 1", "tasks = 2"));
    cluster.task(0, "w", "mkdir a.zarr; touch a.zarr/{zarr.json,sky.db}").succeeds();
    cluster.task(1, "r", "test ! -e a.zarr/.zattrs; test ! -e a.zarr/sky.db-journal").succeeds();
}

#[test]
fn a_reader_waits_for_the_chunks_of_a_store_whoever_made_it_and_whatever_else_matches_them() {
    let saved = RULES.replace("}]", "}, { path = '*/**', save_to = 'copy', separate = true }]");
    for (rules, maker) in [(RULES, Some("prepare")), (RULES, None), (&saved, Some("w"))] {
        let cluster = Cluster::start(WEIR, rules);
        match maker {
            Some(step) => cluster.task(0, step, "mkdir a.zarr").succeeds(),
            None => cluster.shell(0, "mkdir a.zarr").succeeds(),
        };
        let writer =
            paused(cluster.task(0, "w", &format!("touch a.zarr/head; {PAUSE}; echo 0 > a.zarr/0")));
        let chunk = waiting_reader(&cluster, "a.zarr/0", "cat a.zarr/0");
        let listing = waiting_reader(&cluster, "a.zarr", "ls a.zarr");
        resumed(writer).succeeds();
        assert_eq!([chunk.succeeds(), listing.succeeds()], ["0\n", "0\nhead\n"]);
    }
}
