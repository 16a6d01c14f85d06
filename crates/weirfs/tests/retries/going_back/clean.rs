//! Under `retry = "clean"`, a retry gives what a first run does, or an error.

use weir_testkit::known_error;

use super::{MARKS, PARTS, after_stop, resuming};
use crate::*;

fn start(rules: &str) -> Cluster {
    Cluster::builder(WEIR, &format!("steps.w.retry = 'clean'\n{rules}")).nodes(4).start()
}

const TREE: &str = "find . -mindepth 1 | sort | xargs";

#[test]
fn a_task_of_a_clean_step_needs_an_id() {
    let cluster = start("");
    cluster.task(0, "w", "touch $SCRATCH/ran").fails_with("needs --task");
    assert!(!cluster.scratch().join("ran").exists());
    assert_eq!(awaited(&cluster), 0);
}

#[test]
fn all_that_earlier_attempts_left_is_restored_for_everyone_before_the_command_starts() {
    let cluster = start("");
    cluster
        .task(0, "prep", "mkdir d; echo old | tee log edited d/f; touch -d @1000 log")
        .succeeds();
    named(&cluster, 0, "w", "other", "echo bad > others; exit 1").fails();
    let job = "echo bad | tee -a new log d/f d/new; sed -i s/old/bad/ edited; ln -s log link
        mkdir -p w/{empty,sub}; echo bad > w/sub/a; ln -s sub/a w/latest; mv w tree; exit 1";
    for node in [0, 1] {
        named(&cluster, node, "w", "a", job).fails_with("exited with status 1");
    }
    let retry = paused(named(&cluster, 2, "w", "a", PAUSE));
    let look = format!("{TREE}; cat log edited d/f; stat -c %Y log");
    let wanted = "./d ./d/f ./edited ./log ./others\nold\nold\nold\n1000\n";
    assert_eq!(cluster.task(3, "r", &look).succeeds(), wanted);
    assert_eq!(cluster.state(3, "others").as_deref(), Some("failed"));
    resumed(retry).succeeds();
}

#[test]
fn a_retry_starts_clean_at_once_after_its_node_was_lost() {
    let cluster = start("");
    cluster.task(0, "prep", "echo old > log").succeeds();
    let job =
        "mkdir -p tree/{1..9}; for n in {1..9}; do echo $n >> tree/$n/f; done; echo one >> log";
    let _lost = paused(named(&cluster, 3, "w", "a", &format!("{job}; {PAUSE}")));
    cluster.kill(3);
    named(&cluster, 1, "w", "a", job).succeeds();
    assert_eq!(
        cluster.task(2, "r", "cat log tree/*/f | xargs").succeeds(),
        "old one 1 2 3 4 5 6 7 8 9\n"
    );
}

#[test]
fn a_lost_tasks_retry_unpacks_its_links_again() {
    let cluster = start("");
    let fill = "mkdir -p src/sub; echo 1 > src/sub/a; ln -s a src/sub/b; ln -s sub/b src/c; tar cf src.tar -C src .";
    cluster.task(0, "prep", fill).succeeds();
    let job = format!("mkdir w; tar xkf src.tar -C w; ln -s c w/d; {PAUSE}; cat w/d");
    let _lost = paused(named(&cluster, 3, "w", "a", &job));
    cluster.kill(3);
    assert!(resumed(paused(named(&cluster, 1, "w", "a", &job))).succeeds().ends_with("1\n"));
}

#[test]
fn a_retry_starts_clean_while_its_earlier_attempt_still_runs() {
    let cluster = start("");
    let job = "mkdir d; echo one >> d/log";
    let first =
        paused(named(&cluster, 0, "w", "a", &format!("{job}; {PAUSE}; echo late >> d/log")));
    named(&cluster, 1, "w", "a", job).succeeds();
    drop(first);
    assert_eq!(cluster.task(2, "r", "cat d/log").succeeds(), "one\n");
}

/// More of each kind than a shard gives in one answer.
const MANY: &str = "mkdir many; for n in {1..70}; do mkdir many/$n; echo $n >> many/$n.txt; ln -s x many/$n.link; done
    echo one >> log";
const MANY_SHOWN: &str = "cat log; cat many/*.txt | wc -l; ls many | wc -l";

/// Starts a retry of [`MANY`] on node 3, and returns once its restore has begun.
fn restoring(cluster: &Cluster) -> Running {
    cluster.task(0, "prep", "echo old > log").succeeds();
    named(cluster, 0, "w", "a", &format!("{MANY}; exit 1")).fails();
    let retry = named(cluster, 3, "w", "a", "read -r");
    let link = cluster.mount(0).join("many/1.link");
    wait_until("the restore to begin", || link.symlink_metadata().is_err());
    retry
}

#[test]
fn a_restore_that_a_crash_has_cut_is_finished_by_the_next_attempt() {
    let cluster = start("");
    let _lost = restoring(&cluster);
    cluster.kill(3);
    named(&cluster, 1, "w", "a", MANY).succeeds();
    assert_eq!(cluster.task(2, "r", MANY_SHOWN).succeeds(), "old\none\n70\n210\n");
}

#[test]
fn a_restore_that_a_newer_attempt_overtakes_leaves_that_ones_work_alone() {
    let cluster = start("");
    let overtaken = restoring(&cluster);
    named(&cluster, 1, "w", "a", MANY).succeeds();
    drop(overtaken);
    assert_eq!(cluster.task(2, "r", MANY_SHOWN).succeeds(), "old\none\n70\n210\n");
}

#[test]
fn a_retry_starts_clean_after_its_task_has_moved_or_removed_its_own_files() {
    let cluster = start("");
    let ways = [
        "mv a busy; cat busy/d >> all; mv busy a",
        "mkdir new; cat a/d >> new/all; mv new out; cat out/all >> all; rm -r out",
        "cp a/d own; cat own >> all; rm own",
        "cat all a/d > new; mv new all",
        "cat a/d >> all; sed -i s/x/y/ all; chmod 600 all; touch all",
        "ln -s a/d link; mv link latest; cat latest >> all; rm latest",
    ];
    for (nth, way) in ways.into_iter().enumerate() {
        let job = format!("{way}; stop; stop; cat all; ls");
        let retry = after_stop(
            &cluster,
            "w",
            &format!("p{nth}"),
            "mkdir a; echo 1 > a/d; echo 0 > all",
            &job,
        );
        assert_eq!(retry.succeeds(), "0\n1\na\nall\n", "{way}");
    }
}

#[test]
fn nothing_is_restored_after_an_attempt_has_taken_what_was_there_before_it() {
    let cluster = start("");
    for (nth, &mark) in MARKS.iter().enumerate().take(8) {
        let retry =
            after_stop(&cluster, "w", &format!("p{nth}"), PARTS, &resuming(mark, nth % 2 == 0))
                .wait();
        assert!(!retry.status.success() && retry.stderr.contains(EIO), "{mark:?}");
        assert!(retry.stderr.contains("which weir cannot undo"), "{}", retry.stderr);
    }
    // Its own folders and links go with its files, so all is done again.
    for (nth, &mark) in MARKS.iter().enumerate().skip(8).take(2) {
        let retry = after_stop(&cluster, "w", &format!("p{nth}"), PARTS, &resuming(mark, false));
        assert_eq!(retry.succeeds(), "0\n1\n2\n3\n", "{mark:?}");
    }
}

#[test]
fn what_an_attempt_took_is_remembered_through_the_loss_of_its_node() {
    let cluster = start("");
    cluster.task(0, "prep", "echo 1 > part").succeeds();
    let job = "test ! -e part || { cat part >> all; sync all; rm part; }";
    let _lost = paused(named(&cluster, 3, "w", "a", &format!("{job}; {PAUSE}")));
    cluster.kill(3);
    named(&cluster, 1, "w", "a", &format!("{job}; echo 2 >> all")).fails_with("altered part");
    assert_eq!(cluster.weir(&["salvage", "all", "-"]).succeeds(), "1\n");
}

#[test]
fn a_job_that_first_removes_its_earlier_version_is_retried_and_later_starts_clean_again() {
    let cluster = start("");
    let job = "rm -rf out; mkdir out; echo new >> out/f; stop; stop; cat out/*";
    assert_eq!(
        after_stop(&cluster, "w", "p", "mkdir out; echo old > out/g", job).succeeds(),
        "new\n"
    );
    named(&cluster, 0, "w", "p", "echo more >> p/out/f; exit 1").fails();
    assert_eq!(named(&cluster, 2, "w", "p", "cat p/out/f").succeeds(), "new\n");
}

#[test]
fn the_folders_and_links_of_a_success_are_no_leftovers() {
    let cluster = start("");
    named(&cluster, 0, "w", "a", "mkdir empty; ln -s x link").succeeds();
    named(&cluster, 0, "w", "a", "mkdir gone; ln -s x gone/link; echo > new; exit 1").fails();
    assert_eq!(named(&cluster, 1, "w", "a", TREE).succeeds(), "./empty ./link\n");
}

#[test]
fn a_folder_stays_if_it_holds_a_commit_or_many_tasks_fill_it() {
    let cluster = start(
        r#"files = [{ path = "kept/*", commit = "close" }, { path = "table/head", writer = "flagger" }]
        directories = [
            { path = "counted", commit = { files = 2, matching = "*" } },
            { path = "table", commit = { after = ["table/head"] } },
        ]"#,
    );
    let job = "mkdir kept counted table; echo | tee {kept,counted,table}/f table/head; $WEIR wait kept/f; exit 1";
    named(&cluster, 0, "w", "a", job).fails();
    assert_eq!(named(&cluster, 1, "w", "a", TREE).succeeds(), "./counted ./kept ./kept/f\n");
}

#[test]
fn a_restore_does_not_fire_a_directory_without_its_failed_member() {
    let cluster = start(
        r#"files = [{ path = "flag", writer = "w", commit = "close" }]
        directories = [{ path = "set", writer = "w", readers = ["r"], commit = { after = ["flag"] } }]"#,
    );
    named(&cluster, 0, "w", "a", "mkdir set; echo bad > set/f; : > flag; $WEIR wait flag; exit 1")
        .fails();
    let retry = paused(named(&cluster, 1, "w", "a", &format!("{PAUSE}; echo good > set/f")));
    assert_eq!(cluster.state(2, "set/f").as_deref(), Some("failed"));
    resumed(retry).succeeds();
    assert_eq!(cluster.task(2, "r", "cat set/*").succeeds(), "good\n");
}

#[test]
fn a_restore_commits_nothing_under_a_name_whose_rule_it_has_not_met() {
    let cluster = start(r#"files = [{ path = "draft", commit = "close" }, { path = "final" }]"#);
    let job = "echo text > draft; $WEIR wait draft; mv draft final";
    named(&cluster, 0, "w", "a", &format!("{job}; exit 1")).fails();
    let retry = paused(named(&cluster, 1, "w", "a", &format!("{PAUSE}; {job}")));
    assert_eq!(cluster.state(2, "final").as_deref(), Some("failed"));
    resumed(retry).succeeds();
    assert_eq!(cluster.task(2, "r", "cat final").succeeds(), "text\n");
}

#[test]
fn a_file_of_several_tasks_is_restored_once_all_have_failed_and_start_clean() {
    let cluster = start("files = [{ path = '*' }]");
    for (other, log) in [("w", "alike"), ("resumes", "mixed")] {
        let begin = |step, id: &str| {
            paused(named(&cluster, 0, step, id, &format!("echo {id} >> {log}; {PAUSE}; exit 1")))
        };
        let (first, second) = (begin("w", log), begin(other, "b"));
        resumed(first).fails();
        let retry = || named(&cluster, 1, "w", log, &format!("echo again >> {log}; cat {log}"));
        retry().fails_with(EIO);
        resumed(second).fails();
        match other {
            "w" => assert_eq!(retry().succeeds(), "again\n"),
            _ => _ = retry().fails_with(EIO),
        }
    }
}

#[test]
fn a_retry_starts_from_the_growing_file_that_it_had_renamed_its_own_over() {
    let cluster = start("files = [{ path = 'f' }]");
    cluster.task(0, "prep", "echo old > f").succeeds();
    let other = paused(named(&cluster, 0, "w", "a", &format!("echo other > f; {PAUSE}")));
    named(&cluster, 0, "w", "b", "echo bad > new; mv new f; exit 1").fails();
    let retry = || named(&cluster, 1, "w", "b", "echo good >> f; cat f");
    retry().fails_with(EIO);
    resumed(other).succeeds();
    assert_eq!(retry().succeeds(), "other\ngood\n");
}

#[test]
fn nothing_is_restored_after_an_attempt_has_replaced_a_link_or_removed_an_older_files_bytes() {
    let cluster = start("files = [{ path = '*/log', commit = 'close' }]");
    let ways = [
        (
            "echo old > target; ln -s target all",
            "test ! -e all || cat all > new; echo x >> new; mv new all",
        ),
        ("echo old > log", "echo x >> log; $WEIR wait log; cat log >> all; rm log"),
        (
            "echo old > log",
            "test -e log || : > log; sed -i s/$/x/ log; $WEIR wait log; cat log >> all; rm log",
        ),
    ];
    for (nth, (fill, way)) in ways.into_iter().enumerate() {
        after_stop(&cluster, "w", &format!("p{nth}"), fill, &format!("{way}; stop; stop; cat all"))
            .fails_with("which weir cannot undo");
    }
}

#[test]
fn a_restore_ends_no_listing_of_a_step_that_has_been_finished() {
    let cluster = start(
        r#"files = [{ path = "plain/*", writer = "w", readers = ["r"] }]
        directories = [{ path = "ruled", writer = "w", readers = ["r"], commit = "exit" }]"#,
    );
    named(&cluster, 0, "w", "a", "mkdir plain ruled; echo a | tee {plain,ruled}/a").succeeds();
    named(&cluster, 0, "w", "b", "echo bad | tee {plain,ruled}/b; exit 1").fails();
    cluster.weir(&["finish", "w"]).succeeds();
    let job = format!("{PAUSE}; echo b | tee {{plain,ruled}}/b");
    let retry = paused(named(&cluster, 1, "w", "b", &job));
    for path in ["plain/b", "ruled/b"] {
        cluster.task(2, "r", &format!("cat {path}")).fails_with(EIO);
    }
    let globs = ["plain", "ruled"].map(|folder| {
        let mut glob = cluster.task(2, "r", &format!("cat {folder}/*"));
        wait_until("it to end or to wait", || {
            !glob.is_running() || cluster.weir(&["why", folder]).stdout.contains(" has waited ")
        });
        glob
    });
    resumed(retry).succeeds();
    for glob in globs.map(Running::wait) {
        match glob.status.success() {
            true => assert_eq!(glob.stdout, "a\nb\n"),
            false => assert!(glob.stderr.contains(EIO), "{glob}"),
        }
    }
    assert_eq!(cluster.task(2, "r", "cat plain/* ruled/*").succeeds(), "a\nb\na\nb\n");
}

#[test]
fn a_flag_that_is_restored_does_not_fire_a_directory_without_its_failed_member() {
    let cluster = start(
        r#"files = [{ path = "flag", writer = "w" }]
        directories = [{ path = "set", writer = "w", readers = ["r"], commit = { after = ["flag"] } }]"#,
    );
    cluster.task(0, "prep", "echo > flag").succeeds();
    let job = "echo > flag; mkdir -p set; echo good > set/f";
    named(&cluster, 0, "w", "a", &format!("{job}; exit 1")).fails();
    let retry = paused(named(&cluster, 1, "w", "a", &format!("{PAUSE}; {job}")));
    assert_eq!(cluster.state(2, "set/f"), None);
    let mut reader = waiting_reader(&cluster, "set", "cat set/*");
    reader.assert_blocked();
    resumed(retry).succeeds();
    assert_eq!(reader.succeeds(), "good\n");
}

/// Monday's `out` has been restored for a retry, which runs `then` when it is resumed.
fn with_restored_input(then: &str) -> (Cluster, Running) {
    let cluster = start(r#"files = [{ path = "out", writer = "w", readers = ["r"] }]"#);
    named(&cluster, 0, "w", "a", "echo monday > out").succeeds();
    cluster.weir(&["reset"]).succeeds();
    named(&cluster, 0, "w", "a", "echo half > out; exit 1").fails();
    let retry = paused(named(&cluster, 1, "w", "a", &format!("{PAUSE}; {then}")));
    assert_eq!(cluster.shell(2, "cat out").succeeds(), "monday\n");
    (cluster, retry)
}

fn waiting(cluster: &Cluster, reader: Running) -> Running {
    waiting_for(cluster, "out", reader)
}

fn waiting_for(cluster: &Cluster, path: &str, mut reader: Running) -> Running {
    wait_until("the reader to end or to wait", || {
        !reader.is_running() || cluster.weir(&["why", path]).stdout.contains(" has waited ")
    });
    reader
}

#[test]
fn a_listed_reader_of_a_restored_input_gets_what_the_retry_leaves() {
    for (then, wanted) in [("echo tuesday > out", "tuesday\n"), ("true", "monday\n")] {
        let (cluster, retry) = with_restored_input(then);
        let reader = waiting(&cluster, cluster.task(2, "r", "cat out"));
        resumed(retry).succeeds();
        assert_eq!(reader.succeeds(), wanted);
    }
}

#[test]
fn a_restored_input_whose_retry_has_failed_gives_an_error_or_is_awaited() {
    let (cluster, retry) = with_restored_input("exit 1");
    resumed(retry).fails();
    cluster.task(2, "r", "cat out").fails_with(EIO);
    let reader = cluster.spawn(run(&cluster, 2, "r", &["--wait-for-retries"], "cat out"));
    let reader = waiting(&cluster, reader);
    named(&cluster, 0, "w", "a", "echo tuesday > out").succeeds();
    assert_eq!(reader.succeeds(), "tuesday\n");
}

#[test]
fn a_restored_input_is_an_ordinary_file_in_the_next_night() {
    let (cluster, retry) = with_restored_input("exit 1");
    resumed(retry).fails();
    cluster.weir(&["reset"]).succeeds();
    assert_eq!(cluster.task(2, "r", "cat out").succeeds(), "monday\n");
}

#[test]
fn stat_and_weir_wait_answer_for_what_the_retry_leaves() {
    for (then, size) in [("echo tuesday > out", "8\n"), ("true", "7\n")] {
        for (step, line) in [("r", "stat -c %s out"), ("other", "$WEIR wait out; stat -c %s out")] {
            let (cluster, retry) = with_restored_input(then);
            // The kernel has seen the restored version.
            assert_eq!(cluster.shell(2, "stat -c %s out").succeeds(), "7\n");
            let reader = waiting(&cluster, cluster.task(2, step, line));
            resumed(retry).succeeds();
            assert_eq!(reader.succeeds(), size, "{line}");
        }
    }
}

#[test]
fn stat_and_weir_wait_give_an_error_once_the_retry_has_failed_too() {
    let (cluster, retry) = with_restored_input("$WEIR wait out; stat out; exit 7");
    assert_eq!(resumed(retry).wait().status.code(), Some(7));
    cluster.task(2, "r", "stat out").fails_with(EIO);
    cluster.shell(2, "$WEIR wait out").fails_with("restored for a retry");
    cluster.weir(&["reset"]).succeeds();
    cluster.weir(&["wait", "out"]).succeeds();
}

#[test]
fn weir_wait_gives_an_error_for_a_folder_that_holds_a_version_restored_in_vain() {
    let cluster = start("");
    cluster.task(0, "prep", "mkdir -p d/sub; echo monday > d/sub/out").succeeds();
    named(&cluster, 0, "w", "a", "echo half > d/sub/out; exit 1").fails();
    named(&cluster, 1, "w", "a", "exit 1").fails();
    cluster.shell(2, "$WEIR wait d").fails_with("restored for a retry");
    named(&cluster, 1, "w", "a", "echo tuesday > d/sub/out").succeeds();
    cluster.weir(&["wait", "d"]).succeeds();
}

#[test]
fn a_retry_makes_its_pipe_again() {
    let cluster = start("");
    named(&cluster, 0, "w", "a", "mkfifo pipe; exit 1").fails();
    named(&cluster, 0, "w", "b", "mkfifo other").succeeds();
    named(&cluster, 1, "w", "a", "mkfifo pipe; [ -p other ]").succeeds();
}

#[test]
fn a_retry_appends_its_standard_output_to_a_new_file() {
    let cluster = start("files = [{ path = 'out', writer = 'w' }]");
    let attempt = |line: &str| {
        let run = format!("$WEIR run --step w --task a --node {}", cluster.name(0));
        cluster.shell(0, &format!("{run} -- sh -c '{line}' >> out"))
    };
    assert_eq!(attempt("echo half; exit 7").wait().status.code(), Some(7));
    wait_until("it to fail", || cluster.state(0, "out").as_deref() == Some("failed"));
    let retry = attempt("echo whole").wait();
    known_error("clean-retry-cannot-append-its-output", &retry, "echo: I/O error");
}

#[test]
fn weir_wait_through_a_link_to_a_folder_answers_for_what_the_retry_leaves() {
    let (cluster, retry) = with_restored_input("echo tuesday > out");
    cluster.shell(2, "ln -s . here").succeeds();
    let reader =
        waiting_for(&cluster, "here/out", cluster.task(2, "other", "$WEIR wait here/out; cat out"));
    resumed(retry).succeeds();
    assert_eq!(reader.succeeds(), "tuesday\n");
}
