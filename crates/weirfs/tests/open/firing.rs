//! When a directory fires, and when a listing ends.

use crate::*;

#[test]
fn a_directory_does_not_fire_with_the_link_of_a_task_that_fails_later() {
    let rules =
        "files = [{ path = 'ended', writer = 'flagger' }]
            directories = [{ path = 'scan', writer = 'w', readers = ['r'], commit.after = 'ended' }]";
    let cluster = Cluster::start(WEIR, rules);
    let line = format!("mkdir scan; ln -s ../bad scan/a; {PAUSE}; exit 1");
    let writer = paused(cluster.task(2, "w", &line));
    cluster.task(0, "schedule", "touch ended").succeeds();
    let mut reader = cluster.task(1, "r", "ls scan");
    let status = poll(Duration::from_secs(60), || reader.try_wait()?.status.code());
    resumed(writer).fails();
    let answers = Answers { right: false, wrong: true };
    known_bug("directory-fires-on-a-failed-attempts-link", status == Some(0), answers);
}

#[test]
fn a_fired_after_directory_does_not_speak_for_a_subfolder_that_a_repeat_has_cleared() {
    let rules = "files = [{ path = 'scan/**', writer = 'w', readers = ['r'], separate = true }]
        directories = [{ path = 'scan', writer = 'w', commit.after = 'scan/done' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir -p scan/vis").succeeds();
    named(&cluster, 0, "w", "a", "touch scan/vis/a scan/done").succeeds();
    cluster.weir(&["wait", "scan"]).succeeds();
    named(&cluster, 0, "w", "a", "rm scan/vis/a; exit 1").fails();
    let is_listed = cluster.task(1, "r", "ls scan/vis").wait().status.success();
    known_bug("firing-speaks-for-too-much", is_listed, Answers { right: false, wrong: true });
}

/// What a reader makes of a `chunk` that a task of `w` writes only afterwards.
fn look_for(cluster: &Cluster, chunk: &str) -> String {
    let look = format!("test -e {chunk} && echo found || echo missing");
    let reader = settled(cluster, cluster.task(1, "r", &look));
    cluster.task(0, "w", &format!("touch {chunk}")).succeeds();
    answer(reader)
}

const FOUND: Answers<&str> = Answers { right: "found", wrong: "missing" };

#[test]
fn a_reader_waits_for_the_chunks_of_a_store_that_has_only_a_directory_rule() {
    let rules =
        "directories = [{ path = '*.zarr', writer = 'w', readers = ['r'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir a.zarr").succeeds();
    known_bug("store-still-gives-zeros-by-two-routes", &*look_for(&cluster, "a.zarr/0"), FOUND);
}

#[test]
fn an_exit_directory_of_several_tasks_fires_once_all_have_filled_it_afresh() {
    let rules = "steps.w.tasks = 2
        directories = [{ path = 'cal', writer = 'w', readers = ['r'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    for _ in ["the runs", "their repeats"] {
        named(&cluster, 0, "w", "a", "rm -rf cal; mkdir cal; touch cal/a").succeeds();
        named(&cluster, 0, "w", "b", "touch cal/b").succeeds();
    }
    known_error("repeats-new-folder-never-fires", &cluster.task(1, "r", "ls cal").wait(), EIO);
}

const FILL: &str = r#"os.makedirs("a.zarr", exist_ok=True); open("a.zarr/0", "w").close()"#;

#[test]
fn a_wait_passes_a_folder_that_a_program_has_filled_again_with_other_arguments() {
    let cluster = Cluster::start(WEIR, "");
    cluster.shell(0, &python(&format!("{FILL}; sys.exit(1)"))).fails();
    cluster.spawn_weir(&["wait", "a.zarr"]).fails_with("has failed");
    cluster.shell(0, &python(FILL)).succeeds();
    let finished = cluster.weir(&["wait", "a.zarr"]);
    known_error("killed-programs-half-store-is-confirmed", &finished, "has failed");
}

#[test]
fn a_reader_does_not_list_a_folder_that_has_been_moved_aside_before_its_successor_has_come() {
    let cluster =
        Cluster::start(WEIR, "files = [{ path = 'raw/*', writer = 'w', readers = ['r'] }]");
    cluster.task(0, "w", "mkdir raw").succeeds();
    let reader = paused(cluster.task(1, "r", &format!("cd raw; {PAUSE}; ls")));
    cluster.task(0, "w", "mv raw bad").succeeds();
    cluster.shell(1, "ls bad").succeeds();
    let is_listed = resumed(reader).wait().status.success();
    let answers = Answers { right: false, wrong: true };
    known_bug("folder-moved-aside-ends-its-readers-wait-with-0", is_listed, answers);
}

#[test]
fn a_directory_does_not_fire_with_the_links_that_a_failed_task_has_made_in_its_draft() {
    let rules =
        "files = [{ path = 'ended', writer = 'flagger' }]
            directories = [{ path = 'scan', writer = 'w', readers = ['r'], commit.after = 'ended' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir draft; ln -s bad draft/a; mv draft scan; exit 1").fails();
    cluster.task(0, "schedule", "touch ended").succeeds();
    let has_fired = cluster.task(1, "r", "ls scan").wait().status.success();
    let answers = Answers { right: false, wrong: true };
    known_bug("directory-fires-on-a-failed-attempts-link", has_fired, answers);
}
