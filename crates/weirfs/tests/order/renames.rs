//! A rename that gives 0 has happened, and one that is refused has not.

use weir_testkit::operator::wait_until_full;

use crate::*;

#[test]
fn of_several_nodes_that_make_one_rename_only_one_is_told_0() {
    let cluster = Cluster::start(WEIR, "");
    let jobs = "for i in {0..99}; do echo > todo/f$i; ln -s x todo/l$i; mkdir todo/d$i; done
        for i in {0..99..2}; do echo > doing/f$i; mkdir doing/d$i; done";
    cluster.task(0, "plan", &format!("mkdir todo doing; {jobs}")).succeeds();
    let claim = python(
        r#"[os.lstat("doing/" + name) for name in os.listdir("doing")]; print("paused"); input()
for job in (f"{kind}{number}" for kind in "fld" for number in range(100)):
    try: os.rename(f"todo/{job}", f"doing/{job}")
    except OSError: continue
    print(job)"#,
    );
    let workers = [0, 1, 2].map(|node| paused(cluster.task(node, "work", &claim))).map(resumed);
    let won = workers.map(|worker| worker.wait().stdout.lines().count() - 1);
    assert_eq!(won.iter().sum::<usize>(), 300, "{won:?}");
}

#[test]
fn a_rename_inside_a_folder_that_has_just_moved_leaves_the_folder_whole() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "make", "mkdir a; echo > a/x").succeeds();
    let inside = paused(cluster.task(
        0,
        "stand",
        &format!("cd a; {PAUSE}; /bin/pwd -P; readlink /proc/$$/cwd"),
    ));
    let code = r#"os.stat("a"); os.system("mv a b"); os.rename("b/x", "b/y")"#;
    cluster.task(0, "move", &python(code)).succeeds();
    assert_eq!(resumed(inside).succeeds().matches("/b\n").count(), 2);
}

#[test]
fn a_time_that_is_set_while_a_rename_copies_its_file_stays() {
    let rules = "files = [{ path = 'raw/*', commit = 'close' }, { path = 'kept/*' }]";
    let cluster = Cluster::builder(WEIR, rules).memory("32MiB").spill("32MiB").start();
    cluster.task(2, "ingest", "mkdir raw kept more; head -c 4M /dev/urandom > raw/sky").succeeds();
    let filler =
        cluster.task(1, "ingest", "for i in {1..100}; do head -c 1M /dev/zero > raw/more$i; done");
    wait_until_full(&cluster);
    let mut mover = cluster.task(1, "sort", "mv raw/sky kept/sky");
    weir_testkit::operator::wait_ended_or_waiting(&cluster, &mut mover, "kept/sky");
    cluster.task(2, "date", &python(r#"os.utime("raw/sky", (1000, 1000))"#)).succeeds();
    filler.signal_group(weir_testkit::Signal::KILL);
    cluster.task(0, "clear", "rm raw/more*").succeeds();
    mover.wait();
    assert_eq!(cluster.task(0, "look", "stat -c %Y */sky").succeeds(), "1000\n");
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
