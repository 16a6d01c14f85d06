//! Outside `weir run`, who is refused once a lock has gone with its node.

use super::*;

const UPDATE: &str = "echo ours > $WEIR_MOUNT/n.close";
const TASK: &str = "$WEIR run --node n1 --step add -- tee $WEIR_MOUNT/n.close < /dev/null";

fn crash(cluster: &Cluster) {
    cluster.kill(0);
    cluster.restart();
}

fn pause(cluster: &Cluster) {
    cluster.pause(0);
    cluster.task(1, "add", "flock lock true").succeeds();
    cluster.resume(0);
}

/// Node 0 runs `holder`, in which `{}` makes an `update` once a `fault` has taken its lock.
fn update_under_a_lost_lock(holder: &str, update: &str, fault: impl Fn(&Cluster)) {
    let cluster = start();
    make(&cluster, "touch lock other; echo 0 > n.close");
    let work = format!("cd /; echo held; read -r _ <&8; ({update}) || echo refused");
    let mut holder = cluster.shell(0, &format!("exec 8<&0; {}", holder.replace("{}", &work)));
    let freed =
        "exec 9< other; flock 9; flock -u 9; cd /; echo freed; read -r; cat $WEIR_MOUNT/n.close";
    let mut earlier = cluster.shell(0, freed);
    holder.wait_for_output("held");
    earlier.wait_for_output("freed");
    fault(&cluster);
    cluster.wait_healthy();
    cluster.task(1, "add", "flock lock sh -c 'echo theirs > n.close'").succeeds();
    holder.send_line("");
    let end = holder.wait();
    assert_eq!(end.stdout, "held\nrefused\n");
    assert!(end.stderr.contains(EIO), "{}", end.stderr);
    earlier.send_line("");
    assert_eq!(earlier.succeeds(), "freed\ntheirs\n");
}

#[test]
fn a_holder_outside_a_task_is_refused_after_its_server_has_restarted() {
    update_under_a_lost_lock("flock lock bash -c '{}'", UPDATE, crash);
}

#[test]
fn a_shared_locks_holder_is_refused_after_its_server_has_restarted() {
    update_under_a_lost_lock("flock -s lock bash -c '{}'", UPDATE, crash);
}

/// Slurm sets this limit in every job that has a limit on memory.
#[test]
fn a_holder_with_a_memory_limit_can_lock_and_is_refused_after_a_restart() {
    update_under_a_lost_lock("ulimit -m 4000000; flock lock bash -c '{}'", UPDATE, crash);
}

#[test]
fn a_task_that_is_started_under_a_lost_lock_is_refused() {
    update_under_a_lost_lock("flock lock bash -c '{}'", TASK, pause);
}

#[test]
fn a_task_that_is_started_under_a_lost_shared_lock_is_refused() {
    update_under_a_lost_lock("flock -s lock bash -c '{}'", TASK, pause);
}

#[test]
fn a_child_that_is_left_a_lost_lock_is_refused() {
    update_under_a_lost_lock("bash -c 'exec 9< lock; flock 9; ({}) &' | cat", UPDATE, crash);
}

/// As in a pool of workers. The subshell that updates the file starts only after the fault.
#[test]
fn a_worker_that_was_started_before_its_parents_lock_is_refused() {
    let holder = "mkfifo $SCRATCH/go; (read -r _ < $SCRATCH/go; {}) &
        exec 9< lock; flock 9; echo > $SCRATCH/go; wait";
    update_under_a_lost_lock(holder, UPDATE, crash);
    update_under_a_lost_lock(holder, TASK, pause);
}

#[test]
fn a_subshell_that_has_locked_its_shells_descriptor_is_refused() {
    update_under_a_lost_lock("exec 9< lock; (flock 9; {}) | cat", UPDATE, crash);
}

#[test]
fn a_child_that_has_given_up_a_lock_of_its_own_is_still_refused() {
    let holder = "flock lock bash -c 'exec 9< other; flock 9; flock -u 9; {}'";
    update_under_a_lost_lock(holder, UPDATE, crash);
}

#[test]
fn a_lost_locks_child_is_refused_although_the_server_was_short_of_descriptors_at_its_next_call() {
    let cluster = start();
    make(&cluster, "touch lock; echo 0 > n.close");
    let work = format!(
        "test -e n.close; echo held; read -r _; test -e n.close; echo looked; read -r _; {UPDATE}"
    );
    let mut holder = cluster.shell(0, &format!("flock lock bash -c '{work}'"));
    holder.wait_for_output("held");
    pause(&cluster);
    cluster.wait_healthy();
    cluster.task(1, "add", "flock lock sh -c 'echo theirs > n.close'").succeeds();
    let prlimit = |arguments: &str| {
        let line = format!("prlimit --pid {} --nofile{arguments}", cluster.pid(0));
        cluster.shell(2, &line).succeeds()
    };
    let limit = prlimit(" -o SOFT --noheadings --raw");
    prlimit("=3:");
    holder.send_line("");
    holder.wait_for_output("looked");
    prlimit(&format!("={}:", limit.trim()));
    holder.send_line("");
    holder.fails_with(EIO);
    assert_eq!(look(&cluster, "cat n.close"), "theirs\n");
}

#[test]
fn a_holder_that_cannot_be_marked_gets_no_lock_outside_a_task() {
    let cluster = start();
    make(&cluster, "touch lock");
    let limits = "ulimit -m 4000000; ulimit -x 4096";
    cluster.shell(0, &format!("{limits}; flock lock true")).fails_with("No locks available");
    cluster
        .shell(0, &format!("{limits}; $WEIR run --node n1 --step a -- flock lock true"))
        .succeeds();
}
