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
fn steps_can_share_a_folder_that_a_rule_for_any_name_matches() {
    let cluster = Cluster::start(WEIR, &RULES.replace("*.zarr", "data/*"));
    cluster.shell(0, "mkdir -p data/state").succeeds();
    let _writer = paused(cluster.task(0, "w", &format!("flock data/state/lock true; {PAUSE}")));
    cluster.task(1, "other", "flock data/state/lock true").succeeds();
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

#[test]
fn a_stores_subfolder_is_listed_only_when_nothing_more_can_come() {
    let cluster = Cluster::start(WEIR, &RULES.replace("tasks = 1", "tasks = 2"));
    cluster.task(0, "w", "mkdir -p a.zarr/beams/0").succeeds();
    cluster.task(1, "r", "mkdir a.zarr/own; ls a.zarr/own").succeeds();
    let reader = waiting_reader(&cluster, "a.zarr/beams", "ls a.zarr/beams");
    cluster.task(0, "w", "mkdir a.zarr/beams/1").succeeds();
    assert_eq!(reader.succeeds(), "0\n1\n");
}

#[test]
fn a_stores_file_commits_early_only_for_its_writers_own_step() {
    let cluster = Cluster::start(WEIR, &RULES.replace("tasks = 1", "tasks = 2"));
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
fn under_a_rule_for_any_name_a_folder_is_an_input_once_the_writer_has_worked_in_it() {
    let cluster = Cluster::start(WEIR, &RULES.replace("*.zarr", "cubes/*"));
    cluster.shell(0, "mkdir -p cubes/a cubes/notes").succeeds();
    let writer =
        paused(cluster.task(0, "w", &format!("touch cubes/a/head; {PAUSE}; echo 0 > cubes/a/0")));
    cluster.task(1, "r", "test ! -e cubes/notes/0; ls cubes/notes").succeeds();
    let chunk = waiting_reader(&cluster, "cubes/a/0", "cat cubes/a/0");
    resumed(writer).succeeds();
    assert_eq!(chunk.succeeds(), "0\n");
}

#[test]
fn a_reader_waits_for_the_chunks_of_a_store_behind_a_link() {
    for pattern in ["*.zarr", "*.zarr/**"] {
        let rules = RULES.replace("tasks = 1", "tasks = 2").replace("*.zarr", pattern);
        let cluster = Cluster::start(WEIR, &rules);
        cluster.task(0, "w", "mkdir draft; touch draft/zarr.json; ln -s draft a.zarr").succeeds();
        cluster.task(1, "r", "cat a.zarr/zarr.json; test ! -e a.zarr/.zattrs").succeeds();
        cluster.task(1, "r", "test ! -e draft/c").succeeds();
        let readers = [
            waiting_reader(&cluster, "draft/c", "cat a.zarr/c/0"),
            waiting_reader(&cluster, "draft", "ls a.zarr/"),
            waiting_reader(&cluster, "draft/none", "cd a.zarr; test -e none || echo missing"),
        ];
        cluster.task(0, "w", "mkdir a.zarr/c; echo 0 > a.zarr/c/0").succeeds();
        assert_eq!(readers.map(|reader| reader.succeeds()), ["0\n", "c\nzarr.json\n", "missing\n"]);
    }
}

#[test]
fn a_stores_file_that_has_committed_early_reaches_its_reader_only_with_its_tasks_success() {
    for (pattern, looker) in [("data/*.ms", "w"), ("data/*", "monitor")] {
        let rules = RULES.replace("tasks = 1", "tasks = 3").replace("*.zarr", pattern);
        let cluster = Cluster::start(WEIR, &rules);
        for (name, rest, read) in [
            ("a", "true", Some("half\n")),
            ("b", "echo rest >> $f", Some("half\nrest\n")),
            ("c", "exit 1", None),
        ] {
            let path = format!("data/{name}.ms/rows");
            let line = format!("f={path}; mkdir -p ${{f%/*}}; echo half > $f; {PAUSE}; {rest}");
            let writer = paused(named(&cluster, 0, "w", name, &line));
            assert_eq!(
                named(&cluster, 2, looker, "look", &format!("cat {path}")).succeeds(),
                "half\n"
            );
            let reader = waiting_reader(&cluster, &path, &format!("cat {path}"));
            resumed(writer).wait();
            match read {
                Some(read) => assert_eq!(reader.succeeds(), read),
                None => drop(reader.fails_with(EIO)),
            }
        }
    }
}

#[test]
fn only_its_reader_can_add_to_a_store_that_has_fired_as_casacore_does() {
    for pattern in ["*.ms/**", "*.ms"] {
        let rules = format!(
            "steps.r.retry = 'clean'
            files = [{{ path = '{pattern}', writer = 'w', readers = ['r'] }}]
            directories = [{{ path = '*.ms', writer = 'w', readers = ['r'], commit.after = '{{1}}.ms/table.dat' }}]"
        );
        let cluster = Cluster::start(WEIR, &rules);
        cluster.task(0, "w", "mkdir a.ms; echo old > a.ms/table.dat").succeeds();
        cluster.weir(&["wait", "a.ms"]).succeeds();
        named(&cluster, 1, "r", "a", "echo half > a.ms/table.f1; exit 1").fails();
        let edit = "cd a.ms; ls; echo model > table.f1; echo new > table.dat_tmp; mv table.dat_tmp table.dat";
        assert_eq!(named(&cluster, 1, "r", "a", edit).succeeds(), "table.dat\n");
        assert_eq!(named(&cluster, 2, "r", "b", "cat a.ms/*").succeeds(), "new\nmodel\n");
        for step in ["w", "other"] {
            cluster.task(0, step, "echo > a.ms/late").fails_with("not permitted");
        }
    }
}

#[test]
fn a_reader_waits_behind_a_link_in_a_store_but_not_in_a_folder_that_was_only_staged() {
    let cluster = Cluster::start(WEIR, &RULES.replace("tasks = 1", "tasks = 2"));
    cluster.shell(0, "mkdir old; echo model > old/a").succeeds();
    cluster.task(0, "w", "ln -s old old.zarr; mkdir a.zarr c; ln -s ../c a.zarr/c").succeeds();
    cluster.task(1, "r", "cat old.zarr/*; ls old; cp old/a old/b").succeeds();
    let reader = waiting_reader(&cluster, "c/0", "cat a.zarr/c/0");
    cluster.task(0, "w", "echo 0 > a.zarr/c/0").succeeds();
    assert_eq!(reader.succeeds(), "0\n");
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
fn a_second_writer_or_a_look_behind_a_link_gives_a_stores_reader_no_half() {
    for (make, real, other, read) in [
        ("mkdir -p t/a.ms", "t/a.ms/f", "echo b >> t/a.ms/f", "half\nb\nrest\n"),
        ("mkdir t d; ln -s ../d t/a.ms", "d/f", "cat t/a.ms/f", "half\nrest\n"),
    ] {
        let rules = "files = [{ path = 't/*.ms', writer = 'w', readers = ['r'] }]";
        let cluster = Cluster::start(WEIR, rules);
        cluster.task(0, "w", make).succeeds();
        let line = format!("echo half > t/a.ms/f; {PAUSE}; echo rest >> t/a.ms/f");
        let writer = paused(cluster.task(0, "w", &line));
        cluster.task(2, "w", other).succeeds();
        let reader = waiting_reader(&cluster, real, "cat t/a.ms/f");
        resumed(writer).succeeds();
        assert_eq!(reader.succeeds(), read);
    }
}

#[test]
fn a_readers_lock_through_a_read_write_handle_waits_for_the_task_that_writes_a_stores_file() {
    let cluster = Cluster::start(WEIR, RULES);
    let line = format!("mkdir a.zarr; echo half > a.zarr/f; {PAUSE}; echo rest >> a.zarr/f");
    let writer = paused(cluster.task(0, "w", &line));
    let read = python(
        r#"import fcntl; f = open("a.zarr/f", "r+b", 0); fcntl.lockf(f, fcntl.LOCK_SH); os.write(1, f.read(99))"#,
    );
    let readers = [0, 1].map(|node| {
        let mut reader = cluster.task(node, "r", &read);
        wait_ended_or_waiting(&cluster, &mut reader, "a.zarr/f");
        reader
    });
    cluster.weir(&["wait", "--timeout", "2s", "a.zarr/f"]).fails();
    resumed(writer).succeeds();
    assert_eq!(readers.map(|reader| reader.succeeds()), ["half\nrest\n"; 2]);
}

#[test]
fn a_link_above_a_scan_or_a_side_file_in_a_staged_folder_holds_no_reader() {
    let rules = "files = [{ path = '{raw/**,*.ms}', writer = 'w', readers = ['r'] }]
        directories = [{ path = 'raw/*', writer = 'w', readers = ['r'], commit = { files = 1, matching = '*' } }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir night old").succeeds();
    let write = "ln -s night raw; mkdir raw/1; touch raw/1/a; ln -s old a.ms; touch a.ms/cache";
    cluster.task(0, "w", write).succeeds();
    cluster.task(1, "r", "ls raw/1 a.ms/; test ! -e a.ms/none").succeeds();
}

#[test]
fn a_reader_can_try_a_lock_file_that_a_running_task_has_made_in_its_store() {
    let cluster = Cluster::start(WEIR, RULES);
    let _writer = paused(cluster.task(0, "w", &format!("mkdir a.zarr; : > a.zarr/lock; {PAUSE}")));
    cluster.task(1, "r", "exec 3<> a.zarr/lock; flock -n 3 || true").succeeds();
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
    for pattern in ["*.ms/**", "*.ms"] {
        let rules = format!(
            "steps.r.retry = 'clean'
            files = [{{ path = '{pattern}', writer = 'w', readers = ['r'] }}]
            directories = [{{ path = '*.ms', writer = 'w', readers = ['r'], commit.after = '{{1}}.ms/table.dat' }}]"
        );
        let cluster = Cluster::start(WEIR, &rules);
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
}
