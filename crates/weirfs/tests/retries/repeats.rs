//! Each task counts once, by its latest attempt.

use crate::*;

const RULES: &str = "steps.w.tasks = 2";

#[test]
fn a_repeat_that_loses_its_node_takes_the_success_back() {
    let cluster = Cluster::builder(WEIR, RULES).nodes(4).start();
    let line = format!("rm -rf a.ms; mkdir a.ms; echo > a.ms/table; {PAUSE}");
    resumed(cluster.task(0, "w", &line)).succeeds();
    let _lost = paused(cluster.task(0, "w", &line));
    cluster.kill(0);
    wait_until("the repeat to be lost", || awaited(&cluster) == 1);
    cluster.task(1, "w", "echo > b").succeeds();
    assert_eq!((step(&cluster, "w").1, awaited(&cluster)), (1, 1));
    resumed(cluster.task(1, "w", &line)).succeeds();
    assert_eq!((step(&cluster, "w"), awaited(&cluster)), (("succeeded".into(), 2), 0));
}

#[test]
fn workers_that_share_a_command_line_and_run_in_turn_need_ids() {
    let cluster = Cluster::start(WEIR, RULES);
    let line = "if [ -e a ]; then rm a; echo > b; else echo > a; fi";
    for _ in 0..2 {
        cluster.task(0, "w", line).succeeds();
    }
    assert_eq!(step(&cluster, "w"), ("open".into(), 1));
    let status = cluster.weir(&["status"]).succeeds();
    assert!(status.contains("1 run without --task counted as a repeat"), "{status}");
    cluster.weir(&["reset"]).succeeds();
    for id in ["first", "second"] {
        named(&cluster, 0, "w", id, line).succeeds();
    }
    assert_eq!(step(&cluster, "w"), ("succeeded".into(), 2));
}

#[test]
fn the_ranks_of_one_command_are_different_tasks_even_in_turn() {
    let cluster = Cluster::start(WEIR, RULES);
    for rank in ["0", "1", "0"] {
        let mut task = cluster.task_command(0, "w");
        task.env("SLURM_PROCID", rank).arg("true");
        cluster.spawn(task).succeeds();
    }
    assert_eq!(step(&cluster, "w"), ("succeeded".into(), 2));
}

#[test]
fn a_success_beyond_the_count_is_known_when_the_count_is_raised() {
    let cluster = Cluster::start(WEIR, RULES);
    for id in ["a", "b", "c"] {
        named(&cluster, 0, "w", id, "true").succeeds();
    }
    apply(&cluster, "steps.w.tasks = 4");
    named(&cluster, 0, "w", "c", "true").succeeds();
    assert_eq!(step(&cluster, "w"), ("open".into(), 3));
}

#[test]
fn a_repeat_is_known_by_any_of_its_many_files() {
    let cluster = Cluster::start(WEIR, "steps.w.tasks = 200000");
    for redone in ["{1..20}", "1", "2", "3", "1"] {
        std::fs::write(cluster.scratch().join("job"), format!("echo | tee {redone}")).unwrap();
        cluster.task(0, "w", ". $SCRATCH/job").succeeds();
    }
    assert_eq!(step(&cluster, "w").1, 1);
}

#[test]
fn a_job_scripts_task_can_be_repeated_from_a_login() {
    let cluster = Cluster::start(WEIR, RULES);
    let mut in_job = cluster.task_command(0, "w");
    let mut at_login = cluster.task_command(0, "w");
    in_job.env("SLURM_PROCID", "0");
    for it in [&mut in_job, &mut at_login] {
        it.args(["sh", "-c", "echo > $WEIR_MOUNT/a"]);
    }
    for command in [in_job, at_login] {
        cluster.spawn(command).succeeds();
    }
    assert_eq!(step(&cluster, "w"), ("open".into(), 1));
}

#[test]
fn a_run_that_finds_its_own_work_done_is_not_counted() {
    let cluster = Cluster::start(WEIR, RULES);
    for node in [0, 1] {
        cluster.task(node, "w", "test -e a || echo > a").succeeds();
    }
    assert_eq!(step(&cluster, "w"), ("open".into(), 1));
    assert!(cluster.weir(&["status"]).succeeds().contains("weir finish"));
    cluster.task(0, "w", "echo > b").succeeds();
    assert_eq!(step(&cluster, "w"), ("succeeded".into(), 2));
}

#[test]
fn a_failure_stays_when_its_command_line_succeeds_in_another_directory() {
    let cluster = Cluster::start(WEIR, "steps.w.tasks = 9");
    cluster.shell(0, "mkdir 1 2").succeeds();
    let work = |place: &str, offset: u8| {
        let job = "sh -c 'test -e $SCRATCH/mended'";
        cluster.shell(0, &format!("cd {place}; OFFSET={offset} $WEIR run --step w -- {job}"))
    };
    work("1", 0).fails();
    touch(&cluster, "mended");
    for (place, offset, left) in [("2", 0, 1), ("1", 2, 0)] {
        work(place, offset).succeeds();
        assert_eq!(awaited(&cluster), left);
    }
}

#[test]
fn a_worker_that_was_not_shown_a_failed_file_fails_even_if_it_writes_nothing() {
    let cluster = Cluster::start(WEIR, "");
    cluster.shell(0, "echo 1 > part1").succeeds();
    for job in ["echo 2 > part2; exit 1", "cat part*"] {
        std::fs::write(cluster.scratch().join("job"), job).unwrap();
        cluster.task(0, "w", ". $SCRATCH/job").fails();
    }
    assert_eq!(awaited(&cluster), 1);
}

#[test]
fn a_run_that_learns_elsewhere_that_its_work_is_done_is_not_counted() {
    let cluster = Cluster::start(WEIR, RULES);
    for (name, flags) in [("a", &[][..]), ("b", &["--task", "b"])] {
        cluster.weir(&["reset"]).succeeds();
        let line = format!("test -e $SCRATCH/{name} || echo | tee {name} $SCRATCH/{name}");
        for _ in 0..2 {
            cluster.spawn(run(&cluster, 0, "w", flags, &line)).succeeds();
        }
        assert_eq!(step(&cluster, "w").1, 1);
    }
}

#[test]
fn a_task_is_no_retry_of_one_that_still_ran_when_it_started() {
    let cluster = Cluster::start(WEIR, "");
    let worker = |node, job: &str| {
        let mut task = cluster.task(node, "w", "read -r job; eval \"$job\"");
        task.send_line(job);
        task
    };
    let writer = paused(worker(0, &format!("echo half > f; {PAUSE}; exit 1")));
    // The next one is taken for the retry of this.
    worker(1, "exit 1").fails();
    let remover = paused(worker(1, &format!("test -e f; {PAUSE}; ls; rm f")));
    resumed(writer).fails();
    cluster.wait_state(1, "f", "failed");
    assert_eq!(resumed(remover).succeeds(), "paused\nf\n");
    assert_eq!(cluster.state(1, "f"), None);
}

/// The node is struck as soon as one row has committed, which is mostly before the last has.
#[test]
fn a_clean_task_whose_node_dies_among_its_commits_has_succeeded_with_all_of_them() {
    let cluster = Cluster::builder(
        WEIR,
        "steps.w.retry = 'clean'\nfiles = [{ path = 'curves/*', writer = 'w', readers = ['r'] }]",
    )
    .nodes(4)
    .start();
    let line =
        format!("mkdir curves; for n in {{1..600}}; do echo tuesday >> curves/$n; done; {PAUSE}");
    let _lost = resumed(paused(named(&cluster, 3, "w", "tuesday", &line)));
    cluster.task(1, "r", "read -r < curves/1").succeeds();
    cluster.kill(3);
    let rows = cluster.task(1, "r", "cat curves/{1..600}").succeeds();
    assert_eq!(rows, "tuesday\n".repeat(600));
    wait_until("its success to stand", || (step(&cluster, "w").1, awaited(&cluster)) == (1, 0));
}

#[test]
fn clean_tasks_of_one_node_append_to_a_file_while_another_is_sealing_it() {
    let cluster = Cluster::start(WEIR, "steps.w.retry = 'clean'");
    cluster.task(0, "prepare", "touch rows").succeeds();
    let tasks = |side| {
        let run = format!("$WEIR run --node n1 --step w --task {side}$n");
        cluster
            .shell(0, &format!("for n in {{1..25}}; do {run} -- sh -ec 'echo row >> rows'; done"))
    };
    ["a", "b"].map(tasks).into_iter().for_each(|it| drop(it.succeeds()));
    assert_eq!(cluster.task(1, "r", "cat rows").succeeds(), "row\n".repeat(50));
}
