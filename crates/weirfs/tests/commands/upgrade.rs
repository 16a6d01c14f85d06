//! What earlier releases left on disk. The scripts in `stored/` write the archives, and say what is in them.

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

/// A stopped cluster with what this archive holds.
fn stored(name: &str) -> Cluster {
    stored_on(3, name)
}

fn stored_on(nodes: usize, name: &str) -> Cluster {
    let cluster = Cluster::builder(WEIR, "").nodes(nodes).start();
    cluster.weir(&["down"]).succeeds();
    fs::remove_dir_all(cluster.folder().join("data")).unwrap();
    let archive = format!("{}/tests/commands/stored/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let mut tar = cluster.command("tar");
    tar.args(["--no-same-owner", "-xzf", &archive, "-C"]).arg(cluster.folder());
    cluster.spawn(tar).succeeds();
    cluster
}

#[test]
fn a_cluster_stored_in_format_6_comes_back_whole() {
    comes_back_whole(6);
}

#[test]
fn a_cluster_stored_in_format_7_comes_back_whole() {
    comes_back_whole(7);
}

#[test]
fn a_cluster_stored_in_format_8_comes_back_whole() {
    comes_back_whole(8);
}

#[test]
fn a_cluster_stored_in_format_9_comes_back_whole() {
    comes_back_whole(9);
}

#[test]
fn a_cluster_stored_in_format_11_comes_back_whole() {
    comes_back_whole(11);
}

#[test]
fn a_cluster_stored_in_format_12_comes_back_whole() {
    comes_back_whole(12);
}

#[test]
fn a_folder_from_an_earlier_format_is_no_older_than_its_last_name() {
    let cluster = stored("format-7");
    cluster.restart();
    cluster.shell(0, "test raw -nt raw/199.vis").succeeds();
}

#[test]
fn weir_up_names_the_rules_of_an_older_cluster_under_which_no_folder_can_be_made() {
    let cluster = stored("format-12");
    let up = || {
        let up = cluster.weir(&["up"]);
        assert!(up.status.success(), "{up}");
        up.stderr
    };
    assert_says(&up(), &["NO FOLDER CAN BE MADE", "\n  \"raw/", "store = true", "separate = true"]);
    let rules = "files = [{ path = 'raw/**', readers = ['r'], separate = true }]";
    fs::write(cluster.root().join("new.toml"), rules).unwrap();
    cluster.weir(&["apply", "new.toml"]).succeeds();
    assert!(!up().contains("NO FOLDER"));
}

fn comes_back_whole(format: u32) {
    let cluster = stored(&format!("format-{format}"));
    // The second start reads what the first has written anew.
    for node in 0..2 {
        cluster.restart();
        cluster.wait_healthy();
        let status = cluster.weir(&["status"]).succeeds();
        assert_says(&status, &["202 files committed", "4 failed, 8 freed"]);
        assert_says(
            &status,
            &["a stored rule needs a change", "pipeline.toml:", "writer = \"STEP\""],
        );
        assert_eq!(status.contains("add matching"), format < 9, "{status}");
        // It meets errors on purpose, which would fail a task.
        cluster.shell(node, CONTENTS).succeeds();
        cluster.weir(&["down"]).succeeds();
    }

    // The rules go on from where they were, and count the freed files.
    cluster.restart();
    // A temporary name must not make up the count, even under a rule that would now be refused.
    let last = "echo last > raw/tmp.vis; echo closed; read -r; mv raw/tmp.vis raw/201.vis";
    let mut last = cluster.task(0, "ingest", last);
    last.wait_for_output("closed");
    assert_ne!(brief_wait(&cluster, "raw"), Some(0));
    last.send_line("");
    last.succeeds();
    cluster.task(0, "calibrate", "wc -l < raw/2.vis > cal/2.sum; test -e raw/201.vis").succeeds();
    cluster.task(1, "calibrate", "test $(ls raw | wc -l) = 201").succeeds();
    weir_testkit::wait_until("a file to be freed", || {
        fs::read(cluster.path(2, "raw/2.vis")).is_err()
    });
}

fn upgraded_between_nights() -> Cluster {
    let cluster = stored("nights");
    cluster.restart();
    cluster.wait_healthy();
    cluster
}

/// The status of a `weir wait` that soon gives up.
fn brief_wait(cluster: &Cluster, path: &str) -> Option<i32> {
    cluster.weir(&["wait", "--timeout", "2", path]).status.code()
}

#[test]
fn the_first_night_after_an_upgrade_fires_only_its_own_directory() {
    let cluster = upgraded_between_nights();
    for id in ["1", "2"] {
        let line = format!("mkdir -p cal/tuesday; echo > cal/tuesday/{id}");
        named(&cluster, 0, "cal", id, &line).succeeds();
    }
    cluster.weir(&["wait", "cal/tuesday"]).succeeds();
    for other in ["cal/monday", "cal/wednesday"] {
        assert_ne!(brief_wait(&cluster, other), Some(0), "{other} has fired");
    }
    cluster.weir(&["reset"]).succeeds();
    for id in ["1", "2"] {
        named(&cluster, 0, "cal", id, &format!("echo > cal/wednesday/{id}")).succeeds();
    }
    cluster.weir(&["wait", "cal/wednesday"]).succeeds();
}

#[test]
fn a_folder_that_failed_before_an_upgrade_stays_so_until_a_retry_succeeds() {
    let cluster = upgraded_between_nights();
    cluster.weir(&["finish", "make"]).succeeds();
    cluster.weir(&["wait", "sets/whole"]).succeeds();

    let line = "echo started; read -r; echo 2 > sets/retried/2";
    let mut retry = named(&cluster, 1, "make", "retried", line);
    retry.wait_for_output("started");
    assert_ne!(brief_wait(&cluster, "sets/retried"), Some(0));
    retry.send_line("");
    retry.succeeds();
    cluster.weir(&["finish", "make"]).succeeds();
    cluster.weir(&["wait", "sets/retried"]).succeeds();

    named(&cluster, 1, "make", "failed-again", "exit 1").fails();
    cluster.weir(&["wait", "sets/failed-again"]).fails();
    cluster.weir(&["reset"]).succeeds();
    cluster.weir(&["wait", "sets/reset"]).fails();
}

#[test]
fn a_folder_whose_retry_had_not_succeeded_before_an_upgrade_is_not_whole() {
    let cluster = upgraded_between_nights();
    for id in ["failed-twice", "interrupted"] {
        assert_says(&cluster.weir(&["wait", &format!("sets/{id}")]).fails(), &["weir accept"]);
        cluster.task(2, "image", &format!("ls sets/{id}")).fails_with("Input/output error");
    }
    named(&cluster, 1, "make", "interrupted", "echo 2 > sets/interrupted/2").succeeds();
    cluster.weir(&["accept", "sets/failed-twice"]).succeeds();
    cluster.weir(&["finish", "make"]).succeeds();
    cluster.weir(&["wait", "sets/failed-twice", "sets/interrupted"]).succeeds();
}

#[test]
fn a_folder_that_was_taken_for_whole_before_an_upgrade_waits_for_its_step_again() {
    let cluster = stored("sealed");
    cluster.restart();
    cluster.wait_healthy();
    let reader = cluster.task(1, "image", "echo sets/listed/* sets/listed/sub/* sets/waited/*");
    weir_testkit::wait_until("it to wait", || {
        cluster.weir(&["why", "sets/listed"]).stdout.contains(" has waited ")
    });
    assert_ne!(brief_wait(&cluster, "sets/waited"), Some(0));
    named(&cluster, 0, "make", "late", "touch sets/{listed,waited}/b").succeeds();
    named(&cluster, 2, "make", "last", "touch sets/listed/sub/c").succeeds();
    let all = reader.succeeds().replace("sets/", "");
    assert_eq!(all, "listed/a listed/b listed/sub listed/sub/c waited/a waited/b waited/sub\n");
}

#[test]
fn a_stored_until_for_a_later_steps_output_is_named_and_frees_no_more() {
    let cluster = stored("sealed");
    cluster.restart();
    cluster.wait_healthy();
    let status = || cluster.weir(&["status"]).succeeds();
    assert_says(&status(), &["a stored rule needs a change", "any_version = true", "1 freed"]);
    cluster.task(0, "image", "cp cal/kept images").succeeds();
    weir_testkit::wait_until("status to name it", || status().contains("1 file kept although"));
    assert_eq!(cluster.shell(1, "cat raw/kept").succeeds(), "raw\n");
}

#[test]
fn a_stored_queue_and_a_short_firing_go_on_from_where_they_were() {
    let cluster = stored("unattended");
    cluster.restart();
    cluster.wait_healthy();
    let image = "cat image; getfattr -n user.weir.incomplete image > /dev/null";
    assert_eq!(cluster.shell(0, image).succeeds(), "a\nb\n");

    cluster.task(1, "ingest", "echo c > raw/c.vis").succeeds();
    cluster.weir(&["finish", "ingest"]).succeeds();
    let work = ["work", "--step", "calibrate", "--each", "raw/*.vis", "--"];
    let copy = ["cp", "-v", "{}", "{mount}/cal/{1}.vis"];
    let copied = cluster.weir(&[&work[..], &copy].concat()).succeeds();
    assert!(copied.lines().count() == 1 && copied.contains("raw/c.vis"), "{copied}");
    assert_eq!(cluster.task(2, "image", "cat cal/*").succeeds(), "a\nb\n");
    assert_eq!(cluster.shell(2, "cat cal/c.vis").succeeds(), "c\n");
}

#[test]
fn stored_files_keep_their_three_copies_and_outlast_two_nodes() {
    let cluster = stored_on(5, "three-copies");
    cluster.restart();
    cluster.wait_healthy();
    let three = ["raw/written", "raw/renamed", "raw/failed", "left"].map(|path| (path, 3));
    for (path, copies) in three.into_iter().chain([("plain", 2)]) {
        weir_testkit::wait_until(path, || {
            let listed = cluster.weir(&["ls", "--json", path]).succeeds();
            let listed: serde_json::Value = serde_json::from_str(&listed).unwrap();
            listed[0]["nodes"][copies - 1].is_string()
        });
    }
    cluster.kill_together(&[0, 1]);
    let contents = r#"
        for file in raw/written raw/renamed left; do seq 1000 | cmp - $file; done
        "$WEIR" salvage raw/failed "$SCRATCH/salvaged"
        test "$(cat "$SCRATCH/salvaged")" = half
    "#;
    cluster.shell(2, contents).succeeds();
}

#[test]
fn a_stored_overflow_is_read_from_its_new_place() {
    let cluster = stored("overflow");
    let shared = cluster.folder().join("shared");
    cluster.weir(&["up", "--overflow", shared.to_str().unwrap()]).succeeds();
    cluster.restart();
    cluster.wait_healthy();
    assert_says(&cluster.weir(&["ls"]).succeeds(), &["in the overflow"]);
    let contents = r#"
        seq 1000 | cmp - scan/late
        "$WEIR" salvage failed "$SCRATCH/salvaged"
        test "$(cat "$SCRATCH/salvaged")" = half
    "#;
    cluster.shell(1, contents).succeeds();
}
