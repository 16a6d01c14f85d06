//! A writer or a script that waits for its own reader does not end that reader's listing. A directory
//! rule does, and so does `poll`.

use crate::*;

const FILES: &str = r#"files = [
    { path = "raw/*/*", writer = "w", readers = ["r"], commit = "close" MORE },
    { path = "sum", writer = "r", readers = ["w"] },
]"#;
const DIRECTORY: &str = r#"directories = [{ path = "raw/*", writer = "w", readers = ["r"], commit = { after = ["raw/{1}/a"] } }]"#;

/// The ways in which a writer waits for what its reader makes.
const WAITS: [&str; 4] = [
    "until [ -e ack ]; do sleep 0.1; done",
    r#"until [ -n "$(ls acks)" ]; do sleep 0.1; done"#,
    "cat sum > /dev/null",
    "$WEIR wait sum",
];
const ANSWER: &str = "cat raw/1/*; touch ack acks/1 sum";

fn undeclared() -> String {
    FILES.replace("MORE", "")
}

fn declared() -> [String; 2] {
    [format!("{}\n{DIRECTORY}", undeclared()), FILES.replace("MORE", r#", poll = ["r"]"#)]
}

fn run(step: &str, node: &str, line: &str) -> String {
    format!("$WEIR run --step {step} --node {node} -- sh -ec 'cd $WEIR_MOUNT; {line}'")
}

#[test]
fn a_glob_outlasts_whatever_its_writers_wait_for() {
    let cluster = Cluster::start(WEIR, &undeclared());
    cluster.shell(0, "mkdir -p raw/1 acks").succeeds();
    let flags = ["STOP", "dawn"].map(|flag| format!("until [ -e {flag} ]; do sleep 0.1; done"));
    let waits = WAITS.into_iter().chain(flags.iter().map(String::as_str)).enumerate();
    let writers = Vec::from_iter(waits.map(|(n, wait)| {
        started(&cluster, 0, "w", &format!("touch raw/1/a{n}; echo; {wait}; touch raw/1/b{n}"))
    }));
    let mut reader = waiting_reader(&cluster, "raw/1", "ls raw/1 | wc -l");
    // It says so after 30 s, in which nothing has let it go on.
    wait_until("it to say why it waits", || reader.stderr().contains("`[[directories]]`"));
    assert!(reader.is_running());
    cluster.task(2, "r", "touch ack acks/1 sum STOP dawn").succeeds();
    writers.into_iter().for_each(|writer| drop(writer.succeeds()));
    end_step(&cluster, "w");
    assert_eq!(reader.succeeds(), "12\n");
}

#[test]
fn a_declared_glob_ends_while_its_writers_wait_for_it() {
    for rules in declared() {
        let cluster = Cluster::start(WEIR, &rules);
        cluster.task(0, "w", "mkdir -p raw/1 acks; echo a > raw/1/a").succeeds();
        let writers = WAITS.map(|wait| started(&cluster, 0, "w", &format!("echo; {wait}")));
        assert_eq!(cluster.task(1, "r", ANSWER).succeeds(), "a\n");
        drop(writers.map(Running::succeeds));
    }
}

#[test]
fn a_declared_glob_ends_for_the_writer_or_the_script_that_has_started_it() {
    for rules in declared() {
        let cluster = Cluster::start(WEIR, &format!("steps.w.tasks = 3\n{rules}"));
        let write = |scan| format!("mkdir -p raw/{scan}; echo {scan} > raw/{scan}/a");
        let read = |scan| run("r", "n2", &format!("cat raw/{scan}/*"));
        let script = [1, 2].map(|scan| format!("{}; {}", run("w", "n1", &write(scan)), read(scan)));
        assert_eq!(cluster.shell(0, &script.join("\n")).succeeds(), "1\n2\n");
        let writer = format!("{}; $WEIR wait raw/3/a; {}", write(3), read(3));
        assert_eq!(cluster.task(0, "w", &writer).succeeds(), "3\n");
    }
}

#[test]
fn a_script_that_goes_scan_by_scan_waits_for_all_its_writers_tasks() {
    let cluster = Cluster::start(WEIR, &format!("steps.w.tasks = 2\n{}", undeclared()));
    let script =
        [run("w", "n1", "mkdir -p raw/1; echo a > raw/1/a"), run("r", "n2", "cat raw/1/*")];
    let mut script = cluster.shell(0, &script.join("\n"));
    wait_ended_or_waiting(&cluster, &mut script, "raw/1");
    let why = cluster.weir(&["why", "raw/1"]).stdout;
    assert!(why.contains("all 2 tasks") && why.contains("`[[directories]]`"), "{why}");
    cluster.task(2, "w", "echo b > raw/1/b").succeeds();
    assert_eq!(script.succeeds(), "a\nb\n");
}

#[test]
fn two_steps_that_list_each_others_folders_are_a_circle() {
    let rules = r#"steps = { a.tasks = 1, b.tasks = 1 }
    files = [
        { path = "a/*", writer = "a", readers = ["b"], commit = "close" },
        { path = "b/*", writer = "b", readers = ["a"], commit = "close" },
    ]"#;
    let cluster = Cluster::start(WEIR, rules);
    let line = |own, other| format!("mkdir {own}; echo > {own}/1; echo; read -r; ls {other}");
    let mut tasks =
        [("a", "b"), ("b", "a")].map(|(own, other)| started(&cluster, 0, own, &line(own, other)));
    tasks.iter_mut().for_each(|task| task.send_line(""));
    wait_until("one to be told", || cluster.logs().contains("Resource deadlock avoided"));
    drop(tasks.map(Running::fails));
}

/// It is no circle, since the step does not end with its tasks.
#[test]
fn weir_finish_ends_a_glob_that_a_step_without_a_count_waits_for() {
    let cluster = Cluster::start(WEIR, &undeclared());
    let wait = "echo; read -r < sum";
    let maker = started(&cluster, 0, "w", &format!("mkdir -p raw/1; touch raw/1/a; {wait}"));
    let other = started(&cluster, 2, "w", &format!("touch raw/1/b; {wait}"));
    let reader = waiting_reader(&cluster, "raw/1", "exec > sum; echo raw/1/*");
    wait_until("it to say why it waits", || reader.stderr().contains("`weir finish`"));
    end_step(&cluster, "w");
    drop([reader, maker, other].map(Running::succeeds));
    assert_eq!(cluster.shell(0, "cat sum").succeeds(), "raw/1/a raw/1/b\n");
}

#[test]
fn a_look_for_a_folder_whose_writer_waits_for_the_reader_is_a_circle() {
    let cluster = Cluster::start(WEIR, &format!("steps.w.tasks = 1\n{}", undeclared()));
    let writer = started(&cluster, 0, "w", "mkdir raw; echo; read -r < sum");
    let reader = cluster.task(1, "r", "exec > sum; test -d raw/1");
    wait_until("one to be told", || cluster.logs().contains("Resource deadlock avoided"));
    drop([writer, reader].map(Running::fails));
}

#[test]
fn a_loops_reader_can_be_run_again_after_it_has_failed_the_next_writer() {
    for rules in declared() {
        let cluster = Cluster::start(WEIR, &rules);
        cluster.task(0, "w", "mkdir -p raw/1; echo a > raw/1/a").succeeds();
        let read = "cat raw/1/* > sum; test -e $SCRATCH/mended";
        let next = "a=$(cat sum); mkdir raw/2; echo $a > raw/2/a";
        cluster.task(1, "r", read).fails();
        cluster.task(0, "w", next).fails();
        std::fs::write(cluster.scratch().join("mended"), "").unwrap();
        cluster.task(1, "r", read).succeeds();
        cluster.task(0, "w", next).succeeds();
    }
}
