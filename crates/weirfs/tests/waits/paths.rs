//! `weir wait` and `after` end only for what is whole, and by the rules in force.

use crate::*;

const RULES: &str = r#"files = [
    { path = "out/**", writer = "w", commit = "close" },
    { path = "after-link", commit = { after = ["latest"] } },
    { path = "after-folder", commit = { after = ["out/x"] } },
    { path = "latest", writer = "flagger" },
]"#;

fn start() -> Cluster {
    let cluster = Cluster::start(WEIR, RULES);
    cluster.shell(0, "mkdir out").succeeds();
    cluster
}

#[test]
fn a_folders_wait_lasts_while_a_retry_or_a_repeat_fills_it() {
    let cluster = start();
    named(&cluster, 0, "w", "1", "mkdir out/x; echo > out/x/1; exit 1").fails();
    for _ in 0..2 {
        let again = paused(named(&cluster, 1, "w", "1", &format!("echo > out/x/2; {PAUSE}")));
        let mut wait = cluster.spawn_weir(&["wait", "out/x"]);
        (0..2).for_each(|_| wait.assert_blocked());
        resumed(again).succeeds();
        wait.succeeds();
    }
}

#[test]
fn a_failed_tasks_folder_stays_unfinished_until_it_is_written_again() {
    let cluster = start();
    let line = "mkdir -p out/x; echo > out/x/1; test -e $SCRATCH/mended";
    cluster.task(0, "w", line).fails();
    for command in [&["write-off", "--step", "w"][..], &["reset"]] {
        cluster.weir(command).succeeds();
        cluster.spawn_weir(&["wait", "out/x"]).fails_with("has failed");
    }
    touch(&cluster, "mended");
    cluster.task(0, "w", line).succeeds();
    cluster.weir(&["wait", "out/x"]).succeeds();
}

#[test]
fn a_link_is_as_committed_as_what_it_leads_to() {
    let cluster = start();
    cluster.shell(0, "ln -s out/../out/sky latest; ln -s $PWD/out tonight").succeeds();
    let writer = paused(cluster.task(0, "w", &format!("exec 3> out/sky; {PAUSE}; kill -9 $$")));
    cluster.task(1, "x", "echo > after-link").succeeds();
    let waits = ["latest", "tonight/sky", "after-link"].map(|it| cluster.spawn_weir(&["wait", it]));
    resumed(writer).fails();
    for wait in waits {
        wait.fails_with("failed");
    }
}

#[test]
fn a_file_after_a_folder_waits_for_that_folders_task() {
    let cluster = start();
    let maker = paused(cluster.task(0, "w", &format!("mkdir out/x; echo > out/x/1; {PAUSE}")));
    cluster.task(1, "x", "echo > after-folder").succeeds();
    assert_eq!(cluster.state(1, "after-folder").unwrap(), "growing");
    resumed(maker).succeeds();
    cluster.weir(&["wait", "after-folder"]).succeeds();
}

#[test]
fn waits_go_by_the_rules_that_are_applied_meanwhile() {
    let file = |writer| format!(r#"{{ path = "a", writer = "{writer}", readers = ["r"] }}"#);
    let old = format!(
        r#"files = [{}, {{ path = "b", readers = ["r"] }}]
        directories = [{{ path = "d", readers = ["r"], commit = {{ files = 5, matching = "*" }} }}]"#,
        file("wrong")
    );
    let cluster = Cluster::start(WEIR, &old);
    cluster.shell(0, "mkdir d").succeeds();
    let mut readers = ["cat a", "cat b", "ls d"].map(|line| cluster.task(1, "r", line));
    readers.iter_mut().for_each(Running::assert_blocked);
    apply(&cluster, &format!("steps.w.tasks = 1\nfiles = [{}]", file("w")));
    cluster.task(0, "w", "true").succeeds();
    let [a, b, listing] = readers;
    for reader in [a, b] {
        reader.fails_with("No such file");
    }
    listing.succeeds();
}

#[test]
fn a_folders_wait_lasts_while_a_process_outside_any_task_fills_it() {
    let cluster = start();
    let program = "import os, sys
os.mkdir('out/x'); open('out/x/1', 'w').close()
assert os.system(os.environ['WEIR'] + ' wait out/x') == 0
print('paused', flush=True); input()";
    let maker = paused(cluster.shell(2, &format!("exec python3 -c \"{program}\"")));
    let mut wait = cluster.spawn_weir(&["wait", "out/x"]);
    (0..2).for_each(|_| wait.assert_blocked());
    resumed(maker).succeeds();
    wait.succeeds();
}

const STORE: &str = r#"
steps.w.tasks = 2
files = [{ path = "out/**", writer = "w", readers = ["r"], separate = true }]"#;

const FIRST_PART: &str = "mkdir -p out/store; echo a > out/store/a";

#[test]
fn a_folders_wait_lasts_while_a_task_runs_that_ran_beside_its_maker() {
    let cluster = Cluster::start(WEIR, STORE);
    let second = paused(named(&cluster, 1, "w", "b", &format!("{PAUSE}; echo b > out/store/b")));
    named(&cluster, 0, "w", "a", FIRST_PART).succeeds();
    let mut wait = cluster.spawn_weir(&["wait", "out/store"]);
    let mut reader = cluster.task(2, "r", "cat out/store/*");
    wait.assert_blocked();
    reader.assert_blocked();
    resumed(second).succeeds();
    wait.succeeds();
    assert_eq!(reader.succeeds(), "a\nb\n");
}

#[test]
fn a_folders_wait_lasts_for_a_later_task_that_has_written_in_it() {
    let cluster = Cluster::start(WEIR, &STORE.replace("] }", r#"], commit = "close" }"#));
    named(&cluster, 0, "w", "a", FIRST_PART).succeeds();
    let second = paused(named(
        &cluster,
        1,
        "w",
        "b",
        &format!("echo b > out/store/b; {PAUSE}; echo c > out/store/c"),
    ));
    let mut wait = cluster.spawn_weir(&["wait", "out/store"]);
    let mut reader = cluster.task(2, "r", "cat out/store/*");
    wait.assert_blocked();
    reader.assert_blocked();
    resumed(second).succeeds();
    wait.succeeds();
    assert_eq!(reader.succeeds(), "a\nb\nc\n");
}

#[test]
fn a_wait_for_the_folder_of_a_whole_step_lasts_for_its_later_tasks() {
    let cluster = Cluster::start(WEIR, STORE);
    named(&cluster, 0, "w", "a", FIRST_PART).succeeds();
    let mut wait = cluster.spawn_weir(&["wait", "out"]);
    (0..2).for_each(|_| wait.assert_blocked());
    named(&cluster, 0, "w", "b", "echo > out/b").succeeds();
    wait.succeeds();
}

#[test]
fn a_fired_folders_reader_does_not_wait_for_a_task_that_needs_its_output() {
    let rules = r#"steps.w.tasks = 2
        files = [
            { path = "out/**", writer = "w", readers = ["r"], separate = true },
            { path = "gains", writer = "r", readers = ["w"] },
        ]
        directories = [{ path = "out/*", writer = "w", commit = { after = ["out/{1}/a"] } }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let second = paused(named(&cluster, 1, "w", "b", "echo paused; cat gains"));
    named(&cluster, 0, "w", "a", FIRST_PART).succeeds();
    cluster.task(2, "r", "ls out/store > gains").succeeds();
    assert!(second.succeeds().ends_with("a\n"));
}

#[test]
fn a_later_nights_task_takes_over_a_folder_whose_maker_failed() {
    let cluster = Cluster::start(WEIR, "");
    named(&cluster, 0, "w", "mon", "mkdir -p images/mon; exit 1").fails();
    cluster.weir(&["reset"]).succeeds();
    named(&cluster, 1, "w", "tue", "mkdir -p images/tue; echo > images/tue/sky").succeeds();
    cluster.weir(&["wait", "images"]).succeeds();
    cluster.spawn_weir(&["wait", "images/mon"]).fails_with("has failed");
}

#[test]
fn a_failed_tasks_folder_can_be_accepted() {
    let cluster = Cluster::start(WEIR, STORE);
    named(&cluster, 0, "w", "a", &format!("{FIRST_PART}; exit 1")).fails();
    cluster.weir(&["accept", "out/store/a"]).succeeds();
    cluster.spawn_weir(&["wait", "out/store"]).fails_with("weir accept");
    assert!(cluster.weir(&["accept", "out"]).succeeds().contains("2 folders"));
    cluster.weir(&["finish", "w"]).succeeds();
    cluster.weir(&["wait", "out/store"]).succeeds();
    assert_eq!(cluster.task(1, "r", "ls out/store").succeeds(), "a\n");
    named(&cluster, 0, "w", "a", "mkdir out/store/more; exit 1").fails();
    cluster.spawn_weir(&["wait", "out/store"]).fails_with("has failed");
}

#[test]
fn a_reader_waits_for_a_retry_that_makes_its_folder_afresh() {
    let rules =
        r#"files = [{ path = "cal/*/**", writer = "w", readers = ["r"], separate = true }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let job = "rm -rf cal/7; mkdir -p cal/7; echo 1 > cal/7/a; test -e $SCRATCH/mended";
    named(&cluster, 0, "w", "a", job).fails();
    let mut reader = cluster.spawn(run(&cluster, 1, "r", &["--wait-for-retries"], "cat cal/7/a"));
    wait_until("it to end or to wait", || {
        !reader.is_running() || cluster.weir(&["why", "cal/7/a"]).stdout.contains(" has waited ")
    });
    let slow_job = "rm -rf cal/7; echo removed; read -r; mkdir -p cal/7; echo 1 > cal/7/a";
    let mut retry = named(&cluster, 2, "w", "a", slow_job);
    retry.wait_for_output("removed");
    wait_until("the reader's node to miss the folder", || !cluster.path(1, "cal/7").exists());
    reader.assert_blocked();
    retry.send_line("");
    retry.succeeds();
    assert_eq!(reader.succeeds(), "1\n");
}

#[test]
fn a_wait_for_a_folder_outlasts_its_clean_retry() {
    for rule in [
        "",
        "files = [{ path = 'done', writer = 'flagger' }]
        directories = [{ path = 'out', writer = 'w', commit.after = 'done' }]",
    ] {
        let cluster = Cluster::start(WEIR, &format!("steps.w.retry = 'clean'\n{rule}"));
        let _first = paused(named(&cluster, 0, "w", "a", &format!("mkdir out; {PAUSE}")));
        let mut early = cluster.task(1, "r", "$WEIR wait out");
        wait_ended_or_waiting(&cluster, &mut early, "out");
        let retry =
            paused(named(&cluster, 0, "w", "a", &format!("{PAUSE}; mkdir out; touch done")));
        let mut late = cluster.task(2, "r", "$WEIR wait out");
        late.assert_blocked();
        early.assert_blocked();
        resumed(retry).succeeds();
        [early, late].into_iter().for_each(|waiter| drop(waiter.succeeds()));
    }
}
