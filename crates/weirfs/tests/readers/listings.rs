//! A listed reader never takes a part of its inputs for all of them.

use crate::*;

const PIPELINE: &str = r#"
steps.two.tasks = 2
steps.one.tasks = 1
files = [
    { path = "raw/*/*.vis", writer = "two", readers = ["r", "monitor"], poll = ["monitor"] },
    { path = "open/*.vis", writer = "w", readers = ["r"], commit = "close" },
    { path = "ms/**", writer = "w", readers = ["r"], separate = true },
    { path = "ping/*", writer = "one", readers = ["r"], commit = "close" },
    { path = "*.dat", writer = "w", readers = ["top"] },
    { path = "pong", writer = "r", readers = ["one"] },
]
directories = [
    { path = "out", writer = "w", readers = ["r"], commit = { files = 2, matching = "*" } },
    { path = "flow", writer = "w", readers = ["r"], commit = { files = 2, matching = "*" }, stream = true },
]
"#;

#[test]
fn a_glob_waits_for_the_rest_of_its_writers_tasks() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "two", "mkdir -p raw/1; echo a > raw/1/a.vis").succeeds();
    let scan = waiting_reader(&cluster, "raw/1", "cat raw/1/*.vis");
    let night = waiting_reader(&cluster, "raw", "cat raw/*/*.vis");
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
        let globs = [r#"glob.glob("TOP/7/*.vis")"#, r#"pathlib.Path("TOP/7").glob("*.vis")"#];
        let readers = globs.map(|glob| count(glob.replace("TOP", top)));
        let never = count(format!(r#"glob.glob("{top}/8/*.vis")"#));
        finish(writer);
        if step == "w" {
            end_step(&cluster, step);
        }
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
        ["choice", "names"].map(|it| waiting_reader(&cluster, it, &format!("cat {it}/*")));
    writer.send_line("");
    assert_eq!(names.succeeds(), "a\nb\n");
    finish(writer);
    end_step(&cluster, "w");
    assert_eq!(choice.succeeds(), "a\nb\n");
}

#[test]
fn a_reader_can_remove_its_own_scratch_folder_while_a_writer_runs() {
    let cluster = Cluster::start(
        WEIR,
        r#"files = [{ path = "**.dat", writer = "w", readers = ["r"], await_folders = false }]"#,
    );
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
    let reader = waiting_reader(&cluster, "raw/1", "cat raw/1/*.vis");
    cluster.weir(&["finish", "two", "--failed"]).succeeds();
    reader.fails_with("has failed");
}

#[test]
fn a_glob_waits_for_a_spelled_out_input_whose_step_has_not_begun() {
    let rule = |step| format!(r#"{{ path = "in/{step}", writer = "{step}", readers = ["r"] }}"#);
    let cluster =
        Cluster::start(WEIR, &format!("files = [{}]", ["a", "b", "c"].map(rule).join(", ")));
    cluster.task(0, "a", "mkdir in; echo a > in/a").succeeds();
    cluster.task(0, "c", "true").succeeds();
    end_step(&cluster, "c");
    let reader = waiting_reader(&cluster, "in", "cat in/*");
    cluster.task(0, "b", "echo b > in/b").succeeds();
    assert_eq!(reader.succeeds(), "a\nb\n");
}

#[test]
fn a_folder_outlives_the_failure_of_the_task_that_made_it() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    for (step, folder) in [("w", "open"), ("one", "ping")] {
        cluster.task(0, step, &format!("mkdir -p {folder}; exit 1")).fails();
        cluster.task(0, step, &format!("mkdir -p {folder}; echo a > {folder}/a.vis")).succeeds();
        end_step(&cluster, step);
        assert_eq!(cluster.task(1, "r", &format!("cat {folder}/*.vis")).succeeds(), "a\n");
    }
}

#[test]
fn a_glob_fails_if_the_folders_maker_has_left_it_unfinished() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "w", "mkdir open; exec 3> open/a.vis; exit 1").fails();
    cluster.task(0, "w", "mkdir -p ms/a; exit 1").fails();
    end_step(&cluster, "w");
    for folder in ["open", "ms/a"] {
        let glob = cluster.task(1, "r", &format!("echo {folder}/*"));
        glob.fails_with(&format!("was given an error for {folder}"));
    }
}

#[test]
fn tar_waits_for_a_folder_of_inputs() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "two", "mkdir -p raw/1; echo a > raw/1/a.vis").succeeds();
    assert_eq!(cluster.task(1, "r", "tar -C raw/1 -c a.vis | tar -xO").succeeds(), "a\n");
    let packer = waiting_reader(&cluster, "raw", "tar -c --sort=name raw | tar -xO");
    let mut by_increments = cluster.task(2, "r", "tar -g $SCRATCH/state -c raw/1 | tar -xO");
    by_increments.assert_blocked();
    let inside = waiting_reader(&cluster, "raw/1", "tar -C raw/1 -c --sort=name . | tar -xO");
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
fn a_listing_that_its_writer_waits_for_is_a_circle() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.shell(0, "mkdir ping").succeeds();
    let writer = cluster.task(0, "one", "exec 3> ping/a; read -r < pong");
    let reader = cluster.task(1, "r", "exec > pong; echo ping/*");
    wait_until("one to be told", || cluster.logs().contains("Resource deadlock avoided"));
    drop([writer, reader].map(Running::fails));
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
    end_step(&cluster, "w");
    assert_eq!(mover.succeeds(), "first\nsecond\n");
}

#[test]
fn a_waiting_listing_goes_on_to_the_folder_that_takes_its_path() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    for clear in ["mv out old", "rmdir out"] {
        cluster.task(0, "w", "rm -rf out; mkdir out").succeeds();
        let reader = waiting_reader(&cluster, "out", "echo out/*");
        cluster.task(0, "w", &format!("{clear}; mkdir out; touch out/a out/b")).succeeds();
        assert_eq!(reader.succeeds(), "out/a out/b\n");
    }
    cluster.task(0, "w", "mkdir flow").succeeds();
    let reader = waiting_reader(&cluster, "flow", "echo flow/*");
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
    let rules = r#"files = [{ path = "done", writer = "flagger" }]
        directories = [{ path = "scan", writer = "w", readers = ["r"], commit = { after = ["done"] } }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir scan; echo > scan/a; echo > real; ln -s real done").succeeds();
    assert_eq!(cluster.task(1, "r", "ls scan").succeeds(), "a\n");
}

#[test]
fn a_glob_after_a_step_without_a_count_waits_until_that_is_finished() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.shell(0, "mkdir open").succeeds();
    let first = waiting_reader(&cluster, "open", "cat open/*.vis");
    let write = |name| format!("echo {name} | tee {name}.dat > open/{name}.vis");
    cluster.task(0, "w", &write("a")).succeeds();
    let second = waiting_reader(&cluster, "open", "cat open/*.vis");
    let (at_the_top, wait) =
        (cluster.task(2, "top", "cat *.dat"), cluster.spawn_weir(&["wait", "open"]));
    let list = python(r#"os.listdir(os.open("open", os.O_RDONLY))"#);
    cluster.task(1, "r", &list).fails_with(EIO);
    let why = cluster.weir(&["why", "open"]).stdout;
    assert!(why.contains("`weir finish`") && why.contains("`tasks`"), "{why}");
    cluster.task(0, "w", &write("b")).succeeds();
    let mut all = [first, second, at_the_top, wait];
    all.iter_mut().for_each(Running::assert_blocked);
    end_step(&cluster, "w");
    assert_eq!(all.map(Running::succeeds), ["a\nb\n", "a\nb\n", "a\nb\n", ""]);
    cluster.task(1, "r", &list).succeeds();
}

#[test]
fn a_glob_waits_through_its_writers_failures_for_their_retries() {
    let rules =
        r#"files = [{ path = "*/*.vis", writer = "w", readers = ["r"], commit = "close" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir 1 2 3; echo a > 2/a.vis").succeeds();
    let during = waiting_reader(&cluster, "2", "cat 2/*.vis");
    // They die before they have written, in an earlier scan, in this one and in a later one.
    let writes =
        [":", "echo b > 1/b.vis", "echo b > 2/b.vis", "echo b > 3/b.vis"].into_iter().zip('c'..);
    let writes = Vec::from_iter(writes.map(|(begin, name)| {
        format!("{begin}; test -e $SCRATCH/mended; echo {name} > 2/{name}.vis")
    }));
    writes.iter().for_each(|write| drop(cluster.task(0, "w", write).fails()));
    let after = waiting_reader(&cluster, "2", "cat 2/*.vis");
    std::fs::write(cluster.scratch().join("mended"), "").unwrap();
    writes.iter().for_each(|write| drop(cluster.task(0, "w", write).succeeds()));
    end_step(&cluster, "w");
    assert_eq!([during, after].map(Running::succeeds), ["a\nb\nc\nd\ne\nf\n"; 2]);
}

#[test]
fn a_directory_rule_spares_a_glob_the_failure_of_another_scans_task() {
    let rules = r#"files = [{ path = "*/*.vis", writer = "w", readers = ["r"] }]
        directories = [{ path = "*", writer = "w", readers = ["r"], commit = { files = 1, matching = "*" } }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir 1; echo a > 1/a.vis").succeeds();
    cluster.task(0, "w", "mkdir 2; echo b > 2/b.vis; exit 1").fails();
    assert_eq!(cluster.task(1, "r", "cat 1/*.vis").succeeds(), "a\n");
}

#[test]
fn with_no_writer_a_listing_needs_a_directory_rule_or_poll() {
    let rules = r#"files = [{ path = "*/*", readers = ["r", "monitor"], poll = ["monitor"] }, { path = "done", writer = "flagger" }]
        directories = [{ path = "ruled", commit = { after = ["done"] } }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir out ruled").succeeds();
    cluster.task(1, "r", "ls out").fails_with(EIO);
    cluster.task(0, "w", "touch out/a ruled/a").succeeds();
    cluster.task(1, "r", "echo out/*").fails_with("no `writer`");
    assert!(cluster.weir(&["wait", "out"]).fails().contains("no `writer`"));
    assert_eq!(cluster.task(1, "monitor", "ls out").succeeds(), "a\n");
    let reader = waiting_reader(&cluster, "ruled", "ls ruled");
    cluster.task(0, "other", "touch ruled/b done").succeeds();
    assert_eq!(reader.succeeds(), "a\nb\n");
}

#[test]
fn a_directory_that_has_fired_ends_the_waits_below_it() {
    let rules = r#"files = [{ path = "*.ms/**", writer = "w", readers = ["r"], separate = true }]
        directories = [{ path = "*.ms", writer = "w", readers = ["r"], commit = { after = ["{1}.ms/table.dat"] } }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let write =
        "mkdir -p a.ms/FIELD; touch a.ms/{table.dat,FIELD/a}; echo; read -r; touch a.ms/FIELD/b";
    let writer = started(&cluster, 0, "w", write);
    let list = waiting_reader(&cluster, "a.ms/FIELD", "ls a.ms/FIELD");
    let look =
        waiting_reader(&cluster, "a.ms/FIELD/c", "test ! -e a.ms/FIELD/c; test ! -e a.ms/SOURCE/c");
    let wait = cluster.spawn_weir(&["wait", "a.ms/FIELD"]);
    finish(writer);
    assert_eq!([list, look, wait].map(Running::succeeds), ["a\nb\n", "", ""]);
}

#[test]
fn a_late_task_adds_to_a_folder_whose_maker_has_ended() {
    let rules = r#"steps.w.tasks = 2
        files = [{ path = "raw/*/**", writer = "w", readers = ["r"], commit = "close", separate = true }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir -p raw/1/sub raw/2; touch raw/1/a raw/2/b").succeeds();
    let reader = waiting_reader(&cluster, "raw/1", "echo raw/1/* raw/1/sub/*");
    let mut wait = cluster.spawn_weir(&["wait", "raw/1"]);
    wait.assert_blocked();
    cluster.task(2, "w", "mkdir raw/1/new; mv raw/2/b raw/1/b; touch raw/1/sub/c").succeeds();
    assert_eq!(reader.succeeds(), "raw/1/a raw/1/b raw/1/new raw/1/sub raw/1/sub/c\n");
    wait.succeeds();
}

#[test]
fn a_long_wait_says_what_would_end_it_and_new_rules_do() {
    let rules = |more| {
        format!(r#"files = [{{ path = "raw/*/*.vis", writer = "w", readers = ["r"]{more} }}]"#)
    };
    let cluster = Cluster::start(WEIR, &rules(""));
    cluster.task(0, "w", "mkdir -p raw/1; touch raw/1/a.vis").succeeds();
    let list = waiting_reader(&cluster, "raw/1", "ls raw/1");
    let look = waiting_reader(&cluster, "raw/STOP", "test ! -e raw/STOP");
    for (reader, what, key) in [
        (&list, "to list raw/1", r#"`poll = ["r"]`"#),
        (&look, "for raw/STOP", "`await_folders = false`"),
    ] {
        wait_until("it to be told", || reader.stderr().ends_with('\n'));
        let said = reader.stderr();
        assert!([what, key, "`weir finish`"].iter().all(|it| said.contains(it)), "{said}");
    }
    let apply = |more| {
        let file = cluster.scratch().join("new.toml");
        std::fs::write(&file, rules(more)).unwrap();
        cluster.weir(&["apply", file.to_str().unwrap()]).succeeds();
    };
    apply(", await_folders = false");
    look.succeeds();
    apply(r#", poll = ["r"]"#);
    assert_eq!(list.succeeds(), "a.vis\n");
}

#[test]
fn a_count_of_files_ends_no_listing_of_what_it_does_not_count() {
    let rules = r#"files = [
            { path = "1/*.flag", writer = "w", readers = ["r"] },
            { path = "2/**", writer = "w", readers = ["r"], separate = true },
            { path = "3/*.vis", writer = "w", readers = ["r"] },
        ]
        directories = [{ path = "?", writer = "w", commit = { files = 1, matching = "*.vis" } }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let write = |name| format!("mkdir -p 1 2/store 3; touch 1/{name}.flag 2/store/{name}");
    cluster.task(0, "w", &format!("{}; touch {{1,2,3}}/a.vis", write("a"))).succeeds();
    cluster.weir(&["wait", "1", "2", "3"]).succeeds();
    assert_eq!(cluster.task(1, "r", "ls 3").succeeds(), "a.vis\n");
    let flags = waiting_reader(&cluster, "1", "echo 1/*.flag");
    let store = waiting_reader(&cluster, "2/store", "ls 2/store");
    cluster.task(0, "w", &write("b")).succeeds();
    end_step(&cluster, "w");
    assert_eq!([flags, store].map(Running::succeeds), ["1/a.flag 1/b.flag\n", "a\nb\n"]);
}

#[test]
fn a_glob_waits_for_a_task_that_has_started_since_its_step_succeeded() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "one", "mkdir ping").succeeds();
    cluster.task(0, "w", "mkdir open").succeeds();
    end_step(&cluster, "w");
    for (step, folder) in [("one", "ping"), ("w", "open")] {
        let line = format!("cd {folder}; echo a > a.vis; echo; read -r; echo b > b.vis");
        let late = started(&cluster, 0, step, &line);
        let mut reader = waiting_reader(&cluster, folder, &format!("cat {folder}/*.vis"));
        let list = python(&format!(r#"os.listdir(os.open("{folder}", os.O_RDONLY))"#));
        cluster.task(1, "r", &list).fails_with(EIO);
        finish(late);
        // Nothing says how many more tasks are to come.
        if step == "w" {
            reader.assert_blocked();
            end_step(&cluster, step);
        }
        assert_eq!(reader.succeeds(), "a\nb\n");
    }
    let _stuck = started(&cluster, 0, "w", "echo; read -r");
    let reader = waiting_reader(&cluster, "open", "ls open");
    end_step(&cluster, "w");
    assert_eq!(reader.succeeds(), "a.vis\nb.vis\n");
}
