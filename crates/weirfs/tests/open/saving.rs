//! Copies under `save_to`.

use crate::*;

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

#[test]
fn a_whole_store_is_confirmed_after_a_restart_under_its_idle_maker() {
    let cluster = Cluster::start(WEIR, "files = [{ path = '*.z', save_to = 'results' }]");
    let make =
        r#"os.mkdir("a.z"); open("a.z/0", "w").close(); os.chdir("/"); print("made"); input()"#;
    let mut maker = cluster.shell(0, &python(make));
    maker.wait_for_output("made");
    cluster.weir(&["wait", "--saved", "a.z/0"]).succeeds();
    cluster.weir(&["down"]).succeeds();
    cluster.restart();
    resumed(maker).succeeds();
    let wait = cluster.weir(&["wait", "--saved"]);
    known_error("killed-programs-half-store-is-confirmed", &wait, "a.z: the process that");
}

#[test]
fn a_restore_gives_no_0_without_the_chunks_of_a_folder_that_was_swapped_for_a_new_one() {
    let cluster = Cluster::start(WEIR, "files = [{ path = '*.zarr', save_to = 'results' }]");
    cluster.task(0, "w", "mkdir -p a.zarr/arr; echo old | tee a.zarr/{index,arr/0}").succeeds();
    cluster.weir(&["wait", "--saved", "a.zarr"]).succeeds();
    let edit = "mkdir new; echo new | tee a.zarr/index new/0; mv a.zarr/arr old; mv new a.zarr/arr; exit 1";
    cluster.task(1, "edit", edit).fails();
    let is_restored = cluster.weir(&["salvage", "--restore", "a.zarr"]).status.success();
    // A refusal would be right too.
    let is_right = !is_restored || {
        let look = "cat a.zarr/index; find a.zarr -name 0 -exec cat {} +";
        let found = answer(cluster.task(2, "look", look));
        assert!(["old", "old old"].contains(&&found[..]), "the store has {found}");
        found == "old old"
    };
    let answers = Answers { right: true, wrong: false };
    known_bug("restore-misses-a-folder-that-was-moved-aside", is_right, answers);
}
