//! Tasks' identities, and one night after another.

use crate::*;

/// A directory that fires when `ingest` has succeeded.
fn scans(tasks: &str) -> Cluster {
    let rules = "[[files]]\npath = '*/raw/*'\nwriter = 'ingest'\nreaders = ['image']\n\
                 [[directories]]\npath = '*/raw'\nwriter = 'ingest'\nreaders = ['image']\n\
                 commit = 'exit'";
    Cluster::start(WEIR, &format!("[steps.ingest]\n{tasks}\n{rules}"))
}

#[test]
fn a_second_night_never_fires_on_the_first_nights_ending() {
    for (tasks, finishes) in [("tasks = 2", false), ("", true)] {
        let cluster = scans(tasks);
        let night = |name: &str| {
            cluster.shell(1, &format!("mkdir -p {name}/raw")).succeeds();
            let mut image = cluster.task(2, "image", &format!("ls {name}/raw"));
            for band in ["a", "b"] {
                image.assert_blocked();
                cluster.task(0, "ingest", &format!("seq 10 > {name}/raw/{band}")).succeeds();
            }
            if finishes {
                cluster.weir(&["finish", "ingest"]).succeeds();
            }
            assert_eq!(image.succeeds(), "a\nb\n");
        };
        night("1");
        cluster.shell(1, "mkdir -p 2/raw").succeeds();
        let late = cluster.task(0, "ingest", "seq 10 > 2/raw/a").wait();
        assert_says(&late.stderr, &["has already succeeded", "weir reset"]);
        // That task has reopened the step, so the reader waits for the rest of the night.
        let mut image = cluster.task(2, "image", "ls 2/raw");
        // A shard would fire within this time, and the reader is still there after it.
        cluster.weir(&["wait", "--timeout", "2s", "2/raw"]).fails();
        assert_eq!(weir_testkit::operator::step(&cluster, "ingest").0, "open");
        image.assert_blocked();
        assert_eq!(image.stdout(), "");
        cluster.weir(&["finish", "ingest", "--failed"]).succeeds();
        image.fails_with("Input/output error");

        assert_says(&cluster.weir(&["reset", "injest"]).fails(), &["image, ingest"]);
        cluster.weir(&["reset"]).succeeds();
        night("2");
        cluster.weir(&["down"]).succeeds();
        cluster.restart();
        cluster.shell(1, "mkdir -p 3/raw").succeeds();
        cluster.task(2, "image", "ls 3/raw").fails_with("Input/output error");
        cluster.weir(&["reset", "ingest"]).succeeds();
        night("3");
    }
}

#[test]
fn a_repeat_does_not_make_the_last_nights_ending_new() {
    let cluster = scans("tasks = 2");
    named(&cluster, 0, "ingest", "a", "true").succeeds();
    named(&cluster, 0, "ingest", "b", "true").succeeds();
    named(&cluster, 0, "ingest", "a", "mkdir -p 2/raw; echo > 2/raw/a").succeeds();
    cluster.task(2, "image", "ls 2/raw").fails_with("Input/output error");
    cluster.weir(&["finish", "ingest"]).succeeds();
    assert_eq!(cluster.task(2, "image", "ls 2/raw").succeeds(), "a\n");
}

#[test]
fn a_task_that_is_run_twice_counts_once() {
    let cluster = scans("tasks = 5");
    cluster.shell(0, "mkdir -p 1/raw").succeeds();
    let mut image = cluster.task(2, "image", "ls 1/raw");
    let with_index = |node, index: &str| {
        let mut command = cluster.task_command(node, "ingest");
        command.env("SLURM_ARRAY_TASK_ID", index).args(["sh", "-c", "echo > $WEIR_MOUNT/shared"]);
        cluster.spawn(command).succeeds();
    };
    let worker = "echo > 1/raw/.new; mv 1/raw/.new 1/raw/$(cat $SCRATCH/queue)";
    let work_on = |node, band: &str| {
        std::fs::write(cluster.scratch().join("queue"), band).unwrap();
        named(&cluster, node, "ingest", band, worker).succeeds();
    };
    for node in [0, 1] {
        named(&cluster, node, "ingest", "a", &format!("echo {node} > 1/raw/a")).succeeds();
        with_index(node, "1");
        with_index(node, "2");
        cluster.shell(node, "rm -f 1/raw/b").succeeds();
        work_on(node, "b");
    }
    image.assert_blocked();
    work_on(0, "c");
    assert_eq!(image.succeeds(), "a\nb\nc\n");
}

#[test]
fn a_step_does_not_fail_while_a_task_may_still_be_queued() {
    let cluster = scans("tasks = 3");
    cluster.shell(0, "mkdir -p 1/raw").succeeds();
    let mut image = cluster.task(2, "image", "cat 1/raw/c");
    cluster.task(0, "ingest", "exit 1").fails();
    cluster.task(0, "ingest", "echo a > 1/raw/a").succeeds();
    cluster.task(0, "ingest", "echo b > 1/raw/b").succeeds();
    image.assert_blocked();
    cluster.task(0, "ingest", "echo c > 1/raw/c").succeeds();
    assert_eq!(image.succeeds(), "c\n");
}

#[test]
fn a_step_fails_when_all_its_tasks_have_ended_and_a_retry_reopens_it() {
    let cluster = scans("tasks = 2");
    cluster.shell(0, "mkdir -p 1/raw").succeeds();
    let mut image = cluster.task(2, "image", "ls 1/raw");
    named(&cluster, 0, "ingest", "a", "exit 1").fails();
    named(&cluster, 1, "ingest", "a", "exit 1").fails();
    image.assert_blocked();
    named(&cluster, 0, "ingest", "b", "echo > 1/raw/b").succeeds();
    image.fails_with("Input/output error");

    let mut retry = named(&cluster, 1, "ingest", "a", "echo ready; read -r; echo > 1/raw/a");
    retry.wait_for_output("ready");
    let mut image = cluster.task(2, "image", "ls 1/raw");
    image.assert_blocked();
    retry.send_line("");
    assert_eq!(image.succeeds(), "a\nb\n");
}

#[test]
fn until_read_frees_what_a_task_has_read_through_and_nothing_else() {
    let rules = "[steps.r]\nsink = true\n[[files]]\npath = '*'\nwriter = 'w'\nreaders = ['r']\nkeep = 'until-read'";
    let cluster = Cluster::start(WEIR, rules);
    let part = |skip, count| format!("dd if=$f bs=1K skip={skip} count={count} status=none");
    let readers = [
        ("tail", "tail -c 10 $f".to_owned(), false),
        ("ends", format!("{}; {}", part(0, 100), part(105, 95)), false),
        ("padded", format!("{}; {}", part(104, 93), part(2, 98)), true),
        ("whole", "cat $f".to_owned(), true),
        ("failed", "cat $f; exit 1".to_owned(), false),
    ];
    for (name, line, is_freed) in readers {
        cluster.task(0, "w", &format!("head -c 200K /dev/zero > {name}")).succeeds();
        cluster.task(1, "r", &format!("f={name}; exec > /dev/null; {line}")).wait();
        assert_eq!(cluster.weir(&["ls", name]).succeeds().contains("freed"), is_freed, "{name}");
    }
}
