//! What a retry is told, and readers that wait for one.

use crate::*;

const RULES: &str = r#"
steps.w.tasks = 1
files = [{ path = "out/**", writer = "w", readers = ["r"], separate = true }]
directories = [{ path = "out", writer = "w", readers = ["r"], commit = "exit" }]
"#;

const EIO: &str = "Input/output error";

#[test]
fn a_retry_finds_its_failed_files_as_everyone_does() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "w", "echo old | tee log kept").succeeds();
    named(&cluster, 0, "w", "1", "echo bad | tee -a new log kept gone; exit 1").fails();
    for line in ["cat new", "cat log", "echo good >> log"] {
        named(&cluster, 1, "w", "1", line).fails_with(EIO);
    }
    named(&cluster, 1, "w", "1", "mkdir gone").fails_with("File exists");
    let write = "echo *; echo good > new; echo good > part; mv part log; rm gone";
    assert_eq!(named(&cluster, 1, "w", "1", write).succeeds(), "gone kept log new\n");
    assert_eq!(cluster.shell(2, "cat new log").succeeds(), "good\ngood\n");
    assert_eq!(cluster.state(2, "kept").unwrap(), "failed");
}

#[test]
fn a_task_with_the_same_command_that_ran_beside_it_is_no_retry() {
    let cluster = Cluster::start(WEIR, "");
    let line = "echo ready; read -r word; if [ $word = write ]; then echo > f; exit 1; fi; cat f";
    let [mut writer, mut twin] = [0, 1].map(|node| cluster.task(node, "w", line));
    twin.wait_for_output("ready");
    writer.send_line("write");
    writer.fails();
    twin.send_line("read");
    twin.fails_with(EIO);
}

/// A worker of a queue: its command line does not say which job it does.
fn worker(cluster: &Cluster, job: &str) -> Running {
    let mut worker = cluster.task(0, "w", "read -r job; eval \"$job\"");
    worker.send_line(job);
    worker
}

#[test]
fn a_queues_next_worker_gets_an_error_from_a_failed_job() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "first", "echo 1 | tee part1 old").succeeds();
    worker(&cluster, "echo 2 | tee part2 old; exit 1").fails();
    for job in ["cat part* > sum", "test ! -e part2 || cat part2", "cp old sum"] {
        worker(&cluster, job).fails_with(EIO);
    }
}

#[test]
fn a_retry_can_remove_what_its_lost_attempt_left() {
    let cluster = Cluster::start(WEIR, "");
    let line = "rm -rf tree log; mkdir -p tree/a/b; echo $$ > tree/a/b/$$; echo one >> log; \
                echo ready; read -r";
    cluster.task(0, "w", line).wait_for_output("ready");
    cluster.kill(0);
    cluster.wait_state(1, "log", "failed");
    let mut retry = cluster.task(1, "w", line);
    retry.send_line("");
    retry.succeeds();
    assert_eq!(cluster.shell(2, "cat log; cat tree/a/b/* | wc -l").succeeds(), "one\n1\n");
    assert_eq!(cluster.status().files.failed, 0);
}

#[test]
fn weir_advises_no_second_run_of_a_source_step_unless_it_starts_clean() {
    let rule = r#"files = [{ path = "*.vis", writer = "ingest", readers = ["calibrate"] }]"#;
    for (key, is_repeatable) in [("", false), ("steps.ingest.retry = 'clean'", true)] {
        let cluster = Cluster::start(WEIR, &format!("{key}\n{rule}"));
        let feed = |sky| std::fs::write(cluster.scratch().join("feed"), sky).unwrap();
        feed("at two");
        named(&cluster, 0, "ingest", "7", "cat $SCRATCH/feed > 7.vis; grep -q eight 7.vis").fails();
        named(&cluster, 1, "calibrate", "7", "cat 7.vis").fails_with(EIO);
        feed("at eight");
        let why = cluster.weir(&["why", "7.vis"]).succeeds();
        assert_eq!(
            why.contains("weir retries") || why.contains("weir run"),
            is_repeatable,
            "{why}"
        );
        let listed = cluster.weir(&["retries", "--json", "ingest"]).succeeds();
        assert_eq!(listed.contains("weir run"), is_repeatable, "{listed}");

        for steps in ["ingest", ""] {
            let mut bash = cluster.command("bash");
            bash.args(["-c", &format!("PATH=${{WEIR%/*}}:$PATH; weir retries {steps} | bash -e")]);
            assert_eq!(cluster.spawn(bash).wait().status.success(), is_repeatable);
        }
        let sky = cluster.weir(&["salvage", "7.vis", "-"]).succeeds();
        assert_eq!(sky, if is_repeatable { "at eight" } else { "at two" });
        if !is_repeatable {
            assert_says(&why, &["weir accept 7.vis", "retry = \"clean\""]);
            cluster.weir(&["write-off", "--step", "ingest"]).succeeds();
            assert!(!cluster.weir(&["why", "7.vis"]).succeeds().contains("weir run"));
        }
    }
}

#[test]
fn a_reader_that_is_run_before_its_writers_retry_can_wait_for_it() {
    let cluster = Cluster::start(WEIR, RULES);
    named(&cluster, 0, "w", "1", "mkdir out; echo bad > out/a; exit 1").fails();
    let readers = [
        ("cat out/a", "good\n"),
        ("stat -c %s out/a", "5\n"),
        ("cat out/b", "good\n"),
        ("ls out", "a\nb\n"),
    ];
    let waiting = readers.map(|(line, wanted)| {
        task_with(&cluster, 1, "r", &["--task", "hasty"], line).fails_with(EIO);
        let mut reader = task_with(&cluster, 1, "r", &["--wait-for-retries"], line);
        reader.assert_blocked();
        (reader, wanted)
    });
    named(&cluster, 2, "w", "1", "echo good | tee out/a out/b").succeeds();
    for (reader, wanted) in waiting {
        assert_eq!(reader.succeeds(), wanted);
    }
}
