//! A hard link is a copy, and must hide no change and no lock.

use weir_testkit::scripts::*;

use crate::*;

#[test]
fn a_rename_onto_a_hard_link_keeps_both_names() {
    let cluster = after("echo x > a; ln a b");
    let code = "os.rename('a', 'b'); print(open('a').read(), open('b').read())";
    assert_eq!(answer(python_task(&cluster, 0, "move", code)), "x x");
    assert_eq!(look(&cluster, "ls"), "a\nb\n");
}

#[test]
fn a_shared_lock_holds_under_a_new_hard_link() {
    let cluster = after("echo data | tee job other");
    let holder = paused(cluster.task(0, "hold", &format!("exec 9< job; flock -s 9; {PAUSE}")));
    cluster.task(1, "link", "ln job job.1").succeeds();
    for node in [0, 1] {
        for removal in ["rm job", "mv other job"] {
            let line = format!("{removal} || true; flock -n job.1 echo held");
            assert_eq!(cluster.shell(node, &line).wait().stdout, "");
        }
    }
    resumed(holder).succeeds();
    assert_eq!(look(&cluster, "flock -s job true; rm job; flock job.1 echo held"), "held\n");
}

#[test]
fn a_handle_on_a_removed_name_misses_no_change_under_the_new_one() {
    let cluster = after(": > lock; echo old | tee a b");
    let line = "exec 3< a; ln a a.1; rm a; echo new > a.1; cat <&3";
    let own = cluster.task(0, "edit", line).wait();
    assert!(own.stderr.contains(ESTALE), "{own}");
    let reader =
        paused(cluster.task(0, "read", &format!("exec 3< b; {PAUSE}; flock lock cat <&3")));
    cluster.task(0, "move", "ln b b.1; rm b").succeeds();
    cluster.task(1, "change", "flock lock sh -c 'echo new > b.1'").succeeds();
    let locked = resumed(reader).wait();
    assert!(locked.stderr.contains(ESTALE), "{locked}");
}

#[test]
fn another_tasks_handle_on_a_removed_name_stays_on_its_generation() {
    let cluster = after("echo old > a");
    let reader = paused(cluster.task(0, "read", &format!("exec 3< a; {PAUSE}; cat <&3")));
    cluster.task(0, "edit", "ln a b; rm a; echo new > b").succeeds();
    assert_eq!(answer(resumed(reader)), "old");
}

#[test]
fn a_lock_spares_a_handle_whose_file_and_twin_were_only_removed() {
    let cluster = after(": > lock");
    for nodes in [[0, 0], [0, 1], [1, 1]] {
        cluster.task(0, "make", "echo old > a; ln a b").succeeds();
        let line = format!("exec 3< a; {PAUSE}; flock lock cat <&3");
        let reader = paused(cluster.task(0, "read", &line));
        cluster.task(nodes[0], "tidy", "flock lock rm a").succeeds();
        cluster.task(nodes[1], "tidy", "flock lock rm b").succeeds();
        assert_eq!(answer(resumed(reader)), "old");
    }
}

#[test]
fn a_hard_link_that_another_node_has_removed_cannot_be_locked() {
    let cluster = after("echo data > job; ln job job.1");
    let holder = paused(cluster.task(0, "hold", &format!("exec 9< job; {PAUSE}; flock -s 9")));
    cluster.task(1, "move", "rm job").succeeds();
    resumed(holder).fails_with("Operation not permitted");
    assert_eq!(look(&cluster, "flock job.1 echo held"), "held\n");
}

#[test]
fn a_handle_misses_no_change_of_its_tasks_under_a_name_that_another_node_has_linked() {
    for (moves, change, found) in [
        ("ln a b; rm a", "echo new >b", "(exit status: 1)"),
        ("ln a c; rm a; ln c b; rm c", "echo new >>b", "(exit status: 1)"),
        ("cp -p a b", "echo new >b", "old"),
        ("cp -p a b; mv a c", "echo new >b", "old"),
        ("cp a b; rm a", "echo new >b", "old"),
    ] {
        let cluster = after("echo old >a");
        let edit = format!("exec 3<a; {PAUSE}; {change}; cat <&3");
        let editor = paused(cluster.task(0, "edit", &edit));
        cluster.task(1, "move", moves).succeeds();
        cluster.task(0, "check", "cat b").succeeds();
        assert_eq!(answer(resumed(editor)), found, "{moves}");
    }
}
