//! Freed files under names that no rule saves, and those that have no copy.

use std::os::unix::fs::MetadataExt;

use weir_testkit::wait_until;

use super::names::with_freed_files;
use super::*;

const RULES: &str = "[steps.calibrate]\nsink = true\n[[files]]\npath = 'raw/**'\nwriter = 'ingest'\nreaders = ['calibrate']\n\
                     commit = 'close'\nkeep = 'until-read'\nsave_to = 'results'\nseparate = true\n";

#[track_caller]
fn assert_lacks(cluster: &Cluster, path: &str) {
    for asked in [&["wait", "--saved", path][..], &["wait", "--saved"]] {
        assert_says(&cluster.weir(asked).fails(), &format!("{path} was freed before"));
    }
}

#[test]
fn a_freed_file_that_comes_back_from_an_unsaved_name_is_not_given_its_successors_bytes() {
    let cluster = with_freed_files("a");
    end_outage(&cluster);
    cluster.task(1, "tidy", "mv raw/in/a out").succeeds();
    for text in [2, 3] {
        cluster.task(0, "ingest", &format!("echo {text} > raw/in/a")).succeeds();
        cluster.weir(&["wait", "--saved"]).succeeds();
    }
    assert_eq!(set_aside(&cluster, "raw/in/a"), [": a"]);
    cluster.task(1, "tidy", "mv out/a raw/in/b").succeeds();
    assert_eq!(saved(&cluster, "raw/in"), ["a: 3", "b: a"]);
}

#[test]
fn it_gets_its_own_copy_back_under_its_old_name_and_after_a_withdrawal() {
    let cluster = with_freed_files("a b c");
    cluster.task(1, "tidy", "mv raw/in/* out").succeeds();
    cluster.task(0, "ingest", "cd raw/in; echo 2 > a; echo b > b; $WEIR wait b; rm b").succeeds();
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "raw/in"), ["a: 2", "c: c"]);
    cluster.task(1, "tidy", "mv out/* raw/in").succeeds();
    assert_eq!(saved(&cluster, "raw/in"), ["a: a", "b: b", "c: c"]);
}

#[test]
fn its_copy_is_found_after_its_folder_has_been_made_again() {
    let cluster = with_freed_files("a b");
    end_outage(&cluster);
    cluster.task(0, "ingest", "mv raw/in out; mkdir raw/in; echo 2 | tee raw/in/{a,c}").succeeds();
    assert_eq!(saved(&cluster, "raw/in"), ["a: 2", "b: b", "c: 2"]);
    cluster.task(1, "tidy", "mv out/in raw/old").succeeds();
    assert_eq!(saved(&cluster, "raw/old"), ["a: a", "b: b"]);
}

#[test]
fn another_files_copy_of_the_same_size_does_not_pass_for_a_freed_files() {
    let scratch = "[steps.calibrate]\nsink = true\n[[files]]\npath = 'other/*'\nreaders = ['calibrate']\nkeep = 'until-read'";
    let cluster = start(Cluster::builder(WEIR, &format!("{PIPELINE}{scratch}")));
    cluster.task(0, "image", "echo 1 > out/a; echo 2 > other/a").succeeds();
    cluster.task(1, "calibrate", "cat other/a").succeeds();
    cluster.wait_status("a freed file", |status| status.files.more["freed"] == 1);
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.task(1, "tidy", "mv other/a out").succeeds();
    assert_lacks(&cluster, "out/a");
    cluster.task(1, "tidy", "mv out/a out/b").succeeds();
    assert_lacks(&cluster, "out/b");
    cluster.weir(&["rm", "out/b"]).succeeds();
    assert_eq!(saved(&cluster, "out"), ["a: 1"]);
}

#[test]
fn a_freed_name_is_not_renamed_over_its_own_bytes_whose_saved_copy_has_been_deleted() {
    let scratch = "[steps.calibrate]\nsink = true\n[[files]]\npath = 'other/*'\nreaders = ['calibrate']\nkeep = 'until-read'";
    let cluster = start(Cluster::builder(WEIR, &format!("{PIPELINE}{scratch}")));
    cluster.task(0, "image", "echo sky > other/a").succeeds();
    cluster.task(1, "calibrate", "cp other/a out").succeeds();
    cluster.wait_status("a freed file", |status| status.files.more["freed"] == 1);
    assert_eq!(saved(&cluster, "out"), ["a: sky"]);
    fs::remove_file(archive(&cluster).join("out/a")).unwrap();
    cluster.task(1, "tidy", "mv other/a out").fails_with("No data available");
    assert_eq!(cluster.task(2, "check", "cat out/a").succeeds(), "sky\n");
}

#[test]
fn a_freed_file_does_not_count_as_saved_in_a_folder_that_new_rules_name() {
    let cluster = with_freed_files("a");
    end_outage(&cluster);
    apply_target(&cluster, "new");
    assert_lacks(&cluster, "raw/in/a");
    fs::create_dir_all(cluster.root().join("new/raw/in")).unwrap();
    fs::copy(archive(&cluster).join("raw/in/a"), cluster.root().join("new/raw/in/a")).unwrap();
    cluster.weir(&["wait", "--saved"]).succeeds();
}

/// `raw/a` is saved, freed and condensed.
fn with_condensed_name() -> Cluster {
    let cluster = start(Cluster::builder(WEIR, RULES).arg("--shards=1"));
    cluster.task(0, "ingest", "mkdir raw; echo 1 > raw/a").succeeds();
    cluster.task(1, "calibrate", "cat raw/a").succeeds();
    cluster.wait_status("a freed file", |status| status.files.more["freed"] == 1);
    // More than a shard keeps whole.
    let fill =
        |part: usize| cluster.task(part % 3, "ingest", &format!("touch raw/{part}-{{1..129}}"));
    Vec::from_iter((0..8).map(fill)).into_iter().for_each(|task| drop(task.succeeds()));
    cluster.task(1, "calibrate", "cat raw/{0..7}-{1..129}").succeeds();
    let is_condensed = || cluster.path(0, "raw/a").metadata().is_ok_and(|it| it.mtime() == 0);
    wait_until("a condensed name", is_condensed);
    cluster
}

fn apply_target(cluster: &Cluster, folder: &str) {
    let rules = cluster.root().join("new.toml");
    fs::write(&rules, RULES.replace("'results'", &format!("{:?}", cluster.root().join(folder))))
        .unwrap();
    cluster.weir(&["apply", rules.to_str().unwrap()]).succeeds();
}

#[test]
fn a_condensed_name_counts_as_saved_again_once_the_rules_name_its_own_folder() {
    let cluster = with_condensed_name();
    fs::create_dir_all(cluster.root().join("new/raw")).unwrap();
    fs::write(cluster.root().join("new/raw/a"), "0\n").unwrap();
    apply_target(&cluster, "new");
    assert_says(&cluster.weir(&["wait", "--saved", "raw/a"]).fails(), "was freed before");
    apply_target(&cluster, "results/");
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.task(1, "tidy", "mv raw/a raw/b").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    assert_eq!(fs::read_to_string(archive(&cluster).join("raw/b")).unwrap(), "1\n");
}

#[test]
fn a_condensed_name_keeps_its_copy_and_gets_it_when_it_comes_back() {
    let cluster = with_condensed_name();
    cluster.task(1, "tidy", "mv raw/a out").succeeds();
    cluster.task(0, "ingest", "echo 2 > raw/a").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    assert_eq!(set_aside(&cluster, "raw/a"), [": 1"]);
    cluster.task(1, "tidy", "mv out/a raw/a; mv raw/a raw/b").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    assert_eq!(fs::read_to_string(archive(&cluster).join("raw/b")).unwrap(), "1\n");
}

#[test]
fn a_condensed_name_is_not_renamed_over_its_own_bytes() {
    let cluster = with_condensed_name();
    cluster.task(0, "ingest", "echo 1 > raw/b").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    ["raw/a", "raw/b"].iter().for_each(|it| fs::remove_file(archive(&cluster).join(it)).unwrap());
    cluster.task(1, "tidy", "mv raw/a raw/b").fails_with("No data available");
    assert_eq!(cluster.task(2, "check", "cat raw/b").succeeds(), "1\n");
}

#[test]
fn a_condensed_name_is_not_given_another_copy_of_its_size() {
    let cluster = with_condensed_name();
    fs::write(archive(&cluster).join("raw/a"), "0\n").unwrap();
    cluster.task(1, "tidy", "mv raw/a raw/b").succeeds();
    assert_lacks(&cluster, "raw/b");
    assert!(!archive(&cluster).join("raw/b").exists());
}

#[test]
fn files_that_end_in_their_own_checksums_are_told_apart() {
    let scratch = "[[files]]\npath = 'other/*'\nreaders = ['calibrate']\nkeep = 'until-read'";
    let cluster = start(Cluster::builder(WEIR, &format!("{RULES}{scratch}")));
    let [one, two] = [r"'night-1\x11\xf9\xf5\x78'", r"'night-2\xe5\x0a\xa5\x6b'"];
    let free = |text: &str, path: &str| {
        cluster.task(0, "ingest", &format!("mkdir -p raw; printf {text} > {path}")).succeeds();
        cluster.task(1, "calibrate", &format!("cat {path} > /dev/null")).succeeds();
        wait_until("a freed file", || cluster.weir(&["ls", path]).succeeds().contains("freed"));
    };
    free(one, "raw/a");
    cluster.task(1, "tidy", "mv raw/a out").succeeds();
    free(two, "raw/a");
    cluster.task(1, "tidy", "mv out/a raw/b").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    assert!(fs::read(archive(&cluster).join("raw/b")).unwrap().starts_with(b"night-1"));

    free(two, "other/b");
    cluster.task(1, "tidy", "mv other/b raw").succeeds();
    assert_lacks(&cluster, "raw/b");
    cluster.task(1, "tidy", "mv raw/b raw/c").succeeds();
    assert_lacks(&cluster, "raw/c");
}

#[test]
fn what_is_cut_short_overwrites_no_whole_copy_and_its_note_follows_it() {
    let cluster = with_freed_files("a b");
    end_outage(&cluster);
    cluster.task(0, "ingest", "exec > raw/in/a; echo half; $WEIR status >&2; kill -9 $$").fails();
    cluster.weir(&["accept", "raw/in/a"]).succeeds();
    cluster.task(1, "calibrate", "cat raw/in/a").succeeds();
    cluster.wait_status("two freed files", |status| status.files.more["freed"] == 2);
    assert_eq!(set_aside(&cluster, "raw/in/a"), [": a"]);
    cluster.task(1, "tidy", "cd raw/in; mv a c; mv b a").succeeds();
    let mut saved = saved(&cluster, "raw/in");
    saved.iter_mut().for_each(|it| it.truncate(it.find(" Its writer").unwrap_or(it.len())));
    let wanted = ["a: b", "b: b", "c.weir-cut-short:", "c: half"];
    assert_eq!(saved, wanted);
}

#[test]
fn folders_are_saved_though_a_link_has_come_to_a_path_before_and_after_a_freed_file() {
    let cluster = start(Cluster::builder(WEIR, RULES));
    let make = "mkdir -p raw/{a,b}; cd raw; echo a | tee a/{0,1}; echo bb | tee b/{0,1}";
    cluster.task(0, "ingest", make).succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.task(0, "calibrate", "cat raw/a/0").succeeds();
    wait_until("the freeing", || weir_testkit::operator::is_freed(&cluster, "raw/a/0"));
    begin_outage(&cluster);
    let swap = "mv raw/a x; mv raw/b raw/a; mv x raw/b";
    for line in [swap, "ln -sfT 1 raw/a/0", swap, "mv raw/b x; mv raw/a raw/b; mv x raw/a"] {
        cluster.task(0, "tidy", line).succeeds();
    }
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "raw"), ["a/0 -> 1", "a/1: bb", "b/0: a", "b/1: a"]);
}
