//! The writer, a holder and a flagger are lost in the middle of a store.

use weir_testkit::operator::{is_freed, waiting_reader};
use weir_testkit::tasks::{EIO, PAUSE, paused};
use weir_testkit::wait_until;

use super::*;

fn four_nodes(more: &str) -> Cluster {
    Cluster::builder(WEIR, &format!("{SETS}{more}")).nodes(4).start()
}

#[test]
fn a_lost_writer_fails_its_store_though_it_has_no_file_open() {
    let cluster = four_nodes("");
    let _maker = paused(cluster.task(3, "w", &format!("mkdir -p raw/a.ms/ANTENNA; {PAUSE}")));
    let reader = waiting_reader(&cluster, "raw/a.ms", "ls raw/a.ms");
    cluster.kill(3);
    reader.fails_with(EIO);
}

#[test]
fn the_last_version_outlasts_its_holders_one_after_the_other_and_a_restart() {
    let cluster = Cluster::builder(WEIR, SETS).nodes(5).start();
    make(&cluster, 3, "one");
    let _flagger = paused(cluster.task(4, "flag", &format!("rm -r raw/a.ms/*; {PAUSE}")));
    for node in [3, 4] {
        cluster.wipe(node);
        cluster.restart();
        cluster.wait_status("two copies", |it| {
            it.files.under_replicated == 0 && it.nodes.iter().all(|it| it.state == "up")
        });
    }
    cluster.wait_state(2, "raw/a.ms", "failed");
    cluster.down();
    cluster.restart();
    cluster.weir(&["salvage", "--restore", "raw/a.ms"]).succeeds();
    cluster.weir(&["wait", "raw/a.ms"]).succeeds();
    assert_eq!(show(&cluster, 1).succeeds(), whole("one"));
}

#[test]
fn a_lost_flaggers_match_is_flagged_once_elsewhere_and_its_reader_waits_for_that() {
    let cluster = four_nodes("[steps.flag]\nretry = 'clean'");
    make(&cluster, 0, "one");
    cluster.weir(&["finish", "w"]).succeeds();
    let flag = "echo flagged >> $set/table.f0; mkdir $set/QUALITY; rm $set/link";
    let _lost =
        worker(&cluster, 3, "flag", "raw/*.ms", &format!("{flag}; touch $SCRATCH/half; sleep 600"));
    wait_until("half the flagging", || cluster.scratch().join("half").exists());
    let reader = waiting_reader(&cluster, "raw/a.ms", "cat raw/a.ms/table.f0");
    let other = worker(&cluster, 2, "flag", "raw/*.ms", flag);
    cluster.kill(3);
    other.succeeds();
    assert_eq!(reader.succeeds(), "one\nflagged\n");
}

#[test]
fn a_crash_of_every_node_leaves_what_has_replaced_a_version_or_an_input_on_disk() {
    let cluster = start("[[files]]\npath = 'sky'\nreaders = ['w']\nkeep.until = 'raw/new.ms'");
    let made = format!("{BEGIN}; {FINISH}");
    for set in ["added", "remade", "moved", "worked"] {
        let line = format!("set=raw/{set}.ms text=one; {made}; find $set -type f | xargs sync");
        cluster.task(0, "w", &line).succeeds();
    }
    cluster.weir(&["finish", "w"]).succeeds();
    worker(&cluster, 1, "flag", "raw/work*.ms", "echo two > $set/more").succeeds();
    cluster.weir(&["reset", "w"]).succeeds();
    cluster.task(0, "o", "echo two | dd of=sky conv=fsync").succeeds();
    cluster.task(1, "flag", "echo two > raw/added.ms/more").succeeds();
    for line in [
        format!("set=raw/remade.ms text=two; rm -r $set; {made}"),
        format!("set=raw/draft text=two; {made}; rm -r raw/moved.ms; mv $set raw/moved.ms"),
        format!("set=raw/new.ms text=$(cat sky); {made}"),
    ] {
        cluster.task(1, "w", &line).succeeds();
    }
    wait_until("the input to be freed", || is_freed(&cluster, "sky"));
    cluster.kill_together(&[0, 1, 2]);
    cluster.weir(&["up"]).succeeds();
    let read = "cat raw/{added,worked}.ms/more raw/{remade,moved,new}.ms/table.f0";
    assert_eq!(cluster.task(2, "r", read).succeeds(), "two\n".repeat(5));
}

#[test]
fn a_version_replaces_one_on_disk_only_from_a_disk_though_the_spill_has_no_room() {
    let cluster = Cluster::builder(WEIR, SETS).spill("0").start();
    make(&cluster, 0, "one");
    cluster.down();
    cluster.restart();
    cluster.task(1, "flag", "echo two > raw/a.ms/more").succeeds();
    cluster.kill_together(&[0, 1, 2]);
    cluster.weir(&["up"]).succeeds();
    assert_eq!(cluster.task(2, "r", "cat raw/a.ms/{table.f0,more}").succeeds(), "one\ntwo\n");
}

#[test]
fn a_crash_of_every_node_leaves_a_store_that_has_freed_an_input_which_a_writer_never_opened() {
    let rules = "files = [{ path = 'sky', readers = ['w'], keep.until = 'a.zarr' }]
        directories = [{ path = 'a.zarr', writer = 'w', store = true, commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "o", "echo two | dd of=sky conv=fsync").succeeds();
    cluster.task(1, "w", "mkdir a.zarr; echo one > a.zarr/0").succeeds();
    cluster.task(2, "w", "cat sky > a.zarr/1").succeeds();
    cluster.weir(&["finish", "w"]).succeeds();
    wait_until("the input to be freed", || is_freed(&cluster, "sky"));
    cluster.kill_together(&[0, 1, 2]);
    cluster.weir(&["up"]).succeeds();
    assert_eq!(cluster.task(2, "r", "cat a.zarr/{0,1}").succeeds(), "one\ntwo\n");
}
