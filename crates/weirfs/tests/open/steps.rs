//! Waits for a step that has succeeded.

use crate::*;

#[test]
fn a_listing_ends_after_one_more_task_of_a_step_that_has_succeeded() {
    let rules = "steps.w.tasks = 2
        files = [{ path = 'raw/*', writer = 'w', readers = ['r'] }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir raw; echo 1 >raw/a").succeeds();
    cluster.task(0, "w", "echo 1 >raw/b").succeeds();
    cluster.task(0, "w", "echo 2 >raw/b").succeeds();
    let mut reader = cluster.task(1, "r", "cat raw/*");
    known_hang("one-more-task-reopens-a-step-for-good", || !reader.is_running());
}

#[test]
fn a_second_night_with_the_same_names_is_not_listed_short() {
    let rules = "steps.w.tasks = 2
        files = [{ path = '*/*.vis', writer = 'w', readers = ['r'], wait_limit = '2s' }]";
    let cluster = Cluster::start(WEIR, rules);
    for (night, id) in [("monday", "a"), ("monday", "b"), ("tuesday", "a")] {
        named(&cluster, 0, "w", id, &format!("mkdir -p {night}; echo {id} >{night}/{id}.vis"))
            .succeeds();
    }
    let listed = cluster.task(1, "r", "cat tuesday/*.vis").wait().status.success();
    known_bug("success-speaks-for-later-tasks", listed, Answers { right: false, wrong: true });
}

#[test]
fn a_task_that_ignores_a_busy_output_fails() {
    let cluster = Cluster::start(WEIR, "");
    let _rival = paused(cluster.task(0, "w", &format!("exec 3>> rows; echo first >&3; {PAUSE}")));
    let finished = cluster.task(1, "w", "echo second >> rows || true").wait();
    assert_says(&finished.stderr, &["Device or resource busy"]);
    let answers = Answers { right: Some(125), wrong: Some(0) };
    known_bug("busy-output-frees-its-input", finished.status.code(), answers);
}

#[test]
fn workers_end_after_a_node_is_lost_with_ingest_tasks_that_it_had_not_begun() {
    let rules = "steps.w.tasks = 3
        files = [{ path = 'raw*', writer = 'w', readers = ['r'], wait_limit = '1s' }]";
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "w", "a", "echo sky >raw1").succeeds();
    let _lost = paused(named(&cluster, 2, "w", "b", PAUSE));
    cluster.kill(2);
    wait_until("its loss", || step(&cluster, "w").0 == "troubled");
    let work = format!("exec $WEIR work --node {} --step r --each 'raw*'", cluster.name(1));
    let mut worker = cluster.shell(1, &format!("{work} -- cp {{}} copy"));
    cluster.weir(&["wait", "raw1"]).succeeds();
    wait_until("its match", || cluster.state(1, "copy").as_deref() == Some("committed"));
    known_hang("lost-ingest-node-keeps-workers-waiting", || !worker.is_running());
}

#[test]
fn a_clean_retry_leaves_a_folder_that_another_task_is_about_to_fill() {
    let cluster = Cluster::start(WEIR, "steps.w.retry = 'clean'");
    named(&cluster, 0, "w", "a", "mkdir -p out; exit 1").fails();
    let other =
        paused(named(&cluster, 0, "w", "b", &format!("mkdir -p out; {PAUSE}; echo >out/b")));
    let _retry = paused(named(&cluster, 0, "w", "a", &format!("{PAUSE}; mkdir -p out")));
    known_error("clean-retry-removes-a-shared-folder", &resumed(other).wait(), "No such file");
}

#[test]
fn a_new_flag_keeps_its_image_if_its_command_finds_no_input_to_open() {
    let rules = "steps.r.sink = true
        files = [
        { path = 'raw/*', writer = 'w', readers = ['r'], keep = 'until-read' },
        { path = 'flag*', writer = 'w' },
    ]";
    let cluster = Cluster::start(WEIR, rules);
    let work = format!("$WEIR work --node {} --step r --each 'flag*'", cluster.name(0));
    for line in ["mkdir raw; echo sky | tee raw/a flag", "rm raw/a; echo again >flag"] {
        cluster.task(0, "w", line).succeeds();
        end_step(&cluster, "w");
        let image = "rm -f image; ls raw | grep a && cp raw/a image";
        cluster.shell(0, &format!("{work} -- sh -c '{image}'")).wait();
    }
    let is_kept = cluster.weir(&["salvage", "image", "left"]).status.success();
    known_bug(
        "finished-match-runs-again-on-freed-input",
        is_kept,
        Answers { right: true, wrong: false },
    );
}

#[test]
fn a_ticket_in_a_folder_that_a_failed_task_has_moved_frees_nothing() {
    let rules = "files = [{ path = 'raw/*', keep = { until = 'done/{1}/flag', any_version = true } }, { path = 'done/*/flag', writer = 'r', commit = 'close' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir -p raw done todo/{a,b}; echo sky | tee raw/{a,b}").succeeds();
    cluster.task(0, "w", "echo go | tee todo/{a,b}/flag").succeeds();
    cluster.task(1, "r", "cp raw/a out; mv todo/a done; exit 1").fails();
    cluster.task(1, "r", "mv todo/b done").succeeds();
    wait_until("the later freeing", || is_freed(&cluster, "raw/b"));
    let answers = Answers { right: false, wrong: true };
    known_bug("moved-ticket-frees-a-failed-attempts-input", is_freed(&cluster, "raw/a"), answers);
}

#[test]
fn a_flag_that_is_mended_under_its_attempt_has_one_success() {
    let rules = "steps.r.attempts = 1
        files = [{ path = 'flag*', writer = 'w', readers = ['r'] }]";
    let cluster = Cluster::start(WEIR, rules);
    let ingest = paused(cluster.task(0, "w", &format!("echo 1 >flag; {PAUSE}; exit 1")));
    let job = "echo ran; until [ -e $SCRATCH/mended ]; do sleep 0.02; done";
    let work = format!("$WEIR work --node {} --step r --each 'flag*'", cluster.name(1));
    let mut worker = cluster.shell(1, &format!("{work} -- sh -c '{job}'"));
    worker.wait_for_output("ran");
    resumed(ingest).fails();
    cluster.task(0, "w", "echo 1 >flag").succeeds();
    touch(&cluster, "mended");
    end_step(&cluster, "w");
    let runs = worker.wait().stdout.matches("ran").count();
    let answers = Answers { right: 1, wrong: 2 };
    known_bug("accepted-flag-reruns-its-match-and-wipes-the-output", runs, answers);
}

#[test]
fn an_input_is_freed_once_new_rules_drop_the_reader_that_it_waited_for() {
    let rules = |readers| {
        format!(
            "steps = {{ a.sink = true, b.sink = true }}\nfiles = [{{ path = 'raw', readers = {readers}, keep = 'until-read' }}]"
        )
    };
    let cluster = Cluster::start(WEIR, &rules("['a', 'b']"));
    cluster.task(0, "w", "echo sky > raw").succeeds();
    cluster.task(1, "a", "cat raw").succeeds();
    apply(&cluster, &rules("['a']"));
    known_hang("dropped-reader-frees-nothing", || is_freed(&cluster, "raw"));
}
