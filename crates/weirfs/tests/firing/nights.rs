//! A success, and the firing that came of it, say nothing of later tasks.

use crate::*;

fn write(cluster: &Cluster, id: &str, path: &str) {
    named(cluster, 0, "w", id, &format!("mkdir -p $(dirname {path}); echo > {path}")).succeeds();
}

#[test]
fn an_emptied_directory_is_listed_only_once_it_has_been_filled_again() {
    for commit in [r#""exit""#, "{ files = 2, matching = '*' }"] {
        let rule =
            format!(r#"{{ path = "cal", writer = "w", readers = ["r"], commit = {commit} }}"#);
        let cluster = Cluster::start(WEIR, &format!("steps.w.tasks = 2\ndirectories = [{rule}]"));
        let clear = |names: [&str; 2]| {
            cluster.weir(&["wait", "cal"]).succeeds();
            cluster.weir(&["rm", names[0], names[1]]).succeeds();
        };
        write(&cluster, "a", "cal/a");
        write(&cluster, "b", "cal/b");

        clear(["cal/a", "cal/b"]);
        write(&cluster, "a", "cal/a");
        cluster.task(1, "r", "ls cal").fails_with(EIO);
        write(&cluster, "b", "cal/b");

        clear(["cal/a", "cal/b"]);
        cluster.weir(&["reset"]).succeeds();
        write(&cluster, "a", "cal/a");
        let reader = waiting_reader(&cluster, "cal", "ls cal");
        write(&cluster, "b", "cal/new");
        assert_eq!(reader.succeeds(), "a\nnew\n");

        clear(["cal/a", "cal/new"]);
        cluster.weir(&["reset"]).succeeds();
        let early_reader = waiting_reader(&cluster, "cal", "ls cal");
        write(&cluster, "a", "cal/a");
        write(&cluster, "b", "cal/b");
        assert_eq!(early_reader.succeeds(), "a\nb\n");
    }
}

const FILES: &str = r#"files = [{ path = "*/*.vis", writer = "w", readers = ["r"] }]"#;

#[test]
fn a_second_night_without_a_reset_is_listed_only_when_it_is_whole() {
    let cluster = Cluster::start(WEIR, &format!("steps.w.tasks = 2\n{FILES}"));
    write(&cluster, "monday 1", "monday/1.vis");
    write(&cluster, "monday 2", "monday/2.vis");
    for night in ["tuesday", "wednesday"] {
        write(&cluster, &format!("{night} 1"), &format!("{night}/1.vis"));
        // A repeat does not make up the count.
        write(&cluster, "monday 2", "monday/2.vis");
        let reader = waiting_reader(&cluster, night, &format!("ls {night}"));
        write(&cluster, &format!("{night} 2"), &format!("{night}/2.vis"));
        assert_eq!(reader.succeeds(), "1.vis\n2.vis\n");
    }
}

#[test]
fn a_repeat_that_fails_after_its_step_was_finished_holds_readers_for_its_retry() {
    let cluster = Cluster::start(WEIR, FILES);
    write(&cluster, "a", "cal/a.vis");
    named(&cluster, 0, "w", "forgiven", "exit 1").fails();
    end_step(&cluster, "w");
    let repeat = paused(named(&cluster, 0, "w", "a", &format!("rm cal/a.vis; {PAUSE}; exit 1")));
    let listing = waiting_reader(&cluster, "cal", "ls cal");
    let look = waiting_reader(&cluster, "cal/a.vis", "test -e cal/a.vis");
    resumed(repeat).fails();
    assert_eq!(step(&cluster, "w").0, "troubled");
    write(&cluster, "a", "cal/a.vis");
    assert_eq!(listing.succeeds(), "a.vis\n");
    look.succeeds();
}

#[test]
fn a_directory_does_not_fire_on_a_success_that_may_yet_be_taken_back() {
    let rules = r#"steps.w.tasks = 1
        files = [{ path = "gains", writer = "w", commit.after = "checked" }, { path = "checked", writer = "check" }]
        directories = [{ path = "cal", writer = "w", readers = ["r"], commit = "exit" }]"#;
    for status in [0, 1] {
        let cluster = Cluster::start(WEIR, rules);
        cluster.task(0, "w", "mkdir cal; echo > cal/a; echo > gains").succeeds();
        cluster.weir(&["wait", "--timeout", "2s", "cal"]).fails();
        let reader = waiting_reader(&cluster, "cal", "ls cal");
        cluster.task(2, "check", &format!("echo > checked; exit {status}")).wait();
        match status {
            0 => assert_eq!(reader.succeeds(), "a\n"),
            _ => drop(reader.fails_with(EIO)),
        }
    }
}

#[test]
fn a_chunk_that_the_last_task_has_left_growing_is_not_left_out_of_its_scan() {
    let rules = r#"steps.w.tasks = 1
        files = [{ path = "cal/b", writer = "w", commit.after = "checked" }, { path = "checked", writer = "flagger" }]
        directories = [{ path = "cal", writer = "w", readers = ["r"], commit = { files = 2, matching = "*" }, at_least = 1, deadline = "1h" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir cal; echo > cal/a; echo > cal/b").succeeds();
    cluster.weir(&["wait", "--timeout", "2s", "cal"]).fails();
    cluster.task(2, "check", "echo > checked").succeeds();
    assert_eq!(cluster.task(1, "r", "ls cal").succeeds(), "a\nb\n");
}

#[test]
fn a_folder_that_a_script_moves_into_place_belongs_to_the_night_of_its_files() {
    let rules = r#"steps.w.tasks = 2
        directories = [{ path = "cal/*", writer = "w", readers = ["r"], commit = "exit" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    for id in ["a", "b"] {
        named(&cluster, 0, "w", id, "mkdir -p cal next").succeeds();
    }
    cluster.weir(&["reset"]).succeeds();
    write(&cluster, "a", "next/a");
    cluster.shell(2, "mv next cal/8").succeeds();
    let reader = waiting_reader(&cluster, "cal/8", "ls cal/8");
    write(&cluster, "b", "cal/8/b");
    assert_eq!(reader.succeeds(), "a\nb\n");
}

#[test]
fn a_jobs_open_log_does_not_hold_a_directory() {
    let rules = r#"steps.w.tasks = 1
        files = [{ path = "log", writer = "w" }, { path = "gains", commit.closes = 2 }]
        directories = [{ path = "cal", writer = "w", commit = "exit" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster
        .shell(0, "exec > log; $WEIR run --node n1 --step w -- mkdir -v cal; $WEIR wait cal")
        .succeeds();
}

#[test]
fn a_directory_waits_for_a_tasks_own_growing_file_and_not_for_its_log() {
    let rules = "steps.w.tasks = 1
        files = [{ path = 'log', writer = 'w' }, { path = 'checked', writer = 'check' },
            { path = 'gains', writer = 'w', commit.after = 'checked' }]
        directories = [{ path = 'cal', writer = 'w', readers = ['r'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    let task = "$WEIR run --node n1 --step w -- sh -c 'mkdir -v cal; touch gains'";
    let job = paused(cluster.shell(0, &format!("exec 3>&1 >log; {task}; {{ {PAUSE}; }} >&3")));
    cluster.weir(&["wait", "--timeout", "2s", "cal"]).fails();
    cluster.task(2, "check", "touch checked").succeeds();
    cluster.weir(&["wait", "cal"]).succeeds();
    resumed(job).succeeds();
}

#[test]
fn a_lowered_count_that_was_never_met_lasts_only_for_its_night() {
    let rules = "directories = [{ path = 'cal', writer = 'w', readers = ['r'], commit = { files = 3, matching = '*' } }]";
    for is_tonights in [false, true] {
        let cluster = Cluster::start(WEIR, rules);
        let lower = || cluster.weir(&["expect", "cal", "--files", "2"]).succeeds();
        write(&cluster, "a", "cal/a");
        lower();
        cluster.weir(&["rm", "cal/a"]).succeeds();
        cluster.weir(&["reset"]).succeeds();
        is_tonights.then(lower);
        write(&cluster, "a", "cal/a");
        let reader = waiting_reader(&cluster, "cal", "ls cal");
        write(&cluster, "b", "cal/b");
        if !is_tonights {
            write(&cluster, "c", "cal/c");
        }
        assert_eq!(reader.succeeds(), if is_tonights { "a\nb\n" } else { "a\nb\nc\n" });
    }
}

#[test]
fn a_failure_holds_no_directory_that_has_been_cleared_for_the_next_night() {
    let rules =
        "files = [{ path = 'raw/*.vis', readers = ['r'] }, { path = 'done', writer = 'flagger' }]
        directories = [{ path = 'raw', writer = 'w', readers = ['r'], commit.after = 'done' }]";
    for (is_task, is_reset) in [(true, true), (false, true), (true, false)] {
        let cluster = Cluster::start(WEIR, rules);
        let run = |id, line| match is_task {
            true => named(&cluster, 0, "w", id, line),
            false => cluster.shell(0, line),
        };
        run("mon", "mkdir raw; exec 3> raw/mon.vis; kill -9 $$").fails();
        cluster.wait_state(0, "raw/mon.vis", "failed");
        cluster.shell(0, "rm raw/mon.vis").succeeds();
        is_reset.then(|| cluster.weir(&["reset"]).succeeds());
        run("tue", "touch raw/tue.vis done").succeeds();
        assert_eq!(cluster.task(1, "r", "ls raw").wait().status.success(), is_reset);
    }
}
