//! A directory that a task removes and makes again is, to its readers, the one that was there.

use crate::*;

#[test]
fn a_folder_that_a_retry_makes_afresh_does_not_fire_empty() {
    let rules =
        "files = [{ path = 'ended', writer = 'flagger' }]
            directories = [{ path = 'scan', writer = 'w', readers = ['r'], commit.after = 'ended' }]";
    for (clear, has_flag) in [("rm -r scan", true), ("rm -r scan", false), ("mv scan old", false)] {
        let cluster = Cluster::start(WEIR, rules);
        let flag = || cluster.task(0, "schedule", "touch ended").succeeds();
        named(&cluster, 0, "w", "a", "mkdir scan; touch scan/a; exit 1").fails();
        has_flag.then(flag);
        let line = format!("{clear}; mkdir scan; {PAUSE}; touch scan/a scan/b");
        let retry = paused(named(&cluster, 0, "w", "a", &line));
        (!has_flag).then(flag);
        cluster.weir(&["wait", "--timeout", "2s", "scan"]).fails();
        resumed(retry).succeeds();
        // Workers go by the firing, and do not wait for it.
        wait_until("it to fire by itself", || {
            cluster.weir(&["why", "scan"]).stdout.contains("has fired")
        });
        assert_eq!(cluster.task(1, "r", "ls scan").succeeds(), "a\nb\n");
    }
}

#[test]
fn a_folder_that_a_repeat_makes_afresh_does_not_fire_before_the_other_repeats() {
    let rules = "steps.w.tasks = 2
        directories = [{ path = 'cal/*', writer = 'w', readers = ['r'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "w", "a", "mkdir -p cal/8; touch cal/8/a").succeeds();
    named(&cluster, 0, "w", "b", "touch cal/8/b").succeeds();
    cluster.weir(&["wait", "cal/8"]).succeeds();
    named(&cluster, 0, "w", "a", "rm -r cal/8; mkdir cal/8; touch cal/8/{a,a2}").succeeds();
    cluster.task(1, "r", "ls cal/8").fails_with(EIO);
}

#[test]
fn a_folder_that_a_repeat_makes_afresh_fires_once_that_has_succeeded() {
    let rules = "steps.w.tasks = 2
        directories = [{ path = 'cal/*', writer = 'w', readers = ['r'], commit = 'exit' }]";
    for make in ["rm -rf cal/7; mkdir -p cal/7", "mkdir -p cal tmp; rm -rf cal/7; mv tmp cal/7"] {
        for is_finished in [false, true] {
            let cluster = Cluster::start(WEIR, rules);
            named(&cluster, 0, "w", "7", &format!("{make}; touch cal/7/old")).succeeds();
            named(&cluster, 0, "w", "8", "mkdir cal/8").succeeds();
            cluster.weir(&["wait", "cal/7"]).succeeds();
            if is_finished {
                end_step(&cluster, "w");
            }
            named(&cluster, 1, "w", "7", &format!("{make}; exit 1")).fails();
            let line = format!("{make}; touch cal/7/a; {PAUSE}; touch cal/7/b");
            let retry = paused(named(&cluster, 2, "w", "7", &line));
            let reader = waiting_reader(&cluster, "cal/7", "ls cal/7");
            resumed(retry).succeeds();
            assert_eq!(reader.succeeds(), "a\nb\n");
            named(&cluster, 0, "w", "7", make).succeeds();
            wait_until("it to fire by itself", || {
                cluster.weir(&["why", "cal/7"]).stdout.contains("has fired")
            });
        }
    }
}

#[test]
fn a_folder_that_two_tasks_filled_under_another_name_does_not_fire_on_one_repeat() {
    let rules = "steps.w.tasks = 2
        directories = [{ path = 'out', writer = 'w', readers = ['r'], commit = 'exit' }]";
    for mover in ["a", "b"] {
        let cluster = Cluster::start(WEIR, rules);
        named(&cluster, 0, "w", "a", "mkdir draft; touch draft/a").succeeds();
        named(&cluster, 0, "w", "b", "touch draft/b").succeeds();
        named(&cluster, 0, "w", mover, "mv draft out").succeeds();
        cluster.weir(&["wait", "out"]).succeeds();
        named(&cluster, 0, "w", "a", "rm -r out; mkdir out; touch out/a").succeeds();
        cluster.task(1, "r", "ls out").fails_with(EIO);
    }
}

#[test]
fn a_reader_that_stays_in_a_folder_which_a_retry_moves_aside_fails() {
    let files = "files = [{ path = 'raw/*/*.vis', writer = 'w', readers = ['r'] }]\n";
    let dirs = "directories = [{ path = 'raw/*', writer = 'w', readers = ['r'], commit = { files = 1, matching = '*' } }]";
    for rules in [files.to_string(), format!("{files}{dirs}")] {
        let cluster = Cluster::start(WEIR, &rules);
        cluster.task(0, "w", "mkdir -p raw/1").succeeds();
        let waiting = [
            waiting_reader(&cluster, "raw/1", "cd raw/1; ls || true"),
            waiting_reader(&cluster, "raw/1/a.vis", "cd raw/1; cat a.vis || true"),
        ];
        let idle = paused(cluster.task(0, "r", &format!("cd raw/1; {PAUSE}; ls || true")));
        cluster.task(0, "w", "mv raw/1 bad; mkdir raw/1; echo > raw/1/a.vis").succeeds();
        for reader in waiting.into_iter().chain([resumed(idle)]) {
            reader.fails_with(EIO);
        }
    }
}

#[test]
fn a_reader_goes_on_in_a_fired_folder_that_it_has_listed_or_moved_though_another_takes_its_path() {
    let rules = "files = [{ path = 'in/*.vis', writer = 'w', readers = ['r'] }]
        directories = [{ path = 'in', writer = 'w', readers = ['r'], commit = { files = 1, matching = '*' } }]";
    for (own, others) in [("ls", "mv in done"), ("mv ../in ../done", "true")] {
        let cluster = Cluster::start(WEIR, rules);
        cluster.task(0, "w", "mkdir in; echo > in/a.vis").succeeds();
        let line = format!("cd in; {own}; {PAUSE}; ls; test ! -e b.vis");
        let reader = paused(cluster.task(1, "r", &line));
        cluster.task(0, "w", &format!("{others}; mkdir in")).succeeds();
        resumed(reader).succeeds();
    }
}

#[test]
fn a_directory_that_a_retry_makes_again_keeps_its_expected_count() {
    let rules = "files = [{ path = 'raw/*', commit = 'close' }]
        directories = [{ path = 'raw', writer = 'w', readers = ['r'], commit = { files = 1, matching = '*.vis' } }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir raw").succeeds();
    cluster.weir(&["expect", "raw", "--files", "2"]).succeeds();
    named(&cluster, 0, "w", "7", "echo 1 > raw/1.vis; exit 1").fails();
    named(&cluster, 0, "w", "7", "rm -r raw; mkdir raw; echo 1 > raw/1.vis").succeeds();
    named(&cluster, 0, "w", "8", "echo 2 > raw/2.vis").succeeds();
    assert_eq!(cluster.task(1, "r", "cat raw/*").succeeds(), "1\n2\n");
}
