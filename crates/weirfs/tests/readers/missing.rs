//! A listed reader is not told that an input is missing while it can still come.

use crate::*;

const PIPELINE: &str = r#"
files = [
    { path = "store/**", writer = "w", readers = ["r"], separate = true },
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
fn a_look_waits_for_a_scan_of_any_name() {
    for count in ["steps.w.tasks = 1", ""] {
        let rules = r#"files = [{ path = "raw/*/*.vis", writer = "w", readers = ["r"] }]"#;
        let cluster = Cluster::start(WEIR, &format!("{count}\n{rules}"));
        cluster.shell(0, "mkdir raw").succeeds();
        let look = |test, path| waiting_reader(&cluster, path, &format!("test {test} {path}"));
        let scans = ["raw/orion", "raw/7.1", "raw/7.new"].map(|path| look("-d", path));
        let others = ["raw/STOP", "raw/ack1"].map(|path| look("! -e", path));
        let why = cluster.weir(&["why", "raw/STOP"]).stdout;
        assert!(why.contains("`await_folders = false`"), "{why}");
        let writer = started(&cluster, 0, "w", "mkdir raw/{orion,7.1,7.new}; echo; read -r");
        drop(scans.map(Running::succeeds));
        finish(writer);
        if count.is_empty() {
            end_step(&cluster, "w");
        }
        drop(others.map(Running::succeeds));
    }
}

#[test]
fn pathlib_waits_for_a_scan_of_any_name_though_a_look_does_not() {
    let rules =
        r#"files = [{ path = "*/*.vis", writer = "w", readers = ["r"], await_folders = false }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let own = r#"import pathlib; own = pathlib.Path("own"); own.is_dir() or own.mkdir()"#;
    cluster.task(1, "r", &format!("test ! -e STOP; {}", python(own))).succeeds();
    let globs = [
        ("orion", r#"Path("orion").glob("*")"#),
        ("orion", r#"Path().glob("orion/*")"#),
        ("lyra", r#"Path("lyra").glob("*")"#),
    ];
    let readers = globs.map(|(path, glob)| {
        let code = format!("from pathlib import Path; print(len(list({glob})))");
        waiting_reader(&cluster, path, &python(&code))
    });
    let shell = waiting_reader(&cluster, "orion", "echo orion/*");
    cluster.task(0, "w", "mkdir orion; touch orion/{a,b}.vis").succeeds();
    end_step(&cluster, "w");
    assert_eq!(readers.map(Running::succeeds), ["2\n", "2\n", "0\n"]);
    assert_eq!(shell.succeeds(), "orion/a.vis orion/b.vis\n");
}

#[test]
fn a_glob_of_an_optional_folder_beside_the_scans_waits_unless_that_has_a_rule() {
    let rules = r#"steps.w.tasks = 1
    files = [
        { path = "cache/**", writer = "r" },
        { path = "*/*.vis", writer = "w", readers = ["r"] },
    ]"#;
    let cluster = Cluster::start(WEIR, rules);
    let glob = |folder| {
        python(&format!(r#"import pathlib; print(*pathlib.Path("{folder}").glob("*.npy"))"#))
    };
    let own = format!("{0}; mkdir cache; touch cache/a.npy; {0}", glob("cache"));
    assert_eq!(cluster.task(1, "r", &own).succeeds(), "\ncache/a.npy\n");
    let reader = waiting_reader(&cluster, "other", &glob("other"));
    cluster.task(0, "w", "true").succeeds();
    assert_eq!(reader.succeeds(), "\n");
}

#[test]
fn a_name_beside_the_scans_that_has_a_rule_is_not_awaited() {
    let rules = r#"steps.w.tasks = 1
    files = [
        { path = "raw/*/*.vis", writer = "w", readers = ["r"], commit = "close" },
        { path = "raw/ack*", writer = "r", commit = "close" },
        { path = "raw/STOP" },
    ]"#;
    let cluster = Cluster::start(WEIR, rules);
    let write = "mkdir -p raw/1; echo 1 > raw/1/a.vis; echo
        until [ -e raw/ack1 ]; do sleep 0.2; done; mkdir raw/2; echo 2 > raw/2/a.vis";
    let writer = started(&cluster, 0, "w", write);
    let read = "test ! -e raw/STOP; cp raw/1/a.vis raw/ack1; test -d raw/2; cat raw/2/a.vis";
    assert_eq!(cluster.task(1, "r", read).succeeds(), "2\n");
    writer.succeeds();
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
        { path = "raw/*/answer/*", writer = "later", readers = ["r"], poll = ["r"] },
        { path = "question", writer = "r", readers = ["later"] },
    ]"#;
    let cluster = Cluster::start(WEIR, rules);
    let write = "mkdir -p raw/7 logs/7; echo; read -r; mkdir raw/7/vis; echo 1 | tee raw/7/vis/a.vis > logs/7/run.log";
    let writer = started(&cluster, 0, "w", write);
    let lines = ["cat raw/7/*/*.vis", "tar -c raw/7 | tar -xO", "cat logs/7/*"];
    let folder = |line: &str| if line.contains("raw") { "raw/7" } else { "logs/7" };
    let readers = lines.map(|line| waiting_reader(&cluster, folder(line), line));
    finish(writer);
    assert_eq!(readers.map(Running::succeeds), ["1\n"; 3]);
}

#[test]
fn a_glob_of_a_finished_scan_waits_for_another_steps_folder_until_that_is_made_or_cannot_be() {
    let rules = r#"steps.w.tasks = 1
    files = [
        { path = "s/*/*.vis", writer = "w", readers = ["r"] },
        { path = "s/*/flags/*.txt", writer = "monitor", readers = ["r"], commit = "close" },
    ]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir -p s/{1,2}; echo a | tee s/1/a.vis > s/2/a.vis").succeeds();
    let [first, second] =
        ["s/1", "s/2"].map(|it| waiting_reader(&cluster, it, &format!("cat {it}/*.vis")));
    cluster.task(2, "monitor", "mkdir s/1/flags").succeeds();
    assert_eq!(first.succeeds(), "a\n");
    end_step(&cluster, "monitor");
    assert_eq!(second.succeeds(), "a\n");
}

#[test]
fn a_listing_of_the_top_folder_waits_for_a_folder_that_a_rule_spells_out() {
    let rules = r#"files = [{ path = "raw/*.vis", writer = "w", readers = ["r"] }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let reader = waiting_reader(&cluster, "", "echo */*.vis");
    cluster.task(0, "w", "mkdir raw; touch raw/a.vis").succeeds();
    end_step(&cluster, "w");
    assert_eq!(reader.succeeds(), "raw/a.vis\n");
}
