//! Copies under `save_to`.

use crate::*;

#[test]
fn the_copy_of_a_removed_store_is_of_one_version() {
    let cluster = Cluster::builder(WEIR, "").nodes(4).start();
    script(&cluster, "mkdir archive; ln -s archive results").succeeds();
    apply(
        &cluster,
        "files = [{ path = '*.run', commit = 'close', save_to = 'results' },
            { path = '*.run/**', commit = 'close', save_to = 'results' }]",
    );
    cluster.task(0, "make", "mkdir a.run; echo old | tee a.run/{index,chunk}").succeeds();
    script(&cluster, "weir wait --saved a.run; mv archive away").succeeds();
    let _trim = paused(cluster.task(
        3,
        "trim",
        "rm a.run/chunk; echo new >a.run/index; $WEIR wait a.run/index; echo paused; read -r",
    ));
    cluster.kill(3);
    wait_until("the task's loss", || awaited(&cluster) == 1);
    let found = answer(script(
        &cluster,
        "weir rm -r a.run >&2; mv away archive; weir wait --saved; cat results/a.run/*",
    ));
    let answers = Answers { right: "new", wrong: "old new" };
    known_bug("removed-store-leaves-a-mixed-copy", &*found, answers);
}

#[test]
fn a_wait_fails_for_a_folder_whose_maker_was_killed_before_its_first_file() {
    let cluster = Cluster::start(WEIR, "");
    cluster.shell(0, &python(r#"os.mkdir("store"); os.kill(os.getpid(), 9)"#)).fails();
    let status = cluster.weir(&["wait", "store"]).status.code();
    known_bug(
        "killed-programs-half-store-is-confirmed",
        status,
        Answers { right: Some(1), wrong: Some(0) },
    );
}

/// What a wait gives for the store `b`, which only the night before `between` has brought.
fn wait_for_last_nights_store(between: &str) -> Option<i32> {
    let rules = "steps.cube.tasks = 1
        files = [{ path = '*', save_to = 'results' }]
        directories = [{ path = '*', writer = 'cube', commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "cube", "mkdir b; echo monday >b/0").succeeds();
    script(&cluster, &format!("weir wait --saved b; weir rm -r /b; {between}")).succeeds();
    cluster.task(0, "cube", "true").succeeds();
    cluster.weir(&["wait", "--saved", "b"]).status.code()
}

#[test]
fn a_reset_of_a_directorys_writer_begins_a_night() {
    let found = wait_for_last_nights_store("weir reset cube");
    known_bug(
        "reset-of-a-directorys-writer-dates-no-night",
        found,
        Answers { right: Some(1), wrong: Some(0) },
    );
}
