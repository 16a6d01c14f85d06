//! An input goes only if the task that read it has a result to show, or its step is a sink.

use crate::*;

const NAMED: &str = "kept although read to the end";

fn with_input(cal: &str, more: &str) -> Cluster {
    let cluster = start(UNTIL_READ, cal, more);
    cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
    cluster
}

fn run_on_1(cluster: &Cluster) -> String {
    format!("$WEIR run --step cal --node {} --", cluster.name(1))
}

#[test]
fn a_task_with_no_output_of_its_step_keeps_its_input_and_status_names_that() {
    let cluster = with_input(" }, { path = 'others', writer = 'other'", "");
    for line in ["cat raw/a", "cp raw/a unruled", "cp raw/a cal/draft; rm cal/draft"] {
        cluster.task(1, "cal", line).succeeds();
        assert!(!is_freed(&cluster, "raw/a"), "{line}");
    }
    assert_says(&cluster.weir(&["status"]).stdout, &[NAMED, "raw/a", "sink = true"]);
    cluster.task(1, "cal", "cp raw/a cal/a").succeeds();
    assert!(is_freed(&cluster, "raw/a"));
    assert!(!cluster.weir(&["status"]).stdout.contains(NAMED));
}

#[test]
fn a_standard_error_is_no_result_under_any_rule() {
    let cluster = with_input("", "");
    let task = "echo working >&2; cat raw/a; read -r _ || true";
    let run = format!("{} sh -c '{task}'", run_on_1(&cluster));
    let mut logging = cluster.shell(1, &format!("{run} 2> cal/log | cat"));
    logging.wait_for_output("sky");
    cluster.shell(1, "ls -l cal").succeeds();
    logging.send_line("");
    logging.succeeds();
    cluster.wait_status("it to be named", |_| cluster.weir(&["status"]).stdout.contains(NAMED));
    assert!(!is_freed(&cluster, "raw/a"));
    cluster.shell(1, &format!("{run} < /dev/null > cal/both 2>&1")).succeeds();
    wait_until("it to be freed", || is_freed(&cluster, "raw/a"));
}

#[test]
fn a_sinks_success_is_enough_unless_it_has_lost_an_output() {
    let cluster = with_input("", "steps.cal.sink = true");
    let task = paused(cluster.task(1, "cal", &format!("cp raw/a cal/a; {PAUSE}")));
    cluster.task(1, "tidy", "rm cal/a").succeeds();
    resumed(task).succeeds();
    assert!(!is_freed(&cluster, "raw/a"));
    cluster.task(1, "cal", "cat raw/a").succeeds();
    assert!(is_freed(&cluster, "raw/a"));
}

#[test]
fn a_reader_that_could_never_free_is_refused() {
    let cluster = with_input("", "");
    let file = cluster.scratch().join("never.toml");
    let rules = "files = [{ path = 'raw', readers = ['sum'], keep = 'until-read' }]";
    std::fs::write(&file, rules).unwrap();
    for command in ["check", "apply"] {
        let refusal = cluster.weir(&[command, file.to_str().unwrap()]).fails();
        assert_says(&refusal, &["writer", "sink"]);
    }
}

#[test]
fn a_result_counts_however_it_has_come_to_its_rule() {
    let more = "directories = [{ path = 'scan', writer = 'cal', commit = 'exit' }]";
    let cluster = with_input(" }, { path = '*.tmp', commit = 'close'", more);
    let run = run_on_1(&cluster);
    for line in [
        format!("{run} sh -c 'cp raw/a draft; mv draft cal/moved'"),
        format!("{run} sh -c 'cp raw/a a.tmp; $WEIR wait a.tmp; mv a.tmp cal/committed'"),
        format!("{run} sh -c 'mkdir -p cal/store/part; cp raw/a cal/store/part/a'"),
        format!("{run} sh -c 'mkdir scan; cp raw/a scan/a'"),
        format!("{run} cat raw/a > cal/printed"),
        format!("{run} sed -n /nothing/p raw/a > cal/empty"),
    ] {
        cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
        cluster.shell(1, &line).succeeds();
        wait_until(&line, || is_freed(&cluster, "raw/a"));
    }
}

/// journal/bugs/killed-loops-rows-are-lost.md
#[test]
fn rows_that_go_through_a_pipe_or_into_a_file_with_no_rule_free_nothing() {
    let cluster = with_input("", "");
    let run = run_on_1(&cluster);
    let late = "rows=$(cat); exec > cal/late; echo $rows; kill -9 $BASHPID";
    for line in [
        format!("{{ {run} cat raw/a; true; }} | {{ {late}; }}"),
        format!("{run} cat raw/a | cat > cal/piped"),
        format!("exec 3> all; {run} sh -c 'cat raw/a; echo > stamp' >&3; kill -9 $$"),
        format!("exec 3> log; {run} cat raw/a >&3 2>&3; kill -9 $$"),
    ] {
        cluster.shell(1, &line).wait();
        assert!(stays(&cluster, "raw/a"), "{line}");
    }
}

/// journal/bugs/side-file-frees-the-input-of-a-lost-result.md
#[test]
fn a_stamp_frees_nothing_until_the_result_at_the_end_of_its_pipe_commits() {
    let cluster = with_input("", "");
    let run = format!("{} sh -c 'echo ok > cal/stamp; cat raw/a", run_on_1(&cluster));
    let await_scratch = |name| format!("until [ -e $SCRATCH/{name} ]; do sleep 0.02; done");
    let (opened, gone) = (await_scratch("opened"), await_scratch("gone"));
    let pipe = |last| {
        let rest = format!("exec > cal/rows; touch $SCRATCH/opened; rows=$(cat); {last}");
        format!("rm -f $SCRATCH/opened; {{ {opened}; {run}'; }} | cat | {{ {rest}; }}")
    };
    let broken = format!("{run}; {gone}' | {{ read -r _; exec <&-; touch $SCRATCH/gone; }}");
    for line in [broken, pipe("echo $rows; kill -9 $BASHPID")] {
        cluster.shell(1, &line).wait();
        assert!(stays(&cluster, "raw/a"), "{line}");
    }
    cluster.shell(1, &pipe("echo $rows")).succeeds();
    wait_freed(&cluster, "raw/a");
    assert_eq!(read(&cluster, "cal/rows"), "sky\n");
}

/// journal/bugs/output-removed-under-its-task-frees-its-input.md
#[test]
fn one_of_two_outputs_that_its_own_step_removes_keeps_the_input() {
    let cluster = with_input("", "");
    let task = paused(cluster.task(1, "cal", &format!("cat raw/a > cal/1; echo > cal/2; {PAUSE}")));
    cluster.task(1, "cal", "rm cal/1").succeeds();
    resumed(task).succeeds();
    assert!(stays(&cluster, "raw/a"));
}

/// journal/bugs/touch-of-a-growing-output-frees-the-touchers-inputs.md
#[test]
fn a_task_frees_nothing_by_touching_its_own_steps_output() {
    let rules = "files = [
        { path = 'raw*', readers = ['r'], keep.until = 'sum' }, { path = 'sum', writer = 'r' },
    ]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "echo sky | tee raw1 raw2").succeeds();
    let task = paused(cluster.task(1, "r", &format!("cat raw1 > sum; {PAUSE}")));
    cluster.task(1, "r", "head -c 1 raw2; touch sum").succeeds();
    resumed(task).succeeds();
    wait_freed(&cluster, "raw1");
    assert!(!is_freed(&cluster, "raw2"));
}

/// journal/bugs/printing-workers-lost-rows-end-in-success.md
#[test]
fn a_lost_log_repeats_no_finished_match_of_a_sink() {
    let cluster = start(UNTIL_READ, "", "steps.cal.sink = true");
    cluster.task(0, "ingest", "for n in 1 2 3; do echo $n > raw/$n; done").succeeds();
    let work = |node| {
        let export = "sh -c 'cat $0 >> $SCRATCH/archive' {}";
        format!("$WEIR work --node {} --step cal --each 'raw/*' -- {export}", cluster.name(node))
    };
    // The log is open before any attempt starts.
    let first = format!("until [ -e $SCRATCH/opened ]; do sleep 0.02; done; {} 2>&1", work(2));
    let last = "exec > log; touch $SCRATCH/opened; exec sed 's/^/worker: /'";
    let _lost = cluster.shell(2, &format!("{{ {first}; }} | {{ {last}; }}"));
    (1..=3).for_each(|nth| wait_freed(&cluster, &format!("raw/{nth}")));
    cluster.kill(2);
    cluster.wait_state(0, "log", "failed");
    end_step(&cluster, "ingest");
    cluster.shell(1, &work(1)).succeeds();
    assert_eq!(cluster.shell(1, "sort $SCRATCH/archive").succeeds(), "1\n2\n3\n");
}
