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
    let rules = "files = [{ path = 'scan/**', writer = 'w', readers = ['r'] }]
        directories = [{ path = 'scan', writer = 'w', commit.after = 'scan/done' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir -p scan/vis").succeeds();
    named(&cluster, 0, "w", "a", "touch scan/vis/a scan/done").succeeds();
    cluster.weir(&["wait", "scan"]).succeeds();
    named(&cluster, 0, "w", "a", "rm scan/vis/a; exit 1").fails();
    let is_listed = cluster.task(1, "r", "ls scan/vis").wait().status.success();
    known_bug("firing-speaks-for-too-much", is_listed, Answers { right: false, wrong: true });
}

#[test]
fn a_reader_waits_in_a_store_that_another_step_has_made_under_a_rule_for_any_name() {
    let rules = "steps.w.tasks = 1
        files = [{ path = 'cubes/*', writer = 'w', readers = ['r'] }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "prepare", "mkdir -p cubes/a").succeeds();
    known_bug("store-still-gives-zeros-by-two-routes", &*look_for(&cluster, "cubes/a/0"), FOUND);
}

#[test]
fn a_directory_does_not_fire_without_the_removed_failed_member_of_a_program_outside_a_task() {
    let rules = "files = [{ path = 'done', writer = 'flagger' }]
        directories = [{ path = 'scan', readers = ['r'], commit.after = 'done' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir scan; touch scan/a; exec 3> scan/b; kill -9 $$").fails();
    cluster.wait_state(0, "scan/b", "failed");
    cluster.shell(0, "touch done; rm scan/b").succeeds();
    let mut reader = cluster.task(1, "r", "ls scan");
    let status = poll(Duration::from_secs(60), || reader.try_wait()?.status.code());
    let answers = Answers { right: false, wrong: true };
    known_bug("taking-a-failed-member-away-erases-its-failure", status == Some(0), answers);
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
fn a_look_gives_a_stores_reader_no_half_of_a_file_that_is_written_by_a_links_target() {
    let cluster =
        Cluster::start(WEIR, "files = [{ path = '*.ms', writer = 'w', readers = ['r'] }]");
    cluster.task(0, "w", "mkdir d; ln -s d a.ms").succeeds();
    let writer =
        paused(cluster.task(0, "w", &format!("echo half > d/f; {PAUSE}; echo rest >> d/f")));
    cluster.task(2, "w", "cat d/f").succeeds();
    let reader = settled(&cluster, cluster.task(1, "r", "cat a.ms/f"));
    resumed(writer).succeeds();
    let answers = Answers { right: "half rest", wrong: "half" };
    known_bug("look-commits-half-a-stores-file", &*answer(reader), answers);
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
fn a_reader_that_may_create_a_stores_missing_file_waits_for_it() {
    let cluster =
        Cluster::start(WEIR, "files = [{ path = '*.ms', writer = 'w', readers = ['r'] }]");
    cluster.task(0, "w", "mkdir a.ms").succeeds();
    let reader = settled(&cluster, cluster.task(1, "r", "cat <> a.ms/rows"));
    cluster.task(0, "w", "echo sky > a.ms/rows").wait();
    let answers = Answers { right: "sky", wrong: "" };
    known_bug("fortran-reader-creates-a-stores-missing-file", &*answer(reader), answers);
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

#[test]
fn a_reader_waits_behind_a_link_above_a_store_or_to_another_steps_folder() {
    let rules = "files = [{ path = 'cubes/*/*.zarr', writer = 'w', readers = ['r'] }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "prepare", "mkdir -p cubes/1 empty").succeeds();
    let link = "ln -s ../../empty cubes/1/a.zarr; mkdir -p 2/a.zarr; ln -s ../2 cubes/2";
    cluster.task(0, "w", link).succeeds();
    for chunk in ["cubes/1/a.zarr/0", "cubes/2/a.zarr/0"] {
        known_bug("store-behind-a-ruled-link-gives-zeros", &*look_for(&cluster, chunk), FOUND);
    }
}

#[test]
fn a_wait_for_a_ruled_directory_fails_with_a_file_in_its_subfolder() {
    let rules = "files = [{ path = 'a.ms/**', writer = 'w' }]
        directories = [{ path = 'a.ms', commit.after = 'a.ms/table.dat' }]";
    let cluster = Cluster::start(WEIR, rules);
    let write = "mkdir -p a.ms/FIELD; echo old > a.ms/FIELD/f0; echo head > a.ms/table.dat";
    cluster.task(0, "w", write).succeeds();
    cluster.weir(&["wait", "a.ms"]).succeeds();
    cluster.task(0, "w", "exec > a.ms/FIELD/f0; echo half; kill -9 $$").fails();
    cluster.wait_state(1, "a.ms/FIELD/f0", "failed");
    let status = cluster.weir(&["wait", "a.ms"]).status.code();
    let answers = Answers { right: Some(1), wrong: Some(0) };
    known_bug("wait-for-a-ruled-directory-ignores-its-subfolders", status, answers);
}
