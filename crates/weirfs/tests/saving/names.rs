//! Renames, deletions and changes of attributes.

use std::os::unix::fs::MetadataExt;

use weir_testkit::wait_until;

use super::*;

#[test]
fn a_freed_files_copy_follows_its_folders_rename() {
    rename_freed_folder_and(&["wait", "--saved"]);
}

#[test]
fn a_wait_for_the_new_name_alone_covers_that() {
    rename_freed_folder_and(&["wait", "--saved", "night"]);
}

fn rename_freed_folder_and(wait: &[&str]) {
    let rules = "[steps.calibrate]\nsink = true\n[[files]]\npath = '*/*.vis'\nwriter = 'ingest'\nreaders = ['calibrate']\n\
                 commit = 'close'\nkeep = 'until-read'\nsave_to = 'results'";
    let cluster = start(Cluster::builder(WEIR, rules));
    let line =
        "mkdir part; echo sky | tee part/{freed,kept}.vis; read -r; mv part mid; mv mid night";
    let mut ingest = cluster.task(0, "ingest", line);
    cluster.task(1, "calibrate", "cat part/freed.vis").succeeds();
    cluster.weir(&["wait", "--saved", "part/freed.vis", "part/kept.vis"]).succeeds();
    cluster.wait_status("a freed file", |status| status.files.more["freed"] == 1);
    begin_outage(&cluster);
    ingest.send_line("");
    ingest.succeeds();
    cluster.weir(&["finish", "ingest"]).succeeds();
    end_outage(&cluster);
    cluster.weir(wait).succeeds();
    assert_eq!(contents(&archive(&cluster).join("night")), ["freed.vis: sky", "kept.vis: sky"]);
    assert_eq!(saved(&cluster, "part"), ["freed.vis: sky"]);
}

/// Each file in `raw/in` has its name for its text, and is saved and freed. `results` is then out of reach.
pub fn with_freed_files(names: &str) -> Cluster {
    let rule = |top, save_to| {
        let rest = format!(
            "writer = 'ingest'\nreaders = ['calibrate']\n\
             commit = 'close'\nkeep = 'until-read'\nsave_to = '{save_to}'\nseparate = true\n"
        );
        format!("[[files]]\npath = '{top}/**'\n{rest}")
    };
    let rules = rule("raw", "results")
        + &rule("other", "bad")
        + &rule("closed", "third")
        + "[steps.calibrate]\nsink = true";
    let cluster = start(Cluster::builder(WEIR, &rules));
    fs::write(cluster.root().join("bad"), "in the way").unwrap();
    let line = format!("mkdir -p raw/{{first,in}}; for n in {names}; do echo $n > raw/in/$n; done");
    cluster.task(0, "ingest", &line).succeeds();
    cluster.task(1, "calibrate", &format!("cd raw/in; cat {names}")).succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    let count = names.split(' ').count();
    cluster.wait_status("freed files", |status| status.files.more["freed"] == count);
    begin_outage(&cluster);
    cluster
}

#[test]
fn a_freed_files_copy_outlasts_a_new_file_under_its_old_name() {
    let cluster = with_freed_files("a b");
    cluster.task(1, "tidy", "cd raw; mkdir done; mv in/a done; mv in/b in/b.1").succeeds();
    cluster.task(0, "ingest", "echo 2 | tee raw/in/{a,b}").succeeds();
    cluster.weir(&["rm", "raw/in/b"]).succeeds();
    end_outage(&cluster);
    let all = ["done/a: a", "first/", "in/a: 2", "in/b.1: b", "in/b: 2"];
    assert_eq!(saved(&cluster, "raw"), all);
}

#[test]
fn a_freed_files_copy_is_kept_for_another_folder_that_is_out_of_reach() {
    let cluster = with_freed_files("a");
    cluster.task(1, "tidy", "mv raw/in/a other").succeeds();
    cluster.task(0, "ingest", "echo 2 > raw/in/a").succeeds();
    cluster.weir(&["finish", "ingest"]).succeeds();
    end_outage(&cluster);
    cluster.weir(&["wait", "--saved", "raw"]).succeeds();
    fs::remove_file(cluster.root().join("bad")).unwrap();
    assert_eq!(saved(&cluster, "raw/in"), ["a: 2"]);
    assert_eq!(contents(&cluster.root().join("bad")), ["other/a: a"]);
}

#[test]
fn a_freed_files_copy_is_carried_through_a_second_folder_to_a_third() {
    let cluster = with_freed_files("a");
    let [second, third] = ["bad", "third"].map(|name| cluster.root().join(name));
    fs::remove_file(&second).unwrap();
    fs::create_dir(&second).unwrap();
    cluster.task(1, "tidy", "mv raw/in/a other; mv other/a closed").succeeds();
    // The round that saves this has seen the renames.
    cluster.task(0, "ingest", "echo b > closed/b").succeeds();
    cluster.weir(&["wait", "--saved", "closed/b"]).succeeds();
    end_outage(&cluster);
    cluster.weir(&["wait", "--saved"]).succeeds();
    assert_eq!(contents(&third), ["closed/a: a", "closed/b: b"]);
}

#[test]
fn a_freed_files_copy_is_not_withdrawn_for_an_earlier_file_under_its_new_name() {
    let cluster = with_freed_files("a");
    cluster.task(0, "ingest", "echo own > raw/b; $WEIR wait raw/b; rm raw/b").succeeds();
    cluster.task(1, "tidy", "mv raw/in/a raw/b").succeeds();
    cluster.weir(&["rm", "raw/b"]).succeeds();
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "raw"), ["b: a", "first/", "in/a: a"]);
}

#[test]
fn a_freed_file_takes_a_folders_place_and_leaves_one_that_a_file_replaces() {
    let cluster = with_freed_files("a b");
    cluster.task(0, "ingest", "mkdir raw/z; echo 2 | tee raw/z/{1,2}").succeeds();
    let line = "cd raw; rm -r z; mv in/a z; mkdir last; mv in/b last; rmdir in";
    cluster.task(1, "tidy", line).succeeds();
    cluster.task(0, "ingest", "echo 3 > raw/in").succeeds();
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "raw"), ["first/", "in: 3", "last/b: b", "z: a"]);
}

#[test]
fn freed_files_are_saved_through_any_chain_of_renames() {
    let cluster = with_freed_files("a b c d");
    let line = "cd raw; mkdir last; mv in/a last; mv last/a first
        cd in; mv b t; mv c b; mv t c; mv d e; mv e f";
    cluster.task(1, "tidy", line).succeeds();
    cluster.task(0, "ingest", "echo 2 > raw/in/e").succeeds();
    cluster.weir(&["rm", "raw/in/e"]).succeeds();
    end_outage(&cluster);
    let saved = saved(&cluster, "raw");
    for file in ["first/a: a", "in/b: c", "in/c: b", "in/e: 2", "in/f: d"] {
        assert!(saved.iter().any(|it| it == file), "{file:?} in {saved:?}");
    }
}

#[test]
fn a_renamed_files_copy_stays_until_the_new_name_has_one() {
    let rules = format!("{PIPELINE}[[files]]\npath = 'other/*'\ncommit = 'close'\nsave_to = 'bad'");
    let cluster = start(Cluster::builder(WEIR, &rules));
    fs::write(cluster.root().join("bad"), "in the way").unwrap();
    let line =
        "echo a > closed/a; $WEIR wait --saved closed/a; mv closed/a other; echo b > closed/b";
    cluster.task(0, "image", line).succeeds();
    cluster.weir(&["wait", "--saved", "closed/b"]).succeeds();
    assert_eq!(contents(&archive(&cluster).join("closed")), ["a: a", "b: b"]);
    fs::remove_file(cluster.root().join("bad")).unwrap();
    assert_eq!(saved(&cluster, "closed"), ["b: b"]);
}

#[test]
fn a_file_that_is_renamed_and_back_stays_saved() {
    let cluster = cluster();
    let script = "import os, time
for n in range(40):
    name = f'closed/{n}'
    with open(name, 'w') as file:
        file.write('x' * (2 << 20))
    time.sleep(n % 8 / 1000)
    os.rename(name, name + '.old')
    os.rename(name + '.old', name)
    time.sleep(0.05)";
    cluster.task(0, "image", &format!("python3 -c \"{script}\"")).succeeds();
    let saved = saved(&cluster, "closed");
    assert!(saved.len() == 40 && saved.iter().all(|it| !it.contains(".old")), "{}", saved.len());
}

#[test]
fn a_deleted_file_does_not_land_on_one_that_came_by_a_folders_rename() {
    let rules = "[[files]]\npath = '*/*.fits'\nsave_to = 'results'";
    let cluster = start(Cluster::builder(WEIR, rules).arg("--shards=8"));
    begin_outage(&cluster);
    cluster
        .task(0, "image", "for n in {1..12}; do mkdir f$n; echo 1 > f$n/a.fits; done")
        .succeeds();
    for text in [2, 3] {
        let make =
            format!("for n in {{1..12}}; do mkdir {text}-$n; echo {text} > {text}-$n/a.fits; done");
        cluster.task(1, "image", &make).succeeds();
        let replace = format!("for n in {{1..12}}; do rm -r f$n; mv {text}-$n f$n; done");
        cluster.task(2, "publish", &replace).succeeds();
    }
    cluster.shell(0, "rm -r f{1..6}").succeeds();
    end_outage(&cluster);
    let saved = saved(&cluster, "");
    assert!(saved.len() == 12 && saved.iter().all(|it| it.ends_with(": 3")), "{saved:?}");
}

#[test]
fn a_result_that_a_failing_task_has_renamed_is_saved_under_its_old_name() {
    let cluster = cluster();
    begin_outage(&cluster);
    cluster.task(0, "image", "echo sky > closed/a").succeeds();
    cluster.task(1, "check", "mv closed/a out/a; false").fails();
    end_outage(&cluster);
    assert_eq!(saved(&cluster, ""), ["closed/a: sky"]);
}

#[test]
fn a_rename_to_an_unsaved_name_does_not_wait_for_the_copy() {
    let cluster = cluster();
    begin_outage(&cluster);
    cluster.task(0, "image", "mkdir out/d; echo sky | tee out/{a,b,d/c}").succeeds();
    cluster.task(1, "tidy", "mv out/* other; rm other/b; echo new > other/d/c").succeeds();
    cluster
        .task(2, "image", "echo own > closed/e; $WEIR wait closed/e; mv closed/e other")
        .succeeds();
    end_outage(&cluster);
    assert_eq!(saved(&cluster, ""), ["out/a: sky", "out/b: sky", "out/d/c: sky"]);
}

#[test]
fn a_later_mode_and_time_reach_the_copy() {
    let cluster = cluster();
    let line = "echo a | tee closed/{a,b.part}; $WEIR wait --saved closed
        chmod 600 closed/a; touch -d @1000000000 closed/*; mv closed/b.part closed/b";
    cluster.task(0, "image", line).succeeds();
    assert_eq!(saved(&cluster, "closed"), ["a: a", "b: a"]);
    let copy = archive(&cluster).join("closed/a").metadata().unwrap();
    assert_eq!((copy.mode() & 0o777, copy.mtime()), (0o600, 1_000_000_000));
}

#[test]
fn a_folder_that_its_writer_renames_at_once_leaves_nothing_under_the_old_name() {
    let cluster = cluster();
    let script = "import os, time
for n in range(40):
    os.mkdir(f'closed/{n}.new')
    for part in range(4):
        with open(f'closed/{n}.new/{part}', 'w') as file:
            file.write('x' * 100000)
    time.sleep(n % 8 / 2000)
    os.rename(f'closed/{n}.new', f'closed/{n}.ms')";
    cluster.task(0, "image", &format!("python3 -c \"{script}\"")).succeeds();
    let saved = saved(&cluster, "closed");
    let names = Vec::from_iter(saved.iter().filter_map(|it| it.split(':').next()));
    assert!(names.len() == 160 && names.iter().all(|it| it.contains(".ms/")), "{names:?}");
}

/// Returns once the new name shows, while the folders below it are still being given their paths.
fn begin_moving_a_night(cluster: &Cluster) -> Running {
    let script = "import os
for n in range(200):
    os.makedirs(f'other/night/{n}/empty')
    open(f'other/night/{n}/image', 'w').write('sky')
    os.symlink('image', f'other/night/{n}/latest')";
    cluster.task(0, "image", &format!("python3 -c \"{script}\"")).succeeds();
    let mover = cluster.task(2, "publish", "mv other/night out/night");
    wait_until("the new name", || fs::read_dir(cluster.path(0, "out")).unwrap().next().is_some());
    mover
}

#[test]
fn a_folder_that_is_removed_during_its_rename_is_saved() {
    let cluster = cluster();
    let mover = begin_moving_a_night(&cluster);
    cluster.weir(&["rm", "-r", "out/night"]).succeeds();
    mover.succeeds();
    assert_eq!(saved(&cluster, "out/night").len(), 600);
}

#[test]
fn a_rename_whose_node_dies_brings_its_links_and_empty_folders() {
    let cluster = cluster();
    let _mover = begin_moving_a_night(&cluster);
    cluster.kill(2);
    assert_eq!(saved(&cluster, "out/night").len(), 600);
}

#[test]
fn a_file_that_a_link_replaces_by_a_rename_is_saved_aside() {
    let cluster = cluster();
    begin_outage(&cluster);
    cluster.task(0, "image", "echo sky > out/a").succeeds();
    cluster.task(1, "tidy", "ln -s b other/link; mv -T other/link out/a").succeeds();
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "out"), ["a -> b"]);
    assert_eq!(set_aside(&cluster, "out/a"), [": sky"]);
}
