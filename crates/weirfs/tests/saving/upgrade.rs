//! What earlier releases had yet to save. The scripts in `stored/` write the archives, and say what is in them.

use super::*;

fn upgraded(name: &str) -> Cluster {
    let cluster = Cluster::start(WEIR, "");
    cluster.weir(&["down"]).succeeds();
    fs::remove_dir_all(cluster.folder().join("data")).unwrap();
    let stored = format!("{}/tests/saving/stored/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let mut tar = cluster.command("tar");
    tar.args(["--no-same-owner", "-xzf", &stored, "-C"]).arg(cluster.folder());
    cluster.spawn(tar).succeeds();
    fs::rename(cluster.folder().join("archive"), archive(&cluster)).unwrap();
    // An empty one would be taken for a bare mount point.
    drop(fs::remove_dir(archive(&cluster)));
    // The stored rules name it through the folder that each server runs in.
    (0..3).for_each(|node| cluster.spawn_node(node, &[]));
    cluster.wait_healthy();
    cluster
}

#[test]
fn a_folder_that_the_last_release_did_not_save_is_saved_with_its_links_and_empty_folders() {
    assert_eq!(saved(&upgraded("unsaved"), "sets/x.ms"), ["E/", "link -> table", "table: 1"]);
}

#[test]
fn what_the_last_release_had_yet_to_save_is_saved_as_it_would_have_been() {
    let cluster = upgraded("unsaved");
    assert_eq!(saved(&cluster, "out/z"), ["1: 3", "2: 3", "E/", "link -> 1"]);
    assert_eq!(set_aside(&cluster, "out/z"), ["1: 1", "2: 1", "3: 1", "4: 2"]);
    assert_eq!(saved(&cluster, "closed"), ["final: draft", "z/1: 2", "z/2: 2"]);
    assert_eq!(set_aside(&cluster, "closed/z"), ["1: 1", "2: 1", "3: 1"]);
    assert_eq!(saved(&cluster, "out/all"), ["1: 1", "2: 1", "3: 2", "4: 2", "deleted: 2"]);
}

#[test]
fn the_links_of_a_task_that_failed_under_the_last_release_are_not_saved() {
    let cluster = upgraded("failed");
    assert_eq!(saved(&cluster, "sets/good.ms"), ["E/", "link -> table", "table: 1"]);
    assert!(!archive(&cluster).join("sets/bad.ms").exists());
}

/// Unpacking has changed the copy after the stored `touch`, so that is done again.
#[test]
fn a_freed_file_that_was_touched_after_an_earlier_release_had_saved_it_still_counts_as_saved() {
    let cluster = upgraded("touched");
    cluster.task(0, "t", "touch -c -d @1100000000 k").succeeds();
    cluster.weir(&["down"]).succeeds();
    (0..3).for_each(|node| cluster.spawn_node(node, &[]));
    cluster.wait_healthy();
    cluster.weir(&["wait", "--saved"]).succeeds();
    fs::write(archive(&cluster).join("k"), "2\n").unwrap();
    assert!(cluster.weir(&["wait", "--saved"]).fails().contains("another version"));
}

#[test]
fn so_it_does_if_the_archive_has_been_copied_since() {
    let waited = upgraded("touched").weir(&["wait", "--saved"]);
    weir_testkit::known_error(
        "upgrade-doubts-a-freed-file-that-was-touched",
        &waited,
        "has another version of k,",
    );
}

#[test]
fn nothing_counts_as_saved_to_a_url_that_an_earlier_release_has_stored() {
    let cluster = upgraded("url");
    assert_eq!(cluster.task(0, "image", "cat a.fits").succeeds(), "1\n");
    assert_says(&cluster.weir(&["status", "--json"]).stdout, "is a URL");
    assert_says(&cluster.weir(&["wait", "--saved", "a.fits"]).fails(), "is a URL");
    assert_says(&cluster.weir(&["wait", "--saved"]).fails(), "is a URL");
    for _is_running in [true, false] {
        assert_says(&cluster.weir(&["down", "--discard"]).fails(), "names a URL");
    }

    (0..3).for_each(|node| cluster.spawn_node(node, &[]));
    cluster.wait_healthy();
    let rules = cluster.root().join("new.toml");
    let rule = format!("files = [{{ path = '*.fits', save_to = {:?} }}]", archive(&cluster));
    fs::write(&rules, rule).unwrap();
    cluster.weir(&["apply", rules.to_str().unwrap()]).succeeds();
    assert_eq!(saved(&cluster, ""), ["a.fits: 1"]);
}

#[test]
fn a_stored_rule_for_any_depth_is_named_and_an_earlier_removal_is_not_forgotten() {
    let cluster = upgraded("thinned");
    assert_says(&cluster.weir(&["status", "--json"]).stdout, "separate = true");
    assert_eq!(saved(&cluster, "out/z"), ["b: 1", "c: 1"]);
    apply(&cluster, &stores("out/*"));
    cluster.weir(&["accept", "out/z"]).succeeds();
    cluster.task(0, "flag", "rm out/z/b").succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["c: 1"]);
}

/// The stored cluster has a copy of `out/all/1`, and had deleted the file.
#[test]
fn a_wait_for_a_result_that_was_deleted_before_an_upgrade_ends() {
    let cluster = upgraded("unsaved");
    let waited = cluster.weir(&["wait", "--saved", "out/all/1"]).fails();
    assert!(waited.contains("which night"), "{waited}");
}

fn apply(cluster: &Cluster, rules: &str) {
    let file = cluster.root().join("new.toml");
    fs::write(&file, rules.replace("\"results\"", &format!("{:?}", archive(cluster)))).unwrap();
    cluster.weir(&["apply", file.to_str().unwrap()]).succeeds();
}

#[test]
fn an_undeclared_folder_can_be_read_and_removed_and_its_copy_stays_whole() {
    let (cluster, whole) = (upgraded("unsaved"), ["E/", "link -> table", "table: 1"]);
    assert_eq!(saved(&cluster, "sets/x.ms"), whole);
    assert_eq!(cluster.task(1, "any", "cat sets/x.ms/link").succeeds(), "1\n");
    for change in ["echo 2 > table", "echo 2 > new", "mkdir E/new", "mv table old", "ln -s a b"] {
        cluster.shell(0, &format!("cd sets/x.ms; {change}")).fails_with("not permitted");
    }
    cluster.shell(0, "rm sets/x.ms/link").succeeds();
    assert_says(&cluster.weir(&["wait", "--saved", "sets/x.ms"]).fails(), "has sets/x.ms/link");
    cluster.shell(0, "rm -r sets/x.ms").succeeds();
    assert_eq!(saved(&cluster, "sets/x.ms"), whole);
}

#[test]
fn its_listed_readers_get_an_error_until_it_is_declared_and_accepted() {
    let cluster = upgraded("unsaved");
    apply(&cluster, "files = [{ path = 'sets/*.ms', writer = 'image', readers = ['r'] }]");
    for look in ["cat sets/x.ms/table", "ls sets/x.ms", "test -e sets/x.ms/chunk || true"] {
        cluster.task(1, "r", look).fails();
    }
    assert_says(&cluster.weir(&["why", "sets/x.ms/table"]).succeeds(), "store = true");
    apply(&cluster, &(stores("sets/*.ms") + "readers = ['r']"));
    cluster.weir(&["accept", "sets"]).succeeds();
    assert_eq!(
        cluster.task(1, "r", "cd sets/x.ms; ls; cat link").succeeds(),
        "E\nlink\ntable\n1\n"
    );
    assert_eq!(saved(&cluster, "sets/x.ms"), ["E/", "link -> table", "table: 1"]);
}

#[test]
fn a_stores_rule_gives_up_no_file_that_is_yet_to_be_saved() {
    let cluster = cluster();
    begin_outage(&cluster);
    cluster.task(0, "image", "mkdir out/z; echo 1 | tee out/z/{a,b}").succeeds();
    cluster.task(1, "clear", "rm -r out/z").succeeds();
    fs::write(cluster.root().join("new.toml"), stores("out/*")).unwrap();
    assert_says(&cluster.weir(&["apply", "new.toml"]).fails(), "have yet to be saved");
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "out/z"), ["a: 1", "b: 1"]);
    cluster.weir(&["apply", "new.toml"]).succeeds();
}

#[test]
fn a_folder_that_is_older_than_its_stores_rule_is_not_taken_for_saved() {
    let cluster = cluster();
    cluster.task(0, "image", "mkdir other/z; echo 1 > other/z/a").succeeds();
    fs::write(cluster.root().join("new.toml"), stores("other/*")).unwrap();
    cluster.weir(&["apply", "new.toml"]).succeeds();
    for asked in [["wait", "--saved"], ["down", "--discard"]] {
        assert_says(&cluster.weir(&asked).fails(), "other/z is not saved");
    }
    // A discard that is refused stops the cluster, and keeps its files.
    cluster.restart();
    cluster.wait_healthy();
    cluster.weir(&["accept", "other"]).succeeds();
    assert_eq!(saved(&cluster, "other/z"), ["a: 1"]);
}
