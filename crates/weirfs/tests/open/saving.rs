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

/// Restores a saved store after `edit`, which replaces its chunk and fails.
fn restore_misses_the_chunk(edit: &str) {
    let cluster = Cluster::start(WEIR, "files = [{ path = '*.zarr', save_to = 'results' }]");
    cluster.task(0, "w", "mkdir -p a.zarr/arr; echo old | tee a.zarr/{index,arr/0}").succeeds();
    cluster.weir(&["wait", "--saved", "a.zarr"]).succeeds();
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

#[test]
fn a_restore_gives_no_0_without_the_chunks_of_a_folder_that_was_swapped_for_a_new_one() {
    let edit = "mkdir new; echo new | tee a.zarr/index new/0; mv a.zarr/arr old; mv new a.zarr/arr; exit 1";
    restore_misses_the_chunk(edit);
}

#[test]
fn a_restore_gives_no_0_without_a_chunk_that_was_moved_into_a_replaced_folder() {
    let replace = "echo new | tee a.zarr/index new; mv a.zarr/arr old; mkdir a.zarr/arr";
    restore_misses_the_chunk(&format!("{replace}; mv new a.zarr/arr/0; exit 1"));
}

/// The chunks of these stores commit one by one.
const STORES: &str = "files = [{ path = 'out/*.zarr', save_to = 'results' },
    { path = 'out/*.zarr/**', commit = 'close', save_to = 'results' }]";

/// A task has run `then` after the first chunk of `out/a.zarr`, and has failed.
fn with_half_a_store(then: &str) -> Cluster {
    let cluster = Cluster::start(WEIR, STORES);
    cluster.task(0, "setup", "mkdir out").succeeds();
    let half = format!("mkdir out/a.zarr; echo 0 >out/a.zarr/0; {then}; read -r; false");
    let task = cluster.task(0, "image", &half);
    wait_until("the chunk's copy", || cluster.root().join("results/out/a.zarr/0").exists());
    resumed(task).fails();
    assert_says(&cluster.weir(&["wait", "--saved", "out/a.zarr"]).fails(), &["has failed"]);
    cluster
}

#[test]
fn a_wait_for_the_folder_above_a_failed_tasks_store_fails() {
    let status = with_half_a_store(":").weir(&["wait", "--saved", "out"]).status.code();
    let answers = Answers { right: Some(1), wrong: Some(0) };
    known_bug("wait-above-a-failed-tasks-store-gives-0", status, answers);
}

#[test]
fn half_a_store_is_not_confirmed_once_it_has_been_removed() {
    let cluster = with_half_a_store(":");
    cluster.weir(&["rm", "-r", "out/a.zarr"]).succeeds();
    let status = cluster.weir(&["wait", "--saved", "out/a.zarr"]).status.code();
    let answers = Answers { right: Some(1), wrong: Some(0) };
    known_bug("wait-saved-confirms-a-removed-half-store", status, answers);
}

#[test]
fn a_task_that_rewrites_a_shared_file_is_no_retry_of_one_that_failed() {
    let cluster = with_half_a_store("echo a >status");
    cluster.task(0, "image", "echo b >status; mkdir out/b.zarr; echo 0 >out/b.zarr/0").succeeds();
    let status = cluster.weir(&["wait", "--saved", "out/a.zarr"]).status.code();
    let answers = Answers { right: Some(1), wrong: Some(0) };
    known_bug("sibling-passes-for-a-failed-tasks-retry", status, answers);
}

#[test]
fn a_subfolder_that_weir_rm_has_taken_from_a_store_is_not_saved() {
    let cluster = Cluster::start(WEIR, "");
    script(&cluster, "echo in the way >results").succeeds();
    apply(&cluster, "files = [{ path = '*.zarr', save_to = 'results' }]");
    cluster.task(0, "w", "mkdir -p a.zarr/bad; echo bad >a.zarr/bad/0").succeeds();
    cluster.weir(&["rm", "-r", "a.zarr/bad"]).succeeds();
    // No round of the saver that began before the removal may reach the folder.
    cluster.weir(&["down"]).succeeds();
    script(&cluster, "rm results").succeeds();
    cluster.restart();
    cluster.weir(&["wait", "--saved", "a.zarr"]).succeeds();
    let is_saved = cluster.root().join("results/a.zarr/bad/0").exists();
    let answers = Answers { right: false, wrong: true };
    known_bug("weir-rm-of-a-subfolder-still-saves-its-files", is_saved, answers);
}
