//! Disks, the overflow and the catalog.

use crate::*;

fn with_an_overflow() -> Cluster {
    Cluster::builder(WEIR, "")
        .memory("32MiB")
        .spill("16MiB")
        .arg("--overflow=shared/overflow")
        .start()
}

/// The place of the file `sky` in the overflow, where no other is as large.
pub const SKY: &str = "$(find shared -path '*/shard-*' -size +2500k)";

pub fn with_a_file_in_the_overflow() -> Cluster {
    let cluster = with_an_overflow();
    cluster.task(0, "w", "head -c 3M /dev/urandom >sky").succeeds();
    wait_until("it to move", || {
        cluster
            .task(0, "fill", "for n in {1..8}; do head -c 2M /dev/urandom >$(mktemp -up .); done")
            .succeeds();
        cluster.weir(&["ls", "sky"]).succeeds().contains("overflow")
    });
    cluster.down();
    cluster.restart();
    cluster.wait_healthy();
    cluster
}

#[test]
fn a_file_whose_parts_were_lost_with_the_overflow_does_not_commit() {
    let cluster = with_an_overflow();
    let writer = paused(cluster.task(
        0,
        "w",
        "exec 3>large; head -c 80M /dev/urandom >&3; sync large; echo paused; read -r",
    ));
    script(
        &cluster,
        "mv shared/overflow/weir-* lost; find lost -type f -ignore_readdir_race -delete",
    )
    .succeeds();
    let answers = Answers { right: false, wrong: true };
    known_bug(
        "lost-overflow-stalls-writers-for-good",
        resumed(writer).wait().status.success(),
        answers,
    );
}

#[test]
fn a_restart_makes_nothing_in_the_place_of_an_overflow_that_is_away() {
    let cluster = with_an_overflow();
    wait_until("the overflow's folder", || {
        script(&cluster, "ls -d shared/overflow/*/*/").wait().status.success()
    });
    script(&cluster, "mv shared away; mkdir shared").succeeds();
    cluster.kill(2);
    cluster.restart();
    let answers = Answers { right: false, wrong: true };
    known_bug(
        "restart-writes-below-bare-mount-point",
        cluster.root().join("shared/overflow").exists(),
        answers,
    );
}

#[test]
fn a_discard_tells_of_an_overflow_that_is_away() {
    let cluster = with_a_file_in_the_overflow();
    script(&cluster, "mv shared away; mkdir shared").succeeds();
    let finished = script(&cluster, "weir down --discard 2>&1").wait();
    let answers = Answers { right: false, wrong: true };
    known_bug(
        "discard-leaves-an-unmounted-overflow-full",
        finished.status.success() && !finished.stdout.contains("overflow"),
        answers,
    );
}

#[test]
fn a_version_that_was_swept_from_the_overflow_is_lost_after_an_accepted_loss() {
    let cluster = with_a_file_in_the_overflow();
    cluster.down();
    script(&cluster, "cp -a --sparse=always cluster/data/n1/catalog backup").succeeds();
    cluster.restart();
    cluster.task(0, "w", "echo new >sky").succeeds();
    wait_until("the sweep", || answer(script(&cluster, &format!("echo {SKY}"))).is_empty());
    cluster.down();
    script(
        &cluster,
        "rm -r cluster/data/*/catalog; mv backup cluster/data/n1/catalog; weir up --accept-loss",
    )
    .succeeds();
    cluster.task(1, "r", "cat sky >/dev/null").fails();
    known_hang("accepted-loss-hides-lost-overflow-files", || {
        cluster.weir(&["ls", "sky"]).succeeds().contains("lost")
    });
}
