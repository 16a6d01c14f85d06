//! When a directory fires, and when a listing ends.

use crate::*;

#[test]
fn a_folder_that_a_repeat_makes_afresh_fires() {
    let rules = "steps.cal.tasks = 2
        files = [{ path = 'cal/*/*.vis', writer = 'cal', readers = ['image'] }]
        directories = [{ path = 'cal/*', writer = 'cal', readers = ['image'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "cal", "7", "mkdir -p cal/7; echo sky >cal/7/a.vis").succeeds();
    named(&cluster, 0, "cal", "8", "mkdir cal/8").succeeds();
    named(&cluster, 0, "cal", "7", "rm -r cal/7; mkdir cal/7; echo sky >cal/7/a.vis").succeeds();
    let finished = cluster.task(1, "image", "ls cal/7").wait();
    known_error("repeats-new-folder-never-fires", &finished, "Input/output error");
}

#[test]
fn a_short_scan_keeps_its_members_while_its_rule_is_withdrawn() {
    let cluster = Cluster::start(WEIR, SHORT);
    named(&cluster, 0, "cal", "a", "mkdir -p cal/7; echo a >cal/7/a.vis").succeeds();
    cluster.task(1, "image", "ls cal/7").succeeds();
    apply(&cluster, SHORT.lines().next().unwrap());
    named(&cluster, 0, "cal", "b", "echo b >cal/7/b.vis").succeeds();
    apply(&cluster, SHORT);
    let finished = cluster.task(1, "image", "ls cal/7").wait();
    known_error("left-out-chunk-joins-its-short-scan", &finished, "Input/output error");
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
fn a_wait_follows_dots_after_a_link_as_the_kernel_does() {
    let cluster = Cluster::start(WEIR, "");
    cluster
        .task(
            0,
            "prepare",
            "mkdir -p tuesday/scan; touch done; ln -s tuesday/scan now; ln -s now/../done ready",
        )
        .succeeds();
    let mut wait = cluster.spawn_weir(&["wait", "ready"]);
    let early = poll(Duration::from_secs(20), || wait.try_wait()?.status.code());
    let answers = Answers { right: None, wrong: Some(0) };
    known_bug("link-with-dots-fires-half-a-scan", early, answers);
}

#[test]
fn a_count_ends_no_listing_of_files_that_it_does_not_count() {
    let rules = "steps.ingest.tasks = 1
        files = [{ path = 'raw/*/*.{vis,flag}', writer = 'ingest', readers = ['cal'], commit = 'close' }]
        [[directories]]
        path = 'raw/*'
        writer = 'ingest'
        readers = ['image']
        commit = { files = 1, matching = '*.vis' }";
    let cluster = Cluster::start(WEIR, rules);
    let writer = paused(cluster.task(0, "ingest", "mkdir -p raw/7; cd raw/7; echo a >a.flag; echo >a.vis; echo paused; read -r; echo b >b.flag"));
    let reader = settled(&cluster, cluster.task(1, "cal", "cat raw/7/*.flag"));
    finish(writer);
    let found = answer(reader);
    let answers = Answers { right: "a b", wrong: "a" };
    known_bug("count-ends-a-listing-of-uncounted-inputs", &*found, answers);
}

#[test]
fn a_reader_waits_for_a_later_steps_folder_in_a_fired_directory() {
    let rules = "steps = { cal.tasks = 1, image.tasks = 1 }
        directories = [{ path = 'cal/*', writer = 'cal', readers = ['image'], commit = 'exit' }]
        files = [{ path = 'cal/*/*.vis', writer = 'cal', readers = ['image'] },
            { path = 'cal/*/img/*.fits', writer = 'image', readers = ['publish'] }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "cal", "mkdir -p cal/7; echo sky >cal/7/a.vis").succeeds();
    cluster.weir(&["wait", "cal/7"]).succeeds();
    let reader =
        settled(&cluster, cluster.task(2, "publish", "shopt -s nullglob; echo cal/7/img/*.fits"));
    cluster.task(1, "image", "mkdir cal/7/img; cat cal/7/a.vis >cal/7/img/a.fits").succeeds();
    let found = answer(reader);
    let answers = Answers { right: "cal/7/img/a.fits", wrong: "" };
    known_bug("fired-directory-denies-a-later-steps-folder", &*found, answers);
}

#[test]
fn a_link_with_a_directory_rule_is_followed_only_after_its_task() {
    let rules = "steps.ingest.tasks = 1
        files = [{ path = 'raw/*/*.vis', writer = 'ingest', readers = ['cal'] }]
        directories = [{ path = 'raw/*', writer = 'ingest', readers = ['cal'], commit = { files = 2 } }]";
    let cluster = Cluster::start(WEIR, rules);
    let writer = paused(cluster.task(0, "ingest", "mkdir raw obs; ln -s ../obs raw/7; echo a >raw/7/a.vis; echo paused; read -r; echo b >raw/7/b.vis"));
    let reader = settled(&cluster, cluster.task(1, "cal", "cat raw/7/*.vis"));
    finish(writer);
    let found = answer(reader);
    let answers = Answers { right: "a b", wrong: "a" };
    known_bug("linked-scan-is-listed-too-soon", &*found, answers);
}

#[test]
fn a_look_at_a_late_scan_waits_under_a_capio_wildcard() {
    let cluster = Cluster::start(WEIR, "");
    let rules = r#"{"name": "night", "IO_Graph": [{"name": "cal", "output_stream": ["scan*/*.dat"]},
        {"name": "image", "input_stream": ["scan*/*.dat"]}]}"#;
    std::fs::write(cluster.root().join("night.json"), rules).unwrap();
    cluster.weir(&["apply", "night.json"]).succeeds();
    let reader =
        settled(&cluster, cluster.task(1, "image", "if [ -d scan1 ]; then cat scan1/*.dat; fi"));
    cluster.task(0, "cal", "mkdir scan1; echo a >scan1/a.dat").succeeds();
    end_step(&cluster, "cal");
    let found = answer(reader);
    let answers = Answers { right: "a", wrong: "" };
    known_bug("capio-reader-takes-a-late-scan-for-empty", &*found, answers);
}

#[test]
fn a_scan_waits_for_the_redirected_output_of_its_last_task() {
    let rules = format!("steps.cal.tasks = 2\n{}", SHORT.replace("'1s'", "'1h'"));
    let cluster = Cluster::start(WEIR, &rules);
    named(&cluster, 0, "cal", "a", "mkdir -p cal/7; echo a >cal/7/a.vis").succeeds();
    let shell = paused(script(
        &cluster,
        "exec 3>$N1/cal/7/b.vis; weir run --node n1 --step cal --task b -- echo b >&3 3>&-; echo paused; read -r",
    ));
    let reader = settled(&cluster, cluster.task(1, "image", "ls cal/7"));
    finish(shell);
    let found = answer(reader);
    let answers = Answers { right: "a.vis b.vis", wrong: "a.vis" };
    known_bug("last-redirected-chunk-is-left-out", &*found, answers);
}

#[test]
fn an_expected_count_ends_no_listing_of_a_subfolder() {
    let rules = "steps.ingest.tasks = 2
        files = [{ path = 'raw/*/vis/*.vis', writer = 'ingest', readers = ['cal'] }]
        directories = [{ path = 'raw/*', writer = 'ingest', readers = ['plan'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    named(
        &cluster,
        0,
        "ingest",
        "a",
        "mkdir -p raw/7/vis; echo >raw/7/header; echo a >raw/7/vis/a.vis",
    )
    .succeeds();
    cluster.weir(&["expect", "raw/7", "--files", "1"]).succeeds();
    let reader = settled(&cluster, cluster.task(1, "cal", "cat raw/7/vis/*.vis"));
    named(&cluster, 0, "ingest", "b", "echo b >raw/7/vis/b.vis").succeeds();
    let found = answer(reader);
    let answers = Answers { right: "a b", wrong: "a" };
    known_bug("expected-count-ends-waits-below-it", &*found, answers);
}

#[test]
fn a_listing_waits_for_files_that_a_failed_repeat_removed_from_a_subfolder() {
    let rules = "steps.cal.tasks = 2
        files = [{ path = 'cal/*/*/*.vis', writer = 'cal', readers = ['image'] }]
        directories = [{ path = 'cal/*', writer = 'cal', readers = ['image'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "cal", "a", "mkdir -p cal/7/a; echo a >cal/7/a/1.vis").succeeds();
    named(&cluster, 0, "cal", "b", "mkdir -p cal/7/b; echo b >cal/7/b/1.vis").succeeds();
    cluster.weir(&["wait", "cal/7"]).succeeds();
    named(&cluster, 0, "cal", "a", "rm cal/7/a/1.vis; exit 1").fails();
    let reader = settled(&cluster, cluster.task(1, "image", "cat cal/7/*/*.vis"));
    named(&cluster, 0, "cal", "a", "echo a >cal/7/a/1.vis").succeeds();
    let found = answer(reader);
    let answers = Answers { right: "a b", wrong: "b" };
    known_bug("fired-directory-misses-losses-below-it", &*found, answers);
}

#[test]
fn a_directory_that_is_moved_and_back_keeps_its_expected_count() {
    let rules = "files = [{ path = 'cal/*/*.vis', writer = 'cal', readers = ['image'] }]
        directories = [{ path = 'cal/*', writer = 'cal', readers = ['image'], commit = { files = 2 } }]";
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "cal", "a", "mkdir -p cal/7; echo a >cal/7/a.vis").succeeds();
    cluster.weir(&["expect", "cal/7", "--files", "3"]).succeeds();
    named(&cluster, 0, "cal", "b", "echo b >cal/7/b.vis").succeeds();
    cluster.shell(0, "mv cal/7 held; mv held cal/7").succeeds();
    let reader = settled(&cluster, cluster.task(1, "image", "cat cal/7/*.vis"));
    named(&cluster, 0, "cal", "c", "echo c >cal/7/c.vis").wait();
    let found = answer(reader);
    let answers = Answers { right: "a b c", wrong: "a b" };
    known_bug("folder-moved-and-back-forgets-its-count", &*found, answers);
}

#[test]
fn a_directory_misses_a_removed_member_after_a_rename_above_it() {
    let rules = "files = [{ path = '*/cal/*', writer = 'cal', readers = ['image'] }]
        directories = [{ path = '*/cal', writer = 'cal', readers = ['image'], commit.after = ['{1}/cal/done'] }]";
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "cal", "b", "mkdir -p tonight/cal; echo b >tonight/cal/b").succeeds();
    named(&cluster, 0, "cal", "a", "echo a >tonight/cal/a; touch tonight/cal/done").succeeds();
    cluster.weir(&["wait", "tonight/cal"]).succeeds();
    named(&cluster, 0, "cal", "b", "rm tonight/cal/b; exit 1").fails();
    cluster.shell(0, "mv tonight monday").succeeds();
    let found = answer(cluster.task(1, "image", "ls monday/cal"));
    let answers = Answers { right: "a done (exit status: 2)", wrong: "a done" };
    known_bug("folder-moved-and-back-forgets-its-count", &*found, answers);
}

#[test]
fn a_folder_that_is_moved_into_place_waits_for_tonights_success() {
    let rules = "steps.cal.tasks = 2
        files = [{ path = '{cal,next}/*/*.vis', writer = 'cal', readers = ['image'] }]
        directories = [{ path = 'cal/*', writer = 'cal', readers = ['image'], commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "cal", "a", "mkdir -p cal/7 next/8").succeeds();
    named(&cluster, 0, "cal", "b", "echo monday >cal/7/b.vis").succeeds();
    cluster.weir(&["wait", "cal/7"]).succeeds();
    cluster.weir(&["reset"]).succeeds();
    named(&cluster, 0, "cal", "a", "echo a >next/8/a.vis").succeeds();
    cluster.shell(0, "mv next/8 cal/8").succeeds();
    let reader = settled(&cluster, cluster.task(1, "image", "cat cal/8/*.vis"));
    named(&cluster, 0, "cal", "b", "echo b >cal/8/b.vis").wait();
    let found = answer(reader);
    let answers = Answers { right: "a b", wrong: "a" };
    known_bug("rotated-folder-fires-on-last-nights-success", &*found, answers);
}

#[test]
fn a_wait_for_a_folder_fails_if_its_maker_is_killed() {
    let cluster = Cluster::start(WEIR, "");
    let maker =
        paused(cluster.shell(
            0,
            &python(r#"os.mkdir("store"); open("store/0", "w").close(); input("paused")"#),
        ));
    let mut wait = cluster.spawn_weir(&["wait", "store"]);
    wait.assert_blocked();
    maker.signal_group(weir_testkit::Signal::KILL);
    let answers = Answers { right: Some(1), wrong: Some(0) };
    known_bug("killed-programs-half-store-is-confirmed", wait.wait().status.code(), answers);
}

#[test]
fn a_table_in_a_fired_directory_can_be_rewritten_as_casacore_does() {
    let rules = "files = [{ path = '*.ms/**', writer = 'cal', readers = ['image'] }]
        directories = [{ path = '*.ms', writer = 'cal', readers = ['image'], commit.after = ['{1}.ms/table.dat'] }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "cal", "mkdir a.ms; echo old >a.ms/table.dat").succeeds();
    cluster.weir(&["wait", "a.ms"]).succeeds();
    let finished = cluster
        .task(1, "image", "cd a.ms; echo new >table.dat_tmp; mv table.dat_tmp table.dat")
        .wait();
    known_error("wsclean-aborts-under-the-manuals-rule", &finished, "Operation not permitted");
}
