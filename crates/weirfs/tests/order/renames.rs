//! A rename that gives 0 has happened, and one that is refused has not.

use weir_testkit::operator::wait_until_full;

use crate::*;

#[test]
fn of_several_nodes_that_make_one_rename_only_one_is_told_0() {
    let cluster = Cluster::start(WEIR, "");
    let jobs = "for i in {0..99}; do echo > todo/f$i; ln -s x todo/l$i; done";
    cluster.task(0, "plan", &format!("mkdir todo doing; {jobs}")).succeeds();
    let claim = python(
        r#"print("paused"); input()
for job in (f"{kind}{number}" for kind in "fl" for number in range(100)):
    try: os.rename(f"todo/{job}", f"doing/{job}")
    except OSError: continue
    print(job)"#,
    );
    let workers = [0, 1, 2].map(|node| paused(cluster.task(node, "work", &claim))).map(resumed);
    let won = workers.map(|worker| worker.wait().stdout.lines().count() - 1);
    assert_eq!(won.iter().sum::<usize>(), 200, "{won:?}");
}

#[test]
fn a_rename_that_has_no_room_for_its_copy_leaves_both_names_as_they_were() {
    let rules = "files = [{ path = 'raw/*', commit = 'close' }, { path = 'kept/*' }]";
    let cluster = Cluster::builder(WEIR, rules).memory("32MiB").spill("32MiB").start();
    let make = "mkdir raw kept; head -c 4M /dev/urandom > raw/sky; cksum < raw/sky";
    let sum = cluster.task(2, "ingest", make).succeeds();
    let fill = "for i in {1..100}; do head -c 1M /dev/zero > raw/more$i; done";
    let _filler = cluster.task(1, "ingest", fill);
    wait_until_full(&cluster);
    cluster.task(1, "sort", "mv raw/sky kept/sky").fails_with("No space left");
    assert_eq!(cluster.task(2, "look", "ls kept; cksum < raw/sky").succeeds(), sum);
}
