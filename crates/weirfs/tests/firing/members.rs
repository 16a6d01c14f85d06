//! A member that is taken away is missed.

use crate::*;

/// `scan` has its flag, a committed member `b`, and a member `a` that task `a` has left failed.
fn with_failed_member() -> Cluster {
    let rules = r#"files = [{ path = "ended", writer = "flagger" }]
        directories = [{ path = "scan", writer = "w", readers = ["r"], commit.after = "ended" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "w", "b", "mkdir scan; echo b > scan/b").succeeds();
    named(&cluster, 0, "w", "a", "echo > scan/a; exit 1").fails();
    cluster.task(0, "schedule", "touch ended").succeeds();
    cluster
}

#[test]
fn a_failed_member_that_its_retry_removes_holds_the_directory_until_it_is_back_or_not_needed() {
    for (rest, listed) in [("echo > scan/a", "a\nb\n"), ("true", "b\n")] {
        let cluster = with_failed_member();
        let retry = paused(named(&cluster, 0, "w", "a", &format!("rm scan/a; {PAUSE}; {rest}")));
        cluster.weir(&["wait", "--timeout", "2s", "scan"]).fails();
        let reader = waiting_reader(&cluster, "scan", "ls scan");
        resumed(retry).succeeds();
        assert_eq!(reader.succeeds(), listed);
    }
}

#[test]
fn the_operator_goes_on_without_a_failed_member_by_removing_it_and_saying_so() {
    let cluster = with_failed_member();
    cluster.weir(&["rm", "scan/a"]).succeeds();
    cluster.task(1, "r", "ls scan").fails_with(EIO);
    assert_says(&cluster.weir(&["why", "scan"]).stdout, &["weir expect scan --files 1"]);
    cluster.weir(&["expect", "scan", "--files", "1"]).succeeds();
    assert_eq!(cluster.task(1, "r", "ls scan").succeeds(), "b\n");
}

const COUNTED: &str = r#"steps.w.retry = "clean"
files = [
    { path = "scan/*.vis", writer = "w", readers = ["r"], commit = "close" },
    { path = "scan/flags/*", writer = "flagger", readers = ["r"] },
]
directories = [{ path = "scan", writer = "w", readers = ["r"], commit = { files = 2, matching = "*" } }]"#;

fn with_fired_scan() -> Cluster {
    let cluster = Cluster::start(WEIR, COUNTED);
    named(&cluster, 0, "w", "a", "mkdir scan; echo > scan/a.vis; echo > scan/b.vis").succeeds();
    cluster.weir(&["wait", "scan"]).succeeds();
    cluster
}

#[test]
fn a_member_that_a_repeat_has_removed_is_not_called_missing() {
    let cluster = with_fired_scan();
    let repeat =
        paused(named(&cluster, 0, "w", "a", &format!("rm scan/a.vis; {PAUSE}; echo > scan/a.vis")));
    cluster.task(1, "r", "stat scan/a.vis").fails_with(EIO);
    resumed(repeat).succeeds();
    cluster.task(1, "r", "test -e scan/a.vis; test ! -e scan/c.vis").succeeds();
}

#[test]
fn a_fired_directory_misses_the_failed_member_that_a_clean_retry_removes() {
    let cluster = Cluster::start(WEIR, COUNTED);
    named(&cluster, 0, "w", "b", "mkdir scan; echo > scan/b.vis").succeeds();
    let line = "echo > scan/a.vis; $WEIR wait scan; rm scan/a.vis; exec 3> scan/a.vis; kill -9 $$";
    named(&cluster, 0, "w", "a", line).fails();
    let retry = paused(named(&cluster, 0, "w", "a", &format!("{PAUSE}; echo > scan/a.vis")));
    assert_eq!(cluster.state(0, "scan/a.vis"), None);
    cluster.task(1, "r", "ls scan").fails_with(EIO);
    resumed(retry).succeeds();
    assert_eq!(cluster.task(1, "r", "ls scan").succeeds(), "a.vis\nb.vis\n");
}

#[test]
fn a_fired_directory_does_not_deny_a_folder_that_can_still_be_made_in_it() {
    let cluster = with_fired_scan();
    let reader = waiting_reader(&cluster, "scan/flags", "cat scan/flags/*");
    cluster.task(0, "flagger", "mkdir scan/flags; echo bad > scan/flags/a").succeeds();
    end_step(&cluster, "flagger");
    assert_eq!(reader.succeeds(), "bad\n");
}

#[test]
fn a_directory_misses_a_removed_member_after_a_rename_above_it() {
    let rules = "files = [{ path = '*/cal/*', writer = 'cal', readers = ['image'] }]
        directories = [{ path = '*/cal', writer = 'cal', readers = ['image'], commit.after = ['{1}/cal/done'] }]";
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "cal", "b", "mkdir -p tonight/cal; echo b >tonight/cal/b").succeeds();
    named(&cluster, 0, "cal", "a", "echo a >tonight/cal/a; touch tonight/cal/done").succeeds();
    cluster.weir(&["wait", "tonight/cal"]).succeeds();
    named(&cluster, 0, "cal", "b", "rm tonight/cal/b; exit 1").fails();
    cluster.shell(0, "mv tonight monday").succeeds();
    cluster.task(1, "image", "ls monday/cal").fails_with(EIO);
}

#[test]
fn any_removed_failure_of_a_program_outside_a_task_holds_its_directory_unless_it_is_hidden() {
    let rules = "files = [{ path = 'done', writer = 'flagger' }]
        directories = [{ path = '[12]', readers = ['r'], commit.after = 'done' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir 1 2; touch {1,2}/a; exec 3> 1/b 4> 2/.b; kill -9 $$").fails();
    for path in ["1/b", "2/.b"] {
        cluster.wait_state(0, path, "failed");
    }
    cluster.shell(0, "touch done; rm 1/b 2/.b").succeeds();
    cluster.task(1, "r", "ls 1").fails_with(EIO);
    cluster.weir(&["expect", "1", "--files", "1"]).succeeds();
    assert_eq!(cluster.task(1, "r", "ls 1; ls 2").succeeds(), "a\na\n");
}

#[test]
fn a_fired_scan_does_not_deny_a_folder_that_a_wildcard_allows() {
    let rules = "files = [{ path = 'scan/*/*.vis', writer = 'w', readers = ['r'] }]
        directories = [{ path = 'scan', writer = 'w', commit = { files = 1, matching = '*' } }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir scan; touch scan/header").succeeds();
    let reader = waiting_reader(&cluster, "scan/beam", "test -d scan/beam");
    cluster.task(0, "w", "mkdir scan/beam").succeeds();
    reader.succeeds();
}

#[test]
fn a_failed_input_of_a_program_outside_a_task_holds_its_directory_until_it_is_back() {
    let rules =
        "files = [{ path = 'scan/*.vis', readers = ['r'] }, { path = 'done', writer = 'flagger' }]
        directories = [{ path = 'scan', readers = ['r'], commit.after = 'done' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir scan; touch scan/a.vis; exec 3> scan/b.vis; kill -9 $$").fails();
    cluster.wait_state(0, "scan/b.vis", "failed");
    cluster.shell(0, "touch done; rm scan/b.vis").succeeds();
    cluster.task(1, "r", "ls scan").fails_with(EIO);
    cluster.shell(0, "touch scan/b.vis").succeeds();
    assert_eq!(cluster.task(1, "r", "ls scan").succeeds(), "a.vis\nb.vis\n");
}

#[test]
fn a_failed_tasks_link_or_folder_holds_its_directory_until_its_retry_has_succeeded() {
    let rules = "files = [{ path = 'scan/*.final', commit = 'close' }, { path = 'ended', writer = 'flagger' }]
        directories = [{ path = 'scan', writer = 'w', readers = ['r'], commit.after = 'ended' }]";
    for (bring, holds) in [
        ("ln -s bad scan/a", true),
        ("ln -s bad a; mv a scan", true),
        ("mkdir a; mv a scan", true),
        ("ln -s bad scan/a; rm scan/a", false),
        ("ln -s good scan/a.final", false),
    ] {
        let cluster = Cluster::start(WEIR, rules);
        named(&cluster, 0, "w", "a", &format!("mkdir scan; {bring}; exit 1")).fails();
        cluster.task(0, "schedule", "touch ended").succeeds();
        if holds {
            cluster.task(1, "r", "ls scan").fails_with(EIO);
            named(&cluster, 2, "w", "a", "true").succeeds();
        }
        cluster.task(1, "r", "ls scan").succeeds();
    }
}

const AFTER: &str = "files = [{ path = 'ended', writer = 'flagger' }]
        directories = [{ path = 'scan', writer = 'w', readers = ['r'], commit.after = 'ended' }]";

#[test]
fn each_link_and_folder_of_a_failed_task_holds_its_directory_until_it_is_replaced() {
    let repairs = ["ln -sf good scan/a", "ln -sf good scan/b", "mkdir c; mv -T c scan/c"];
    for last in 0..repairs.len() {
        let cluster = Cluster::start(WEIR, AFTER);
        let line = "mkdir scan c; ln -s bad scan/a; ln -s bad scan/b; mv c scan; exit 1";
        cluster.task(0, "w", line).fails();
        cluster.task(0, "schedule", "touch ended").succeeds();
        for other in [1, 2] {
            cluster.task(1, "w", repairs[(last + other) % repairs.len()]).succeeds();
        }
        cluster.shell(1, "touch -h scan/{a,b,c}; chmod 700 scan/c").succeeds();
        cluster.task(2, "r", "ls scan").fails_with(EIO);
        cluster.task(1, "w", repairs[last]).succeeds();
        assert_eq!(cluster.task(2, "r", "ls scan").succeeds(), "a\nb\nc\n");
    }
}

#[test]
fn a_link_holds_its_directory_if_its_task_is_lost_with_its_node() {
    let cluster = Cluster::start(WEIR, &AFTER.replace("'scan'", "'scan*'"));
    named(&cluster, 2, "w", "done", "mkdir scan1 scan2; ln -s good scan1/a").succeeds();
    let _lost = paused(named(&cluster, 2, "w", "lost", &format!("ln -s bad scan2/a; {PAUSE}")));
    cluster.kill(2);
    wait_until("the hold", || cluster.weir(&["why", "scan2"]).stdout.contains("has left a link"));
    assert!(!cluster.weir(&["why", "scan1"]).stdout.contains("has left a link"));
    cluster.task(0, "schedule", "touch ended").succeeds();
    cluster.task(1, "r", "ls scan1").succeeds();
    cluster.task(1, "r", "ls scan2").fails_with(EIO);
    named(&cluster, 0, "w", "lost", "true").succeeds();
    cluster.task(1, "r", "ls scan2").succeeds();
}

#[test]
fn an_outside_programs_hold_from_tonight_lasts_in_a_directory_from_an_earlier_night() {
    let rules =
        "files = [{ path = 'scan/*.vis', readers = ['r'] }, { path = 'done', writer = 'flagger' }]
        directories = [{ path = 'scan', readers = ['r'], commit.after = 'done' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir scan").succeeds();
    cluster.weir(&["reset"]).succeeds();
    cluster.shell(0, "exec 3> scan/a.vis; kill -9 $$").fails();
    cluster.wait_state(0, "scan/a.vis", "failed");
    cluster.shell(0, "rm scan/a.vis; touch scan/b.vis done").succeeds();
    cluster.task(1, "r", "ls scan").fails_with(EIO);
    cluster.shell(0, "touch scan/a.vis").succeeds();
    assert_eq!(cluster.task(1, "r", "ls scan").succeeds(), "a.vis\nb.vis\n");
}

#[test]
fn a_directory_misses_the_link_or_folder_that_a_clean_retry_removes() {
    let rules = "steps.w.retry = 'clean'
        files = [{ path = '{scan/*,done}', writer = 'w', commit = 'close' }]
        directories = [{ path = 'scan', writer = 'w', readers = ['r'], commit.after = 'done' }]";
    for (make, fires_first) in
        [("ln -s a", true), ("mkdir", true), ("ln -s a", false), ("mkdir", false)]
    {
        let cluster = Cluster::start(WEIR, rules);
        named(&cluster, 0, "w", "a", "mkdir scan; echo > scan/a").succeeds();
        let flag = if fires_first { "echo > done; $WEIR wait scan" } else { ":" };
        named(&cluster, 0, "w", "b", &format!("{make} scan/b; {flag}; exit 1")).fails();
        let retry = paused(named(&cluster, 0, "w", "b", &format!("{PAUSE}; {make} scan/b")));
        if fires_first {
            cluster.task(1, "r", "ls scan").fails_with(EIO);
        } else {
            named(&cluster, 0, "w", "c", "echo > done").succeeds();
            cluster.weir(&["wait", "--timeout", "2s", "scan"]).fails();
        }
        resumed(retry).succeeds();
        assert_eq!(cluster.task(1, "r", "ls scan").succeeds(), "a\nb\n");
    }
}

/// Its step has been ended, and only the failed member `a` keeps `scan` from firing.
fn with_ended_step() -> Cluster {
    let rules = "files = [{ path = 'scan/*', writer = 'w', readers = ['r'], commit = 'close' }]
        directories = [{ path = 'scan', writer = 'w', readers = ['r'], stream = true, commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "w", "b", "mkdir scan; echo > scan/b").succeeds();
    named(&cluster, 0, "w", "a", "exec 3> scan/a; echo half >&3; kill -9 $$").fails();
    end_step(&cluster, "w");
    cluster
}

#[test]
fn a_retry_after_its_steps_end_holds_an_exit_directory_until_it_has_succeeded() {
    for first in ["mv scan/a aside", "rm scan/a", "echo > scan/a"] {
        let cluster = with_ended_step();
        let line = format!("{first}; {PAUSE}; echo > scan/a; echo > scan/c");
        let retry = paused(named(&cluster, 0, "w", "a", &line));
        cluster.weir(&["wait", "--timeout", "2s", "scan"]).fails();
        let reader = waiting_reader(&cluster, "scan", "ls scan");
        resumed(retry).succeeds();
        assert_eq!(reader.succeeds(), "a\nb\nc\n");
    }
}

#[test]
fn its_readers_get_an_error_if_that_retry_fails_until_the_operator_goes_on() {
    let cluster = with_ended_step();
    named(&cluster, 0, "w", "a", "rm scan/a; exit 1").fails();
    end_step(&cluster, "w");
    cluster.task(1, "r", "ls scan").fails_with(EIO);
    cluster.weir(&["expect", "scan", "--files", "1"]).succeeds();
    assert_eq!(cluster.task(1, "r", "ls scan").succeeds(), "b\n");
}

#[test]
fn no_look_commits_a_member_of_any_step_before_its_task_has_succeeded() {
    for (commit, step) in
        [("{ after = 'ended' }", "other"), ("{ files = 1, matching = '*.vis' }", "w")]
    {
        for (rest, read) in [("echo rest >> scan/a.vis", Some("half\nrest\n")), ("exit 1", None)] {
            let cluster =
                Cluster::start(WEIR, &AFTER.replace(".after = 'ended'", &format!("= {commit}")));
            let line = format!("mkdir scan; echo half > scan/a.vis; {PAUSE}; {rest}");
            let writer = paused(cluster.task(0, step, &line));
            cluster.shell(2, "touch ended").succeeds();
            let looks = ["cat scan/a.vis", "exec 3<> scan/a.vis; flock -s 3; cat <&3"];
            let looks = looks.map(|line| waiting_reader(&cluster, "scan/a.vis", line));
            cluster.weir(&["wait", "--timeout", "2s", "scan"]).fails();
            let lister = waiting_reader(&cluster, "scan", "ls scan >&2; cat scan/*");
            resumed(writer).wait();
            for reader in looks.into_iter().chain([lister]) {
                match read {
                    Some(read) => assert_eq!(reader.succeeds(), read),
                    None => drop(reader.fails_with(EIO)),
                }
            }
        }
    }
}

#[test]
fn nor_does_the_success_of_a_second_writer() {
    for (keys, awaited) in [
        ("commit = { files = 1, matching = '*' }", "a.ms/f"),
        ("commit = { files = 1, matching = '*' }, store = true", "a.ms"),
    ] {
        let rules =
            format!("directories = [{{ path = 'a.ms', writer = 'w', readers = ['r'], {keys} }}]");
        let cluster = Cluster::start(WEIR, &rules);
        let first = paused(cluster.task(
            0,
            "w",
            &format!("mkdir a.ms; echo half > a.ms/f; {PAUSE}; exit 1"),
        ));
        cluster.task(0, "w", "echo note >> a.ms/f").succeeds();
        let reader = waiting_reader(&cluster, awaited, "cat a.ms/f");
        resumed(first).fails();
        assert_eq!(reader.fails_with(EIO).stdout, "");
    }
}

#[test]
fn the_temporary_name_of_a_program_outside_a_task_does_not_make_up_a_count() {
    let rules = "directories = [{ path = 'raw', readers = ['r'], commit = { files = 2, matching = '*.vis' } }]";
    let cluster = Cluster::start(WEIR, rules);
    std::fs::write(cluster.root().join("vague.toml"), rules.replace(", matching = '*.vis'", ""))
        .unwrap();
    assert_says(&cluster.weir(&["apply", "vague.toml"]).fails(), &["matching"]);
    cluster.shell(0, "mkdir raw; echo whole > raw/1.vis; echo head > raw/2.tmp").succeeds();
    let reader = waiting_reader(&cluster, "raw", "cat raw/*");
    cluster.shell(0, "echo body >> raw/2.tmp; mv raw/2.tmp raw/2.vis").succeeds();
    assert_eq!(reader.succeeds(), "whole\nhead\nbody\n");
}
