//! An earlier night's copy, or half of tonight's, is no result.

use weir_testkit::scripts::script;
use weir_testkit::tasks::python;

use super::*;

#[test]
fn a_reset_of_a_directorys_writer_begins_a_night() {
    let rules = "steps.cube.tasks = 1
        files = [{ path = 'out/*', save_to = 'results', separate = true }]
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
fn the_half_store_of_a_killed_program_is_neither_saved_nor_confirmed() {
    let cluster = with_stores("out/z");
    let code = r#"os.makedirs("out/z/c"); open("out/z/c/0", "w").close(); os.kill(os.getpid(), 9)"#;
    cluster.shell(0, &python(code)).fails();
    assert_eq!(saved(&cluster, "out"), [""; 0]);
    cluster.weir(&["finish", "image"]).succeeds();
    cluster.weir(&["wait", "--saved", "out/z"]).fails();
}
