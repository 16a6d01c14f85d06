//! What earlier releases left on disk. `stored/make` writes the archives, and says what is in them.

use std::fs;

use super::*;

/// Each line is a claim about the stored cluster. Its files are in snapshots and in the log after them.
const CONTENTS: &str = r#"
    test "$(ls raw | wc -l) $(ls cal | wc -l)" = "200 8"
    for n in $(seq 1 25 200); do
        test "$(cat cal/$n.sum) $(stat -c %s raw/$n.vis)" = "$n $(seq $n | wc -c)"
        (cat raw/$n.vis || true) 2>&1 | grep 'No data available'
    done
    lines=
    for n in $(seq 200); do
        lines+=$n$'\n'
        ((n % 25 == 1)) || { mapfile < raw/$n.vis; (IFS=; test "${MAPFILE[*]}" = "$lines"); }
    done
    seq 100 | cmp - snapshot/link
    seq 200 | cmp - log/link
    for dir in snapshot log; do
        test "$(echo $dir/*)" = "$(echo $dir/{dated,empty,failed,link,rewritten})"
        test -d $dir/empty
        test "$(stat -c %Y $dir/dated) $(stat -c %a $dir/rewritten)" = "1000000000 604"
        for name in failed rewritten; do
            (cat $dir/$name || true) 2>&1 | grep 'Input/output error'
        done
        "$WEIR" salvage $dir/rewritten "$SCRATCH/salvaged"
        test "$(cat "$SCRATCH/salvaged")" = first
        rm "$SCRATCH/salvaged"
    done
"#;

#[test]
fn a_cluster_stored_in_format_1_comes_back_whole() {
    comes_back_whole(1);
}

#[test]
fn a_cluster_stored_in_format_2_comes_back_whole() {
    comes_back_whole(2);
}

#[test]
fn a_cluster_stored_in_format_3_comes_back_whole() {
    comes_back_whole(3);
}

#[test]
fn a_cluster_stored_in_format_4_comes_back_whole() {
    comes_back_whole(4);
}

#[test]
fn a_cluster_stored_in_format_5_comes_back_whole() {
    comes_back_whole(5);
}

fn comes_back_whole(format: u32) {
    let cluster = Cluster::start(WEIR, "");
    cluster.weir(&["down"]).succeeds();
    fs::remove_dir_all(cluster.folder().join("data")).unwrap();
    let archive =
        format!("{}/tests/commands/stored/format-{format}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let mut tar = cluster.command("tar");
    tar.args(["--no-same-owner", "-xzf", &archive, "-C"]).arg(cluster.folder());
    cluster.spawn(tar).succeeds();

    // The second start reads what the first has written anew.
    for node in 0..2 {
        cluster.restart();
        cluster.wait_healthy();
        let status = cluster.weir(&["status"]).succeeds();
        assert_says(&status, &["202 files committed", "4 failed, 8 freed"]);
        // It meets errors on purpose, which would fail a task.
        cluster.shell(node, CONTENTS).succeeds();
        cluster.weir(&["down"]).succeeds();
    }

    // The rules go on from where they were, and count the freed files.
    cluster.restart();
    // The rule was written when a file committed at its close unless told otherwise.
    let last = r#"echo last > raw/201.vis; "$WEIR" wait raw/201.vis; echo 2 > cal/2.sum"#;
    cluster.task(0, "ingest", last).succeeds();
    cluster.task(1, "calibrate", "test $(ls raw | wc -l) = 201").succeeds();
    weir_testkit::wait_until("a file to be freed", || {
        fs::read(cluster.path(2, "raw/2.vis")).is_err()
    });
}
