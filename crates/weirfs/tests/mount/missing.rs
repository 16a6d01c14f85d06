//! A listed reader is never told that an input is missing while it can still come.

use crate::*;

const RULES: &str = r#"
files = [
    { path = "tree/**", writer = "w", readers = ["r"], separate = true },
    { path = "sets/*/**", writer = "w", readers = ["r"], separate = true },
    { path = "wide/*", writer = "w", readers = ["r"] },
    { path = "*.anyone", readers = ["r"] },
    { path = "*.in", writer = "w", readers = ["r"], separate = true },
    { path = "*.stream", writer = "w", readers = ["r"], stream = true },
]
directories = [{ path = "tree/set", writer = "w", readers = ["r"], commit = { files = 1, matching = "*" } }]
"#;

fn start() -> Cluster {
    Cluster::start(env!("CARGO_BIN_EXE_weir"), RULES)
}

/// Starts a reader for each line, and waits until the server has that many waits.
fn waiting<const N: usize>(cluster: &Cluster, node: usize, lines: [&str; N]) -> [Running; N] {
    let mut readers = lines.map(|line| cluster.task(node, "r", line));
    assert_waiting(cluster, &mut readers);
    readers
}

fn assert_waiting(cluster: &Cluster, readers: &mut [Running]) {
    wait_until("every reader to wait", || {
        if let Some(finished) = readers.iter_mut().find_map(Running::try_wait) {
            panic!("should have waited: {finished}");
        }
        cluster.status().more["waits"].as_array().unwrap().len() >= readers.len()
    });
    readers[0].assert_blocked();
}

#[test]
fn a_look_waits_under_any_pattern_and_without_a_writer() {
    let cluster = start();
    let glob = python(r#"import glob; print(len(glob.glob("tree/a/b")) * 2)"#);
    let ways = [
        "test -e tree/a/b; wc -l < tree/a/b",
        "stat -c %s tree/a/c",
        "test -d tree; echo 2",
        "test -d sets/a.ms; echo 2",
        "test -f a.anyone; wc -l < a.anyone",
        "stat -L -c %s b.anyone",
        &glob,
    ];
    let readers = waiting(&cluster, 1, ways);
    let write = "mkdir -p tree/a sets/a.ms; seq 2 | tee tree/a/b > a.anyone
        seq 1 | tee tree/a/c > b.anyone";
    cluster.task(0, "w", write).succeeds();
    assert_eq!(readers.map(Running::succeeds), ["2\n"; 7]);
}

#[test]
fn every_call_that_needs_a_missing_input_waits_for_it() {
    let cluster = start();
    let calls = [
        r#"os.fstat(os.open("a.in", os.O_PATH)).st_size == 6"#,
        r#"os.fstat(os.open("tree/a/b", os.O_PATH)).st_size == 6"#,
        r#"os.statvfs("a.in").f_bsize > 0"#,
        r#"os.statvfs("tree/a").f_bsize > 0"#,
        r#"os.access("a.in", os.R_OK)"#,
        r#"os.readlink("link.in") == "a.in""#,
        r#"errno_of(lambda: os.readlink("a.in")) == "EINVAL""#,
        r#"os.lstat("a.in").st_size == 6"#,
        r#"os.getxattr("a.in", "user.weir.state") != b"""#,
        r#"os.getxattr("a.in", "user.weir.state", follow_symlinks=False) != b"""#,
        r#"os.listxattr("a.in") == []"#,
        r#"os.listxattr("a.in", follow_symlinks=False) == []"#,
        r#"os.utime("a.in") is None"#,
        r#"os.chdir("tree/a") is None"#,
        r#"os.path.realpath("link.in").endswith("/a.in")"#,
    ];
    let lines = calls.map(|call| python(&format!("print({call})")));
    let readers = waiting(&cluster, 1, lines.each_ref().map(String::as_str));
    let write = "mkdir -p tree/a; echo hello | tee a.in > tree/a/b; ln -s a.in link.in";
    cluster.task(0, "w", write).succeeds();
    assert_eq!(readers.map(Running::succeeds), ["True\n"; 15]);
}

#[test]
fn asking_for_a_state_waits_for_the_name_and_not_for_the_commit() {
    let cluster = start();
    let [reader] = waiting(&cluster, 1, ["getfattr --only-values -n user.weir.state a.in"]);
    let writer = half_written(&cluster, 0, "a.in");
    assert_eq!(reader.succeeds(), "growing");
    finish(writer);
}

#[test]
fn a_name_that_never_comes_is_missing_once_its_step_has_ended() {
    let cluster = start();
    let statfs = python(r#"assert errno_of(lambda: os.statvfs("a.in")) == "ENOENT""#);
    let ways = ["test ! -e tree/a/b", "test ! -d tree", "test ! -L a.in", &statfs];
    let readers = waiting(&cluster, 1, ways);
    assert!(cluster.weir(&["finish", "w"]).status.success());
    drop(readers.map(Running::succeeds));
}

#[test]
fn a_listing_of_a_tree_waits_for_the_step_that_makes_it() {
    let cluster = start();
    let glob = python(r#"import pathlib; print(len(list(pathlib.Path("tree").glob("*/*"))))"#);
    let ways = ["echo tree/a/* | wc -w", "find tree -type f | wc -l", &glob];
    let mut early = waiting(&cluster, 1, ways);
    let line = "mkdir -p tree/a; echo; read -r; touch tree/a/1; echo half; read -r; touch tree/a/2";
    let mut writer = cluster.task(0, "w", line);
    writer.wait_for_output("\n");
    assert_waiting(&cluster, &mut early);
    writer.send_line("");
    writer.wait_for_output("half");
    let mut late = ways.map(|line| cluster.task(0, "r", line));
    late.iter_mut().for_each(Running::assert_blocked);
    finish(writer);
    cluster.weir(&["finish", "w"]).succeeds();
    assert_eq!([early, late].map(|readers| readers.map(Running::succeeds)), [["2\n"; 3]; 2]);
}

#[test]
fn a_listing_of_a_tree_whose_maker_failed_fails_its_task() {
    let cluster = start();
    cluster.task(0, "w", "mkdir -p tree/a; touch tree/a/1; exit 1").fails();
    cluster.task(1, "r", "echo tree/a/*").fails();
}

#[test]
fn a_look_for_an_optional_part_ends_with_its_main_files_task() {
    let cluster = start();
    let write = "mkdir -p wide tree/ms tree/z; sqlite3 wide/a.db 'create table t as select 7'
        touch wide/{a,b}.tif tree/ms/table.dat tree/z/.zarray; echo; read -r; touch wide/b.tif.aux.xml";
    let mut writer = cluster.task(0, "w", write);
    writer.wait_for_output("\n");
    let ways = [
        "test ! -e wide/a.db-journal",
        "test ! -e wide/a.tif.aux.xml",
        "test -e wide/b.tif.aux.xml",
        "test ! -e tree/ms/table.lock",
        "! cat tree/z/.zattrs",
    ];
    let readers = waiting(&cluster, 1, ways);
    finish(writer);
    drop(readers.map(Running::succeeds));
    assert_eq!(cluster.task(2, "r", "sqlite3 wide/a.db 'select * from t'").succeeds(), "7\n");
    // Another task may write any other name.
    let [chunk] = waiting(&cluster, 1, ["test -e tree/z/0.1"]);
    cluster.task(0, "w", "touch tree/z/0.1").succeeds();
    chunk.succeeds();
}

#[test]
fn a_listed_reader_makes_the_log_of_a_database_for_itself() {
    let cluster = start();
    let write =
        "mkdir wide; sqlite3 wide/a.db 'pragma journal_mode = wal; create table t as select 7'";
    cluster.task(0, "w", write).succeeds();
    for node in [1, 2, 0] {
        assert_eq!(
            cluster.task(node, "r", "sqlite3 wide/a.db 'select * from t'").succeeds(),
            "7\n"
        );
    }
}

#[test]
fn a_reader_that_adds_to_its_input_waits_for_the_commit() {
    let cluster = start();
    let writers = ["a.in", "b.in", "a.stream"].map(|path| {
        let line = format!("printf hello > {path}; echo; read -r; printf world >> {path}");
        let mut writer = cluster.task(0, "w", &line);
        writer.wait_for_output("\n");
        writer
    });
    let later = python(r#"os.write(os.open("a.stream", os.O_RDWR | os.O_APPEND), b"!")"#);
    let mut readers =
        [(0, "printf ! >> a.in"), (1, "printf ! >> b.in"), (0, &later), (0, "printf ! >> c.in")]
            .map(|(node, line)| cluster.task(node, "r", line));
    assert_waiting(&cluster, &mut readers);
    writers.into_iter().for_each(finish);
    cluster.task(2, "w", "printf helloworld > c.in").succeeds();
    drop(readers.map(Running::succeeds));
    assert_eq!(cluster.task(2, "r", "cat {a,b,c}.in a.stream").succeeds(), "helloworld!".repeat(4));
}

#[test]
fn a_look_outlasts_its_files_being_replaced() {
    let cluster = start();
    let ways = ["stat -c %s a.in", "stat -L -c %s a.in", "test -x a.in; echo 6"];
    let mut readers = waiting(&cluster, 1, ways);
    let line = "for round in 1 2 3; do
        printf $round > new; mv new a.in; echo $round; read -r; rm a.in
    done; echo hello > a.in; chmod +x a.in";
    let mut writer = cluster.task(0, "w", line);
    for round in ["1", "2", "3"] {
        writer.wait_for_output(round);
        assert_waiting(&cluster, &mut readers);
        writer.send_line("");
    }
    writer.succeeds();
    assert_eq!(readers.map(Running::succeeds), ["6\n"; 3]);
}

#[test]
fn an_awaited_file_may_come_as_a_folder() {
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_weir"), &RULES.replace("tree/**", "*.in/**"));
    let readers = waiting(&cluster, 1, ["cat a.in/*", "ls a.in"]);
    let mut writer = cluster.task(0, "w", "mkdir a.in; echo; read -r; echo b > a.in/b");
    writer.wait_for_output("\n");
    finish(writer);
    cluster.weir(&["finish", "w"]).succeeds();
    assert_eq!(readers.map(Running::succeeds), ["b\n"; 2]);
}

#[test]
fn a_follower_fails_if_its_file_is_moved_aside_for_another() {
    let cluster = start();
    let line =
        "seq 9 > a.stream; echo; read -r; mv a.stream old; echo moved; read -r; seq 3 > a.stream";
    let mut writer = cluster.task(0, "w", line);
    writer.wait_for_output("\n");
    // It exits 0, so `weir run` has to fail it, and to give the cause.
    let follow = "exec 3< a.stream; echo open; read -r; cat <&3 || true";
    let mut followers = [0, 1].map(|node| cluster.task(node, "r", follow));
    followers.iter_mut().for_each(|follower| drop(follower.wait_for_output("open")));
    writer.send_line("");
    writer.wait_for_output("moved");
    followers.iter_mut().for_each(|follower| follower.send_line(""));
    assert_waiting(&cluster, &mut followers);
    finish(writer);
    for follower in followers {
        let told = follower.fails_with("moved to old");
        assert!(told.stderr.contains(EIO), "{told}");
    }
    wait_logged(&cluster, "moved to old");
}

#[test]
fn a_follower_may_keep_its_input_under_another_name() {
    let cluster = start();
    let writer = half_written(&cluster, 0, "a.stream");
    let [editor] =
        waiting(&cluster, 1, ["exec 3< a.stream; cat <&3; mv a.stream old; echo > a.stream"]);
    finish(writer);
    assert_eq!(editor.succeeds(), "helloworld");
}

#[test]
fn a_ruled_link_leads_to_its_file_only_when_its_writer_is_done() {
    let cluster = start();
    let write = "mkdir wide made; seq 2 | tee target chained made/a > renamed
        ln -s target a.in; ln -s ../hop wide/a; ln -s chained hop; ln -s made b.in
        ln -s $PWD/renamed new; mv new c.in; ln -s later d.in; ln -s no e.in; echo; read -r
        ln -sf target e.in
        seq 2 > later; for f in target chained made/a renamed later; do echo 3 >> $f; done";
    let mut writer = cluster.task(0, "w", write);
    writer.wait_for_output("\n");
    cluster.shell(1, "ls -l a.in d.in").succeeds();
    let ways = [
        "cat a.in",
        "cat wide/a",
        "cat b.in/a",
        "cat c.in",
        "cat d.in",
        "cat e.in",
        "cat $(realpath a.in)",
    ];
    let readers = waiting(&cluster, 0, ways);
    let far = cluster.task(1, "other", "cat a.in");
    finish(writer);
    assert_eq!(readers.map(Running::succeeds), ["1\n2\n3\n"; 7]);
    assert_eq!(far.succeeds(), "1\n2\n3\n");
}

#[test]
fn a_ruled_link_whose_task_failed_is_an_error() {
    let cluster = start();
    cluster.shell(0, "echo old > target").succeeds();
    cluster.task(0, "w", "ln -s target a.in; exit 1").fails();
    cluster.task(1, "r", "cat a.in").fails_with(EIO);
    cluster.task(1, "r", "rm a.in").succeeds();
}

#[test]
fn an_estale_that_reaches_a_program_fails_its_task() {
    let cluster = start();
    let code = r#"
        fd = os.open("a.in", os.O_PATH | os.O_NOFOLLOW)
        print(errno_of(lambda: os.fstat(fd)))"#;
    let then_writes = format!("({}); echo > out", python(code));
    let readers = waiting(&cluster, 1, [&python(code), &then_writes]);
    cluster.task(0, "w", "echo > a.in").succeeds();
    for reader in readers {
        reader.fails_with("ESTALE for a.in");
    }
}

/// The kernel would move the directory that it knows, and cannot while any rename is under way.
#[test]
fn a_directory_that_another_node_has_moved_is_found_during_renames() {
    let cluster = start();
    cluster.shell(0, "mkdir -p 0/d/e {1..5} p/d q; echo hello > 0/d/e/f").succeeds();
    let code = r#"
        print("moving")
        while not os.path.exists("done"): os.rename("p/d", "q/d"); os.rename("q/d", "p/d")"#;
    let mut mover = cluster.shell(1, &python(code));
    let mut inside = cluster.shell(1, "cd 0/d/e; echo inside; read -r; cat f");
    mover.wait_for_output("moving");
    inside.wait_for_output("inside");
    for place in 1..=5 {
        cluster.shell(0, &format!("mv {}/d {place}", place - 1)).succeeds();
        assert_eq!(cluster.task(1, "r", &format!("cat {place}/d/e/f")).succeeds(), "hello\n");
    }
    inside.send_line("");
    assert_eq!(inside.succeeds(), "inside\nhello\n");
    cluster.shell(0, "touch done").succeeds();
    mover.succeeds();
}

#[test]
fn a_look_for_a_hidden_name_ends_when_its_directory_fires() {
    let cluster = start();
    let readers = waiting(
        &cluster,
        1,
        [
            "test ! -e tree/set/.git",
            "test ! -e tree/set/a/.ignore",
            "! cat tree/set/.git/info/exclude",
        ],
    );
    cluster.task(0, "w", "mkdir -p tree/set/a; touch tree/set/1").succeeds();
    drop(readers.map(Running::succeeds));
}
