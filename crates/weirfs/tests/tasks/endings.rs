//! What status 0 from `weir run` proves, and what a task that is over can still do.

mod after;

use weir_testkit::Signal;

use crate::*;

const RULES: &str = r#"
steps.w.tasks = 1
files = [
    { path = "raw", readers = ["w"], poll = true, keep = "until-read" },
    { path = "late", writer = "w", commit = { after = ["flag"] } },
    { path = "*.out", writer = "w" },
    { path = "flag", writer = "flagger" },
]"#;

const UNTIL_GO: &str = "until [ -e $SCRATCH/go ]; do sleep 0.05; done";

#[test]
fn a_lost_task_changes_nothing_when_its_node_comes_back() {
    let cluster = Cluster::builder(WEIR, RULES).nodes(4).start();
    let work = "rm -f a.out || :; echo $WHO > b.out || :; mv c.out d.out || :; mkdir $WHO || :";
    let lost = paused(named(&cluster, 3, "w", "1", &format!("WHO=lost; {PAUSE}; {work}")));
    cluster.pause(3);
    wait_until("the task to be lost", || awaited(&cluster) == 1);
    named(&cluster, 0, "w", "1", "echo retry | tee a.out b.out c.out").succeeds();
    cluster.resume(3);
    cluster.wait_healthy();
    resumed(lost).fails();
    assert_eq!(
        cluster.task(1, "r", "echo *; sort -u *.out").succeeds(),
        "a.out b.out c.out\nretry\n"
    );
}

#[test]
fn weir_run_waits_for_a_file_that_its_command_left_open() {
    let cluster = Cluster::start(WEIR, RULES);
    let child = format!("exec > a.out; echo one; touch $SCRATCH/open; {UNTIL_GO}; echo two");
    let line = format!("({child}) & until [ -e $SCRATCH/open ]; do sleep 0.05; done; echo paused");
    let mut task = paused(cluster.task(0, "w", &line));
    (0..3).for_each(|_| task.assert_blocked());
    touch(&cluster, "go");
    task.succeeds();
    cluster.kill(0);
    assert_eq!(cluster.task(1, "r", "cat a.out").succeeds(), "one\ntwo\n");
}

/// To the server, this is the same as a RELEASE that the kernel holds back.
#[test]
fn weir_run_fails_if_the_last_close_never_comes() {
    let cluster = Cluster::start(WEIR, RULES);
    let line = "exec 3> a.out; echo one >&3; sleep 100 &";
    cluster.spawn(run(&cluster, 0, "w", &["--daemon=sleep"], line)).fails_with("left a.out open");
}

#[test]
fn a_task_that_is_stopped_during_its_commit_keeps_its_input_or_reports_its_success() {
    for signal in [Signal::TERM, Signal::KILL] {
        let cluster = Cluster::builder(WEIR, RULES).arg("--timeout=30s").start();
        cluster.shell(0, "seq 1000 > raw").succeeds();
        let line = format!("cat raw > a.out; echo $$ > $SCRATCH/pid; {PAUSE}");
        let task = paused(named(&cluster, 0, "w", "1", &line));
        for node in [1, 2] {
            cluster.pause(node);
        }
        let mut task = resumed(task);
        let pid = std::fs::read_to_string(cluster.scratch().join("pid")).unwrap();
        wait_until("the command's end", || {
            !std::fs::exists(format!("/proc/{}", pid.trim())).unwrap()
        });
        task.assert_blocked();
        task.signal(signal);
        weir_testkit::poll(std::time::Duration::from_secs(1), || task.try_wait());
        for node in [1, 2] {
            cluster.resume(node);
        }
        let has_succeeded = task.wait().status.success();
        wait_until("the task's end", || step(&cluster, "w").0 != "open");
        assert_eq!(step(&cluster, "w").1, u64::from(has_succeeded));
        assert!(has_succeeded || !is_freed(&cluster, "raw"));
    }
}

#[test]
fn a_cancellation_that_reaches_the_command_first_still_fails_its_task() {
    let cluster = Cluster::start(WEIR, RULES);
    let line = "echo half > a.out; (while kill -0 $$; do sleep 0.05; done; kill $PPID) & exit 0";
    let mut command = run(&cluster, 0, "w", &[], line);
    command.env("WEIR_STOP_GRACE", "50s");
    cluster.spawn(command).fails();
    cluster.wait_state(1, "a.out", "failed");
}

/// The signals come in the order that `scancel` gives them, and the last comes long after the usual grace.
#[test]
fn so_does_slurms_however_late_it_reaches_weir_run() {
    let cluster = Cluster::start(WEIR, RULES);
    let line = "trap 'echo ended; exit 0' TERM; echo half > a.out; kill -CONT $PPID $$; kill $$";
    let mut command = run(&cluster, 0, "w", &[], line);
    command.env("SLURM_JOB_ID", "7");
    let mut task = cluster.spawn(command);
    task.wait_for_output("ended");
    assert!(weir_testkit::poll(std::time::Duration::from_secs(2), || task.try_wait()).is_none());
    task.signal(Signal::TERM);
    task.fails();
    cluster.wait_state(1, "a.out", "failed");
}

/// As after `scancel --signal=TERM`, which cancels nothing.
#[test]
fn a_command_that_alone_is_signalled_and_exits_0_has_succeeded_as_in_a_plain_folder() {
    use weir_testkit::scripts::{answer, in_plain_folder};
    let cluster = Cluster::start(WEIR, RULES);
    let line = r#"trap "exit 0" TERM; echo half > a.out; kill $$; echo whole > a.out"#;
    let mut command = run(&cluster, 0, "w", &[], line);
    command.env("SLURM_JOB_ID", "7");
    cluster.spawn(command).succeeds();
    let found = answer(cluster.task(1, "r", "cat a.out"));
    let plain = in_plain_folder(&cluster, &format!("bash -c '{line}' && cat a.out"));
    weir_testkit::shared_limit("cancelled-job-saves-half-results", [&*found, &plain], "half");
}

#[test]
fn a_success_frees_its_input_only_once_its_output_commits() {
    let cluster = Cluster::start(WEIR, RULES);
    cluster.shell(1, "seq 1000 > raw").succeeds();
    cluster.task(0, "w", "cat raw > late").succeeds();
    assert!(!is_freed(&cluster, "raw"));
    cluster.shell(1, "touch flag").succeeds();
    wait_until("the input to be freed", || is_freed(&cluster, "raw"));
    assert_eq!(step(&cluster, "w"), ("succeeded".into(), 1));
}

#[test]
fn a_success_is_taken_back_if_its_output_fails() {
    for (loses_node, flags) in [(true, &[][..]), (false, &["--task", "1"])] {
        let cluster = Cluster::builder(WEIR, RULES).nodes(4).start();
        cluster.shell(1, "seq 1000 > raw").succeeds();
        cluster.spawn(run(&cluster, 0, "w", flags, "cat raw > late")).succeeds();
        match loses_node {
            true => cluster.kill(0),
            false => drop(cluster.task(1, "x", "echo > flag; exit 1").fails()),
        }
        wait_until("the task to be listed", || awaited(&cluster) > usize::from(!loses_node));
        assert_eq!(step(&cluster, "w"), ("failed".into(), 0));
        cluster.shell(1, "rm -f flag; touch flag").succeeds();
        cluster.spawn(run(&cluster, 1, "w", flags, "cat raw > late")).succeeds();
        assert_eq!(cluster.task(2, "r", "wc -l < late").succeeds(), "1000\n");
        assert_eq!(step(&cluster, "w"), ("succeeded".into(), 1));
    }
}

#[test]
fn a_failed_tasks_child_commits_nothing_under_a_limit_on_locks() {
    let cluster = Cluster::start(WEIR, RULES);
    let child = format!("{UNTIL_GO}; echo half > $WEIR_MOUNT/a.out || :; touch $SCRATCH/done");
    let line = format!("ulimit -x 4096; $WEIR run --step w -- sh -c 'cd /; ({child}) & exit 1'");
    cluster.shell(0, &line).fails();
    touch(&cluster, "go");
    wait_until("the child", || cluster.scratch().join("done").exists());
    cluster.task(1, "r", "test ! -e a.out").succeeds();
}

#[test]
fn what_a_task_starts_with_mpirun_on_another_host_is_refused() {
    let cluster = Cluster::start(WEIR, RULES);
    cluster.task(0, "w", "declare -px | grep ' OMPI_' > $SCRATCH/env || true").succeeds();
    let as_rank = |program: &str| {
        let rank = format!(". ./env; {program} mkdir {:?}; exit $?", cluster.path(0, "made"));
        cluster.shell(0, &format!("cd $SCRATCH; cp $BASH orted; ./orted -c '{rank}'"))
    };
    as_rank("").fails_with("not connected");
    as_rank("$WEIR run --step x --").succeeds();
}

#[test]
fn what_a_task_starts_with_srun_is_refused() {
    let cluster = Cluster::start(WEIR, RULES);
    let mut command =
        run(&cluster, 0, "w", &[], "declare -px | grep -E ' (WEIR|SLURM)_' > $SCRATCH/env");
    command.env("SLURM_JOB_ID", "7");
    cluster.spawn(command).succeeds();
    let in_step = |program: &str| {
        let step = format!(". ./env; SLURM_STEP_ID=0 {program} mkdir $WEIR_MOUNT/made; exit $?");
        cluster.shell(0, &format!("cd $SCRATCH; cp $BASH slurmstepd; ./slurmstepd -c '{step}'"))
    };
    in_step("").fails_with("not connected");
    in_step("$WEIR run --step x --").succeeds();
}

#[test]
fn a_success_frees_its_input_only_once_its_redirected_output_commits() {
    let rules = r#"files = [{ path = "raw*", readers = ["r"], keep = "until-read" }, { path = "out-*", writer = "r" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "echo 1 | tee raw1 raw2").succeeds();
    let script = |name: &str, end: &str| {
        let task = format!("$WEIR run --step r --node {} -- cat {name}", cluster.name(1));
        paused(cluster.shell(1, &format!("exec 3> out-{name}; {task} >&3; {PAUSE}; {end}")))
    };
    let (doomed, sound) = (script("raw1", "kill -9 $$"), script("raw2", "true"));
    assert!(!is_freed(&cluster, "raw1") && !is_freed(&cluster, "raw2"));
    resumed(doomed).fails();
    resumed(sound).succeeds();
    wait_until("the one to be freed", || is_freed(&cluster, "raw2"));
    wait_until("the other's task to be listed", || awaited(&cluster) == 1);
    assert!(!is_freed(&cluster, "raw1"));
}

/// Runs its arguments, and stands between them and the server whose folder it is in. It hangs up in
/// place of the server's second line, as a server does that dies just before that.
const DROPS_THE_REPORT: &str = r#"
import os, socket, subprocess, sys, threading
os.rename("SOCKET", "real")
front, back = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
front.bind("SOCKET"); front.listen()
# The server takes whoever has connected for `weir run`.
run = subprocess.Popen(sys.argv[1:], preexec_fn=lambda: back.connect("real"))
caller, _ = front.accept()
os.rename("real", "SOCKET")
def forward():
    for line in caller.makefile("rb"): back.sendall(line)
threading.Thread(target=forward, daemon=True).start()
answers = back.makefile("rb")
caller.sendall(answers.readline()); answers.readline()
subprocess.run(os.environ.get("MEANWHILE", ""), shell=True, check=True); caller.shutdown(socket.SHUT_WR)
os._exit(run.wait())
"#;

#[test]
fn a_task_whose_report_is_lost_learns_from_the_cluster_how_it_ended() {
    let cluster = Cluster::start(WEIR, RULES);
    cluster.shell(0, "seq 1000 > raw").succeeds();
    let unreported = |line: &str| {
        let (task, mut relay) =
            (run(&cluster, 0, "w", &[], line), cluster.command("/usr/bin/python3"));
        relay
            .current_dir(cluster.data_dir(0))
            .args(["-c", &DROPS_THE_REPORT.replace("SOCKET", "control.sock")]);
        relay.arg(task.get_program()).args(task.get_args());
        cluster.spawn(relay)
    };
    unreported("sh -c 'exec > a.out; kill -9 $$' || true").fails_with("the task has failed");
    unreported("cat raw > a.out").succeeds();
    assert!(is_freed(&cluster, "raw"));
}

#[test]
fn a_task_whose_report_is_lost_does_not_take_its_retrys_success_for_its_own() {
    let cluster = Cluster::start(WEIR, RULES);
    let task = run(&cluster, 0, "w", &["--task", "1"], "sh -c 'exec > a.out; kill -9 $$' || true");
    let mut relay = cluster.command("/usr/bin/python3");
    relay.current_dir(cluster.data_dir(0));
    relay.env(
        "MEANWHILE",
        format!("$WEIR run --step w --node {} --task 1 -- true", cluster.name(1)),
    );
    relay.args(["-c", &DROPS_THE_REPORT.replace("SOCKET", "control.sock")]);
    relay.arg(task.get_program()).args(task.get_args());
    cluster.spawn(relay).fails_with("the task has failed");
}

#[test]
fn status_0_waits_for_a_file_that_another_tasks_call_holds() {
    let cluster = Cluster::builder(WEIR, RULES).nodes(6).start();
    cluster.task(0, "w", "echo old > a.out").succeeds();
    let groups = cluster.status().more["catalog"]["groups"].clone();
    let leader = |group: usize| (0..6).find(|&it| groups[group]["nodes"][0] == *cluster.name(it));
    let (root, shard) = (leader(0).unwrap(), leader(1).unwrap());
    let node = (0..6).find(|it| ![root, shard].contains(it)).unwrap();
    let writer = paused(cluster.task(node, "w", &format!("echo new > a.out; {PAUSE}")));
    let touch = "os.listdir('.'); print('paused', flush=True); input(); os.utime('a.out')";
    let toucher = paused(cluster.task(node, "w", &format!("python3 -c \"import os; {touch}\"")));
    // The touch waits for an election, and holds the file meanwhile.
    cluster.pause(shard);
    let _toucher = resumed(toucher);
    std::thread::sleep(std::time::Duration::from_millis(100));
    resumed(writer).succeeds();
    cluster.kill(node);
    cluster.resume(shard);
    assert_eq!(cluster.task(root, "r", "cat a.out").succeeds(), "new\n");
}

#[test]
fn a_jobs_log_does_not_keep_the_inputs_of_its_tasks() {
    let rules = r#"steps.r.sink = true
        files = [{ path = "raw*", readers = ["r"], keep = "until-read" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "echo 1 | tee raw{1,2,3}").succeeds();
    let task = format!("$WEIR run --step r --node {} -- cat raw$n", cluster.name(1));
    let job = paused(
        cluster
            .shell(1, &format!("exec 3> log; for n in 1 2 3; do {task} >&3 2>&3; done; {PAUSE}")),
    );
    assert_eq!(["raw1", "raw2", "raw3"].map(|it| is_freed(&cluster, it)), [true; 3]);
    resumed(job).succeeds();
}

#[test]
fn a_jobs_log_lets_more_inputs_through_than_the_cluster_holds() {
    let rules = r#"steps.r.sink = true
        files = [{ path = "raw*", readers = ["r"], keep = "until-read" }]"#;
    let cluster = Cluster::builder(WEIR, rules).memory("32MiB").spill("0").start();
    let run = |step| format!("$WEIR run --step {step} --node {} --", cluster.name(1));
    let write = format!("{} dd if=/dev/urandom of=raw$n bs=1M count=3 status=none", run("w"));
    let each = format!("{write} && {} wc -l raw$n >&3 2>&3 || exit", run("r"));
    let line = format!("exec 3> log; for n in $(seq 40); do {each}; done; {PAUSE}");
    let job = paused(cluster.shell(1, &line));
    let kept = || Vec::from_iter((1..=40).filter(|n| !is_freed(&cluster, &format!("raw{n}"))));
    assert_eq!(kept(), [0; 0]);
    resumed(job).succeeds();
}
