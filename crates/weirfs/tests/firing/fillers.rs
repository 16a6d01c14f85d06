//! A folder that a process outside `weir run` has made is whole only if that has ended well.

use crate::*;

const FILL: &str =
    r#"os.makedirs("store/c", exist_ok=True); open("store/c/0", "w").close(); input("paused")"#;

#[test]
fn a_wait_for_a_folder_fails_if_its_maker_is_killed_until_that_is_run_again() {
    let cluster = Cluster::start(WEIR, "");
    let maker = paused(cluster.shell(0, &python(FILL)));
    let mut wait = cluster.spawn_weir(&["wait", "store"]);
    wait.assert_blocked();
    maker.signal_group(weir_testkit::Signal::KILL);
    wait.fails_with("has failed");
    cluster.shell(1, "echo > store/notes").succeeds();
    cluster.spawn_weir(&["wait", "store"]).fails_with("has failed");

    let repeat = paused(cluster.shell(1, &python(FILL)));
    let mut wait = cluster.spawn_weir(&["wait", "store"]);
    wait.assert_blocked();
    resumed(repeat).succeeds();
    wait.succeeds();
}

#[test]
fn a_wait_for_a_folder_fails_if_its_makers_node_is_lost_until_it_is_accepted() {
    let cluster = Cluster::builder(WEIR, "").nodes(4).start();
    let _maker = paused(cluster.shell(3, &python(FILL)));
    cluster.wait_state(0, "store/c/0", "committed");
    cluster.kill(3);
    cluster.spawn_weir(&["wait", "store"]).fails_with("lost its node");
    cluster.weir(&["accept", "store"]).succeeds();
    cluster.weir(&["wait", "store"]).succeeds();
}

#[test]
fn a_failure_counts_for_the_folders_above_until_its_own_is_removed() {
    let cluster = Cluster::start(WEIR, "");
    let line = r#"os.makedirs("out/store"); open("out/store/0", "w").close(); sys.exit(1)"#;
    for _ in ["it makes out", "it finds out"] {
        cluster.shell(0, &python(line)).fails();
        cluster.spawn_weir(&["wait", "out"]).fails_with("that was filling it");
        cluster.weir(&["rm", "-r", "out/store"]).succeeds();
        cluster.weir(&["wait", "out"]).succeeds();
    }
}

#[test]
fn a_worker_that_its_owner_dismisses_has_not_failed() {
    let cluster = Cluster::start(WEIR, "");
    let pool = r#"done, tell = os.pipe(); worker = os.fork()
if not worker: os.mkdir("store"); open("store/0", "w").close(); os.write(tell, b"x"); input()
os.read(done, 1); os.kill(worker, 15); os.wait()"#;
    cluster.shell(0, &python(pool)).succeeds();
    cluster.weir(&["wait", "store"]).succeeds();
}
