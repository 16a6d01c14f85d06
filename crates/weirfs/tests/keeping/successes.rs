//! `"until-read"` needs a success that stands, and a task that fails commits nothing at its end.

use crate::*;

#[test]
fn an_output_that_is_removed_before_its_commit_frees_nothing() {
    let cluster = start(UNTIL_READ, AFTER_CHECK, "");
    cluster.task(0, "ingest", "echo sky | tee raw/{a,b}").succeeds();
    cluster.task(1, "cal", "cat raw/a > cal/a").succeeds();
    cluster.task(1, "cal", "cat raw/b > cal/b").succeeds();
    cluster.shell(1, "rm cal/a").succeeds();
    cluster.task(2, "check", "touch checked").succeeds();
    wait_freed(&cluster, "raw/b");
    assert!(stays(&cluster, "raw/a"));
}

#[test]
fn a_provisional_success_frees_its_input_only_if_its_repeat_has_succeeded_too() {
    for (has_ended, fails) in [(true, true), (false, true), (false, false)] {
        let cluster =
            start(UNTIL_READ, ", commit.after = 'done' }, { path = 'done', writer = 'check'", "");
        cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
        let line = format!(
            "if rm out; then {PAUSE}; exit {}; fi; cp raw/a out; echo > cal/a",
            u8::from(fails)
        );
        cluster.task(1, "cal", &line).succeeds();
        let mut repeat = Some(paused(cluster.task(1, "cal", &line)));
        repeat.take_if(|_| has_ended).map(|it| resumed(it).wait());
        cluster.task(2, "check", "touch done").succeeds();
        cluster.wait_state(1, "cal/a", "committed");
        assert!(stays(&cluster, "raw/a"));
        repeat.map(|it| resumed(it).wait());
        match fails {
            true => assert!(stays(&cluster, "raw/a")),
            false => wait_freed(&cluster, "raw/a"),
        }
    }
}

#[test]
fn a_failed_repeat_takes_back_what_its_success_had_read() {
    let rules = "steps.monitor.sink = true\nsteps.cal.sink = true
        files = [{ path = 'raw', readers = ['cal', 'monitor'], keep = 'until-read' }]";
    let cluster = Cluster::start(WEIR, rules);
    for flags in [&["--task", "a"][..], &[]] {
        let job = || {
            task_with(
                &cluster,
                1,
                "cal",
                flags,
                "rm -f out; ! rm $SCRATCH/die || exit 1; cat raw > out",
            )
        };
        cluster.task(0, "ingest", "echo sky > raw").succeeds();
        job().succeeds();
        touch(&cluster, "die");
        job().fails();
        cluster.task(2, "monitor", "cat raw").succeeds();
        assert!(!is_freed(&cluster, "raw"));
        job().succeeds();
        assert!(is_freed(&cluster, "raw"));
    }
}

#[test]
fn a_loop_keeps_its_inputs_though_they_take_much_of_memory() {
    let rules = "files = [{ path = 'raw*', readers = ['r'], keep = 'until-read' }, { path = 'all', writer = 'r' }]";
    let cluster = Cluster::builder(WEIR, rules).memory("32MiB").start();
    cluster.task(0, "w", "head -c 3M /dev/urandom | tee raw{1,2} > raw3").succeeds();
    let task = format!("$WEIR run --step r --node {} -- wc -l raw$n", cluster.name(1));
    let line = format!("exec 3> all; for n in 1 2 3; do {task} >&3; done");
    cluster.shell(1, &format!("{line}; kill -9 $$")).fails();
    cluster.wait_state(2, "all", "failed");
    assert_eq!(["raw1", "raw2", "raw3"].map(|it| is_freed(&cluster, it)), [false; 3]);
    cluster.shell(1, &line).succeeds();
    wait_until("all to be freed", || cluster.status().files.more["freed"] == 3);
}

#[test]
fn a_reader_whose_result_is_refused_fails_and_keeps_its_inputs() {
    let fires = "directories = [{ path = 'raw', writer = 'ingest', readers = ['cal'], commit = { files = 1, matching = '*' } }]";
    let cluster = start(UNTIL_READ, "", fires);
    cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
    let line = "sky=$(cat raw/*); echo $sky > raw/a.fits || true";
    cluster.task(1, "cal", line).fails_with("was given an error for raw/a.fits");
    assert_eq!(read(&cluster, "raw/a"), "sky\n");
}

#[test]
fn a_task_keeps_its_inputs_until_it_has_written_a_file_that_was_busy() {
    let cluster = start(UNTIL_READ, "", "");
    cluster.task(0, "ingest", "echo sky | tee raw/{a,b}").succeeds();
    let rival =
        paused(cluster.task(0, "cal", &format!("exec 3>> cal/rows; echo first >&3; {PAUSE}")));
    cluster
        .task(1, "cal", "sky=$(cat raw/a); echo $sky > cal/rows || true; chmod 640 cal/rows")
        .succeeds();
    let again =
        format!("sky=$(cat raw/b); echo $sky >> cal/rows || {{ {PAUSE}; echo $sky >> cal/rows; }}");
    let patient = paused(cluster.task(1, "cal", &again));
    resumed(rival).succeeds();
    resumed(patient).succeeds();
    wait_freed(&cluster, "raw/b");
    assert!(stays(&cluster, "raw/a"));
}

#[test]
fn a_task_fails_if_it_gives_up_an_append_to_a_busy_output() {
    let cluster = start(UNTIL_READ, "", "steps.careful.handles_errors = true");
    let rival =
        paused(cluster.task(0, "cal", &format!("exec 3>> cal/rows; echo first >&3; {PAUSE}")));
    let careless = "echo second >> cal/rows || true";
    cluster.task(1, "cal", careless).fails_with("could not append to cal/rows");
    cluster.task(1, "careful", careless).succeeds();
    let again = format!(": >> cal/rows || {{ {PAUSE}; : >> cal/rows; }}");
    let patient = paused(cluster.task(1, "cal", &again));
    resumed(rival).succeeds();
    resumed(patient).succeeds();
}

/// Each leaves a file that fails, and exits 0.
const FAILING_FILES: [&str; 2] =
    ["(exec > side; echo half; kill -9 $BASHPID) || true", "echo short > side.sized"];

#[test]
fn a_task_that_fails_for_one_file_commits_no_other_at_its_end() {
    let rules = r#"
        files = [{ path = "rows", writer = "find" }, { path = "*.sized", commit = { bytes = 100 } }]
        steps.find.retry = "clean""#;
    let cluster = Cluster::start(WEIR, rules);
    for (id, failing) in ["1", "2"].into_iter().zip(FAILING_FILES) {
        named(&cluster, 0, "find", id, &format!("echo {id} >> rows; {failing}")).fails();
        named(&cluster, 0, "find", id, &format!("echo {id} >> rows")).succeeds();
    }
    assert_eq!(read(&cluster, "rows"), "1\n2\n");
}

#[test]
fn nor_the_output_that_its_shell_has_opened() {
    let cluster = start(UNTIL, "", "");
    cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
    let (node, failing) = (cluster.name(1), FAILING_FILES[0]);
    let task = format!("$WEIR run --step cal --node {node} -- bash -c 'cat raw/a; {failing}'");
    cluster.shell(1, &format!("{{ echo heading; ! {task}; }} > cal/a")).wait();
    wait_until("its end", || cluster.state(1, "cal/a").as_deref() != Some("growing"));
    assert_eq!(cluster.state(1, "cal/a").as_deref(), Some("failed"));
    assert!(stays(&cluster, "raw/a"));
}

#[test]
fn a_job_that_a_script_started_before_it_became_the_task_frees_nothing() {
    let cluster = start(UNTIL_READ, "", "steps.cal.sink = true");
    cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
    let after = |name| format!("until [ -e $SCRATCH/{name} ]; do sleep 0.02; done");
    let job = format!("({}; cat $WEIR_MOUNT/raw/a; touch $SCRATCH/read)", after("begun"));
    let task = format!("$WEIR run --step cal --node {} -- sh -c", cluster.name(1));
    let line = format!("cd /; {job} & exec {task} 'touch $SCRATCH/begun; {}'", after("read"));
    cluster.shell(1, &line).succeeds();
    assert!(!is_freed(&cluster, "raw/a"));
}

const TWO_READERS: &str = "steps.monitor.sink = true\nsteps.cal.sink = true
        files = [{ path = 'raw*', readers = ['cal', 'monitor'], keep = 'until-read' }]";

#[test]
fn a_run_that_fails_after_a_reset_keeps_what_its_earlier_success_had_read() {
    let cluster = Cluster::start(WEIR, TWO_READERS);
    cluster.task(0, "ingest", "echo sky > raw").succeeds();
    named(&cluster, 1, "cal", "a", "cat raw > out").succeeds();
    cluster.weir(&["reset", "cal"]).succeeds();
    named(&cluster, 1, "cal", "a", "rm out; exit 1").fails();
    cluster.task(2, "monitor", "cat raw").succeeds();
    assert!(!is_freed(&cluster, "raw"));
}

#[test]
fn what_earlier_runs_have_read_counts_again_once_a_repeat_succeeds() {
    let cluster = Cluster::start(WEIR, TWO_READERS);
    let next = || cluster.task(1, "cal", "cat $(cat next)");
    for name in ["raw1", "raw2"] {
        cluster.task(0, "ingest", &format!("echo {name} | tee {name} > next")).succeeds();
        next().succeeds();
    }
    cluster.task(0, "ingest", "echo missing > next").succeeds();
    next().fails();
    cluster.task(2, "monitor", "cat raw1 raw2").succeeds();
    cluster.task(0, "ingest", "touch missing").succeeds();
    assert!(!is_freed(&cluster, "raw2"));
    next().succeeds();
    assert!(is_freed(&cluster, "raw1") && is_freed(&cluster, "raw2"));
}

#[test]
fn a_jobs_log_of_standard_output_lets_more_inputs_through_than_the_cluster_holds() {
    let rules = r#"steps.r.sink = true
        files = [{ path = "raw*", readers = ["r"], keep = "until-read" }]"#;
    let cluster = Cluster::builder(WEIR, rules).memory("32MiB").spill("0").start();
    let run = |step| format!("$WEIR run --step {step} --node {} --", cluster.name(1));
    let write = format!("{} dd if=/dev/urandom of=raw$n bs=1M count=3 status=none", run("w"));
    let each = format!("{write} && {} wc -l raw$n >&3 || exit", run("r"));
    let line = format!("exec 3> log; for n in $(seq 40); do {each}; done; {PAUSE}");
    let job = paused(cluster.shell(1, &line));
    let kept = || Vec::from_iter((1..=40).filter(|n| !is_freed(&cluster, &format!("raw{n}"))));
    assert_eq!(kept(), [0; 0]);
    resumed(job).succeeds();
}
