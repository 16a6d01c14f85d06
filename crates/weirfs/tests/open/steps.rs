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
fn a_killed_loop_keeps_the_rows_of_tasks_that_also_wrote_another_file() {
    let rules = "files = [{ path = 'raw', readers = ['r'], keep = 'until-read' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "echo sky > raw").succeeds();
    let task =
        format!("$WEIR run --step r --node {} -- sh -c 'cat raw; echo > stamp'", cluster.name(1));
    cluster.shell(1, &format!("exec 3> all; {task} >&3; kill -9 $$")).fails();
    cluster.wait_state(1, "all", "failed");
    let is_wiped = cluster.shell(1, ": > all").wait().status.success();
    let is_lost = is_wiped && is_freed(&cluster, "raw");
    known_bug("killed-loops-rows-are-lost", is_lost, Answers { right: false, wrong: true });
}

#[test]
fn a_task_keeps_its_input_though_its_pipeline_opens_the_output_only_after_its_end() {
    let rules = "files = [{ path = 'raw', readers = ['r'], keep = 'until-read' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "echo sky > raw").succeeds();
    let task = format!("$WEIR run --step r --node {} -- cat raw", cluster.name(1));
    let last = "rows=$(cat); exec > all; echo $rows; kill -9 $BASHPID";
    cluster.shell(1, &format!("{{ {task}; true; }} | {{ {last}; }}")).fails();
    cluster.wait_state(1, "all", "failed");
    let freed =
        weir_testkit::poll(weir_testkit::PATIENCE, || is_freed(&cluster, "raw").then_some(()));
    known_bug("killed-loops-rows-are-lost", freed.is_some(), Answers { right: false, wrong: true });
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
    let rules = "files = [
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
fn one_of_two_outputs_that_its_own_step_removes_keeps_the_input() {
    let rules = "files = [{ path = 'raw', readers = ['r'], keep = 'until-read' }, { path = 'cal*', writer = 'r' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "echo sky > raw").succeeds();
    let task = paused(cluster.task(1, "r", &format!("cat raw > cal1; echo > cal2; {PAUSE}")));
    cluster.task(1, "r", "rm cal1").succeeds();
    resumed(task).succeeds();
    let answers = Answers { right: false, wrong: true };
    known_bug("output-removed-under-its-task-frees-its-input", is_freed(&cluster, "raw"), answers);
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
fn a_task_frees_nothing_by_touching_its_own_steps_output() {
    let rules = "files = [
        { path = 'raw*', readers = ['r'], keep.until = 'sum' }, { path = 'sum', writer = 'r' },
    ]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "echo sky | tee raw1 raw2").succeeds();
    let task = paused(cluster.task(1, "r", &format!("cat raw1 > sum; {PAUSE}")));
    cluster.task(1, "r", "head -c 1 raw2; touch sum").succeeds();
    resumed(task).succeeds();
    wait_until("its freeing", || is_freed(&cluster, "raw1"));
    let answers = Answers { right: false, wrong: true };
    known_bug(
        "touch-of-a-growing-output-frees-the-touchers-inputs",
        is_freed(&cluster, "raw2"),
        answers,
    );
}

#[test]
fn a_requeued_task_with_no_id_keeps_a_large_output() {
    let rules = "files = [{ path = 'raw', readers = ['r'], keep = 'until-read' }]";
    let cluster = Cluster::builder(WEIR, rules).memory("64MiB").start();
    cluster.task(0, "w", "head -c 4M /dev/zero > raw").succeeds();
    let job = || cluster.task(1, "r", "rm -f out; cp raw out");
    job().succeeds();
    wait_until("its freeing", || is_freed(&cluster, "raw"));
    job().fails();
    let is_kept = cluster.weir(&["salvage", "--restore", "out"]).status.success();
    let answers = Answers { right: true, wrong: false };
    known_bug("retry-of-a-lost-task-destroys-outputs-of-freed-inputs", is_kept, answers);
}

#[test]
fn a_repeat_keeps_a_large_output_if_another_reader_has_freed_one_of_its_inputs() {
    let rules = "files = [{ path = 'raw*', readers = ['r', 'check'], keep = 'until-read' }]";
    let cluster = Cluster::builder(WEIR, rules).memory("64MiB").start();
    cluster.task(0, "w", "echo 1 > raw1; head -c 4M /dev/zero > raw2").succeeds();
    let job = || named(&cluster, 1, "r", "a", "rm -f out; cat raw1 raw2 > out");
    job().succeeds();
    cluster.task(2, "check", "cksum raw2").succeeds();
    wait_until("its freeing", || is_freed(&cluster, "raw2"));
    job().fails_with("No data available");
    let is_kept = cluster.weir(&["salvage", "--restore", "out"]).status.success();
    let answers = Answers { right: true, wrong: false };
    known_bug("retry-of-a-lost-task-destroys-outputs-of-freed-inputs", is_kept, answers);
}

#[test]
fn a_pipelines_scratch_file_keeps_no_input() {
    let rules = "files = [{ path = 'raw*', readers = ['r'], keep = 'until-read' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "echo sky | tee raw1 raw2").succeeds();
    let task = format!("$WEIR run --step r --node {} -- cat raw1", cluster.name(1));
    let first = format!("until [ -e $SCRATCH/opened ]; do sleep 0.02; done; {task}");
    let last = "exec > draft; touch $SCRATCH/opened; cat; rm draft";
    cluster.shell(1, &format!("{{ {first}; }} | {{ {last}; }}")).succeeds();
    cluster.task(1, "r", "cp raw2 later").succeeds();
    wait_until("the later freeing", || is_freed(&cluster, "raw2"));
    let answers = Answers { right: true, wrong: false };
    known_bug("killed-loops-rows-are-lost", is_freed(&cluster, "raw1"), answers);
}

#[test]
fn a_lost_log_repeats_no_finished_match_that_printed_nothing() {
    let rules = "files = [{ path = 'raw/*', writer = 'w', readers = ['r'], keep = 'until-read' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir raw; for n in 1 2 3; do echo $n > raw/$n; done").succeeds();
    let work = |node| {
        let export = "sh -c 'cat $0 >> $SCRATCH/archive' {}";
        format!("$WEIR work --node {} --step r --each 'raw/*' -- {export}", cluster.name(node))
    };
    // The log is open before any attempt starts.
    let first = format!("until [ -e $SCRATCH/opened ]; do sleep 0.02; done; {} 2>&1", work(2));
    let last = "exec > log; touch $SCRATCH/opened; exec sed 's/^/worker: /'";
    let _lost = cluster.shell(2, &format!("{{ {first}; }} | {{ {last}; }}"));
    wait_until("their successes", || {
        cluster.weir(&["status"]).stdout.contains("\nr ") && step(&cluster, "r").1 == 3
    });
    cluster.kill(2);
    cluster.wait_state(0, "log", "failed");
    end_step(&cluster, "w");
    cluster.shell(1, &work(1)).succeeds();
    let exported = answer(script(&cluster, "sort $SCRATCH/archive"));
    let answers = Answers { right: "1 2 3", wrong: "1 1 2 2 3 3" };
    known_bug("printing-workers-lost-rows-end-in-success", &exported[..], answers);
}

#[test]
fn a_replaced_task_changes_nothing_by_starting_another() {
    let cluster = Cluster::start(WEIR, "");
    let inner = format!("$WEIR run --step cal --node {}", cluster.name(0));
    let line = format!("cd $SCRATCH; {PAUSE}; {inner} -- sh -c 'echo old > $WEIR_MOUNT/cal'");
    let stale = paused(named(&cluster, 0, "scan", "7", &line));
    named(&cluster, 1, "scan", "7", "echo new > cal").succeeds();
    resumed(stale).fails();
    let found = cluster.task(2, "look", "cat cal").succeeds();
    let answers = Answers { right: "new\n", wrong: "old\n" };
    known_bug("inner-run-goes-round-its-tasks-fence", found.as_str(), answers);
}

#[test]
fn an_input_is_freed_once_new_rules_drop_the_reader_that_it_waited_for() {
    let rules =
        |readers| format!("files = [{{ path = 'raw', readers = {readers}, keep = 'until-read' }}]");
    let cluster = Cluster::start(WEIR, &rules("['a', 'b']"));
    cluster.task(0, "w", "echo sky > raw").succeeds();
    cluster.task(1, "a", "cat raw").succeeds();
    apply(&cluster, &rules("['a']"));
    known_hang("dropped-reader-frees-nothing", || is_freed(&cluster, "raw"));
}
