//! Names that are removed, and come back.

use weir_testkit::operator::*;

use crate::*;

const STORES: &str = "directories = [{ path = '**.zarr', writer = 'w', readers = ['r'], store = true, commit = 'maker' }]";

#[test]
fn a_reader_that_waits_in_a_store_gets_its_chunk_from_the_one_that_replaces_it() {
    let cluster = Cluster::start(WEIR, STORES);
    let line = format!(
        "mkdir a.zarr; {PAUSE}; rmdir a.zarr; mkdir a.zarr; echo sky >a.zarr/0; echo written; read -r"
    );
    let mut writer = paused(cluster.task(0, "w", &line));
    let mut reader = cluster.task(1, "r", "cat a.zarr/0 || true");
    wait_ended_or_waiting(&cluster, &mut reader, "a.zarr");
    writer.send_line("");
    writer.wait_for_output("written");
    reader.assert_blocked();
    resumed(writer).succeeds();
    assert_eq!(reader.succeeds(), "sky\n");
}

#[test]
fn an_open_whose_second_walk_is_stale_too_fails_its_task() {
    let cluster = Cluster::start(WEIR, STORES);
    let line = format!("mkdir a.zarr; {PAUSE}; rmdir a.zarr; mkdir a.zarr; echo sky >a.zarr/0");
    let writer = paused(cluster.task(0, "w", &line));
    let code = "try: os.open('a.zarr/0', os.O_RDWR)\nexcept OSError: pass";
    let mut reader = python_task(&cluster, 1, "r", code);
    wait_ended_or_waiting(&cluster, &mut reader, "a.zarr");
    resumed(writer).succeeds();
    reader.fails_with("was given ESTALE");
}

#[test]
fn a_reader_fails_if_its_writer_removes_the_folder_that_it_stands_in() {
    let files = "files = [{ path = 'raw/*/*.vis', writer = 'w', readers = ['r'] }]";
    for (rules, folder, remove) in [
        (files, "raw/1", "rmdir"),
        (files, "raw/1", "mkdir new; mv -T new"),
        (STORES, "raw/1.zarr/a", "rmdir"),
        (STORES, "raw/1.zarr", "rmdir"),
    ] {
        let cluster = Cluster::start(WEIR, rules);
        let line = format!("mkdir -p {folder}; {PAUSE}; {remove} {folder}");
        let writer = paused(cluster.task(0, "w", &line));
        let stand = |step, at| paused(cluster.task(0, step, &format!("cd {at}; {PAUSE}")));
        let [reader, above, other] =
            [stand("r", folder), stand("r", "raw"), stand("other", folder)];
        resumed(writer).succeeds();
        resumed(reader).fails_with("which its writer has removed");
        resumed(above).succeeds();
        resumed(other).succeeds();
    }
}

#[test]
fn a_file_that_is_restored_after_a_rename_over_it_is_not_taken_for_deleted() {
    let cluster = after("echo one >f");
    let _reader = paused(cluster.task(1, "r", &format!("exec 3<f; {PAUSE}")));
    cluster.task(2, "look", "cat f").succeeds();
    cluster.task(0, "fix", "echo bad >f.tmp; mv f.tmp f; exit 1").fails();
    cluster.weir(&["salvage", "--restore", "f"]).succeeds();
    cluster.task(0, "mode", "chmod 600 f").succeeds();
    for node in 0..3 {
        let found = cluster.task(node, "look", "stat -c '%h %a' f; chmod 600 f; cp f g; cat g");
        assert_eq!(found.succeeds(), "1 600\none\n");
    }
}
