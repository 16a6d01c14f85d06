//! A listed reader is not told that an input is missing while it can still come.

use crate::*;

const PIPELINE: &str = r#"
files = [
    { path = "store/**", writer = "w", readers = ["r"] },
    { path = "raw/*/*", writer = "w", readers = ["r"] },
]
"#;

#[test]
fn a_folder_is_not_taken_for_the_file_that_has_its_name() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "w", "mkdir store raw; ln -s store/link/0 latest").succeeds();
    let openat2 = r#"import ctypes
fd = ctypes.CDLL(None).syscall(437, -100, b"store/new/1", bytes(24), ctypes.c_size_t(24))
print(os.read(fd, 9).decode(), end="")"#;
    let lines = [
        "read -r a < store/c/0/0; echo $a",
        "read -r a < latest/0; echo $a",
        "test -e raw/0/0; cat raw/0/0",
        &python(openat2),
    ];
    let mut readers = lines.map(|line| cluster.task(1, "r", line));
    readers.iter_mut().for_each(Running::assert_blocked);
    let write = "mkdir -p store/{c/0,link/0,new} raw/0
        echo 7 | tee store/{c/0/0,link/0/0,new/1} raw/0/0";
    cluster.task(0, "w", write).succeeds();
    assert_eq!(readers.map(Running::succeeds), ["7\n"; 4]);
}

#[test]
fn a_part_that_was_denied_cannot_come_later() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "w", "mkdir store; echo image > store/sky").succeeds();
    cluster.task(1, "r", "test ! -e store/sky.msk; test ! -e store/sky.aux.xml").succeeds();
    cluster.task(2, "w", "echo mask > store/sky.msk").fails_with("a reader was told");
    cluster.task(2, "w", "echo small > store/sky.ovr").succeeds();
    cluster.task(1, "r", "echo own > store/sky.aux.xml").succeeds();
    cluster.task(2, "w", "echo mask > store/sky.msk; echo again > store/sky").succeeds();
    assert_eq!(cluster.task(1, "r", "cat store/sky{,.msk}").succeeds(), "again\nmask\n");
}

#[test]
fn a_look_waits_for_a_scan_whose_name_has_a_dot() {
    let rules = r#"steps.w.tasks = 1
        files = [{ path = "raw/*/*.vis", writer = "w", readers = ["r"] }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir raw").succeeds();
    cluster.task(1, "r", "test ! -e raw/STOP").succeeds();
    let mut reader = cluster.task(1, "r", "test -d raw/7.1");
    wait_ended_or_waiting(&cluster, &mut reader, "raw");
    cluster.task(0, "w", "mkdir raw/7.1").succeeds();
    reader.succeeds();
}

#[test]
fn pathlib_waits_for_a_scan_of_any_name() {
    let rules = r#"files = [{ path = "*/*.vis", writer = "w", readers = ["r"] }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let writer = started(&cluster, 0, "w", "echo; read -r; mkdir orion; touch orion/{a,b}.vis");
    let own = r#"import pathlib; own = pathlib.Path("own"); own.is_dir() or own.mkdir()"#;
    cluster.task(1, "r", &python(own)).succeeds();
    let globs =
        [r#"Path("orion").glob("*")"#, r#"Path().glob("orion/*")"#, r#"Path("lyra").glob("*")"#];
    let readers = globs.map(|glob| {
        let code = format!("from pathlib import Path; print(); print(len(list({glob})))");
        let mut reader = started(&cluster, 1, "r", &python(&code));
        reader.assert_blocked();
        reader
    });
    finish(writer);
    assert_eq!(readers.map(Running::succeeds), ["\n2\n", "\n2\n", "\n0\n"]);
}

#[test]
fn a_glob_of_an_optional_folder_beside_the_scans_does_not_wait() {
    let rules = r#"steps.w.tasks = 1
        files = [{ path = "*/*.vis", writer = "w", readers = ["r"] }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let code = r#"import pathlib; print(); list(pathlib.Path("cache").glob("*.npy"))"#;
    let mut reader = started(&cluster, 1, "r", &python(code));
    let has_ended = || (!reader.is_running()).then_some(());
    let ended = weir_testkit::poll(std::time::Duration::from_secs(3), has_ended);
    let bug = "pathlib-glob-of-an-optional-folder-waits-for-the-night";
    weir_testkit::known_bug(bug, || assert!(ended.is_some()));
    cluster.task(0, "w", "true").succeeds();
    reader.succeeds();
}

#[test]
fn a_look_waits_for_a_scan_whose_name_has_no_digit() {
    let rules = r#"steps.w.tasks = 1
        files = [{ path = "raw/*/*.vis", writer = "w", readers = ["r"] }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir raw").succeeds();
    let mut reader = cluster.task(1, "r", "test -d raw/orion");
    wait_ended_or_waiting(&cluster, &mut reader, "raw");
    cluster.task(0, "w", "mkdir raw/orion").succeeds();
    let looked = reader.wait();
    weir_testkit::known_bug("glob-of-a-scan-that-has-not-begun-is-empty", || {
        drop(looked.succeeds())
    });
}

#[test]
fn a_reader_can_make_the_numbered_name_that_its_writer_polls_for() {
    let rules = r#"steps.w.tasks = 1
        files = [{ path = "raw/*/*.vis", writer = "w", readers = ["r"], commit = "close" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let write = "mkdir -p raw/1; echo 1 > raw/1/a.vis; echo
        until [ -e raw/ack1 ]; do sleep 0.2; done; mkdir raw/2; echo 2 > raw/2/a.vis";
    let writer = started(&cluster, 0, "w", write);
    let read = "cp raw/1/a.vis raw/ack1; test -d raw/2; cat raw/2/a.vis";
    assert_eq!(cluster.task(1, "r", read).succeeds(), "2\n");
    writer.succeeds();
}

#[test]
fn a_look_at_a_numbered_name_beside_the_scans_does_not_wait() {
    let rules = r#"steps.w.tasks = 1
        files = [{ path = "raw/*/*.vis", writer = "w", readers = ["r"] }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir raw").succeeds();
    let mut reader = cluster.task(1, "r", "test ! -e raw/ack1");
    wait_ended_or_waiting(&cluster, &mut reader, "raw");
    let has_ended = !reader.is_running();
    weir_testkit::known_bug("look-for-a-numbered-name-beside-scans-hangs", || assert!(has_ended));
    cluster.task(0, "w", "true").succeeds();
    reader.succeeds();
}

#[test]
fn a_finished_scan_is_listed_before_the_next_scans_task_starts() {
    let rules = r#"steps.w.tasks = 2
        files = [{ path = "raw/*/*.vis", writer = "w", readers = ["r"] }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir -p raw/1; echo 1 > raw/1/a.vis").succeeds();
    let mut reader = cluster.task(1, "r", "cat raw/1/*.vis");
    wait_ended_or_waiting(&cluster, &mut reader, "raw/1");
    let has_ended = !reader.is_running();
    weir_testkit::known_bug("scan-by-scan-script-hangs-in-a-listing", || assert!(has_ended));
    cluster.task(0, "w", "mkdir raw/2; echo 2 > raw/2/a.vis").succeeds();
    assert_eq!(reader.succeeds(), "1\n");
}

#[test]
fn a_waiting_look_goes_on_to_the_folder_that_takes_its_folders_path() {
    let rules = r#"files = [{ path = "*/cal/*.vis", writer = "w", readers = ["r"] }]"#;
    let cluster = Cluster::start(WEIR, rules);
    for (top, clear) in [("a", "mv cal old"), ("b", "rm -r cal")] {
        cluster.shell(0, &format!("mkdir -p {top}/cal")).succeeds();
        let lines = ["test -e $f; cat $f", "test -r $f; cat $f", "cat $f"];
        let readers = lines.map(|line| {
            let mut reader = cluster.task(1, "r", &format!("f={top}/cal/a.vis; {line}"));
            reader.assert_blocked();
            reader
        });
        let write = format!("cd {top}; {clear}; mkdir cal; echo whole > cal/a.vis");
        cluster.task(0, "w", &write).succeeds();
        assert_eq!(readers.map(Running::succeeds), ["whole\n"; 3], "{clear}");
    }
}

#[test]
fn a_listing_waits_for_a_name_that_a_rule_spells_out_below_a_wildcard() {
    let rules = r#"steps.w.tasks = 1
    files = [
        { path = "raw/*/vis/*.vis", writer = "w", readers = ["r"] },
        { path = "logs/*/run.log", writer = "w", readers = ["r"] },
        { path = "raw/*/answer/*", writer = "later", readers = ["r"] },
        { path = "question", writer = "r", readers = ["later"] },
    ]"#;
    let cluster = Cluster::start(WEIR, rules);
    let write = "mkdir -p raw/7 logs/7; echo; read -r; mkdir raw/7/vis; echo 1 | tee raw/7/vis/a.vis > logs/7/run.log";
    let writer = started(&cluster, 0, "w", write);
    let lines = ["cat raw/7/*/*.vis", "tar -c raw/7 | tar -xO", "cat logs/7/*"];
    let readers = lines.map(|line| {
        let mut reader = cluster.task(1, "r", line);
        wait_ended_or_waiting(
            &cluster,
            &mut reader,
            if line.contains("raw") { "raw/7" } else { "logs/7" },
        );
        reader
    });
    finish(writer);
    let read = readers.map(|reader| reader.wait().stdout);
    weir_testkit::known_bug("listing-misses-a-spelled-out-folder", || assert_eq!(read, ["1\n"; 3]));
}

#[test]
fn a_glob_of_a_finished_scan_does_not_wait_for_another_steps_optional_folder() {
    let rules = r#"steps.w.tasks = 1
    files = [
        { path = "s/*/*.vis", writer = "w", readers = ["r"] },
        { path = "s/*/flags/*.txt", writer = "monitor", readers = ["r"], commit = "close" },
    ]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir -p s/1; echo a > s/1/a.vis").succeeds();
    assert_eq!(cluster.task(1, "r", "cat s/1/*.vis").succeeds(), "a\n");
    let monitor = started(&cluster, 2, "monitor", "echo; read -r");
    assert_eq!(cluster.task(1, "r", "cat s/1/*.vis").succeeds(), "a\n");
    finish(monitor);
}

#[test]
fn a_listing_of_the_top_folder_waits_for_a_folder_that_a_rule_spells_out() {
    let rules = r#"files = [{ path = "raw/*.vis", writer = "w", readers = ["r"] }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let writer = started(&cluster, 0, "w", "echo; read -r; mkdir raw; touch raw/a.vis");
    let mut reader = cluster.task(1, "r", "echo */*.vis");
    wait_until("it to end", || !reader.is_running());
    finish(writer);
    let read = reader.succeeds();
    weir_testkit::known_bug("listing-misses-a-spelled-out-folder", || {
        assert_eq!(read, "raw/a.vis\n")
    });
}
