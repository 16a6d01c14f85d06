//! Only a committed version is saved, and it takes the old copy's place as a whole.

use std::os::unix::fs::PermissionsExt;

use weir_testkit::operator::assert_says;
use weir_testkit::tasks::{PAUSE, paused, resumed};

use super::*;

const SAVED: &str = "save_to = 'results'\n";

fn copy(cluster: &Cluster) -> String {
    let set = results(cluster).join("raw/a.ms");
    cluster.shell(0, &format!("set={}; {SHOW}", set.display())).succeeds()
}

fn saved(cluster: &Cluster, path: &str) -> weir_testkit::Finished {
    cluster.weir(&["wait", "--saved", path])
}

/// While it lives, a file stands where the folder's work folders would, so nothing can be saved.
struct Blocked(PathBuf);

fn block(cluster: &Cluster) -> Blocked {
    std::fs::create_dir_all(results(cluster)).unwrap();
    let in_the_way = results(cluster).join("raw");
    std::fs::write(&in_the_way, "").unwrap();
    Blocked(in_the_way)
}

impl Drop for Blocked {
    fn drop(&mut self) {
        std::fs::remove_file(&self.0).unwrap();
    }
}

#[test]
fn its_copy_is_of_one_committed_version() {
    let cluster = start(SAVED);
    make(&cluster, 0, "one");
    saved(&cluster, "raw/a.ms").succeeds();
    assert_eq!(copy(&cluster), whole("one"));

    let edit = "rm -r $set/ANTENNA $set/link; echo two > $set/table.f0; chmod 600 $set/table.f0";
    let flagger = paused(cluster.task(1, "flag", &line("", &format!("{edit}; {PAUSE}; exit 1"))));
    let mut wait = cluster.spawn_weir(&["wait", "--saved", "raw"]);
    wait.assert_blocked();
    resumed(flagger).fails();
    wait.fails();
    saved(&cluster, "raw/a.ms/table.dat").fails();
    assert_eq!(copy(&cluster), whole("one"));

    cluster.weir(&["salvage", "--restore", "raw/a.ms"]).succeeds();
    cluster.task(1, "flag", &line("", edit)).succeeds();
    saved(&cluster, "raw/a.ms").succeeds();
    assert_eq!(copy(&cluster), "./EMPTY\n./table.dat one\n./table.f0 two\n");
    let mode = results(&cluster).join("raw/a.ms/table.f0").metadata().unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o600);
    let aside = std::fs::read_dir(results(&cluster).join(".weir-replaced/raw/a.ms")).unwrap();
    assert_eq!(aside.count(), 1);
}

#[test]
fn it_is_saved_whole_though_it_is_removed_or_fails_first() {
    for (step, first) in [
        ("", "rm -r raw/a.ms"),
        ("flag", "rm -r raw/a.ms"),
        ("flag", "rm raw/a.ms/table.*; exit 1"),
    ] {
        let cluster = start(SAVED);
        let blocked = block(&cluster);
        make(&cluster, 0, "one");
        match step {
            "" => cluster.weir(&["rm", "-r", "raw/a.ms"]),
            _ => cluster.task(1, step, first).wait(),
        };
        assert_eq!(cluster.status().more["files"]["unsaved"].as_u64().unwrap_or(1), 1);
        drop(blocked);
        weir_testkit::wait_until("the copy", || results(&cluster).join("raw/a.ms").exists());
        assert_eq!(copy(&cluster), whole("one"), "{first}");
    }
}

#[test]
fn half_a_store_is_never_saved_or_confirmed() {
    let cluster = start(SAVED);
    cluster.task(0, "w", &line("one", &format!("{BEGIN}; exit 1"))).fails();
    assert_says(&saved(&cluster, "raw/a.ms").fails(), &["status 1"]);
    saved(&cluster, "raw").fails();
    cluster.weir(&["rm", "-r", "raw/a.ms"]).succeeds();
    cluster.weir(&["finish", "w"]).succeeds();
    saved(&cluster, "raw/a.ms").fails();
    assert!(!results(&cluster).join("raw").exists());
}

#[test]
fn of_two_that_have_had_one_path_the_later_is_saved() {
    let cluster = start(SAVED);
    let blocked = block(&cluster);
    make(&cluster, 0, "one");
    cluster.shell(1, "rm -r raw/a.ms").succeeds();
    make(&cluster, 1, "two");
    drop(blocked);
    cluster.weir(&["wait", "--saved"]).succeeds();
    assert_eq!(copy(&cluster), whole("two"));
}

#[test]
fn a_discard_spares_one_that_only_another_step_than_its_writer_has_filled() {
    let cluster = start(SAVED);
    cluster.task(0, "other", &line("one", &format!("{BEGIN}; {FINISH}"))).succeeds();
    cluster.shell(0, "mkdir raw/0.ms").succeeds();
    assert_says(&cluster.weir(&["down", "--discard"]).fails(), &["raw/a.ms is to be saved"]);

    cluster.weir(&["up"]).succeeds();
    cluster.weir(&["accept", "raw/a.ms"]).succeeds();
    saved(&cluster, "raw/a.ms").succeeds();
    assert_eq!(copy(&cluster), whole("one"));
    cluster.weir(&["down", "--discard"]).succeeds();
}

#[test]
fn a_large_one_is_saved_before_it_is_freed() {
    let keep = "keep = 'until-read'\n[steps.r]\nsink = true\n[steps.flag]\nsink = true";
    let cluster = start(&format!("{SAVED}{keep}"));
    let blocked = block(&cluster);
    let fill = "mkdir -p raw/a.ms/c; cd raw/a.ms; head -c 5M /dev/urandom > big; cp big $SCRATCH; \
        for n in $(seq 2100); do : > c/$n; done; echo last > c/x";
    cluster.task(0, "w", fill).succeeds();
    for step in ["r", "flag"] {
        cluster.task(1, step, "cat raw/a.ms/c/x").succeeds();
    }
    assert_eq!(state(&cluster), "committed");
    drop(blocked);
    saved(&cluster, "raw/a.ms").succeeds();
    cluster.wait_state(2, "raw/a.ms", "freed");
    let set = results(&cluster).join("raw/a.ms");
    assert_eq!(std::fs::read_dir(set.join("c")).unwrap().count(), 2101);
    assert!(
        std::fs::read(set.join("big")).unwrap()
            == std::fs::read(cluster.scratch().join("big")).unwrap()
    );
}

#[test]
fn status_names_one_that_was_lost_unsaved_until_it_is_given_up_or_overtaken() {
    let cluster = Cluster::builder(WEIR, &format!("{SETS}{SAVED}")).spill("0").start();
    let blocked = block(&cluster);
    for set in ["a", "b", "c"] {
        cluster.task(0, "w", &format!("set=raw/{set}.ms text=one; {BEGIN}")).succeeds();
    }
    cluster.kill_together(&[0, 1, 2]);
    cluster.weir(&["up"]).succeeds();
    cluster.wait_status("the losses", |it| it.files.more["lost"] == 3);
    cluster.shell(0, "rm -r raw/*.ms").succeeds();
    let status = cluster.status();
    assert!(!status.healthy && status.files.more["lost"] == 3, "{status:?}");
    assert_says(&status.more["lost_paths"].to_string(), &["raw/b.ms (deleted"]);
    assert_says(&saved(&cluster, "raw/b.ms").fails(), &["weir rm"]);

    make(&cluster, 0, "two");
    cluster.task(0, "w", &format!("set=raw/c.ms text=two; {BEGIN}")).succeeds();
    cluster.weir(&["rm", "raw/b.ms"]).succeeds();
    cluster.weir(&["rm", "raw/c.ms"]).succeeds();
    assert_eq!(cluster.status().files.more["lost"], 1);
    drop(blocked);
    cluster.wait_status("nothing owed", |it| it.healthy && it.files.more["unsaved"] == 0);
    saved(&cluster, "raw/c.ms").succeeds();
    assert_eq!(copy(&cluster), whole("two"));
}
