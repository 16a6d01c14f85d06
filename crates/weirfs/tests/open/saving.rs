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

/// Restores a folder with no rule after `edit`, which replaces its chunk and fails.
fn restore_misses_the_chunk(edit: &str) {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "w", "mkdir -p a.zarr/arr; echo old | tee a.zarr/{index,arr/0}").succeeds();
    cluster.weir(&["wait", "a.zarr"]).succeeds();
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

/// The files of these folders commit one by one.
const STORES: &str =
    "files = [{ path = 'out/**', commit = 'close', save_to = 'results', separate = true }]";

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
fn a_task_that_rewrites_a_shared_file_is_no_retry_of_one_that_failed() {
    let cluster = with_half_a_store("echo a >status");
    cluster.task(0, "image", "echo b >status; mkdir out/b.zarr; echo 0 >out/b.zarr/0").succeeds();
    let status = cluster.weir(&["wait", "--saved", "out/a.zarr"]).status.code();
    let answers = Answers { right: Some(1), wrong: Some(0) };
    known_bug("sibling-passes-for-a-failed-tasks-retry", status, answers);
}
