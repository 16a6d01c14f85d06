//! The committed versions that are kept behind a rewrite or a rename, and going back to them.

use crate::{attempt, cluster, holders, leave_out};

const RULES: &str =
    "[[files]]\npath = 'raw-*'\ncommit = 'close'\n[[files]]\npath = 'done-*'\ncommit = 'exit'";

/// `line` renames `from` over `to` on a node that is then lost.
fn both_ends_outlive(line: &str, from: &str, to: &str) {
    let cluster = cluster(4, RULES).start();
    cluster.task(1, "make", &format!("echo source > {from}; echo target > {to}")).succeeds();
    let mut task = cluster.task(0, "w", &format!("{line}; echo renamed; read -r"));
    task.wait_for_output("renamed");
    cluster.kill(0);
    cluster.wait_state(1, to, "failed");
    assert_eq!(cluster.weir(&["salvage", "--renamed", to, "-"]).succeeds(), "source\n");
    assert!(cluster.weir(&["salvage", "--partial", to, "-"]).succeeds().starts_with("source\n"));
    cluster.weir(&["salvage", "--restore", to]).succeeds();
    assert_eq!(cluster.task(2, "r", &format!("cat {from} {to}")).succeeds(), "source\ntarget\n");
    assert!(!holders(&cluster, from).is_empty());
}

#[test]
fn an_edited_file_that_is_renamed_over_another_keeps_both() {
    both_ends_outlive("echo more >> a; mv a b", "a", "b");
}

#[test]
fn a_committed_file_that_is_renamed_to_a_later_rule_keeps_both() {
    both_ends_outlive("mv raw-a done-a", "raw-a", "done-a");
}

#[test]
fn a_committed_file_that_is_linked_and_removed_survives_its_linkers_node() {
    let cluster = cluster(4, "").start();
    cluster.task(1, "make", "seq 3000000 > a").succeeds();
    cluster
        .task(0, "w", &format!("ln a b; rm a; kill -9 {}; read -r", cluster.pid(0)))
        .close_input();
    cluster.wait_state(1, "b", "failed");
    cluster.weir(&["accept", "b"]).succeeds();
    cluster.task(2, "r", "cmp b <(seq 3000000)").succeeds();
}

#[test]
fn a_version_that_is_kept_behind_a_failed_rewrite_counts_as_lost_while_its_holders_are_away() {
    let cluster = cluster(5, "").start();
    cluster.task(0, "make", "echo precious > f").succeeds();
    let away = holders(&cluster, "f");
    let other = (0..5).find(|node| !away.contains(node)).unwrap();
    cluster.task(other, "redo", ": > f; exit 1").fails();
    leave_out(&cluster, &away);
    cluster.wait_status("the loss", |status| status.files.more["lost"] == 1);
    cluster.spawn_weir(&["drain", cluster.name(away[0])]).fails_with("1 file lost");
    cluster.restart();
    cluster.wait_healthy();
    assert_eq!(cluster.weir(&["salvage", "f", "-"]).succeeds(), "precious\n");
}

#[test]
fn a_restored_file_has_its_old_time() {
    let cluster = cluster(3, "").start();
    cluster.task(0, "make", "echo old > f; touch -d @1000000 f").succeeds();
    attempt(&cluster, 0, "one", "echo half > f; exit 1").fails();
    cluster.weir(&["salvage", "--restore", "f"]).succeeds();
    assert_eq!(cluster.task(1, "r", "cat f; stat -c %Y f").succeeds(), "old\n1000000\n");
}

#[test]
fn a_retry_sees_the_old_time_with_the_old_bytes() {
    let cluster = cluster(3, "steps.w.retry = \"clean\"").start();
    cluster.task(0, "make", "echo old > f; touch -d @1000000 f").succeeds();
    attempt(&cluster, 0, "one", "echo half > f; exit 1").fails();
    assert_eq!(attempt(&cluster, 0, "one", "cat f; stat -c %Y f").succeeds(), "old\n1000000\n");
}

#[test]
fn a_rename_over_a_rewrite_keeps_the_version_behind_that() {
    both_ends_outlive("echo half > done-a; mv raw-a done-a", "raw-a", "done-a");
}

#[test]
fn the_sum_of_committed_bytes_does_not_wrap_round() {
    let cluster = cluster(3, "").start();
    for (line, files, bytes) in
        [("truncate -s 1E {1..21}", 21, u64::MAX), ("rm {2..21}", 1, 1 << 60)]
    {
        cluster.task(0, "w", line).succeeds();
        let status = cluster.wait_status("the count", |status| status.files.committed == files);
        assert_eq!(status.files.more["committed_bytes"], bytes);
    }
}

#[test]
fn a_hole_that_is_renamed_does_not_meet_a_bytes_rule() {
    let rules = "files = [{ path = 'small', commit.bytes = 4 },
        { path = '*.vis', commit.bytes = '1MiB', readers = ['r'], stream = true }]";
    let cluster = cluster(3, rules).start();
    let make = "truncate -s 4 a; truncate -s 1M b c; head -c 1M /dev/zero > d";
    cluster.task(0, "size", make).succeeds();
    let fill = "mv a small; mv b b.vis; mv d d.vis; echo moved; read -r; echo sky 1<> small
        head -c 1M < <(yes) 1<> b.vis";
    let mut writer = cluster.task(1, "w", fill);
    writer.wait_for_output("moved");
    cluster.weir(&["wait", "d.vis"]).succeeds();
    let early = [r"tr '\0' 0 < small", r"tr '\0' 0 < b.vis | uniq"]
        .map(|line| weir_testkit::scripts::settled(&cluster, cluster.task(2, "r", line)));
    writer.send_line("");
    writer.succeeds();
    assert_eq!(early.map(|reader| reader.succeeds()), ["sky\n", "y\n"]);
    assert_eq!(cluster.task(2, "r", "cat small; uniq b.vis").succeeds(), "sky\ny\n");
    cluster.task(1, "w", "mv c c.vis").fails_with("unwritten range");
    cluster.task(2, "r", "cat c.vis").fails();
}

#[test]
fn a_drafts_short_or_old_hole_is_told_from_its_written_zeros() {
    let cluster = cluster(3, "files = [{ path = '*.vis', commit.bytes = 200000 }]").start();
    let put = "put() { printf $3 | dd of=$1 bs=1 seek=$2 conv=notrunc status=none; }";
    let make = "for f in a b c d e f g; do head -c 199990 /dev/zero > $f; put $f 199996 last; done
        truncate -s 199000 h; put h 199000 x; put h 199999 x";
    cluster.task(0, "size", &format!("{put}; {make}")).succeeds();
    let task = |line: &str| cluster.task(1, "w", &format!("set -e; {put}; {line}"));
    task("put b 199990 abc; put c 199990 abc; put g 199990 abcsky").succeeds();
    for unfilled in [
        "mv a a.vis; put a.vis 199990 abc",
        "mv b b.vis",
        "put d 199990 abc; mv d d.vis",
        "ln e e.vis",
        "mv h h.vis; head -c 199000 /dev/zero 1<> h.vis",
    ] {
        task(unfilled).fails_with("unwritten range");
    }
    task("truncate -s 200000 i; ln i i.vis").fails_with("not permitted");
    task("mv c c.vis; put c.vis 199993 sky; mv g g.vis").succeeds();
    task("mv f f.vis; put f.vis 199990 abcsky").succeeds();
    let found = cluster.task(2, "r", r"cat [cfg].vis | tr -d '\0'").succeeds();
    assert_eq!(found, "abcskylast".repeat(3));
    task("truncate -s 100 g.vis; truncate -s 200000 g.vis").fails_with("unwritten range");
}

#[test]
fn a_draft_whose_holes_a_later_task_has_filled_meets_a_bytes_rule_with_its_zeros() {
    let cluster = cluster(3, "files = [{ path = 'a.vis', commit.bytes = 200004 }]").start();
    let put = "put() { printf x | dd of=a bs=1 seek=$1 conv=notrunc status=none; }";
    let make = "head -c 200000 /dev/zero > a; put 200001; put 200003";
    cluster.task(0, "size", &format!("{put}; {make}")).succeeds();
    cluster.task(1, "fill", &format!("{put}; put 200000; put 200002")).succeeds();
    cluster.task(2, "w", "mv a a.vis").succeeds();
}
