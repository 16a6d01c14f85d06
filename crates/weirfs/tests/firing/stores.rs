//! A store's reader waits for all that can still come in it, wherever that comes from.

use crate::*;

/// A store commits when all these tasks have succeeded.
fn rules(tasks: usize) -> String {
    format!(
        "steps.w.tasks = {tasks}
        directories = [{{ path = '*.zarr', writer = 'w', readers = ['r'], store = true, commit = 'exit' }}]"
    )
}

#[test]
fn a_reader_of_a_store_waits_for_chunks_that_can_still_come() {
    let cluster = Cluster::start(WEIR, &rules(1));
    let write = format!(
        "mkdir a.zarr; cd a.zarr; echo draft > head; {PAUSE}; mkdir c; echo 1 > c/1; echo 0 > head"
    );
    let writer = paused(cluster.task(0, "w", &write));
    let readers = [
        waiting_reader(&cluster, "a.zarr", "cat a.zarr/c/1"),
        waiting_reader(&cluster, "a.zarr", "cat a.zarr/head"),
        waiting_reader(&cluster, "a.zarr", "test -e a.zarr/none || echo missing"),
    ];
    resumed(writer).succeeds();
    assert_eq!(readers.map(|reader| reader.succeeds()), ["1\n", "0\n", "missing\n"]);
}

#[test]
fn steps_can_share_a_folder_that_a_rule_for_any_name_matches() {
    let cluster = Cluster::start(
        WEIR,
        "files = [{ path = 'data/state/lock', commit = 'close' }, { path = 'data/*', writer = 'w', readers = ['r'], separate = true }]",
    );
    cluster.shell(0, "mkdir -p data/state").succeeds();
    let _writer = paused(cluster.task(0, "w", &format!("flock data/state/lock true; {PAUSE}")));
    cluster.task(1, "other", "flock data/state/lock true").succeeds();
}

#[test]
fn an_optional_part_of_a_store_is_missing_once_its_main_file_has_committed() {
    let cluster = Cluster::start(WEIR, &rules(2).replace("'exit'", "'maker'"));
    cluster.task(0, "w", "mkdir a.zarr; touch a.zarr/{zarr.json,sky.db}").succeeds();
    cluster.task(1, "r", "test ! -e a.zarr/.zattrs; test ! -e a.zarr/sky.db-journal").succeeds();
}

#[test]
fn a_reader_waits_for_the_chunks_of_a_store_whoever_made_it_and_whatever_else_matches_them() {
    let plain = rules(1);
    let saved =
        format!("{plain}\nfiles = [{{ path = '*/**', save_to = 'copy', separate = true }}]");
    for (rules, maker) in [(&plain, Some("prepare")), (&plain, None), (&saved, None)] {
        let cluster = Cluster::start(WEIR, rules);
        match maker {
            Some(step) => cluster.task(0, step, "mkdir a.zarr").succeeds(),
            None => cluster.shell(0, "mkdir a.zarr").succeeds(),
        };
        let writer =
            paused(cluster.task(0, "w", &format!("touch a.zarr/head; {PAUSE}; echo 0 > a.zarr/0")));
        let chunk = waiting_reader(&cluster, "a.zarr", "cat a.zarr/0");
        let listing = waiting_reader(&cluster, "a.zarr", "ls a.zarr");
        resumed(writer).succeeds();
        assert_eq!([chunk.succeeds(), listing.succeeds()], ["0\n", "0\nhead\n"]);
    }
}

#[test]
fn a_stores_subfolder_is_listed_only_when_nothing_more_can_come() {
    let cluster = Cluster::start(WEIR, &rules(2));
    cluster.task(0, "w", "mkdir -p a.zarr/beams/0").succeeds();
    let reader = waiting_reader(&cluster, "a.zarr", "ls a.zarr/beams");
    cluster.task(0, "w", "mkdir a.zarr/beams/1").succeeds();
    assert_eq!(reader.succeeds(), "0\n1\n");
}

#[test]
fn a_stores_file_commits_early_only_for_its_writers_own_step() {
    let cluster = Cluster::start(WEIR, &rules(2));
    let line = format!("mkdir a.zarr; echo half | tee a.zarr/rows > a.zarr/head; {PAUSE}; exit 1");
    let writer = paused(cluster.task(0, "w", &line));
    cluster.shell(0, "touch gpu.lock").succeeds();
    assert_eq!(cluster.task(1, "w", "cat a.zarr/head").succeeds(), "half\n");
    let mut looks = [
        cluster.shell(1, "cat a.zarr/rows"),
        cluster.task(2, "monitor", "cat a.zarr/rows"),
        cluster.task(0, "r", "flock gpu.lock cat a.zarr/rows"),
        cluster.task(1, "r", "ln a.zarr/rows mine; cat mine"),
    ];
    cluster.weir(&["wait", "--timeout", "2s", "a.zarr/rows"]).fails();
    looks[..3].iter_mut().for_each(|look| look.assert_blocked());
    resumed(writer).fails();
    for look in looks {
        look.fails();
    }
}

#[test]
fn so_it_does_under_a_rule_for_any_name_before_the_writer_has_worked_in_it() {
    let cluster = Cluster::start(WEIR, &rules(1).replace("*.zarr", "cubes/*"));
    cluster.task(0, "prepare", "mkdir -p cubes/a").succeeds();
    let chunk = waiting_reader(&cluster, "cubes/a", "test -e cubes/a/0; cat cubes/a/0");
    cluster.task(0, "w", "echo 0 > cubes/a/0").succeeds();
    assert_eq!(chunk.succeeds(), "0\n");
}

#[test]
fn a_reader_that_may_create_a_stores_missing_file_waits_for_it() {
    let cluster = Cluster::start(WEIR, &rules(2));
    cluster.task(0, "w", "mkdir a.zarr").succeeds();
    let reader = waiting_reader(&cluster, "a.zarr", "cat <> a.zarr/rows");
    cluster.task(0, "w", "echo sky > a.zarr/rows").succeeds();
    assert_eq!(reader.succeeds(), "sky\n");
}

/// Each kind of rule that has a reader wait for what is in `cubes/1/a.zarr`.
fn rules_for_links(tasks: usize) -> [String; 3] {
    let of_files = |path| {
        format!(
            "steps.w.tasks = {tasks}\nfiles = [{{ path = '{path}', writer = 'w', readers = ['r'] }}]"
        )
    };
    [
        rules(tasks).replace("*.zarr", "cubes/*/*.zarr"),
        of_files("cubes/*/*.zarr"),
        of_files("cubes/*/*.zarr/**"),
    ]
}

#[test]
fn a_reader_waits_for_the_chunks_of_a_store_behind_a_link() {
    for rules in rules_for_links(2) {
        let cluster = Cluster::start(WEIR, &rules);
        cluster.task(0, "prepare", "mkdir -p cubes/{1,2} empty").succeeds();
        let link = "mkdir -p draft 3/a.zarr; ln -s ../../draft cubes/1/a.zarr; ln -s ../../empty cubes/2/a.zarr
            ln -s ../3 cubes/3";
        cluster.task(0, "w", link).succeeds();
        cluster.task(1, "r", "test ! -e draft/0").succeeds();
        let readers = [
            waiting_reader(&cluster, "cubes/1/a.zarr", "cat cubes/1/a.zarr/0; ls cubes/1/a.zarr/"),
            waiting_reader(
                &cluster,
                "cubes/2/a.zarr",
                "cd cubes/2/a.zarr; test -e 0; test -e none || echo missing",
            ),
            waiting_reader(&cluster, "cubes/3", "cat cubes/3/a.zarr/0"),
        ];
        cluster.task(0, "w", "echo sky | tee cubes/{1,2,3}/a.zarr/0").succeeds();
        assert_eq!(readers.map(|reader| reader.succeeds()), ["sky\n0\n", "missing\n", "sky\n"]);
    }
}

#[test]
fn a_look_gives_it_no_half_of_a_file_that_is_written_by_a_links_target() {
    for rules in rules_for_links(3) {
        let cluster = Cluster::start(WEIR, &rules);
        cluster.task(0, "w", "mkdir -p d cubes/1; ln -s ../../d cubes/1/a.zarr").succeeds();
        let line = format!("echo half > d/f; {PAUSE}; echo rest >> d/f");
        let writer = paused(cluster.task(0, "w", &line));
        cluster.task(2, "w", "cat d/f").succeeds();
        let reader = waiting_reader(&cluster, "cubes/1/a.zarr", "cat cubes/1/a.zarr/f");
        resumed(writer).succeeds();
        assert_eq!(reader.succeeds(), "half\nrest\n");
    }
}

#[test]
fn a_stores_file_that_has_committed_early_reaches_its_reader_only_with_its_tasks_success() {
    for (other, rest, read) in [
        ("cat a.zarr/f", "true", Some("half\n")),
        ("cat a.zarr/f", "echo rest >> a.zarr/f", Some("half\nrest\n")),
        ("echo b >> a.zarr/f", "echo rest >> a.zarr/f", Some("half\nb\nrest\n")),
        ("cat a.zarr/f", "exit 1", None),
    ] {
        let cluster = Cluster::start(WEIR, &rules(2));
        let line = format!("mkdir a.zarr; echo half > a.zarr/f; {PAUSE}; {rest}");
        let writer = paused(cluster.task(0, "w", &line));
        cluster.task(2, "w", other).succeeds();
        let reader = waiting_reader(&cluster, "a.zarr", "cat a.zarr/f");
        resumed(writer).wait();
        match read {
            Some(read) => assert_eq!(reader.succeeds(), read),
            None => drop(reader.fails_with(EIO)),
        }
    }
}

const FIRED_SETS: &str = "steps.r.retry = 'clean'
    files = [{ path = '*.ms/**', writer = 'w', readers = ['r'], separate = true }]
    directories = [{ path = '*.ms', writer = 'w', readers = ['r'], commit.after = '{1}.ms/table.dat' }]";

#[test]
fn only_its_reader_can_add_to_a_store_that_has_fired_as_casacore_does() {
    let cluster = Cluster::start(WEIR, FIRED_SETS);
    cluster.task(0, "w", "mkdir a.ms; echo old > a.ms/table.dat").succeeds();
    cluster.weir(&["wait", "a.ms"]).succeeds();
    named(&cluster, 1, "r", "a", "echo half > a.ms/table.f1; exit 1").fails();
    let edit =
        "cd a.ms; ls; echo model > table.f1; echo new > table.dat_tmp; mv table.dat_tmp table.dat";
    assert_eq!(named(&cluster, 1, "r", "a", edit).succeeds(), "table.dat\n");
    assert_eq!(named(&cluster, 2, "r", "b", "cat a.ms/*").succeeds(), "new\nmodel\n");
    for step in ["w", "other"] {
        cluster.task(0, step, "echo > a.ms/late").fails_with("not permitted");
    }
}

#[test]
fn with_only_a_directory_rule_a_reader_can_query_and_copy_before_the_firing() {
    let rules =
        "directories = [{ path = 'night', writer = 'w', readers = ['r'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir night; touch night/db").succeeds();
    cluster.task(1, "r", "cd night; test ! -e db-journal; cp db copy").succeeds();
}

#[test]
fn a_readers_lock_through_a_read_write_handle_waits_for_the_task_that_writes_a_stores_file() {
    let cluster = Cluster::start(WEIR, &rules(1));
    let line = format!("mkdir a.zarr; echo half > a.zarr/f; {PAUSE}; echo rest >> a.zarr/f");
    let writer = paused(cluster.task(0, "w", &line));
    let read = python(
        r#"import fcntl; f = open("a.zarr/f", "r+b", 0); fcntl.lockf(f, fcntl.LOCK_SH); os.write(1, f.read(99))"#,
    );
    let readers = [0, 1].map(|node| {
        let mut reader = cluster.task(node, "r", &read);
        wait_ended_or_waiting(&cluster, &mut reader, "a.zarr");
        reader
    });
    cluster.weir(&["wait", "--timeout", "2s", "a.zarr/f"]).fails();
    resumed(writer).succeeds();
    assert_eq!(readers.map(|reader| reader.succeeds()), ["half\nrest\n"; 2]);
}

#[test]
fn a_link_to_a_file_to_a_ruled_folder_or_under_a_separate_rule_holds_no_reader() {
    let rules =
        "files = [{ path = '{raw/**,*.ms}', writer = 'w', readers = ['r'], separate = true }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir old; echo model > old/a").succeeds();
    let write =
        "mkdir -p raw/1; touch raw/1/a; ln -s 1 raw/last; ln -s ../old/a raw/model; ln -s old a.ms";
    cluster.task(0, "w", write).succeeds();
    cluster.task(1, "r", "cat raw/last/a raw/model a.ms/*; test ! -e a.ms/none").succeeds();
}

#[test]
fn a_file_that_fires_a_store_or_frees_an_input_commits_after_its_tasks_other_files() {
    let frees = "files = [{ path = 'raw', readers = ['w'], keep.until = 'a.ms/table.dat' },
        { path = 'a.ms/**', writer = 'w' }]";
    let fires = "files = [{ path = 'a.ms/**', writer = 'w' }]
        directories = [{ path = 'a.ms', commit.after = 'a.ms/table.dat' }]";
    for rules in [frees, fires] {
        let cluster = Cluster::start(WEIR, rules);
        cluster.shell(1, "echo sky > raw").succeeds();
        let line = format!(
            "mkdir -p a.ms/DATA; cat raw > a.ms/table.dat; for n in {{1..1000}}; do echo > a.ms/DATA/$n; done; {PAUSE}"
        );
        let writer = paused(cluster.task(0, "w", &line));
        let wait = cluster.spawn_weir(&["wait", "a.ms/table.dat"]);
        let _writer = resumed(writer);
        wait.succeeds();
        cluster.kill(0);
        assert_eq!(cluster.shell(1, "cat a.ms/DATA/* | wc -l").succeeds(), "1000\n");
    }
}

#[test]
fn its_reader_can_add_folders_to_it_too_as_a_flagger_does() {
    let cluster = Cluster::start(WEIR, FIRED_SETS);
    cluster.task(0, "w", "mkdir a.ms; echo old > a.ms/table.dat").succeeds();
    cluster.weir(&["wait", "a.ms"]).succeeds();
    named(&cluster, 1, "r", "a", "mkdir a.ms/Q; echo half > a.ms/Q/table.dat; exit 1").fails();
    let edit = "test ! -e a.ms/Q; mkdir a.ms/Q; ls a.ms/Q; test ! -e a.ms/Q/table.dat
            echo q > a.ms/Q/table.dat; mkdir draft; echo r > draft/table.dat; mv draft a.ms/R";
    assert_eq!(named(&cluster, 1, "r", "a", edit).succeeds(), "");
    let read = "ls a.ms; cat a.ms/table.dat a.ms/*/table.dat";
    assert_eq!(named(&cluster, 2, "r", "b", read).succeeds(), "Q\nR\ntable.dat\nold\nq\nr\n");
    for step in ["w", "other"] {
        cluster.task(0, step, "mkdir a.ms/late").fails_with("not permitted");
        cluster.task(0, step, "mkdir -p late; mv late a.ms/").fails_with("not permitted");
    }
}

#[test]
fn a_reader_with_a_read_write_handle_does_not_get_a_draft_that_is_set_aside() {
    let cluster = Cluster::start(WEIR, &rules(1));
    let again = "mv a.zarr/rows a.zarr/bad; echo whole >a.zarr/rows";
    let write = format!("mkdir a.zarr; echo draft >a.zarr/rows; {PAUSE}; {again}");
    let writer = paused(cluster.task(0, "w", &write));
    let reader = waiting_reader(&cluster, "a.zarr", "exec 3<>a.zarr/rows; cat <&3");
    resumed(writer).succeeds();
    assert_eq!(reader.succeeds(), "whole\n");
}
