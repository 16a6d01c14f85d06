use weir_testkit::Cluster;

use crate::*;

fn names(cluster: &Cluster) -> Vec<String> {
    cluster.wait_healthy().nodes.into_iter().map(|node| node.name).collect()
}

#[test]
fn every_first_node_is_replaced_while_files_are_written() {
    let cluster = night();
    (0..3).for_each(|node| write_files(&cluster, node, &format!("from{node}-"), 8));
    assert_says(&cluster.weir(&["drain", "n1"]).fails(), &["only 2 nodes would stay"]);
    assert_says(&cluster.weir(&["add"]).succeeds(), &["n4 is up"]);
    let on_n4 = |line: &str| {
        cluster.spawn_weir(&[
            "run",
            "--step",
            "s",
            "--node",
            "n4",
            "bash",
            "-ec",
            &format!("cd $WEIR_MOUNT; {line}"),
        ])
    };
    let each = "head -c 99999 /dev/urandom | tee w$i | md5sum | sed s/-$/w$i/ >> $SCRATCH/sums";
    let writer =
        on_n4(&format!("until [ -e $SCRATCH/stop ]; do i=$((i + 1)); {each}; sleep 0.05; done"));
    cluster.weir(&["up", "--nodes", "6"]).succeeds();
    for node in 0..3 {
        cluster.weir(&["drain", cluster.name(node)]).succeeds();
        assert!(
            !is_alive(cluster.pid(node))
                && !cluster.data_dir(node).exists()
                && !cluster.mount(node).exists()
        );
    }
    std::fs::write(cluster.scratch().join("stop"), "").unwrap();
    writer.succeeds();
    assert_eq!(names(&cluster), ["n4", "n5", "n6"]);
    on_n4("md5sum --quiet -c $SCRATCH/sums").succeeds();
    cluster.weir(&["down"]).succeeds();
    cluster.weir(&["up"]).succeeds();
    on_n4("md5sum --quiet -c $SCRATCH/sums").succeeds();
}

#[test]
fn a_drain_waits_for_the_nodes_tasks_and_takes_no_new_ones() {
    let cluster = Cluster::builder(WEIR, "").nodes(4).start();
    let mut task = cluster.task(3, "s", "exec 3> late; echo ready; read -r; echo all >&3");
    task.wait_for_output("ready");
    let mut drain = cluster.spawn_weir(&["drain", "n4"]);
    cluster.wait_status("the drain to begin", |status| status.nodes[3].state == "draining");
    weir_testkit::wait_until("a refusal", || {
        cluster.task(3, "s", "true").wait().stderr.contains("being drained")
    });
    drain.assert_blocked();
    task.send_line("");
    task.succeeds();
    drain.succeeds();
    assert_eq!(cluster.task(0, "s", "cat late").succeeds(), "all\n");
    assert_eq!(names(&cluster), ["n1", "n2", "n3"]);
}

#[test]
fn a_drain_waits_for_the_tasks_of_a_node_that_pauses() {
    let cluster = Cluster::builder(WEIR, "").nodes(4).arg("--timeout=120s").start();
    let mut task = cluster.task(3, "s", "exec 3> late; echo ready; read -r; echo all >&3");
    task.wait_for_output("ready");
    let mut drain = cluster.spawn_weir(&["drain", "n4"]);
    cluster.wait_status("the drain to begin", |status| status.nodes[3].state == "draining");
    cluster.pause(3);
    weir_testkit::wait_until("the drain to notice", || {
        let said = drain.stderr();
        said.lines().any(|line| !line.contains("1 task")) || !drain.is_running()
    });
    cluster.resume(3);
    task.send_line("");
    task.succeeds();
    drain.succeeds();
    assert_eq!(cluster.task(0, "s", "cat late").succeeds(), "all\n");
}

#[test]
fn a_dead_node_can_be_taken_out() {
    let cluster = Cluster::builder(WEIR, "").nodes(4).start();
    write_files(&cluster, 1, "f", 10);
    cluster.kill(1);
    cluster.weir(&["drain", "n2"]).succeeds();
    assert_eq!(names(&cluster), ["n1", "n3", "n4"]);
    assert_eq!(cluster.sandbox().mounts().len(), 3);
    check_files(&cluster, 0);
}

#[test]
fn a_forced_drain_does_not_take_a_stored_cluster_for_one_that_has_not_begun() {
    let cluster = Cluster::builder(WEIR, "").nodes(4).arg("--shards=1").start();
    cluster.task(3, "w", "echo kept > f").succeeds();
    cluster.weir(&["down"]).succeeds();
    (0..2).for_each(|node| std::fs::remove_dir_all(cluster.data_dir(node)).unwrap());
    let _up = cluster.spawn_weir(&["up", "--node", "n2", "--node", "n3", "--node", "n4"]);
    cluster.wait_status("three servers", |status| {
        status.nodes.iter().filter(|node| node.state == "down").count() == 1
    });
    let said = cluster.weir(&["drain", "--force", "n1"]).succeeds();
    assert_says(&said, &["n1 is drained"]);
}

#[test]
fn a_drain_lets_a_file_have_its_last_close() {
    let rules = "files = [{ path = 'table', writer = 'fill', commit.closes = 2 }]";
    let cluster = Cluster::builder(WEIR, rules).nodes(4).start();
    named(&cluster, 3, "fill", "1", "echo 1 >>table").succeeds();
    let drain = cluster.spawn_weir(&["drain", "n4"]);
    weir_testkit::wait_until("the drain to wait", || drain.stderr().contains("1 growing file"));
    cluster.task(3, "other", "true").fails_with("being drained");
    named(&cluster, 3, "fill", "2", "echo 2 >>table").succeeds();
    drain.succeeds();
    assert_eq!(cluster.task(0, "read", "cat table").succeeds(), "1\n2\n");
}

#[test]
fn a_drain_lets_any_step_close_a_file_whose_rule_names_no_writer() {
    let rules = "files = [{ path = 'table', commit.closes = 2 }]";
    let cluster = Cluster::builder(WEIR, rules).nodes(4).start();
    named(&cluster, 3, "fill", "1", "echo 1 >>table").succeeds();
    let drain = cluster.spawn_weir(&["drain", "n4"]);
    weir_testkit::wait_until("the drain to wait", || drain.stderr().contains("1 growing file"));
    named(&cluster, 3, "other", "2", "echo 2 >>table").succeeds();
    drain.succeeds();
    assert_eq!(cluster.task(0, "read", "cat table").succeeds(), "1\n2\n");
}

#[test]
fn a_drain_takes_the_files_that_the_last_user_of_its_closed_mount_leaves() {
    use weir_testkit::tasks::{paused, python, resumed};
    let cluster = Cluster::builder(WEIR, "").nodes(4).start();
    let late = r#"input("paused")
for beam in range(64): os.write(os.open(f"late{beam}", os.O_WRONLY | os.O_CREAT), b"x")"#;
    let writer = paused(cluster.shell(3, &format!("exec {}", python(late))));
    // The drain needs it for its last look.
    let lock = std::fs::File::create(cluster.folder().join("lock")).unwrap();
    lock.lock().unwrap();
    let drain = cluster.spawn_weir(&["drain", "n4"]);
    weir_testkit::wait_until("the mount to close", || cluster.sandbox().mounts().len() == 3);
    resumed(writer).succeeds();
    drop(lock);
    drain.succeeds();
    assert_eq!(cluster.task(0, "read", "cat late* | wc -c").succeeds(), "64\n");
}
