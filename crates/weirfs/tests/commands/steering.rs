use std::fs;

use crate::*;

#[test]
fn expect_lets_a_scan_go_on_without_a_chunk() {
    let cluster = night();
    cluster
        .task(0, "calibrate", "mkdir -p cal/1; echo > cal/1/a.vis; echo > cal/1/b.vis")
        .succeeds();
    let mut image = cluster.task(1, "image", "ls cal/1");
    image.assert_blocked();
    assert_says(
        &cluster.weir(&["expect", "cal/1", "--files", "2"]).succeeds(),
        &["cal/1 has fired with 2 files"],
    );
    assert_eq!(image.succeeds(), "a.vis\nb.vis\n");
    assert_says(&cluster.weir(&["expect", "cal", "--files", "2"]).fails(), &["no directory rule"]);
    assert_says(&cluster.weir(&["expect", "cal/2", "--files", "2"]).fails(), &["does not exist"]);
}

#[test]
fn finish_ends_the_waits_for_what_cannot_come() {
    let cluster = night();
    cluster.task(0, "ingest", "mkdir -p raw/1").succeeds();
    let mut reader = cluster.task(1, "calibrate", "cat raw/1/never.vis");
    reader.assert_blocked();
    assert_says(&cluster.weir(&["finish", "injest"]).fails(), &["calibrate, image, ingest"]);
    reader.assert_blocked();
    cluster.weir(&["finish", "ingest", "--failed"]).succeeds();
    reader.fails();
    assert_says(&cluster.weir(&["why", "raw/1/never.vis"]).succeeds(), &["step ingest has failed"]);
}

#[test]
fn apply_changes_the_rules_for_good_and_a_bad_file_changes_nothing() {
    let cluster = night();
    cluster.task(0, "calibrate", "mkdir -p cal/1; echo > cal/1/a.vis").succeeds();
    fs::write(cluster.root().join("bad.toml"), "[[files]]").unwrap();
    fs::write(cluster.root().join("one.toml"), NIGHT.replace("files = 3", "files = 1")).unwrap();
    cluster.weir(&["apply", "bad.toml"]).fails();
    let mut image = cluster.task(1, "image", "ls cal/1");
    image.assert_blocked();
    cluster.weir(&["apply", "one.toml"]).succeeds();
    assert_eq!(image.succeeds(), "a.vis\n");
    for down in [&["down"][..], &["down", "--discard"]] {
        cluster.weir(down).succeeds();
        cluster.restart();
        assert_says(&cluster.weir(&["why", "cal/2"]).succeeds(), &["fires at 1 committed file"]);
    }
}

#[test]
fn a_cluster_goes_on_under_rules_for_hundreds_of_steps() {
    let cluster = night();
    let rules = |n| {
        format!(
            "[[files]]\npath = 'in/{n}'\nwriter = 'ingest'\nreaders = ['step{n}']\n\
             keep = {{ until = 'out/{n}' }}\n\
             [[files]]\npath = 'out/{n}'\nwriter = 'step{n}'\nreaders = ['image']\n"
        )
    };
    fs::write(cluster.root().join("many.toml"), String::from_iter((0..200).map(rules))).unwrap();
    cluster.weir(&["apply", "many.toml"]).succeeds();
    cluster.task(0, "step199", "mkdir out; echo sky > out/199").succeeds();
    assert_eq!(cluster.task(1, "image", "cat out/199").succeeds(), "sky\n");
}

#[test]
fn salvage_copies_out_what_survives_of_a_failed_file() {
    let cluster = night();
    let line =
        "mkdir -p cal/1; head -c 2500000 /dev/urandom | tee $SCRATCH/sent > cal/1/a.vis; exit 1";
    cluster.task(0, "calibrate", line).fails();
    assert_says(
        &cluster.weir(&["salvage", "cal/1/a.vis", "part"]).succeeds(),
        &["2500000 bytes", "incomplete"],
    );
    assert!(
        fs::read(cluster.root().join("part")).unwrap()
            == fs::read(cluster.scratch().join("sent")).unwrap()
    );
    assert_says(&cluster.weir(&["salvage", "cal/1/a.vis", "part"]).fails(), &["exists", "--force"]);
    assert_says(&cluster.weir(&["salvage", "cal/1/none", "other"]).fails(), &["does not exist"]);
    assert_says(&cluster.weir(&["salvage", "--restore", "cal/1/a.vis"]).fails(), &["no earlier"]);
}

#[test]
fn salvage_finds_the_second_copy_when_the_writers_node_is_lost() {
    let cluster = night();
    let line = "mkdir -p raw/1; exec 3> raw/1/a.vis; echo so far >&3; sync raw/1/a.vis; echo ready; read -r";
    let mut writer = cluster.task(0, "ingest", line);
    writer.wait_for_output("ready");
    cluster.kill(0);
    cluster.wait_state(1, "raw/1/a.vis", "failed");
    weir_testkit::wait_until("the copy", || {
        cluster.weir(&["salvage", "raw/1/a.vis", "-"]).stdout == "so far\n"
    });
}

#[test]
fn salvage_restores_the_version_before_a_failed_rewrite() {
    let cluster = night();
    cluster.task(0, "calibrate", "mkdir -p cal/1; echo old > cal/1/a.vis").succeeds();
    cluster.task(1, "calibrate", "echo new > cal/1/a.vis; exit 1").fails();
    assert_eq!(cluster.weir(&["salvage", "cal/1/a.vis", "-"]).succeeds(), "old\n");
    assert_eq!(cluster.weir(&["salvage", "--partial", "cal/1/a.vis", "-"]).succeeds(), "new\n");
    cluster.weir(&["salvage", "--restore", "cal/1/a.vis"]).succeeds();
    assert_eq!(cluster.task(2, "image", "cat cal/1/a.vis").succeeds(), "old\n");
}
