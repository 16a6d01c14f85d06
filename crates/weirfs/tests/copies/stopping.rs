//! `weir down` gives 0 only if every committed file will be back.

use weir_testkit::wait_until;

use crate::cluster;

#[test]
fn down_promises_nothing_for_a_node_that_dies_with_last_copies() {
    let cluster = cluster(3, "").start();
    cluster.task(0, "w", "for i in {1..1500}; do echo $i > $i; done").succeeds();
    // Its save gets as far as the index, and while it is paused nothing is repaired from it.
    let spill = cluster.data_dir(0).join("spill");
    cluster.shell(1, &format!("mkfifo '{}/index.new'", spill.display())).succeeds();
    cluster.kill(2);
    cluster.pause(0);
    cluster.spawn_node(2, &[]);
    cluster.wait_up(2);
    let down = cluster.spawn_weir(&["down"]);
    wait_until("a save to begin", || spill.read_dir().unwrap().count() > 1);
    cluster.kill(0);
    let down = down.wait();
    std::fs::remove_file(spill.join("index.new")).unwrap();
    if down.status.success() {
        cluster.restart();
        assert_eq!(cluster.task(1, "r", "cat * | wc -l").succeeds(), "1500\n", "{down}");
    } else {
        assert!(!down.stdout.contains("1500 committed files will be back"), "{down}");
    }
}
