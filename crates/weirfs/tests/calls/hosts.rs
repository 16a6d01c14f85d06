//! Hosts and containers that lack something.

use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::*;

#[test]
fn a_task_is_refused_where_its_mount_is_a_bare_folder() {
    let cluster = after("true");
    let line = r#"cd /; unshare -rm sh -c '
        mount -t tmpfs bare "$0" && "$WEIR" run --step w --node "$1" -- touch "$0/a"'"#;
    let line = format!("{line} {} {}", cluster.mount(0).display(), cluster.name(0));
    cluster.shell(0, &line).fails_with("is not mounted");
}

#[test]
fn a_cluster_that_was_made_with_map_memory_opens_and_shows_no_memory() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'sky', readers = ['r'] }]");
    cluster.task(0, "w", "head -c 6M /dev/urandom > sky").succeeds();
    cluster.down();
    let path = cluster.folder().join("cluster.toml");
    let stored = std::fs::read_to_string(&path).unwrap();
    assert!(stored.contains("\nshards = "));
    std::fs::write(path, stored.replace("\nshards = ", "\nmap_memory = true\nshards = ")).unwrap();
    cluster.restart();
    let map = r#"import mmap
sky = mmap.mmap(os.open("sky", 0), 0, access=mmap.ACCESS_READ)
assert sky[:] == open("sky", "rb").read() and "weir-arena" not in open("/proc/self/maps").read()"#;
    cluster.task(0, "r", &format!("cat sky > /dev/null; {}", python(map))).succeeds();
}

#[test]
fn a_server_that_is_short_of_descriptors_still_learns_its_writers_statuses() {
    let rules =
        "files = [{ path = '*.close', commit = 'close' }, { path = '*.exit', commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    let limit = Rlimit { current: Some(1024), maximum: Some(1024) };
    prlimit(Pid::from_raw(cluster.pid(0) as i32), Resource::Nofile, limit).unwrap();
    let crowd = "for i in {1..300}; do (test -e $i || echo $i; exec sleep 1000) & done; wait";
    let crowd = cluster.shell(0, crowd);
    weir_testkit::wait_until("the crowd", || crowd.stdout().lines().count() == 300);
    let raise = python(r#"with open("a.close", "w") as out: out.write("half"); raise KeyError"#);
    cluster.shell(0, &format!("{raise} || echo whole | tee b.exit")).succeeds();
    cluster.task(1, "look", "cat a.close").fails_with(EIO);
    assert_eq!(look(&cluster, "cat b.exit"), "whole\n");
}
