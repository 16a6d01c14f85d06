//! What an attempt removes of its match's earlier outputs comes back if it then misses a freed input.

use crate::*;

/// The flag names its input. The command clears its outputs, one of which is a folder, before it reads that.
const IMAGE: &str = r#"rm -rf cal/image cal/cube; [ ! -e $SCRATCH/hold ] || { touch $SCRATCH/cleared; await never; }
    mkdir -p cal/cube/0; cp $(< "$1") cal/image; cp cal/image cal/cube/0/a"#;
const OUTPUTS: &str = "cal/image cal/cube/0/a";

/// `raw/a` has been freed for its outputs, and `raw/b` is there.
fn imaged(more: &str) -> Cluster {
    let rules = format!(
        "steps.cal.sink = true
            files = [
            {{ path = 'raw/*', writer = 'ingest', readers = ['cal'], keep = 'until-read' }},
            {{ path = 'flag*', writer = 'ingest' }},
        ]
        {more}"
    );
    let cluster = Cluster::start(WEIR, &rules);
    let line = "mkdir raw cal; echo a > raw/a; echo b > raw/b; echo raw/a > flag";
    cluster.task(0, "ingest", line).succeeds();
    ends(&cluster, worker(&cluster, 1, "flag*", IMAGE), 0);
    wait_freed(&cluster, "raw/a");
    cluster
}

fn restored(cluster: &Cluster) -> String {
    cluster.task(0, "check", "cat cal/image").fails_with(EIO);
    cluster.weir(&["salvage", "--restore", "cal"]).succeeds();
    read(cluster, OUTPUTS)
}

#[test]
fn a_flag_that_is_written_again_for_a_freed_input_keeps_its_outputs() {
    for (before, retry) in [(":", ""), ("rm raw/a", ""), (":", "steps.cal.retry = 'clean'")] {
        let cluster = imaged(retry);
        cluster.task(0, "ingest", &format!("{before}; echo raw/a > flag")).succeeds();
        ends(&cluster, worker(&cluster, 1, "flag*", IMAGE), 1);
        assert_eq!(restored(&cluster), "a\na\n");
    }
}

#[test]
fn they_outlast_the_node_of_the_attempt_that_removed_them() {
    let cluster = imaged("");
    cluster.task(0, "ingest", "echo raw/a > flag").succeeds();
    touch(&cluster, "hold");
    let _lost = worker(&cluster, 2, "flag*", IMAGE);
    wait_touched(&cluster, "cleared");
    cluster.kill(2);
    std::fs::remove_file(cluster.scratch().join("hold")).unwrap();
    ends(&cluster, worker(&cluster, 1, "flag*", IMAGE), 1);
    assert_eq!(restored(&cluster), "a\na\n");
}

#[test]
fn they_go_once_an_attempt_has_succeeded() {
    let cluster = imaged("");
    cluster.task(0, "ingest", "echo raw/b > flag").succeeds();
    let fails_once = format!("{IMAGE}; [ -e $SCRATCH/failed ] || ! touch $SCRATCH/failed");
    ends(&cluster, worker(&cluster, 1, "flag*", &fails_once), 0);
    assert_eq!((read(&cluster, OUTPUTS), runs(&cluster)), ("b\nb\n".into(), 3));
    // The end of the next workers would put back whatever were still kept.
    cluster.task(0, "ingest", "rm -r cal/*; echo raw/c | tee raw/c > flag").succeeds();
    ends(&cluster, worker(&cluster, 1, "flag*", "exit 1"), 1);
    assert_eq!(cluster.task(0, "check", "ls cal").succeeds(), "");
}

#[test]
fn a_flag_keeps_its_image_if_only_the_last_of_many_inputs_has_been_freed() {
    let rules = "steps.check.sink = true\nsteps.cal.sink = true
        files = [
        { path = 'raw/*', writer = 'ingest', readers = ['cal', 'check'], keep = 'until-read' },
        { path = 'flag*', writer = 'ingest' },
    ]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "ingest", "mkdir raw; echo sky | tee raw/{1..6} flag").succeeds();
    let night = || worker(&cluster, 1, "flag*", "rm -f image; cat raw/* > image");
    ends(&cluster, night(), 0);
    read(&cluster, "raw/6");
    wait_freed(&cluster, "raw/6");
    cluster.weir(&["reset"]).succeeds();
    ends(&cluster, night(), 1);
    cluster.weir(&["salvage", "--restore", "image"]).succeeds();
    assert_eq!(read(&cluster, "image"), "sky\n".repeat(6));
}

#[test]
fn they_outlast_the_node_of_the_last_attempt() {
    let cluster = imaged("steps.cal.attempts = 1");
    cluster.task(0, "ingest", "echo raw/a > flag").succeeds();
    touch(&cluster, "hold");
    let _lost = worker(&cluster, 2, "flag*", IMAGE);
    wait_touched(&cluster, "cleared");
    cluster.kill(2);
    ends(&cluster, worker(&cluster, 1, "flag*", IMAGE), 1);
    assert_eq!((restored(&cluster), runs(&cluster)), ("a\na\n".into(), 2));
}

#[test]
fn an_ordinary_failure_brings_back_no_flag_that_the_attempt_has_removed() {
    for (then, flag) in [("cat raw/b", "date >"), (":", "date >"), ("cat raw/a", "touch")] {
        let cluster = imaged("steps.cal.attempts = 1");
        let night = |input: &str, line: &str, status| {
            cluster
                .task(0, "ingest", &format!("echo sky > {input}; echo {input} > flag"))
                .succeeds();
            ends(&cluster, worker(&cluster, 1, "flag*", &format!("rm -f done; {line}")), status);
        };
        night("raw/c", &format!("cat raw/c; {flag} done"), 0);
        night("raw/b", &format!("{then}; exit 1"), 1);
        cluster.task(2, "check", "[ ! -e done ]; ! ls | grep done").succeeds();
    }
}

#[test]
fn a_flag_with_another_name_keeps_the_outputs_of_a_freed_input_too() {
    let cluster = imaged("");
    cluster.task(0, "ingest", "rm flag; echo raw/a > flag2").succeeds();
    ends(&cluster, worker(&cluster, 1, "flag*", IMAGE), 1);
    assert_eq!(restored(&cluster), "a\na\n");
}

#[test]
fn a_flag_keeps_its_outputs_if_its_freed_input_has_left_its_rule() {
    let cluster = imaged("");
    cluster.task(0, "ingest", "mv raw/a old; echo old > flag").succeeds();
    ends(&cluster, worker(&cluster, 1, "flag*", IMAGE), 1);
    assert_eq!(restored(&cluster), "a\na\n");
}

#[test]
fn an_input_that_an_attempt_has_used_up_does_not_come_back() {
    let cluster = imaged("steps.cal.attempts = 1");
    cluster.task(0, "ingest", "echo sky | tee used flag2").succeeds();
    let line = "cat used; rm used flag2; cat raw/a";
    ends(&cluster, worker(&cluster, 1, "flag2*", line), 1);
    cluster.task(2, "check", "[ ! -e used ]; [ ! -e flag2 ]").succeeds();
}

#[test]
fn a_repeat_that_clears_its_output_and_finds_its_input_freed_leaves_it_to_be_restored() {
    for flags in [&[][..], &["--task", "a"]] {
        let cluster = start(UNTIL_READ, "", "");
        cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
        let job = || task_with(&cluster, 1, "cal", flags, "rm -f cal/a; cp raw/a cal");
        job().succeeds();
        wait_freed(&cluster, "raw/a");
        job().fails_with("No data available");
        cluster.weir(&["salvage", "--restore", "cal/a"]).succeeds();
        assert_eq!(read(&cluster, "cal/a"), "sky\n");
    }
}

#[test]
fn so_does_a_retry_even_if_the_one_that_removed_it_was_lost() {
    let cluster = start(UNTIL, ", commit = 'close'", "");
    cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
    named(&cluster, 1, "cal", "a", "cp raw/a cal; exit 1").fails();
    wait_freed(&cluster, "raw/a");
    let _lost = paused(named(&cluster, 2, "cal", "a", &format!("rm cal/a; {PAUSE}")));
    cluster.kill(2);
    named(&cluster, 1, "cal", "a", "rm -f cal/a; cp raw/a cal").fails();
    wait_until("its return", || cluster.state(1, "cal/a").as_deref() == Some("failed"));
    cluster.weir(&["salvage", "--restore", "cal/a"]).succeeds();
    assert_eq!(read(&cluster, "cal/a"), "sky\n");
}

#[test]
fn a_large_file_that_another_match_or_an_unnamed_run_has_written_gives_its_room_back() {
    let rules = "steps.cal.sink = true
            files = [{ path = 'raw*', writer = 'ingest', readers = ['cal'], keep = 'until-read' }]";
    let cluster = Cluster::builder(WEIR, rules).memory("128MiB").spill("0").start();
    cluster.task(0, "ingest", "echo sky | tee raw1 raw2").succeeds();
    let line = "rm -f latest; head -c 60M /dev/zero > latest";
    ends(&cluster, worker(&cluster, 1, "raw*", line), 0);
    for _ in 0..2 {
        cluster.task(1, "cal", line).succeeds();
    }
}

#[test]
fn it_does_so_too_for_a_second_copy() {
    let rules = "steps.cal.sink = true
        files = [{ path = 'raw', readers = ['cal'], keep = 'until-read' }]";
    let cluster = Cluster::builder(WEIR, rules).memory("128MiB").spill("0").start();
    for node in [0, 1, 2] {
        cluster.task(node, "cal", "rm -f latest; head -c 60M /dev/zero > latest").succeeds();
    }
}

#[test]
fn so_does_one_of_a_repeat_whose_input_is_still_there() {
    let rules = "steps.archive.sink = true\nsteps.cal.sink = true
        files = [{ path = 'raw', readers = ['cal', 'archive'], keep = 'until-read' }]";
    let cluster = Cluster::builder(WEIR, rules).memory("128MiB").spill("0").start();
    cluster.task(0, "ingest", "echo sky > raw").succeeds();
    for _ in 0..2 {
        named(&cluster, 1, "cal", "a", "rm -f cube; cat raw; head -c 60M /dev/zero > cube")
            .succeeds();
    }
}

#[test]
fn a_shared_input_that_is_still_there_does_not_cost_a_repeat_its_large_output() {
    let rules = "steps.image.sink = true\nsteps.cal.sink = true
        files = [
        { path = 'raw', readers = ['cal'], keep = 'until-read' },
        { path = 'gains', readers = ['cal', 'image'], keep = 'until-read' },
    ]";
    let cluster = Cluster::builder(WEIR, rules).memory("64MiB").start();
    cluster.task(0, "ingest", "echo 1 > gains; head -c 4M /dev/zero > raw").succeeds();
    let job = || named(&cluster, 1, "cal", "a", "rm -f cube; cat gains raw > cube");
    job().succeeds();
    wait_freed(&cluster, "raw");
    job().fails_with("No data available");
    cluster.weir(&["salvage", "--restore", "cube"]).succeeds();
    assert_eq!(read(&cluster, "cube | wc -c"), format!("{}\n", (4 << 20) + 2));
}

#[test]
fn a_requeued_task_with_no_id_keeps_a_large_output() {
    let rules = "steps.r.sink = true
        files = [{ path = 'raw', readers = ['r'], keep = 'until-read' }]";
    let cluster = Cluster::builder(WEIR, rules).memory("64MiB").start();
    cluster.task(0, "w", "head -c 4M /dev/zero > raw").succeeds();
    let job = || cluster.task(1, "r", "rm -f out; cp raw out");
    job().succeeds();
    wait_freed(&cluster, "raw");
    job().fails();
    cluster.weir(&["salvage", "--restore", "out"]).succeeds();
    assert_eq!(cluster.task(0, "look", "wc -c < out").succeeds().trim(), "4194304");
}

#[test]
fn a_repeat_keeps_a_large_output_if_another_reader_has_freed_one_of_its_inputs() {
    let rules = "steps.check.sink = true\nsteps.r.sink = true
        files = [{ path = 'raw*', readers = ['r', 'check'], keep = 'until-read' }]";
    let cluster = Cluster::builder(WEIR, rules).memory("64MiB").start();
    cluster.task(0, "w", "echo 1 > raw1; head -c 4M /dev/zero > raw2").succeeds();
    let job = || named(&cluster, 1, "r", "a", "rm -f out; cat raw1 raw2 > out");
    job().succeeds();
    cluster.task(2, "check", "cksum raw2").succeeds();
    wait_freed(&cluster, "raw2");
    job().fails_with("No data available");
    cluster.weir(&["salvage", "--restore", "out"]).succeeds();
    assert_eq!(cluster.task(0, "look", "wc -c < out").succeeds().trim(), "4194306");
}

#[test]
fn a_repeat_that_fills_its_node_keeps_its_output_until_it_has_found_an_input() {
    let rules = "steps.r.sink = true
        files = [{ path = 'raw', readers = ['r'], keep = 'until-read' }]";
    let cluster = Cluster::builder(WEIR, rules).memory("128MiB").spill("0").start();
    let job = |line: &str| {
        std::fs::write(cluster.scratch().join("job"), line).unwrap();
        cluster.task(1, "r", "rm -f out; . $SCRATCH/job")
    };
    for _ in 0..2 {
        cluster.task(0, "w", "echo sky > raw").succeeds();
        job("cat raw; head -c 60M /dev/zero > out").succeeds();
        wait_freed(&cluster, "raw");
    }
    let repeat = job("head -c 60M /dev/zero > scratch; cat raw");
    wait_until("its stall", || cluster.logs().contains("has not opened any input of its own"));
    repeat.signal(weir_testkit::Signal::TERM);
    repeat.fails();
    cluster.task(0, "w", "rm scratch").succeeds();
    cluster.weir(&["salvage", "--restore", "out"]).succeeds();
    assert_eq!(read(&cluster, "out | wc -c"), format!("{}\n", 60 << 20));
}
