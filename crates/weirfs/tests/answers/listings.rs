//! A listed reader never takes a part of its inputs for all of them.

use weir_testkit::known_bug;

use crate::*;

const PIPELINE: &str = r#"
steps.two.tasks = 2
steps.one.tasks = 1
files = [
    { path = "raw/*/*.vis", writer = "two", readers = ["r", "monitor"], poll = ["monitor"] },
    { path = "open/*.vis", writer = "w", readers = ["r"], commit = "close" },
    { path = "ms/**", writer = "w", readers = ["r"] },
    { path = "ping/*", writer = "one", readers = ["r"], commit = "close" },
    { path = "*.dat", writer = "w", readers = ["top"] },
    { path = "pong", writer = "r", readers = ["one", "w"] },
]
directories = [
    { path = "out", writer = "w", readers = ["r"], commit = { files = 2 } },
    { path = "flow", writer = "w", readers = ["r"], commit = { files = 2 }, stream = true },
]
"#;

/// Starts a reader, and returns once it has ended or waits for `folder`.
fn lister(cluster: &Cluster, folder: &str, line: &str) -> Running {
    let mut reader = cluster.task(1, "r", line);
    wait_ended_or_waiting(cluster, &mut reader, folder);
    reader
}

#[test]
fn a_glob_waits_for_the_rest_of_its_writers_tasks() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "two", "mkdir -p raw/1; echo a > raw/1/a.vis").succeeds();
    let scan = lister(&cluster, "raw/1", "cat raw/1/*.vis");
    let night = lister(&cluster, "raw", "cat raw/*/*.vis");
    assert_eq!(cluster.task(1, "monitor", "cat raw/*/*.vis").succeeds(), "a\n");
    cluster.task(0, "two", "mkdir raw/2; echo b > raw/1/b.vis; echo c > raw/2/c.vis").succeeds();
    assert_eq!([scan, night].map(Running::succeeds), ["a\nb\n", "a\nb\nc\n"]);
}

#[test]
fn python_imports_in_a_folder_of_inputs_at_once_and_waits_to_list_it() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "two", "mkdir -p raw/1; echo a > raw/1/a.vis").succeeds();
    let line =
        r#"cd raw/1; /usr/bin/python3 -uc 'import glob; print(); print(len(glob.glob("*")))'"#;
    let mut reader = started(&cluster, 1, "r", line);
    reader.assert_blocked();
    let line = line.replace(r#""*""#, r#"glob.os.getcwd() + "/*""#);
    let mut by_full_path = started(&cluster, 1, "r", &line);
    by_full_path.assert_blocked();
    let line = r#"cd raw/1; /usr/bin/python3 -uc 'import os; print(); print(len(os.listdir(os.getcwd())))'"#;
    let mut like_an_import = started(&cluster, 1, "r", line);
    like_an_import.assert_blocked();
    let line = "cd raw/1; echo 'print(1)' > own.py; /usr/bin/python3 -Bm own; rm own.py";
    assert_eq!(cluster.task(1, "r", line).succeeds(), "1\n");
    // As the package that `import zarr` uses.
    let finder = "import glob\ndef iter_files_distros(): yield from glob.iglob('*.dist-info')";
    std::fs::write(cluster.scratch().join("entrypoints.py"), finder).unwrap();
    let find = "import entrypoints; list(entrypoints.iter_files_distros())";
    let line = format!("cd raw/1; PYTHONPATH=$SCRATCH /usr/bin/python3 -c '{find}'");
    cluster.task(1, "r", &line).succeeds();
    cluster.task(0, "two", "echo b > raw/1/b.vis").succeeds();
    assert_eq!([reader, by_full_path, like_an_import].map(Running::succeeds), ["\n2\n"; 3]);
}

#[test]
fn a_glob_waits_for_a_scan_that_has_not_begun() {
    let rules = r#"steps.one.tasks = 1
        files = [
            { path = "a/*/*.vis", writer = "w", readers = ["r"] },
            { path = "b/*/*.vis", writer = "one", readers = ["r"] },
        ]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir a b").succeeds();
    for (step, top) in [("w", "a"), ("one", "b")] {
        let write =
            format!("echo; read -r; mkdir {top}/7; echo > {top}/7/1.vis; echo > {top}/7/2.vis");
        let writer = started(&cluster, 0, step, &write);
        let count = |code: String| {
            let line = python(&format!("import glob, pathlib; print(); print(len(list({code})))"));
            let mut reader = started(&cluster, 1, "r", &line);
            reader.assert_blocked();
            reader
        };
        let mut readers = vec![count(format!(r#"glob.glob("{top}/7/*.vis")"#))];
        readers
            .extend((step == "one").then(|| count(r#"pathlib.Path("b/7").glob("*.vis")"#.into())));
        let never = count(format!(r#"glob.glob("{top}/8/*.vis")"#));
        finish(writer);
        readers.into_iter().for_each(|reader| assert_eq!(reader.succeeds(), "\n2\n"));
        assert_eq!(never.succeeds(), "\n0\n");
    }
}

#[test]
fn a_glob_waits_for_inputs_that_the_rules_spell_out() {
    let rule =
        |path| format!(r#"{{ path = "{path}", writer = "w", readers = ["r"], commit = "close" }}"#);
    let rules = ["choice/{a,b}", "names/a", "names/b"].map(rule).join(", ");
    let cluster = Cluster::start(WEIR, &format!("files = [{rules}]"));
    let write = |name| format!("echo {name} | tee choice/{name} > names/{name}; echo; read -r");
    let mut writer =
        started(&cluster, 0, "w", &format!("mkdir choice names; {}; {}", write("a"), write("b")));
    let [choice, names] =
        ["choice", "names"].map(|it| lister(&cluster, it, &format!("cat {it}/*")));
    writer.send_line("");
    assert_eq!(names.succeeds(), "a\nb\n");
    finish(writer);
    assert_eq!(choice.succeeds(), "a\nb\n");
}

#[test]
fn a_reader_can_remove_its_own_scratch_folder_while_a_writer_runs() {
    let cluster =
        Cluster::start(WEIR, r#"files = [{ path = "**.dat", writer = "w", readers = ["r"] }]"#);
    let _writer = started(&cluster, 0, "w", "echo; read -r");
    let scratch = r#"import tempfile
with tempfile.TemporaryDirectory(dir=".") as top: os.mkdir(top + "/a"); open(top + "/a/x", "w").close()"#;
    cluster.task(1, "r", &python(scratch)).succeeds();
    let kept = python(r#"os.mkdir("raw"); os.listdir(os.open("raw", os.O_RDONLY))"#);
    cluster.task(1, "r", &kept).fails_with(EIO);
}

#[test]
fn a_folder_that_is_opened_for_another_use_does_not_wait_and_is_not_listed_too_soon() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "two", "mkdir -p raw/1; echo a | gzip > raw/1/a.vis").succeeds();
    let line = "gzip -dc raw/1/a.vis; sync raw/1; mkdir -p raw/own/deep; cd raw; find 1/a.vis";
    assert_eq!(cluster.task(1, "r", line).succeeds(), "a\n1/a.vis\n");
    let list = python(r#"print(*os.listdir(os.open("raw/1", os.O_RDONLY)))"#);
    cluster.task(1, "r", &list).fails_with(EIO);
    cluster.task(0, "two", "echo > raw/b").succeeds();
    assert_eq!(cluster.task(1, "r", &list).succeeds(), "a.vis\n");
}

#[test]
fn a_glob_fails_with_its_writer_step() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "two", "mkdir -p raw/1; echo a > raw/1/a.vis").succeeds();
    let reader = lister(&cluster, "raw/1", "cat raw/1/*.vis");
    cluster.weir(&["finish", "two", "--failed"]).succeeds();
    reader.fails_with("has failed");
}

#[test]
fn a_glob_waits_for_the_task_that_made_its_folder() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let line = "mkdir open; echo a > open/a.vis; echo; read -r; echo b > open/b.vis";
    let writer = started(&cluster, 0, "w", line);
    let reader = lister(&cluster, "open", "cat open/*.vis");
    finish(writer);
    assert_eq!(reader.succeeds(), "a\nb\n");
}

#[test]
fn a_glob_waits_for_the_running_tasks_of_a_step_without_a_count() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.shell(0, "mkdir open").succeeds();
    let first = lister(&cluster, "open", "cat open/*.vis");
    let write = |name| format!("echo; read -r; echo {name} | tee {name}.dat > open/{name}.vis");
    let [a, b] = ["a", "b"].map(|name| started(&cluster, 0, "w", &write(name)));
    finish(a);
    let mut readers =
        [first, cluster.task(2, "r", "cat open/*.vis"), cluster.task(2, "top", "cat *.dat")];
    readers.iter_mut().for_each(Running::assert_blocked);
    let list = python(r#"os.listdir(os.open("open", os.O_RDONLY))"#);
    cluster.task(1, "r", &list).fails_with(EIO);
    finish(b);
    assert_eq!(readers.map(Running::succeeds), ["a\nb\n"; 3]);
    cluster.task(1, "r", &list).succeeds();
}

#[test]
fn a_glob_fails_with_a_task_that_dies_in_a_later_or_an_earlier_scan() {
    let rules = r#"files = [{ path = "raw/*/*.vis", writer = "w", readers = ["r"] }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let write = |scan| format!("mkdir -p raw/{scan}; echo a > raw/{scan}/a.vis");
    cluster.task(0, "w", &write(9)).succeeds();
    let outcome = |scan| {
        let mut other =
            started(&cluster, 0, "w", &format!("{}; echo; read -r; exit 1", write(scan)));
        let reader = lister(&cluster, "raw/9", "cat raw/9/*.vis");
        other.send_line("");
        other.fails();
        reader
    };
    // It may be going through the scans backwards.
    outcome(10).fails_with("was given an error for raw/9");
    assert_eq!(cluster.task(1, "r", "cat raw/9/*.vis").succeeds(), "a\n");
    cluster.task(1, "r", "ls raw/10").fails_with(EIO);
    // It may have been about to cross into the next.
    outcome(8).fails_with("was given an error for raw/9");
}

#[test]
fn a_glob_outlives_the_failure_of_a_task_that_writes_elsewhere() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "w", "mkdir open; echo a > open/a.vis").succeeds();
    let mut other = started(&cluster, 0, "w", "echo > b.dat; echo; read -r; exit 1");
    let reader = lister(&cluster, "open", "cat open/*.vis");
    other.send_line("");
    other.fails();
    let read = reader.wait();
    known_bug("listing-fails-for-another-scans-task", || drop(read.succeeds()));
}

#[test]
fn a_glob_fails_with_a_task_that_may_have_had_more_for_its_folder() {
    let rules =
        r#"files = [{ path = "*/*.vis", writer = "w", readers = ["r"], commit = "close" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir 1 2; echo a | tee 1/a.vis > 2/a.vis").succeeds();
    // One has yet to write, and one is a scan behind the first.
    for begin in [":", "echo b > 1/b.vis"] {
        let mut other = started(&cluster, 0, "w", &format!("{begin}; echo; read -r; exit 1"));
        let reader = lister(&cluster, "2", "cat 2/*.vis");
        other.send_line("");
        other.fails();
        reader.fails_with("was given an error for 2");
    }
}

#[test]
fn a_glob_fails_if_a_colleague_of_its_writers_has_died_in_another_scan() {
    let rules =
        r#"files = [{ path = "*/*.vis", writer = "w", readers = ["r"], commit = "close" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir 1 2 3; echo a | tee 1/a.vis > 2/a.vis").succeeds();
    cluster.task(0, "w", "echo c > 3/c.vis").succeeds();
    let write = "echo b > 1/b.vis; test -e $SCRATCH/mended; echo b > 2/b.vis";
    cluster.task(0, "w", write).fails();
    cluster.task(1, "r", "cat 2/*.vis").fails_with("was given an error for 2");
    assert_eq!(cluster.task(1, "r", "cat 3/*.vis").succeeds(), "c\n");
    std::fs::write(cluster.scratch().join("mended"), "").unwrap();
    cluster.task(0, "w", write).succeeds();
    assert_eq!(cluster.task(1, "r", "cat 2/*.vis").succeeds(), "a\nb\n");
}

#[test]
fn a_glob_waits_for_a_spelled_out_input_whose_step_has_not_begun() {
    let rule = |step| format!(r#"{{ path = "in/{step}", writer = "{step}", readers = ["r"] }}"#);
    let cluster =
        Cluster::start(WEIR, &format!("files = [{}]", ["a", "b", "c"].map(rule).join(", ")));
    cluster.task(0, "a", "mkdir in; echo a > in/a").succeeds();
    cluster.task(0, "c", "true").succeeds();
    let reader = lister(&cluster, "in", "cat in/*");
    cluster.task(0, "b", "echo b > in/b").succeeds();
    assert_eq!(reader.succeeds(), "a\nb\n");
}

#[test]
fn a_glob_under_a_rule_with_no_writer_waits_for_the_maker_of_an_empty_folder() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "*/*.vis", readers = ["r"] }]"#);
    let writer = started(&cluster, 0, "w", "mkdir out; echo; read -r; touch out/{a,b}.vis");
    cluster.task(1, "r", "mkdir own; ls own").succeeds();
    let reader = lister(&cluster, "out", "ls out");
    finish(writer);
    assert_eq!(reader.succeeds(), "a.vis\nb.vis\n");
}

#[test]
fn a_glob_under_a_rule_with_no_writer_waits_for_one_that_has_not_begun() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "out/*", readers = ["r"] }]"#);
    cluster.shell(0, "mkdir out").succeeds();
    let mut reader = cluster.task(1, "r", "ls out");
    wait_until("it to end", || !reader.is_running());
    cluster.task(0, "w", "touch out/a").succeeds();
    let read = reader.succeeds();
    known_bug("listing-misses-inputs-still-to-come", || assert_eq!(read, "a\n"));
}

#[test]
fn a_glob_fails_with_a_writer_that_died_before_it_or_during_it() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.shell(0, "mkdir open").succeeds();
    let slow = started(&cluster, 0, "w", "echo; read -r; echo a > open/a.vis");
    let reader = lister(&cluster, "open", "cat open/*.vis");
    cluster.task(2, "w", "exit 1").fails();
    finish(slow);
    reader.fails_with("was given an error for open");
    cluster.weir(&["write-off", "--step", "w"]).succeeds();
    assert_eq!(cluster.task(1, "r", "cat open/*.vis").succeeds(), "a\n");
    let write = "echo b > open/b.vis; test -e $SCRATCH/mended; echo c > open/c.vis";
    cluster.task(0, "w", write).fails();
    cluster.task(1, "r", "cat open/*.vis").fails_with("was given an error for open");
    std::fs::write(cluster.scratch().join("mended"), "").unwrap();
    cluster.task(0, "w", write).succeeds();
    assert_eq!(cluster.task(1, "r", "cat open/*.vis").succeeds(), "a\nb\nc\n");
}

#[test]
fn a_glob_under_a_rule_with_no_writer_waits_for_those_who_have_written() {
    let rules = r#"files = [{ path = "out/*", readers = ["r"], commit = "close" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir out").succeeds();
    let write =
        |name| format!("echo {name} > out/{name}1; echo; read -r; echo {name} > out/{name}2");
    let writers = ["a", "b"].map(|step| started(&cluster, 0, step, &write(step)));
    let _bystander = started(&cluster, 0, "c", "echo; read -r");
    let reader = lister(&cluster, "out", "cat out/*");
    drop(writers.map(finish));
    assert_eq!(reader.succeeds(), "a\na\nb\nb\n");
}

#[test]
fn a_reader_that_counted_on_its_listing_fails_if_an_input_comes_while_it_runs() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "w", "mkdir open; echo a > open/a.vis").succeeds();
    let mut names = 0..;
    let mut add = || format!("echo b > open/{}.vis", names.next().unwrap());
    let mut outcome = |line: &str, has_to_wait: bool| {
        let writer =
            has_to_wait.then(|| started(&cluster, 0, "w", &format!("echo; read -r; {}", add())));
        let mut reader = cluster.task(1, "r", line);
        if let Some(writer) = writer {
            wait_ended_or_waiting(&cluster, &mut reader, "open");
            finish(writer);
        }
        reader.wait_for_output("a\n");
        cluster.task(0, "w", &add()).succeeds();
        reader.send_line("");
        reader
    };
    outcome("cat open/*.vis; read -r", true).fails_with("before open/1.vis came");
    outcome("cat open/*.vis; read -r; ls open", true).succeeds();
    outcome("cat open/a*; read -r", true).succeeds();
    outcome("cat open/*.vis; read -r", false).succeeds();
}

#[test]
fn a_glob_lasts_through_the_gaps_of_a_loop_of_writers() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.shell(0, "mkdir open").succeeds();
    let mut reader = lister(&cluster, "open", "cat open/*.vis; read -r");
    let each =
        "for n in a b c; do $WEIR run --step w --node n1 -- sh -c \"echo $n > open/$n.vis\"; done";
    cluster.shell(0, each).succeeds();
    reader.send_line("");
    // An overloaded machine may leave too long a gap.
    let read = reader.wait();
    assert!(read.stdout == "a\nb\nc\n" || read.fails().contains("listed its inputs before"));
}

#[test]
fn a_folder_outlives_the_failure_of_the_task_that_made_it() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    for (step, folder) in [("w", "open"), ("one", "ping")] {
        cluster.task(0, step, &format!("mkdir -p {folder}; exit 1")).fails();
        cluster.task(0, step, &format!("mkdir -p {folder}; echo a > {folder}/a.vis")).succeeds();
        assert_eq!(cluster.task(1, "r", &format!("cat {folder}/*.vis")).succeeds(), "a\n");
    }
}

#[test]
fn a_glob_fails_if_the_folders_maker_has_left_it_unfinished() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "w", "mkdir open; echo a > open/a.vis; exit 1").fails();
    cluster.task(1, "r", "cat open/*.vis").fails_with("was given an error for open");
}

#[test]
fn tar_waits_for_a_folder_of_inputs() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "two", "mkdir -p raw/1; echo a > raw/1/a.vis").succeeds();
    assert_eq!(cluster.task(1, "r", "tar -C raw/1 -c a.vis | tar -xO").succeeds(), "a\n");
    let packer = lister(&cluster, "raw", "tar -c --sort=name raw | tar -xO");
    let mut by_increments = cluster.task(2, "r", "tar -g $SCRATCH/state -c raw/1 | tar -xO");
    by_increments.assert_blocked();
    let inside = lister(&cluster, "raw/1", "tar -C raw/1 -c --sort=name . | tar -xO");
    cluster.task(0, "two", "echo b > raw/1/b.vis").succeeds();
    assert_eq!([packer, by_increments, inside].map(Running::succeeds), ["a\nb\n"; 3]);
}

#[test]
fn an_incremental_tar_that_follows_links_waits_for_a_folder_of_inputs() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "two", "mkdir -p raw/1; echo a > raw/1/a.vis").succeeds();
    let named = "tar -h -g $SCRATCH/named -C raw/1 -c a.vis | tar -xO";
    assert_eq!(cluster.task(1, "r", named).succeeds(), "a\n");
    let packers = ["-h -g $SCRATCH/state -c raw/1", "cGh -C raw 1"].map(|arguments| {
        let mut packer = cluster.task(2, "r", &format!("tar {arguments} | tar -xO"));
        packer.assert_blocked();
        packer
    });
    cluster.task(0, "two", "echo b > raw/1/b.vis").succeeds();
    assert_eq!(packers.map(Running::succeeds), ["a\nb\n"; 2]);
}

#[test]
fn a_glob_waits_for_a_later_task_of_a_step_without_a_count() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "w", "mkdir open; echo a > open/a.vis").succeeds();
    let mut reader = cluster.task(1, "r", "cat open/*.vis");
    wait_until("it to end", || !reader.is_running());
    cluster.task(0, "w", "echo b > open/b.vis").succeeds();
    cluster.weir(&["finish", "w"]).succeeds();
    let read = reader.succeeds();
    known_bug("listing-misses-inputs-still-to-come", || assert_eq!(read, "a\nb\n"));
}

#[test]
fn a_listing_that_its_writer_waits_for_is_a_circle() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.shell(0, "mkdir ping").succeeds();
    let writer = cluster.task(0, "one", "exec 3> ping/a; read -r < pong");
    let reader = cluster.task(1, "r", "exec > pong; echo ping/*");
    wait_until("one to be told", || cluster.logs().contains("Resource deadlock avoided"));
    drop([writer, reader].map(Running::fails));
}

#[test]
fn a_listing_that_its_folders_maker_waits_for_is_a_circle() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let writer = started(&cluster, 0, "w", "mkdir open; exec 3> open/a.vis; echo; read -r < pong");
    let reader = cluster.task(1, "r", "exec > pong; echo open/*");
    wait_until("one to be told", || cluster.logs().contains("Resource deadlock avoided"));
    drop([writer, reader].map(Running::fails));
}

#[test]
fn a_listing_that_a_running_task_of_its_writer_waits_for_is_a_circle() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.shell(0, "mkdir open").succeeds();
    let writer = started(&cluster, 0, "w", "exec 3> open/a.vis; echo; read -r < pong");
    let reader = cluster.task(1, "r", "exec > pong; echo open/*");
    wait_until("one to be told", || cluster.logs().contains("Resource deadlock avoided"));
    writer.fails();
    reader.fails();
}

#[test]
fn mv_takes_a_folder_out_only_once_it_is_whole() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let line = "mkdir -p ms/a; echo > ms/a/first; echo; read -r; echo > ms/a/second";
    let writer = started(&cluster, 0, "w", line);
    let mut mover = cluster.task(1, "r", "mv ms/a $SCRATCH/a; ls $SCRATCH/a");
    wait_until("it to wait", || cluster.weir(&["status"]).stdout.contains("ms/a"));
    mover.assert_blocked();
    finish(writer);
    assert_eq!(mover.succeeds(), "first\nsecond\n");
}

#[test]
fn a_waiting_listing_goes_on_to_the_folder_that_takes_its_path() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    for clear in ["mv out old", "rmdir out"] {
        cluster.task(0, "w", "rm -rf out; mkdir out").succeeds();
        let reader = lister(&cluster, "out", "echo out/*");
        cluster.task(0, "w", &format!("{clear}; mkdir out; touch out/a out/b")).succeeds();
        assert_eq!(reader.succeeds(), "out/a out/b\n");
    }
    cluster.task(0, "w", "mkdir flow").succeeds();
    let reader = lister(&cluster, "flow", "echo flow/*");
    cluster.task(0, "w", "mv flow ebb").succeeds();
    reader.fails_with("was given an error for flow");
}

#[test]
fn a_reader_that_stands_in_a_removed_folder_fails() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.shell(0, "mkdir out").succeeds();
    let glob = python(r#"import glob; print(glob.glob("*"))"#);
    let lines = [&glob, "if test -e a; then cat a; fi"];
    let readers =
        lines.map(|it| started(&cluster, 1, "r", &format!("cd out; echo; read -r; {it}")));
    cluster.task(0, "w", "rm -r out; mkdir out; touch out/a out/b").succeeds();
    wait_until("their node to hear of it", || cluster.state(1, "out/b").is_some());
    for mut reader in readers {
        reader.send_line("");
        reader.fails_with("ESTALE");
    }
}

#[test]
fn a_directory_fires_after_a_link_to_a_committed_file() {
    let rules = r#"directories = [{ path = "scan", writer = "w", readers = ["r"], commit = { after = ["done"] } }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir scan; echo > scan/a; echo > real; ln -s real done").succeeds();
    assert_eq!(cluster.task(1, "r", "ls scan").succeeds(), "a\n");
}
