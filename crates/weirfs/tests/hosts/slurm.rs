//! `weir up` in a Slurm job.

use weir_testkit::wait_until;

use crate::site::{LOGIN, Site};
use crate::*;

const HOSTS: [&str; 3] = ["h1", "h2", "h3"];

/// Submits `script`, and returns the job's id.
fn submit(site: &Site, options: &str, script: &str) -> String {
    site.write("job.sh", &format!("#!/bin/bash\nset -e\n{script}\n"));
    site.on(LOGIN, &format!("sbatch --parsable {options} job.sh")).succeeds().trim().into()
}

/// Waits for a job to print `ready`, and returns all that it has printed.
fn wait_until_ready(site: &Site, job: &str) -> String {
    let printed = || site.read(&format!("slurm-{job}.out"));
    wait_until("the job's script", || printed().contains("ready") || has_ended(site, job));
    assert_says(&printed(), &["ready"]);
    printed()
}

fn has_ended(site: &Site, job: &str) -> bool {
    site.on(LOGIN, &format!("squeue --noheader --jobs {job}")).succeeds().is_empty()
}

fn assert_leaves_nothing(site: &Site, job: &str) {
    wait_until("the job's end", || has_ended(site, job));
    for host in HOSTS {
        assert_eq!(site.remains(host), "", "on {host}");
    }
    assert_eq!(site.on(LOGIN, "find disks -mindepth 2 -path '*/weir-*'").succeeds(), "");
}

#[test]
fn the_example_runs_a_night() {
    let site = Site::new(3).with_slurm();
    let job =
        site.on(LOGIN, "sbatch --parsable $REPOSITORY/examples/slurm/night.sbatch").succeeds();
    let printed = wait_until_ready(&site, job.trim());
    assert_says(&printed, &["3 nodes up"]);
    assert_leaves_nothing(&site, job.trim());
    assert_eq!(site.on(LOGIN, "find results -type f | wc -l").succeeds(), "8\n");
    assert_says(&site.read(&format!("night-{}.html", job.trim())), &["calibrate"]);
}

#[test]
fn the_example_that_loses_a_node_makes_every_image() {
    let site = Site::new(4).with_slurm();
    let submit = "sbatch --parsable $REPOSITORY/examples/slurm/unattended.sbatch";
    let job = site.on(LOGIN, submit).succeeds();
    wait_until_ready(&site, job.trim());
    assert_leaves_nothing(&site, job.trim());
    for scan in 1..=6 {
        let chunks = if scan < 3 { 4 } else { 3 };
        let lines = |chunk| (1..=1000).map(move |line| format!("{scan}:{chunk}:{line}\n"));
        let image = format!("results/images/{scan}.txt");
        assert!(site.read(&image) == String::from_iter((0..chunks).flat_map(lines)), "{image}");
        assert_eq!(site.path(&format!("{image}.weir-incomplete")).exists(), chunks < 4, "{image}");
    }
}

#[test]
fn a_cancelled_job_leaves_nothing_even_of_a_dead_server() {
    let site = Site::new(3).with_slurm();
    let job = submit(
        &site,
        "--nodes 3",
        "weir up --interface ib0 --memory 64MiB
         srun weir run --step hold -- bash -c 'cd $WEIR_MOUNT; exec 3> $(uname -n); echo ready; sleep 300'",
    );
    wait_until_ready(&site, &job);
    assert_says(
        &site.on(LOGIN, "weir status --json").succeeds(),
        &["198.19.0.103:", r#""rack": "top.s3""#],
    );
    let other = submit(&site, "--nodes 3", "weir up 2>&1 || echo ready");
    assert_says(&wait_until_ready(&site, &other), &[&format!("belongs to job {job}")]);

    let crash = "kill -KILL $(grep -szxl -e --kept /proc/[0-9]*/cmdline | cut -d/ -f3) || true";
    site.on("h2", crash).succeeds();
    site.on(LOGIN, "weir up").succeeds();
    site.on("h3", crash).succeeds();
    assert_says(&site.remains("h3"), &["fuse"]);
    site.on(LOGIN, &format!("scancel {job}")).succeeds();
    assert_leaves_nothing(&site, &job);
}

#[test]
fn a_job_that_just_ends_saves_its_results_and_frees_its_folder() {
    let site = Site::new(3).with_slurm();
    site.write("night.toml", "[[files]]\npath = '*'\nsave_to = 'results'\n");
    // Where Slurm tracks processes by cgroup, a script's end kills the srun that `weir up` left.
    let script = "weir up --pipeline night.toml --memory 64MiB
         weir run --step any -- bash -c 'for i in {1..200}; do seq 100000 > $WEIR_MOUNT/$SLURM_JOB_ID-$i; done'
         echo ready
         kill -KILL $(grep -sxl srun /proc/[0-9]*/comm | cut -d/ -f3 | sort -rn)";
    for (hosts, saved) in [(3, "200\n"), (1, "400\n")] {
        let job = submit(&site, &format!("--nodes {hosts}"), script);
        assert_says(&wait_until_ready(&site, &job), &["3 nodes up"]);
        assert_leaves_nothing(&site, &job);
        assert_eq!(site.on(LOGIN, "ls results | wc -l").succeeds(), saved);
    }
}

/// Stops a process at a system call of its first thread, until it is killed. `strace` would hold it after that too.
const HOLD_AT_EXIT: &str = r#"
import ctypes, os, sys
SYSCALL, SEIZE, INTERRUPT = 24, 0x4206, 0x4207
pid, call = int(sys.argv[1]), sys.argv[2]
def ptrace(request):
    assert ctypes.CDLL(None).ptrace(request, pid, None, None) == 0
ptrace(SEIZE)
ptrace(INTERRUPT)
open("traced", "w").close()
while os.WIFSTOPPED(os.waitpid(pid, 0)[1]):
    if open(f"/proc/{pid}/syscall").read().split()[0] == call:
        open("held", "w").close()
    else:
        ptrace(SYSCALL)
"#;

#[test]
fn a_discarded_server_that_does_not_exit_ends_with_its_job() {
    let site = Site::new(3).with_slurm();
    let script = "weir up --memory 64MiB; echo ready
         until [ -e traced ]; do sleep 0.1; done; weir down --discard
         until [ -e held ]; do sleep 0.1; done; echo done";
    let job = submit(&site, "--nodes 3", script);
    wait_until_ready(&site, &job);
    site.write("hold.py", HOLD_AT_EXIT);
    let server = "$(grep -szxl --regexp=--kept /proc/[0-9]*/cmdline | cut -d/ -f3)";
    let _holder = site.on("h2", &format!("python3 hold.py {server} {}", libc::SYS_exit_group));
    assert_leaves_nothing(&site, &job);
    assert_says(&site.read(&format!("slurm-{job}.out")), &["done"]);
}

#[test]
fn down_fails_in_a_job_whose_results_are_not_saved() {
    let site = Site::new(3).with_slurm();
    site.write("night.toml", "[[files]]\npath = '*'\nsave_to = 'results'\n");
    site.write("results", "in the way");
    let script = "weir up --pipeline night.toml --memory 64MiB
         weir run --step any -- bash -c 'echo sky > $WEIR_MOUNT/image'
         weir down || echo refused
         echo ready";
    let job = submit(&site, "--nodes 3", script);
    assert_says(&wait_until_ready(&site, &job), &["left on the hosts", "refused"]);
    assert_next_job_saves_the_image(&site, &job);
}

#[test]
fn a_job_that_ends_without_its_results_says_so_and_keeps_them() {
    let site = Site::new(3).with_slurm();
    site.write("night.toml", "[[files]]\npath = '*'\nsave_to = 'results'\n");
    site.write("results", "in the way");
    let script = "weir up --pipeline night.toml --memory 64MiB
         weir run --step any -- bash -c 'echo sky > $WEIR_MOUNT/image'
         echo ready";
    let job = submit(&site, "--nodes 3", script);
    wait_until_ready(&site, &job);
    assert_next_job_saves_the_image(&site, &job);
    assert_says(&site.read(&format!("slurm-{job}.out")), &["save_to may lack results"]);
}

#[test]
fn a_job_keeps_its_results_where_slurm_gives_it_only_seconds_to_end() {
    let site = Site::new(3).with_slurm();
    site.on(LOGIN, "echo KillWait=4 >> slurm.conf; scontrol reconfigure").succeeds();
    site.write("night.toml", "[[files]]\npath = '*'\nsave_to = 'results'\n");
    site.write("results", "in the way");
    let script = "weir up --pipeline night.toml --memory 64MiB
         weir run --step any -- bash -c 'echo sky > $WEIR_MOUNT/image'
         echo ready; sleep infinity";
    let job = submit(&site, "--nodes 3", script);
    wait_until_ready(&site, &job);
    site.on(LOGIN, &format!("scancel {job}")).succeeds();
    wait_until("the job's end", || has_ended(&site, &job));
    assert_says(&site.read(&format!("slurm-{job}.out")), &["save_to may lack results"]);
}

#[test]
fn a_host_that_has_lost_its_folder_leaves_unsaved_results_in_the_overflow() {
    let site = Site::new(3).with_slurm();
    site.write("night.toml", "[[files]]\npath = '*'\nsave_to = 'results'\n");
    site.write("results", "in the way");
    // The results do not fit on the hosts.
    let script = "weir up --pipeline night.toml --memory 64MiB --spill 16MiB --overflow shared
         weir run --step any -- bash -ec 'for i in {1..24}; do head -c 8M /dev/urandom > $WEIR_MOUNT/$i; done'
         mv disks/h2/weir-*/data lost; echo ready";
    let job = submit(&site, "--nodes 3", script);
    wait_until_ready(&site, &job);
    wait_until("the job's end", || has_ended(&site, &job));
    assert_ne!(site.on(LOGIN, "find shared -type f -size +1M").succeeds(), "");
}

fn assert_next_job_saves_the_image(site: &Site, job: &str) {
    wait_until("the job's end", || has_ended(site, job));
    site.wait_until_nothing_remains(&HOSTS);
    let script = "weir up --pipeline night.toml 2>&1 || echo refused
         rm results; weir up; weir down --discard; echo ready";
    let next = submit(site, "--nodes 3", script);
    assert_says(&wait_until_ready(site, &next), &["--nodelist h1,h2,h3", "refused"]);
    assert_eq!(site.read("results/image"), "sky\n");
    assert_leaves_nothing(site, &next);
}

#[test]
fn a_requeued_job_starts_though_its_last_runs_servers_answer() {
    let site = Site::new(3).with_slurm();
    let script = "weir up --memory 64MiB; export SLURM_RESTART_COUNT=1
         weir up --memory 64MiB; weir run --step any -- true
         SLURM_RESTART_COUNT=0 weir down --discard || weir down --discard; echo ready";
    let job = submit(&site, "--nodes 3", script);
    assert_says(&wait_until_ready(&site, &job), &["another run of a job", "discarded"]);
}

#[test]
fn another_job_changes_nothing_in_a_jobs_cluster() {
    let site = Site::new(3).with_slurm();
    let script = "weir up --memory 64MiB --overflow shared
         weir run --step any -- sh -c 'echo sky > $WEIR_MOUNT/raw'
         until [ -d shared/weir-* ]; do sleep 0.1; done; echo ready; sleep 300";
    let job = submit(&site, "--nodes 3", script);
    wait_until_ready(&site, &job);
    let script = "for line in 'run --step any -- true' 'rm raw' reset 'down --discard'; do weir $line || true; done
         echo ready";
    let printed = wait_until_ready(&site, &submit(&site, "--nodes 3", script));
    assert_eq!(printed.matches(&format!("belongs to job {job}")).count(), 4, "{printed}");
    site.on(LOGIN, &format!("weir wait raw; scancel {job}")).succeeds();
    assert_leaves_nothing(&site, &job);
    assert_eq!(site.on(LOGIN, "ls shared").succeeds(), "");
}

#[test]
fn a_job_of_two_hosts_has_a_copy_of_each_file_on_both() {
    let site = Site::new(3).with_slurm();
    let script = "weir up --memory 64MiB
         srun weir run --step any -- bash -c 'for i in {1..30}; do echo > $WEIR_MOUNT/$(uname -n)-$i; done'
         weir ls --json > files.json
         echo ready";
    let job = submit(&site, "--nodes 2", script);
    assert_says(&wait_until_ready(&site, &job), &["3 nodes up", "h1 runs most of"]);
    let files: Vec<serde_json::Value> = serde_json::from_str(&site.read("files.json")).unwrap();
    let on_h2 = files.iter().filter(|it| it["nodes"].as_array().unwrap().contains(&"h2".into()));
    assert_eq!(on_h2.count(), 60, "{files:?}");
}

#[test]
fn ranks_of_srun_and_mpirun_count_as_tasks() {
    let site = Site::new(3).with_slurm();
    site.write(
        "night.toml",
        "[steps.first]\ntasks = 6\n[steps.second]\ntasks = 6\n\
         [[directories]]\npath = 'a'\nwriter = 'first'\nreaders = ['second']\ncommit = 'exit'\n\
         [[files]]\npath = 'a/*'\nwriter = 'first'\nreaders = ['second']\ncommit = 'exit'\n",
    );
    let job = submit(
        &site,
        "--nodes 3 --ntasks-per-node 2",
        "weir up --pipeline night.toml --memory 64MiB --mount /var/tmp/mount
         mkdir /var/tmp/mount/a
         export SLURM_OVERLAP=1 OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
         mpirun weir run --step second -- sh -c 'echo $(uname -n) saw $(cat /var/tmp/mount/a/*)' &
         srun weir run --step first -- sh -c 'echo $SLURM_PROCID > /var/tmp/mount/a/$SLURM_PROCID'
         wait $!
         weir run --step first -- srun true || true
         weir status --json > status.json
         echo ready",
    );
    let printed = wait_until_ready(&site, &job);
    for host in HOSTS {
        assert_eq!(printed.matches(&format!("{host} saw 0 1 2 3 4 5\n")).count(), 2, "{printed}");
    }
    assert_says(&printed, &["put it first: srun"]);
    let status: serde_json::Value = serde_json::from_str(&site.read("status.json")).unwrap();
    let steps = status["steps"].as_array().unwrap();
    assert_eq!(steps.len(), 2);
    assert!(
        steps.iter().all(|step| step["state"] == "succeeded" && step["succeeded"] == 6),
        "{steps:?}"
    );
}

#[test]
fn a_worker_runs_ranks_with_srun_and_mpirun_though_a_server_is_killed() {
    let site = Site::new(4).with_slurm();
    site.write(
        "night.toml",
        "steps.ingest.tasks = 1\nsteps.image.retry = 'clean'\n\
         files = [{ path = '*.scan', writer = 'ingest', readers = ['image'] },\n\
         { path = '*.plane', writer = 'image' }]",
    );
    site.write(
        "rank",
        "cat $WEIR_MOUNT/a.scan > $WEIR_MOUNT/$1-$(uname -n).plane
         [ -e killed ] || { touch held-$(uname -n); sleep 300; }",
    );
    site.write(
        "launch",
        "hosts=$(weir hosts); count=$(echo $hosts | tr , ' ' | wc -w)
         srun --nodelist $hosts --nodes $count --ntasks $count weir run --join -- sh -e rank srun
         mpirun --host $hosts -x WEIR_CLUSTER weir run --join -- sh -e rank mpirun",
    );
    let job = submit(
        &site,
        "--nodes 4",
        "weir up --pipeline night.toml --memory 64MiB --mount /var/tmp/mount
         export SLURM_OVERLAP=1 OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
         weir run --step ingest -- sh -c 'echo sky > $WEIR_MOUNT/a.scan'
         weir work --step image --each '*.scan' -- sh -e launch
         (cd /var/tmp/mount; grep sky *.plane | xargs; ls *.plane | wc -l); echo ready",
    );
    wait_until("the ranks", || (1..=4).all(|host| site.path(&format!("held-h{host}")).exists()));
    site.write("killed", "");
    let crash = "kill -KILL $(grep -szxl -e --kept /proc/[0-9]*/cmdline | cut -d/ -f3) || true";
    site.on("h3", crash).succeeds();
    let planes =
        ["mpirun", "srun"].map(|it| [1, 2, 4].map(|host| format!("{it}-h{host}.plane:sky")));
    let planes = format!("{}\n6\n", planes.concat().join(" "));
    assert_says(&wait_until_ready(&site, &job), &["had a rank on h3", "1 task succeeded", &planes]);
}

#[test]
fn a_host_of_the_job_that_fails_is_named() {
    let site = Site::new(3).with_slurm();
    site.on("h2", "ip link delete ib0").succeeds();
    site.on("h3", "mkdir /var/tmp/mount; touch /var/tmp/mount/stray").succeeds();
    let script = "weir up --interface ib0 || weir up --remote-weir /no/weir || weir up --mount /var/tmp/mount || echo ready";
    let job = submit(&site, "--nodes 3", script);
    assert_says(
        &wait_until_ready(&site, &job),
        &[
            "h2 cannot run a node: it has no address on ib0",
            "/no/weir: No such file",
            "h3 did not start: /var/tmp/mount holds files",
        ],
    );
    assert_leaves_nothing(&site, &job);
}

/// `srun` takes options from its environment, and a script may set them for its own steps.
#[test]
fn the_servers_step_ignores_what_a_script_has_set_for_its_own() {
    let site = Site::new(3).with_slurm();
    let script =
        "export SRUN_CPUS_PER_TASK=1 SLURM_EXACT=1 SLURM_EXCLUSIVE=user SLURM_HINT=nomultithread
         export SLURM_STDINMODE=none SLURM_STDOUTMODE=none SLURM_STDERRMODE=none
         export SLURM_GRES=gpu:1 SLURM_THREADS_PER_CORE=2 SLURM_SRUN_MULTI=1 SLURM_TASK_PROLOG=/bin/false
         weir up --memory 64MiB; weir down --discard; echo ready";
    let job = submit(&site, "--nodes 3", script);
    assert_says(&wait_until_ready(&site, &job), &["3 nodes up"]);
    assert_leaves_nothing(&site, &job);
}

/// `sbatch --signal` warns of the time limit in the same way: every step gets it.
#[test]
fn a_signal_for_the_jobs_programs_leaves_the_servers_running() {
    let site = Site::new(3).with_slurm();
    let script = "weir up --memory 64MiB
         weir run --step any -- sh -c 'echo kept > $WEIR_MOUNT/f'
         for warning in USR1 USR2 INT HUP; do scancel --signal $warning $SLURM_JOB_ID; sleep 1; done
         weir status
         srun weir run --step any -- sh -c 'cat $WEIR_MOUNT/f'
         echo ready";
    let job = submit(&site, "--nodes 3", script);
    assert_says(&wait_until_ready(&site, &job), &["3 of 3 nodes up", "kept\nkept\nkept\n"]);
    assert_leaves_nothing(&site, &job);
}

/// `--signal=TERM@120` sends it, and so does the start of a preempted job's grace time.
#[test]
fn sigterm_discards_nothing_until_the_job_has_ended() {
    let site = Site::new(3).with_slurm();
    let script = "weir up --memory 64MiB
         weir run --step any -- sh -c 'echo kept > $WEIR_MOUNT/f'
         scancel --signal TERM $SLURM_JOB_ID; sleep 4
         srun weir run --step any -- sh -c 'cat $WEIR_MOUNT/f'
         echo ready";
    let job = submit(&site, "--nodes 3", script);
    assert_says(&wait_until_ready(&site, &job), &["kept\nkept\nkept\n"]);
    assert_leaves_nothing(&site, &job);
}

#[test]
fn a_stopped_job_keeps_its_folder() {
    let site = Site::new(3).with_slurm();
    let job = submit(&site, "--nodes 3", "weir up --memory 64MiB; echo ready; sleep 300");
    wait_until_ready(&site, &job);
    site.on(LOGIN, &format!("scancel --signal STOP {job}")).succeeds();
    let other = submit(&site, "--nodes 3", "weir up --memory 64MiB 2>&1 || echo ready");
    assert_says(&wait_until_ready(&site, &other), &[&format!("belongs to job {job}")]);
    let mute = "mkdir bin; ln -s /bin/false bin/squeue; PATH=$PWD/bin:$PATH weir up --nodes 3";
    site.on(LOGIN, mute).fails_with(&format!("cannot tell whether job {job} is over"));
}

#[test]
fn a_heterogeneous_job_has_a_server_on_each_host() {
    let site = Site::new(3).with_slurm();
    let script = "weir up --memory 64MiB; weir status; echo ready";
    let job = submit(&site, "--nodes 2 --exclusive : --nodes 1 --exclusive", script);
    assert_says(&wait_until_ready(&site, &job), &["3 of 3 nodes up", "h3"]);
    assert_leaves_nothing(&site, &job);
}

#[test]
fn a_lost_host_does_not_keep_another_from_starting_again() {
    let site = Site::new(4).with_slurm();
    let job = submit(&site, "--nodes 4 --no-kill", "weir up --memory 64MiB; echo ready; sleep 300");
    wait_until_ready(&site, &job);
    site.power_off("h4");
    site.on(LOGIN, "scontrol update nodename=h4 state=down reason=lost").succeeds();
    let crash = "kill -KILL $(grep -szxl -e --kept /proc/[0-9]*/cmdline | cut -d/ -f3) || true";
    site.on("h2", crash).succeeds();
    site.on(LOGIN, "weir up").fails_with("1 of 2 hosts did not start: h4");
    wait_until("h2", || site.on(LOGIN, "weir status").wait().stdout.contains("3 of 4 nodes up"));
}

#[test]
fn a_job_that_ends_without_its_results_has_failed() {
    let site = Site::new(3).with_slurm();
    site.write("night.toml", "[[files]]\npath = '*'\nsave_to = 'results'\n");
    site.write("results", "in the way");
    let script = "weir up --pipeline night.toml --memory 64MiB
         weir run --step any -- bash -c 'echo sky > $WEIR_MOUNT/image'
         echo ready";
    let job = submit(&site, "--nodes 3", script);
    wait_until_ready(&site, &job);
    wait_until("the job's end", || has_ended(&site, &job));
    let facts = site.on(LOGIN, &format!("scontrol show job {job}")).succeeds();
    let answers = weir_testkit::Answers { right: false, wrong: true };
    weir_testkit::known_bug(
        "job-ends-well-without-its-results",
        facts.contains("JobState=COMPLETED"),
        answers,
    );
}
