//! A folder's modification time is the same everywhere, and moves as on a local disk.

use crate::*;

#[test]
fn a_folder_has_one_time_on_every_node() {
    let cluster = Cluster::builder(WEIR, "").nodes(5).start();
    let times = "stat -c '%n %.9Y %.9Z' . {1..8} ?/in";
    let line = format!("mkdir -p {{1..8}}/in; {times} > /dev/null; echo > later; {times}");
    let first = cluster.task(0, "w", &line).succeeds();
    for node in 1..5 {
        assert_eq!(cluster.task(node, "r", times).succeeds(), first);
        assert_eq!(cluster.task(node, "r", "find ? -newer later").succeeds(), "");
    }
}

#[test]
fn a_time_that_is_set_holds_until_a_name_comes_or_goes() {
    let cluster = Cluster::start(WEIR, "");
    let script = r#"mkdir {1..6}
        after() { touch -d @1000 . ?; eval "$1"; echo "$1:" $(find . ? -maxdepth 0 -newermt @1000); }
        after 'echo > 1/a'; after 'echo more >> 1/a; chmod 700 1 1/a; touch 1/a'
        after 'mv 1/a 1/b'; for n in 2 3 4 5; do after "mv $((n - 1))/b $n"; done
        after 'ln -s b 5/c'; after 'rm 5/c'; after 'mkdir 5/d'; after 'mkdir 5/d/e'
        after 'rm -r 5/d'; after 'mv 5 7'; touch -d @2000000000 6; stat -c %Y 6; echo > 6/a"#;
    let wanted = "echo > 1/a: 1\necho more >> 1/a; chmod 700 1 1/a; touch 1/a:\nmv 1/a 1/b: 1\n\
        mv 1/b 2: 1 2\nmv 2/b 3: 2 3\nmv 3/b 4: 3 4\nmv 4/b 5: 4 5\nln -s b 5/c: 5\nrm 5/c: 5\n\
        mkdir 5/d: 5\nmkdir 5/d/e:\nrm -r 5/d: 5\nmv 5 7: .\n2000000000\n";
    assert_eq!(cluster.task(0, "w", script).succeeds(), wanted);
    let later = "stat -c %Y 1 7; find 6 -maxdepth 0 -newermt @1000 ! -newermt @1999999999
        touch -d @1000 7; rm 7/b; find 7 -newermt @1000";
    assert_eq!(cluster.task(2, "r", later).succeeds(), "1000\n1000\n6\n7\n");
}

#[test]
fn tar_and_cp_give_folders_their_times_for_every_node() {
    let cluster = Cluster::start(WEIR, "");
    let line = "mkdir -p a/b x; echo > a/b/f; touch -d @1000 a a/b; tar c a | tar xC x; cp -a a c";
    cluster.task(0, "w", line).succeeds();
    for node in 0..3 {
        let times = cluster.task(node, "r", "stat -c %Y x/a x/a/b c c/b").succeeds();
        assert_eq!(times, "1000\n".repeat(4));
    }
}

#[test]
fn a_retry_sees_the_time_that_an_earlier_success_gave_to_a_folder() {
    let cluster = Cluster::start(WEIR, "");
    named(&cluster, 0, "w", "a", "mkdir cal; echo > cal/f; touch -d @1000 cal").succeeds();
    named(&cluster, 0, "w", "a", "echo > other; exit 1").fails();
    assert_eq!(named(&cluster, 1, "w", "a", "stat -c %Y cal").succeeds(), "1000\n");
}

#[test]
fn a_retry_does_not_trust_the_time_of_a_folder_in_which_its_task_made_a_name() {
    let cluster = Cluster::start(WEIR, "");
    cluster
        .task(0, "prep", "mkdir cal; echo 1 > cal/1; touch -d @1000 cal; echo 2 > raw")
        .succeeds();
    let job = "test cal -nt raw || cp raw cal/2; test -e $SCRATCH/mended; cat cal/*";
    named(&cluster, 0, "w", "a", job).fails();
    touch(&cluster, "mended");
    named(&cluster, 1, "w", "a", job).fails_with(EIO);
}

#[test]
fn a_retry_sees_a_folders_touch_that_spoke_for_a_committed_file() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "cal/*", commit = "close" }]"#);
    cluster.task(0, "prep", "mkdir cal; echo 1 > cal/f; touch -d @1000 cal").succeeds();
    named(&cluster, 0, "w", "a", "exec > log; echo 2 > cal/f; touch -d @2000 cal; exit 1").fails();
    let time = named(&cluster, 1, "w", "a", "stat -c %Y cal").succeeds();
    assert_eq!(time, "2000\n");
}

#[test]
fn a_folders_rename_changes_its_ctime_and_not_its_mtime() {
    let cluster = Cluster::start(WEIR, "");
    let line = r#"mkdir empty full {1..4}; echo > full/a
        for it in empty full; do for to in moved {1..4}/$it; do
            read -r m c < <(stat -c '%.9Y %.9Z' $it); mv $it $to; it=$to
            [[ $(stat -c %.9Y $it) == "$m" && $(stat -c %.9Z $it) > $c ]] || echo $it
        done; done"#;
    assert_eq!(cluster.task(0, "w", line).succeeds(), "");
}
