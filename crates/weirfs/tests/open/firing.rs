//! When a directory fires, and when a listing ends.

use crate::*;

#[test]
fn a_directory_does_not_fire_with_the_link_of_a_task_that_fails_later() {
    let rules =
        "directories = [{ path = 'scan', writer = 'w', readers = ['r'], commit.after = 'ended' }]";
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
fn a_temporary_name_does_not_make_up_a_count() {
    let rules = "directories = [{ path = 'raw', readers = ['image'], commit = { files = 2 } }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir raw; echo whole >raw/1.vis; echo head >raw/2.tmp").succeeds();
    let reader = settled(&cluster, cluster.task(1, "image", "cat raw/*"));
    cluster.shell(0, "echo body >>raw/2.tmp; mv raw/2.tmp raw/2.vis").wait();
    let found = answer(reader);
    let answers = Answers { right: "whole head body", wrong: "whole head" };
    known_bug("outsiders-temporary-name-fires-a-directory", &*found, answers);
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
fn a_look_at_a_late_scan_waits_under_a_capio_pattern_that_starts_with_a_star() {
    let cluster = Cluster::start(WEIR, "");
    let rules = r#"{"name": "night", "IO_Graph": [{"name": "w", "output_stream": ["*/*.dat"]},
        {"name": "r", "input_stream": ["*/*.dat"]}]}"#;
    std::fs::write(cluster.root().join("night.json"), rules).unwrap();
    cluster.weir(&["apply", "night.json"]).succeeds();
    let look = "test -d scan && echo found || echo missing";
    let reader = settled(&cluster, cluster.task(1, "r", look));
    cluster.task(0, "w", "mkdir scan; touch scan/a.dat").succeeds();
    let answers = Answers { right: "found", wrong: "missing" };
    known_bug("capio-reader-takes-a-late-scan-for-empty", &*answer(reader), answers);
}

#[test]
fn a_directory_does_not_fire_without_the_removed_failed_member_of_a_program_outside_a_task() {
    let rules = "directories = [{ path = 'scan', readers = ['r'], commit.after = 'done' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir scan; touch scan/a; exec 3> scan/b; kill -9 $$").fails();
    cluster.wait_state(0, "scan/b", "failed");
    cluster.shell(0, "touch done; rm scan/b").succeeds();
    let mut reader = cluster.task(1, "r", "ls scan");
    let status = poll(Duration::from_secs(60), || reader.try_wait()?.status.code());
    let answers = Answers { right: false, wrong: true };
    known_bug("taking-a-failed-member-away-erases-its-failure", status == Some(0), answers);
}

#[test]
fn a_directory_does_not_fire_on_a_success_that_its_readers_step_takes_back() {
    let rules = "steps.w.tasks = 1
        files = [{ path = 'gains', writer = 'w', commit.after = 'checked' }, { path = 'checked', writer = 'r' }]
        directories = [{ path = 'cal', writer = 'w', readers = ['r'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir cal; touch cal/a gains").succeeds();
    let reader = settled(&cluster, cluster.task(1, "r", "ls cal"));
    cluster.task(2, "r", "touch checked; exit 1").fails();
    cluster.wait_state(0, "gains", "failed");
    let answers = Answers { right: false, wrong: true };
    known_bug("directory-fires-on-a-provisional-success", reader.wait().status.success(), answers);
}

#[test]
fn a_logged_tasks_directory_does_not_wait_for_a_flag_from_its_reader() {
    let rules = "steps.w.tasks = 1
        files = [{ path = 'summary', writer = 'w', commit.after = 'checked' }, { path = 'job.log', writer = 'w' }]
        directories = [{ path = 'out', writer = 'w', readers = ['r'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    let line = format!(
        "cd $N1; exec 3> job.log; weir run --node n1 --step w -- sh -c 'echo hi; mkdir out; touch out/a summary' >&3; {PAUSE}"
    );
    let _job = paused(script(&cluster, &line));
    let mut reader = cluster.task(1, "r", "ls out; touch checked");
    wait_ended_or_waiting(&cluster, &mut reader, "out");
    known_hang("logged-tasks-directory-waits-for-its-own-reader", || !reader.is_running());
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
        "directories = [{ path = 'scan', writer = 'w', readers = ['r'], commit.after = 'ended' }]";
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
fn a_readers_lock_shows_no_half_of_a_directorys_member() {
    let rules =
        "directories = [{ path = 'scan', writer = 'w', readers = ['r'], commit.after = 'ended' }]";
    let cluster = Cluster::start(WEIR, rules);
    let line = format!("mkdir scan; echo half > scan/a; {PAUSE}; echo rest >> scan/a");
    let _writer = paused(cluster.task(0, "w", &line));
    let mut reader = cluster.task(1, "r", "exec 3<> scan/a; flock -s 3; cat <&3");
    let read = poll(Duration::from_secs(60), || Some(reader.try_wait()?.stdout.clone()));
    let answers = Answers { right: None, wrong: Some("half\n") };
    known_bug("look-fires-a-directory-on-half-its-members", read.as_deref(), answers);
}

#[test]
fn a_reader_that_moves_a_scan_before_it_has_fired_does_not_succeed_with_half() {
    let rules = "steps.w.tasks = 2
        files = [{ path = 'raw/*/*.vis', writer = 'w', readers = ['r'] }]
        directories = [{ path = 'raw/*', writer = 'w', readers = ['r'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    let write =
        |name| cluster.task(0, "w", &format!("mkdir -p raw/7; echo {name} >raw/7/{name}.vis"));
    write("a").succeeds();
    let mut reader = cluster.task(1, "r", "mv raw/7 claimed; cat claimed/*.vis");
    wait_ended_or_waiting(&cluster, &mut reader, "raw/7");
    write("b").succeeds();
    let has_taken_half = answer(reader) == "a";
    let answers = Answers { right: false, wrong: true };
    known_bug("reader-moves-an-unfired-scan-and-takes-half", has_taken_half, answers);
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

#[test]
fn a_second_writers_success_gives_a_directorys_reader_no_half_of_a_member() {
    let rules = "[[directories]]\npath = 'scan'\nwriter = 'w'\nreaders = ['r']
        commit = { files = 1, matching = '*.vis' }";
    let cluster = Cluster::start(WEIR, rules);
    let line = format!("mkdir scan; echo half > scan/a.vis; {PAUSE}; exit 1");
    let first = paused(cluster.task(0, "w", &line));
    cluster.task(0, "w", "echo note >> scan/a.vis").succeeds();
    let reader = settled(&cluster, cluster.task(1, "r", "ls scan > /dev/null; cat scan/a.vis"));
    resumed(first).fails();
    cluster.weir(&["finish", "w", "--failed"]).succeeds();
    let answers = Answers { right: "", wrong: "half\nnote\n" };
    known_bug("joiners-success-commits-half-a-member", &*reader.wait().stdout, answers);
}

#[test]
fn a_directory_that_a_retry_makes_again_keeps_its_expected_count() {
    let rules = "files = [{ path = 'raw/*', commit = 'close' }]
        directories = [{ path = 'raw', writer = 'w', readers = ['r'], commit = { files = 1, matching = '*.vis' } }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir raw").succeeds();
    cluster.weir(&["expect", "raw", "--files", "2"]).succeeds();
    named(&cluster, 0, "w", "7", "echo 1 > raw/1.vis; exit 1").fails();
    named(&cluster, 0, "w", "7", "rm -r raw; mkdir raw; echo 1 > raw/1.vis").succeeds();
    named(&cluster, 0, "w", "8", "echo 2 > raw/2.vis").wait();
    let found = answer(cluster.task(1, "r", "cat raw/*"));
    known_bug("retrys-new-folder-forgets-expect", &*found, Answers { right: "1 2", wrong: "1" });
}
