//! An earlier night's copy, or half of tonight's, is no result.

use weir_testkit::scripts::script;
use weir_testkit::tasks::python;

use super::*;

#[test]
fn a_reset_of_a_directorys_writer_begins_a_night() {
    let rules = "steps.cube.tasks = 1
        files = [{ path = 'out/*', save_to = 'results' }]
        directories = [{ path = 'out/*', writer = 'cube', commit = 'exit' }]";
    let cluster = start(Cluster::builder(WEIR, rules));
    cluster.task(0, "cube", "mkdir out/b; echo monday >out/b/0").succeeds();
    cluster.weir(&["wait", "--saved", "out/b"]).succeeds();
    cluster.weir(&["rm", "-r", "out/b"]).succeeds();
    cluster.weir(&["reset", "cube"]).succeeds();
    cluster.task(0, "cube", "true").succeeds();
    assert!(!cluster.weir(&["wait", "--saved", "out/b"]).fails().contains("timed out"));
}

#[test]
fn a_change_of_an_old_copys_mode_or_time_does_not_make_it_tonights() {
    let rules = "steps.image.tasks = 1
        files = [{ path = 'out/*', writer = 'image', save_to = 'results' }]";
    let cluster = start(Cluster::builder(WEIR, rules));
    cluster.task(0, "image", "echo monday >out/a").succeeds();
    cluster.weir(&["down", "--discard"]).succeeds();
    cluster.restart();
    cluster.task(0, "image", "mkdir out; echo tuesday >out/b; touch -d @9 out/b").succeeds();
    cluster.weir(&["rm", "out/b"]).succeeds();
    cluster.weir(&["wait", "--saved", "out/b"]).succeeds();
    for change in ["chmod g+w", "touch"] {
        script(&cluster, &format!("{change} archive/out/a")).succeeds();
        cluster.weir(&["wait", "--saved", "out/a"]).fails();
    }
}

#[test]
fn a_wait_with_no_path_fails_for_the_half_store_of_a_killed_program() {
    let cluster = cluster();
    let fill = |store: &str| {
        let code = format!(
            r#"os.makedirs("{store}"); open("{store}/0", "w").close(); os.kill(os.getpid(), 9)"#
        );
        cluster.shell(0, &python(&code)).fails();
        cluster.weir(&["wait", store]).fails();
    };
    fill("other/z");
    cluster.weir(&["wait", "--saved"]).succeeds();
    fill("out/z/c");
    assert_says(&cluster.weir(&["wait", "--saved"]).fails(), "out/z/c: the process that");
    cluster.weir(&["down", "--discard"]).succeeds();
}

/// A cluster with a rule for stores and then `inner`, which is stored unchecked, as an earlier release did.
fn with_stored_rule(inner: &str) -> Cluster {
    let cluster = cluster();
    cluster.weir(&["down", "--discard"]).succeeds();
    let rules = format!("files = [{{ path = '*.z', save_to = 'TOP' }}, {{ {inner} }}]");
    let rules = rules.replace("TOP", archive(&cluster).to_str().unwrap());
    fs::write(cluster.folder().join("pipeline.toml"), rules).unwrap();
    fs::remove_dir(archive(&cluster)).unwrap();
    cluster.restart();
    cluster
}

#[test]
fn no_copy_is_confirmed_that_an_earlier_releases_rules_have_mixed() {
    for inner in
        ["path = '**', save_to = 'TOP', separate = true", "path = '*.z/c*', save_to = 'TOP/'"]
    {
        let cluster = with_stored_rule(inner);
        cluster.task(0, "image", "mkdir a.z; echo 1 | tee a.z/{index,c0,c1}").succeeds();
        assert_eq!(saved(&cluster, "a.z"), ["c0: 1", "c1: 1", "index: 1"]);
        cluster.task(0, "flag", "echo 2 >a.z/index; rm a.z/c1").succeeds();
        assert_says(&cluster.weir(&["wait", "--saved", "a.z"]).fails(), "has a.z/c1, which");
        fs::remove_file(archive(&cluster).join("a.z/c1")).unwrap();
        assert_eq!(saved(&cluster, "a.z"), ["c0: 1", "index: 2"]);
        fs::remove_file(archive(&cluster).join("a.z/c0")).unwrap();
        assert_says(&cluster.weir(&["wait", "--saved", "a.z"]).fails(), "lacks a.z/c0");
    }
}
