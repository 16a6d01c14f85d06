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

#[test]
fn no_result_is_saved_below_a_mount_point_that_the_host_does_not_list() {
    let cluster = Cluster::start(WEIR, "");
    script(&cluster, "mkdir mount-point").succeeds();
    apply(&cluster, "files = [{ path = 'a', save_to = 'mount-point/results' }]");
    cluster.task(0, "image", "echo sky >a").succeeds();
    let is_confirmed = cluster.weir(&["wait", "--saved", "--timeout", "30s"]).status.success();
    let answers = Answers { right: false, wrong: true };
    known_bug("results-are-saved-below-a-bare-mount-point", is_confirmed, answers);
}
