//! Folders that are missing, failing, hung or changed, and what must not be touched in them.

use std::os::unix::fs::MetadataExt;

use weir_testkit::wait_until;

use super::*;

fn problems(cluster: &Cluster) -> String {
    cluster.status().more["problems"].to_string()
}

#[test]
fn a_folder_that_has_gone_is_not_made_again() {
    let cluster =
        start(Cluster::builder(WEIR, "[[files]]\npath = 'out/*'\nsave_to = 'disk/survey'"));
    let [disk, away] = ["disk", "unmounted"].map(|name| cluster.root().join(name));
    cluster.task(0, "image", "echo a > out/a").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    fs::rename(&disk, &away).unwrap();
    fs::create_dir(&disk).unwrap();
    cluster.task(0, "image", "echo b > out/b").succeeds();
    let mut wait = cluster.spawn_weir(&["wait", "--saved"]);
    wait_until("a report", || !wait.is_running() || problems(&cluster).contains("it has gone"));
    fs::rename(&away, &disk).unwrap();
    wait.succeeds();
    assert_eq!(contents(&disk), ["survey/out/a: a", "survey/out/b: b"]);
}

#[test]
fn a_folder_that_is_removed_or_moved_between_nights_is_made_again() {
    let cluster = Cluster::start(WEIR, "[[files]]\npath = 'out/*'\nsave_to = 'results/images'");
    let results = cluster.root().join("results");
    for night in 0..3 {
        cluster.task(0, "image", &format!("mkdir -p out; echo a > out/{night}")).succeeds();
        cluster.weir(&["wait", "--saved", "--timeout", "20s"]).succeeds();
        assert_eq!(contents(&results.join("images")), [format!("out/{night}: a")]);
        cluster.weir(&["apply", "pipeline.toml"]).succeeds();
        let gone = if night == 0 { results.join("images") } else { results.clone() };
        fs::rename(gone, cluster.root().join(format!("night{night}"))).unwrap();
    }
}

#[test]
fn a_file_is_drafted_outside_its_product() {
    let cluster = with_stores("out/*");
    let write = cluster.task(0, "image", "mkdir out/z; head -c 40M /dev/zero > out/z/a");
    let (product, began) = (archive(&cluster).join("out/z"), std::time::Instant::now());
    while !product.join("a").exists() {
        assert!(began.elapsed() < weir_testkit::PATIENCE, "nothing was saved");
        for found in fs::read_dir(&product).into_iter().flatten() {
            assert_eq!(found.unwrap().file_name(), "a", "a power cut would leave it there");
        }
    }
    write.succeeds();
}

#[test]
fn rules_with_another_folder_send_everything_there() {
    let cluster = cluster();
    let make =
        |name| format!("mkdir -p out/{name}/E; echo a > out/{name}/a; ln -s a out/{name}/link");
    cluster.task(0, "image", &make("early")).succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    begin_outage(&cluster);
    cluster.task(0, "image", &make("late")).succeeds();
    fs::write(cluster.root().join("spare.toml"), PIPELINE.replace("results", "spare")).unwrap();
    cluster.weir(&["apply", "spare.toml"]).succeeds();
    cluster.weir(&["wait", "--saved", "out"]).succeeds();
    for name in ["spare/out/early", "spare/out/late"] {
        assert_eq!(contents(&cluster.root().join(name)), ["E/", "a: a", "link -> a"], "in {name}");
    }
}

#[test]
fn rules_that_go_back_to_a_folder_mix_no_versions_there() {
    let (cluster, rules) = (with_stores("out/*"), format!("{PIPELINE}{}", stores("out/*")));
    let apply = |rules: &str| {
        fs::write(cluster.root().join("next.toml"), rules).unwrap();
        cluster.weir(&["apply", "next.toml"]).succeeds();
        cluster.weir(&["wait", "--saved"]).succeeds();
    };
    let line = "cd out; mkdir -p {same,z}/c; echo old | tee {same,z}/{1,2,c/3}; ln -s 1 same/link";
    cluster.task(0, "image", line).succeeds();
    cluster.task(1, "flag", "rm out/same/2").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    apply(&rules.replace("results", "spare"));
    cluster
        .task(1, "image", "rm -r out/z; mkdir -p out/z/d; echo new | tee out/z/{1,d/4}")
        .succeeds();
    apply(&rules);
    assert_eq!(saved(&cluster, "out/z"), ["1: new", "d/4: new"]);
    assert_eq!(saved(&cluster, "out/same"), ["1: old", "c/3: old", "link -> 1"]);
    assert_eq!(set_aside(&cluster, "out/z"), ["1: old", "2: old", "c/3: old"]);
}

/// Logs go to `folder`, and the rest of `out` to `results`.
fn with_logs_in(folder: &Path) -> Cluster {
    let rules = format!("[[files]]\npath = 'out/*.log'\nsave_to = {folder:?}\n{PIPELINE}");
    start(Cluster::builder(WEIR, &rules))
}

fn write_logs_and_save_an_image(cluster: &Cluster) {
    for node in 0..3 {
        let line = format!("for n in {{1..30}}; do head -c 1M /dev/zero > out/{node}-$n.log; done");
        cluster.task(node, "image", &line).succeeds();
    }
    cluster.task(1, "image", "echo sky > out/sky").succeeds();
    cluster.weir(&["wait", "--saved", "out/sky"]).succeeds();
    assert_eq!(contents(&archive(cluster)), ["out/sky: sky"]);
}

#[test]
fn a_folder_that_fails_holds_up_no_other() {
    let cluster = with_logs_in(Path::new("bad"));
    fs::write(cluster.root().join("bad"), "in the way").unwrap();
    write_logs_and_save_an_image(&cluster);
    wait_until("a report", || problems(&cluster).contains("cannot save"));
}

#[test]
fn a_folder_that_hangs_holds_up_no_other_and_is_reported() {
    let hung = Cluster::start(WEIR, "");
    let cluster = with_logs_in(&hung.path(0, "logs"));
    hung.pause(0);
    write_logs_and_save_an_image(&cluster);
    wait_until("a report", || problems(&cluster).contains("has not answered"));
    fs::write(cluster.root().join("sound.toml"), PIPELINE.replace("out/*", "out/sky")).unwrap();
    cluster.weir(&["apply", "sound.toml"]).succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    wait_until("the report to go", || !problems(&cluster).contains("has not answered"));
    hung.kill(0);
}

/// A folder outside `save_to`, with three files.
fn private_folder(cluster: &Cluster) -> (PathBuf, Vec<String>) {
    cluster.shell(0, "mkdir $SCRATCH/own; echo mine | tee $SCRATCH/own/{a,b,c}").succeeds();
    let folder = cluster.scratch().join("own");
    (folder.clone(), contents(&folder))
}

#[test]
fn a_folder_that_replaces_a_saved_link_leaves_what_that_led_to() {
    let cluster = cluster();
    let (own, before) = private_folder(&cluster);
    cluster.task(0, "image", "ln -s $SCRATCH/own closed/cal").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    let line = "cd closed; rm cal; mkdir -p cal/SUB; exec 3> cal/new; echo 2 > cal/a
        $WEIR wait --saved cal/a; echo 2 >&3";
    cluster.task(0, "image", line).succeeds();
    assert_eq!(saved(&cluster, "closed/cal"), ["SUB/", "a: 2", "new: 2"]);
    assert_eq!(contents(&own), before);
}

#[test]
fn links_with_the_names_of_the_savers_own_folders_are_not_followed() {
    let cluster = start(Cluster::builder(
        WEIR,
        "[[files]]\npath = '**'\nsave_to = 'results'\nseparate = true",
    ));
    let (own, before) = private_folder(&cluster);
    // An earlier saver made its drafts in a folder that was named after the file's CRC-32C.
    let links = "for name in .weir-{c1d04330,replaced}; do ln -s $SCRATCH/own $name; done";
    for line in [links, "echo 1 | tee a b", "rm b; mkdir b"] {
        cluster.task(0, "image", line).succeeds();
        cluster.weir(&["wait", "--saved"]).succeeds();
    }
    assert_eq!(contents(&own), before);
    assert_eq!(set_aside(&cluster, "b"), [": 1"]);
}

#[test]
fn a_link_that_weir_did_not_save_is_reported_and_not_followed() {
    let cluster = cluster();
    let (own, before) = private_folder(&cluster);
    symlink(&own, archive(&cluster).join("out")).unwrap();
    cluster.task(0, "image", "echo new > out/a").succeeds();
    wait_until("a report", || problems(&cluster).contains("links") || contents(&own) != before);
    assert_eq!(contents(&own), before);
}

#[test]
fn a_private_file_is_never_open_to_others_while_it_is_copied() {
    let cluster = cluster();
    let write = cluster.task(0, "image", "umask 077; head -c 40M /dev/zero > out/secret");
    let copy = archive(&cluster).join("out/secret");
    let began = std::time::Instant::now();
    while !copy.exists() {
        assert!(began.elapsed() < weir_testkit::PATIENCE, "nothing was saved");
        for file in cluster.sandbox().files_under(&archive(&cluster)) {
            assert!(file.metadata().map_or(0, |it| it.mode() & 0o077) == 0, "{file:?} is open");
        }
    }
    write.succeeds();
}

#[test]
fn a_saved_file_that_is_named_as_a_note_stays() {
    let cluster = cluster();
    let note = "Its writer failed. This is the part that `weir accept` found.";
    cluster.task(0, "image", &format!("echo '{note}' > out/a.weir-cut-short")).succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.task(0, "image", "echo half > out/a").succeeds();
    assert_eq!(saved(&cluster, "out"), [&format!("a.weir-cut-short: {note}"), "a: half"]);
}

#[test]
fn two_names_for_one_folder_do_not_get_in_each_others_way() {
    let cluster = with_logs_in(Path::new("logs"));
    symlink("archive", cluster.root().join("logs")).unwrap();
    cluster.task(0, "image", "echo a > out/1.log").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    begin_outage(&cluster);
    cluster.task(0, "image", "for n in {1..100}; do echo a | tee out/$n{,.log}; done").succeeds();
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "out").len(), 200);
    assert!(!cluster.logs().contains("another node has taken over"));
}

mod as_root {
    use super::*;

    #[test]
    fn a_disk_that_is_mounted_after_the_first_copy_is_missed_when_it_goes() {
        let cluster = Cluster::start(WEIR, PIPELINE);
        let results = cluster.root().join("results");
        for (name, disk) in [("a", "mount -t tmpfs archive"), ("b", "umount --lazy")] {
            cluster.task(0, "image", &format!("mkdir -p out; echo a > out/{name}")).succeeds();
            cluster.weir(&["wait", "--saved"]).succeeds();
            let mut command = cluster.command("env");
            command.args(disk.split(' ')).arg(&results);
            cluster.spawn(command).succeeds();
        }
        cluster.task(0, "image", "echo c > out/c").succeeds();
        let is_saved = || results.join("out/c").exists();
        wait_until("a report", || is_saved() || problems(&cluster).contains("nothing is mounted"));
        assert!(!is_saved());
    }

    #[test]
    fn new_rules_do_not_make_a_bare_mount_point_pass_for_its_disk() {
        let cluster = Cluster::start(WEIR, PIPELINE);
        let results = cluster.root().join("results");
        let run = |program: &str, arguments: &[&str]| {
            let mut command = cluster.command(program);
            command.args(arguments).arg(&results);
            cluster.spawn(command).succeeds();
        };
        fs::write(cluster.root().join("more.toml"), format!("{PIPELINE}[steps.more]")).unwrap();
        fs::create_dir(&results).unwrap();
        run("mount", &["-t", "tmpfs", "archive"]);
        cluster.task(0, "image", "mkdir out; echo a > out/a").succeeds();
        cluster.weir(&["wait", "--saved"]).succeeds();
        run("umount", &["--lazy"]);
        cluster.weir(&["apply", "more.toml"]).succeeds();
        cluster.task(0, "image", "echo b > out/b").succeeds();
        let is_saved = || results.join("out/b").exists();
        wait_until("a report", || is_saved() || problems(&cluster).contains("nothing is mounted"));
        assert!(!is_saved());
    }
}

#[test]
fn an_empty_folder_is_taken_for_a_bare_mount_point_until_it_holds_something() {
    let cluster = Cluster::start(WEIR, "");
    let point = cluster.root().join("point");
    for save_to in ["point", "point/results"] {
        fs::create_dir(&point).unwrap();
        let rules = format!("files = [{{ path = 'a', save_to = '{save_to}' }}]");
        fs::write(cluster.root().join("new.toml"), rules).unwrap();
        let refusal = cluster.weir(&["apply", "new.toml"]).fails();
        assert!(refusal.contains("may be the mount point"), "{refusal}");
        fs::remove_dir(&point).unwrap();
    }
    // This host has the disk when the rules come, and the saver's then lacks it.
    cluster.down();
    fs::create_dir(&point).unwrap();
    let stored = format!("files = [{{ path = 'a', save_to = {:?} }}]", point.join("results"));
    fs::write(cluster.root().join("new.toml"), stored).unwrap();
    cluster.weir(&["down", "--discard"]).succeeds();
    fs::copy(cluster.root().join("new.toml"), cluster.folder().join("pipeline.toml")).unwrap();
    cluster.restart();
    cluster.task(0, "image", "echo sky > a").succeeds();
    cluster.wait_status("the saver's refusal", |status| {
        status.more["problems"].to_string().contains("may be the mount point")
    });
    assert_eq!(fs::read_dir(&point).unwrap().count(), 0);
    fs::write(point.join("README"), "").unwrap();
    cluster.weir(&["wait", "--saved", "a"]).succeeds();
    assert_eq!(fs::read_to_string(point.join("results/a")).unwrap(), "sky\n");
}
