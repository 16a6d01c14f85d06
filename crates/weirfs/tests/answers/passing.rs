//! A listing does not wait for a writer that is waiting for its reader.

use std::time::Duration;

use crate::*;

const PIPELINE: &str = r#"
steps.two.tasks = 2
steps.one.tasks = 1
files = [
    { path = "open/*", writer = "w", readers = ["r"], commit = "close" },
    { path = "counted/*", writer = "two", readers = ["r"], commit = "close" },
    { path = "single/*", writer = "one", readers = ["r"], commit = "close" },
    { path = "ruled", writer = "r", commit = "close" },
]
"#;

fn run(node: &str, folder: &str) -> String {
    format!("$WEIR run --step r --node {node} -- sh -c 'cat $WEIR_MOUNT/{folder}/*'")
}

#[test]
fn a_glob_does_not_wait_for_a_writer_that_started_it_and_waits_for_it() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let run = run("n1", "open");
    let write = format!("mkdir open; echo a > open/a; {run}; echo b > open/b; {run}");
    assert_eq!(cluster.task(0, "w", &write).succeeds(), "a\na\nb\n");
    let write = format!("{run} & read -r; echo c > open/c; wait");
    let mut writer = cluster.task(0, "w", &write);
    wait_ended_or_waiting(&cluster, &mut writer, "open");
    let early = || Some(writer.stdout()).filter(|it| !it.is_empty());
    assert_eq!(weir_testkit::poll(Duration::from_secs(3), early), None);
    assert_eq!(finish(writer), "a\nb\nc\n");
}

#[test]
fn a_glob_ends_though_a_writer_with_a_count_waits_for_it() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let write =
        |name| format!("mkdir -p counted; echo {name} > counted/{name}; {}", run("n1", "counted"));
    for (step, name, read) in [("two", "a", "a\n"), ("two", "b", "a\nb\n"), ("one", "c", "c\n")] {
        let folder = if step == "one" { "single" } else { "counted" };
        let mut writer = cluster.task(0, step, &write(name).replace("counted", folder));
        wait_ended_or_waiting(&cluster, &mut writer, folder);
        let ended =
            weir_testkit::poll(Duration::from_secs(5), || (!writer.is_running()).then_some(()));
        assert!(ended.is_some(), "{step}");
        assert_eq!(writer.succeeds(), read);
    }
}

#[test]
fn a_glob_ends_however_its_launcher_waits_for_it() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "w", "mkdir open; echo a > open/a").succeeds();
    let (near, far) = (run("n1", "open"), run("n2", "open"));
    let threads = python(
        r#"import subprocess, threading
run = lambda: print(subprocess.run(sys.argv[1], shell=True, capture_output=True, text=True).stdout, end="")
thread = threading.Thread(target=run); thread.start(); thread.join()"#,
    );
    for line in [
        far.clone(),
        format!("{near} | sort"),
        format!("got=$({near}); echo $got"),
        format!("timeout 100 {near}"),
        format!("{threads} \"{far}\""),
    ] {
        assert_eq!(cluster.task(0, "w", &line).succeeds(), "a\n", "{line}");
    }
}

#[test]
fn two_writers_that_each_start_a_reader_do_not_wait_for_each_other() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.shell(0, "mkdir open").succeeds();
    let write =
        |name, node| format!("echo; read -r; echo {name} > open/{name}; {}", run(node, "open"));
    let mut first = started(&cluster, 0, "w", &write("a", "n1"));
    let second = started(&cluster, 1, "w", &write("b", "n2"));
    first.send_line("");
    wait_ended_or_waiting(&cluster, &mut first, "open");
    assert_eq!([finish(second), first.succeeds()], ["\na\nb\n"; 2]);
}

fn polling(name: &str) -> String {
    format!(
        "mkdir open; echo a > open/a; echo; until [ -e {name} ]; do sleep 0.2; done; echo b > open/b"
    )
}

#[test]
fn a_glob_does_not_wait_for_a_writer_that_polls_for_its_output() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let _bystander = started(&cluster, 2, "other", "echo; read -r");
    let writer =
        started(&cluster, 0, "w", &polling("ruled").replace("done;", "done; rm ruled; sleep 1;"));
    let reader = cluster.task(
        1,
        "r",
        "cat open/*; echo > ruled; until [ ! -e ruled ]; do :; done; cat open/*",
    );
    assert_eq!(reader.succeeds(), "a\na\nb\n");
    writer.succeeds();
}

#[test]
fn a_reader_fails_if_the_writer_was_polling_for_something_else() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let writer = started(&cluster, 0, "w", &polling("work/go"));
    let mut reader = started(&cluster, 1, "r", "all=$(cat open/*); mkdir work; echo; read -r");
    cluster.shell(0, "mkdir -p work; echo > work/go").succeeds();
    writer.succeeds();
    reader.send_line("");
    reader.fails_with("polling for work");
}

#[test]
fn a_reader_fails_if_the_writer_gives_up_polling_and_goes_on() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let writer = started(&cluster, 0, "w", &polling("ruled -o -e $SCRATCH/enough"));
    let mut reader = started(&cluster, 1, "r", "cat open/*; read -r; echo > ruled");
    std::fs::write(cluster.scratch().join("enough"), "").unwrap();
    writer.succeeds();
    reader.send_line("");
    reader.fails_with("before open/b came");
}

#[test]
fn a_glob_waits_for_a_writer_that_looks_for_a_name_while_it_works() {
    let cluster = Cluster::start(WEIR, &PIPELINE.replace("tasks = 2", "tasks = 1"));
    let enough = "until [ -e $SCRATCH/enough ]; do sleep 0.2; done";
    let looks = "until [ -e $SCRATCH/enough -o -e ruled ]; do sleep 0.2; done > open/a";
    let flag = format!("({enough}; touch flag) & until [ -e flag ]; do sleep 0.2; done");
    let writers = [("w", "open", looks), ("two", "counted", &flag)].map(|(step, top, work)| {
        started(
            &cluster,
            0,
            step,
            &format!("mkdir {top}; echo > {top}/a; echo; {work}; echo > {top}/b"),
        )
    });
    let mut readers = ["open", "counted"].map(|top| cluster.task(1, "r", &format!("ls {top}")));
    let has_ended = || readers.iter_mut().any(|it| !it.is_running()).then_some(());
    assert_eq!(weir_testkit::poll(Duration::from_secs(15), has_ended), None);
    std::fs::write(cluster.scratch().join("enough"), "").unwrap();
    drop(writers.map(Running::succeeds));
    assert_eq!(readers.map(Running::succeeds), ["a\nb\n"; 2]);
}

#[test]
fn a_glob_does_not_wait_for_a_writer_that_waits_in_the_mount_for_its_output() {
    let rules = r#"files = [
        { path = "named/*", writer = "w", readers = ["r"], commit = "close" },
        { path = "any/*", readers = ["r"], commit = "close" },
        { path = "*.sum", writer = "r", readers = ["w"] },
    ]"#;
    let cluster = Cluster::start(WEIR, rules);
    let line = "mkdir named any; echo a | tee named/a > any/a; echo; cat a.sum";
    let writer = started(&cluster, 0, "w", line);
    cluster.task(1, "r", "all=$(cat named/* any/*); echo $all > a.sum").succeeds();
    assert_eq!(writer.succeeds(), "\na a\n");
}

#[test]
fn a_glob_waits_for_a_writer_of_which_only_one_thread_waits() {
    let rules = r#"files = [
        { path = "open/*", writer = "w", readers = ["r"], commit = "close" },
        { path = "gains", writer = "r", readers = ["w"] },
    ]"#;
    let cluster = Cluster::start(WEIR, rules);
    let code = r#"import threading, time
threading.Thread(target=open, args=["gains"], daemon=True).start()
os.mkdir("open"); open("open/a", "w").close(); print(); input()
open("open/b", "w").close(); os._exit(0)"#;
    let writer = started(&cluster, 0, "w", &python(code));
    let mut reader = cluster.task(1, "r", "ls open");
    let has_ended = || (!reader.is_running()).then_some(());
    assert_eq!(weir_testkit::poll(Duration::from_secs(15), has_ended), None);
    finish(writer);
    assert_eq!(reader.succeeds(), "a\nb\n");
}

#[test]
fn a_glob_fails_after_a_writers_death_under_spelled_out_names_or_a_rule_with_no_writer() {
    let rule =
        |path, more| format!(r#"{{ path = "{path}", readers = ["r"], commit = "close"{more} }}"#);
    let named = r#", writer = "w""#;
    let rules = [rule("names/a", named), rule("names/b", named), rule("any/*", "")].join(", ");
    let cluster = Cluster::start(WEIR, &format!("files = [{rules}]"));
    cluster.shell(0, "mkdir names any").succeeds();
    cluster.task(0, "w", "echo | tee names/a > any/a; exit 1").fails();
    for folder in ["names", "any"] {
        cluster.task(1, "r", &format!("ls {folder}")).fails_with(EIO);
    }
}

#[test]
fn readers_that_share_a_folder_with_no_writer_do_not_wait_for_each_other() {
    let rules = r#"files = [{ path = "*", readers = ["a", "b"], commit = "close" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let line = |step| format!("echo > {step}; echo; read -r; ls");
    let tasks = ["a", "b"].map(|step| started(&cluster, 0, step, &line(step)));
    assert_eq!(tasks.map(finish), ["\na\nb\n"; 2]);
}

#[test]
fn two_steps_that_list_each_others_folders_are_a_circle() {
    let rules = r#"files = [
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

#[test]
fn a_glob_outlasts_a_writer_that_idles_and_looks_for_a_stop_flag() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let writer = started(&cluster, 0, "w", &polling("STOP -o -e $SCRATCH/next"));
    let mut reader = cluster.task(1, "r", "cat open/*");
    weir_testkit::poll(Duration::from_secs(16), || (!reader.is_running()).then_some(()));
    std::fs::write(cluster.scratch().join("next"), "").unwrap();
    writer.succeeds();
    assert_eq!(reader.succeeds(), "a\nb\n");
}

#[test]
fn a_glob_outlasts_a_writer_that_idles_and_looks_for_a_flag_of_any_name() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let writer = started(&cluster, 0, "w", &polling("dawn -o -e $SCRATCH/next"));
    let mut reader = cluster.task(1, "r", "cat open/*");
    weir_testkit::poll(Duration::from_secs(16), || (!reader.is_running()).then_some(()));
    std::fs::write(cluster.scratch().join("next"), "").unwrap();
    writer.succeeds();
    let read = reader.wait();
    assert!(!read.status.success() || read.stdout == "a\nb\n", "{}", read.stdout);
    weir_testkit::racing_bug("listing-fails-if-its-writer-looks-for-a-stop-flag", || {
        drop(read.succeeds())
    });
}

#[test]
fn a_glob_does_not_wait_for_a_writer_that_polls_by_listing() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let write =
        r#"mkdir open acks; echo a > open/a; echo; until [ -n "$(ls acks)" ]; do sleep 0.2; done"#;
    let writer = started(&cluster, 0, "w", write);
    let mut reader = cluster.task(1, "r", "cat open/*; echo > acks/1");
    let ended =
        weir_testkit::poll(Duration::from_secs(16), || (!reader.is_running()).then_some(()));
    weir_testkit::known_bug("listing-waits-for-a-writer-that-polls-unseen", || {
        assert!(ended.is_some())
    });
    cluster.shell(0, "echo > acks/0").succeeds();
    writer.succeeds();
    assert_eq!(reader.succeeds(), "a\n");
}

const FEEDBACK: &str = r#"files = [
    { path = "open/*", writer = "w", readers = ["r"], commit = "close" },
    { path = "sum", writer = "r", readers = ["w"] },
]"#;

#[test]
fn a_glob_does_not_wait_for_a_writer_that_waits_for_its_open_output() {
    let cluster = Cluster::start(WEIR, FEEDBACK);
    let writer =
        started(&cluster, 0, "w", "mkdir open; echo a > open/a; echo; cat sum; echo > open/b");
    cluster.task(1, "r", "exec > sum; cat open/*").succeeds();
    assert_eq!(writer.succeeds(), "\na\n");
}

#[test]
fn a_glob_does_not_wait_for_a_writer_that_is_in_weir_wait_for_its_output() {
    let cluster = Cluster::start(WEIR, FEEDBACK);
    let writer =
        started(&cluster, 0, "w", "mkdir open; echo a > open/a; echo; $WEIR wait sum; cat sum");
    cluster.task(1, "r", "cat open/* > sum").succeeds();
    assert_eq!(writer.succeeds(), "\na\n");
}

#[test]
fn a_reader_fails_if_the_writer_gives_up_waiting_for_its_open_output() {
    let cluster = Cluster::start(WEIR, FEEDBACK);
    let write = "mkdir open; echo a > open/a; $WEIR wait sum & echo $! > $SCRATCH/pid; echo; wait; echo > open/b";
    let writer = started(&cluster, 0, "w", write);
    let mut reader = started(&cluster, 1, "r", "exec 3> sum; cat open/*; read -r");
    cluster.shell(0, "kill $(cat $SCRATCH/pid)").succeeds();
    writer.succeeds();
    reader.send_line("");
    reader.fails_with("before open/b came");
}

#[test]
fn a_later_steps_failure_does_not_fail_a_glob_under_a_rule_with_no_writer() {
    let rules = r#"files = [{ path = "*.dat", readers = ["r"] }, { path = "sum", writer = "r", readers = ["m"] }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "echo 1 > a.dat").succeeds();
    for step in ["m", "other"] {
        cluster.task(2, step, &format!("echo > {step}.log; exit 1")).fails();
    }
    assert_eq!(cluster.task(1, "r", "cat *.dat").succeeds(), "1\n");
}

#[test]
fn a_loops_reader_can_be_run_again_after_it_has_failed_the_next_writer() {
    let cluster = Cluster::start(WEIR, FEEDBACK);
    cluster.task(0, "w", "mkdir open; echo a > open/a").succeeds();
    let (read, next) =
        ("cat open/* > sum; test -e $SCRATCH/mended", "a=$(cat sum); echo $a > open/b");
    cluster.task(1, "r", read).fails();
    cluster.task(0, "w", next).fails();
    std::fs::write(cluster.scratch().join("mended"), "").unwrap();
    cluster.task(1, "r", read).succeeds();
    cluster.task(0, "w", next).succeeds();
}
