//! Nothing goes back for a retry, unless its step says `retry = "clean"`.

mod clean;

use crate::*;

const ONE_RULE: &str = r#"files = [{ path = "ruled*" }]"#;

/// The retry, on another node, of a `job` in a folder that has been given `fill`. Its first attempt fails at
/// its second `stop`.
fn after_stop(cluster: &Cluster, step: &str, dir: &str, fill: &str, job: &str) -> Running {
    cluster.task(0, "prep", &format!("mkdir {dir}; cd {dir}; {fill}")).succeeds();
    let stop = format!(
        "stop() {{ echo >> $SCRATCH/{dir}; test $(wc -l < $SCRATCH/{dir}) != 2 || exit 77; }}"
    );
    let job = format!("{stop}; cd {dir}; {job}");
    let first = named(cluster, 0, step, dir, &job).wait();
    assert_eq!(first.status.code(), Some(77), "{job}: {}", first.stderr);
    named(cluster, 1, step, dir, &job)
}

/// For part `$n`: whether it is still to do, and how it is marked as done.
const MARKS: &[(&str, &str)] = &[
    ("test -e in/$n", "rm in/$n"),
    ("test -e in/$n && cat in/$n > /dev/null", "mv in/$n done"),
    ("test -e empty/$n", "rm empty/$n"),
    ("test -L links/$n", "rm links/$n"),
    ("test -d dirs/$n", "mv dirs/$n done"),
    ("test -d dirs/$n", "rm -r dirs/$n"),
    ("test ! -x in/$n", "chmod +x in/$n"),
    ("test ! in/$n -nt then", "touch in/$n"),
    ("test ! -d done/$n", "mkdir done/$n"),
    ("test ! -L done/$n", "ln -s x done/$n"),
    ("test ! -e closed$n", "touch closed$n"),
    ("test ! -e $SCRATCH/${PWD##*/}.$n", "touch $SCRATCH/${PWD##*/}.$n"),
];

const PARTS: &str = "mkdir -p in empty links dirs/{1,2,3} done; echo 0 > all
    for n in 1 2 3; do echo $n | tee in/$n > dirs/$n/d; : > empty/$n; ln -s x links/$n; done
    touch -d @1000 in/*; touch -d @2000 then";

/// A job that appends each part to `all`, and skips those that are marked.
fn resuming((is_due, mark): (&str, &str), marks_first: bool) -> String {
    let both = if marks_first {
        format!("{mark}; echo $n >> all")
    } else {
        format!("echo $n >> all; {mark}")
    };
    format!("for n in 1 2 3; do if {is_due}; then {both}; fi; stop; done; cat all")
}

#[test]
fn a_job_that_resumes_gets_an_error_however_it_marks_its_work() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "*/closed*", commit = "close" }]"#);
    for (nth, &mark) in MARKS.iter().enumerate() {
        let dir = format!("p{nth}");
        after_stop(&cluster, "w", &dir, PARTS, &resuming(mark, nth % 2 == 1)).fails_with(EIO);
        let survives = cluster.weir(&["salvage", "--partial", &format!("{dir}/all"), "-"]);
        assert_eq!(survives.succeeds(), "0\n1\n2\n", "{mark:?}");
    }
}

#[test]
fn a_job_that_resumes_is_right_if_its_files_commit_on_close() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "**", commit = "close" }]"#);
    for (nth, &mark) in MARKS.iter().enumerate() {
        let retry =
            after_stop(&cluster, "w", &format!("p{nth}"), PARTS, &resuming(mark, nth % 2 == 0));
        assert_eq!(retry.succeeds(), "0\n1\n2\n3\n", "{mark:?}");
    }
}

#[test]
fn a_retry_goes_on_from_what_the_operator_has_accepted() {
    let cluster = Cluster::start(WEIR, "");
    let job = "for n in $(ls in); do mv in/$n done; cat done/$n >> new; stop; done; cat new";
    let retry = after_stop(&cluster, "w", "p", PARTS, &job.replace("stop;", "stop; stop;")).wait();
    assert!(
        retry.stderr.contains(EIO) && retry.stderr.contains("retry = \"clean\""),
        "{}",
        retry.stderr
    );
    assert_eq!(cluster.weir(&["salvage", "p/new", "-"]).succeeds(), "1\n");
    cluster.weir(&["accept", "p/new"]).succeeds();
    // The refused retry had claimed part 2, as it would have on a disk that gave it an error.
    let rest = "cd p; cat done/2 in/3 >> new; cat new";
    assert_eq!(named(&cluster, 2, "w", "p", rest).succeeds(), "1\n2\n3\n");
}

#[test]
fn nothing_that_may_be_made_from_a_removed_file_is_taken_back() {
    let rules = "steps.clean.retry = 'clean'\nfiles = [{ path = '*/closed', commit = 'close' }]";
    let cluster = Cluster::start(WEIR, rules);
    let ways = [
        ("gzip part", "cat *.gz"),
        ("tar rf all part; rm part", "tar rf all old"),
        ("ln part all; rm part", "cat a*"),
        ("sort old part -o old; rm part", "cat old"),
        ("cat part >> all; mv old part", "echo 2 >> all"),
        ("cat old part > new; mv new old; rm part", "cat old"),
        ("cat old > new; rm old; mv new old", "test ! -e old || cat old"),
        ("cp part half; rm part; cp half all; rm half", "cat a*"),
        ("cp part closed; rm part; cp closed all; rm closed", "cat a*"),
    ];
    for (nth, (first, retry)) in ways.into_iter().enumerate() {
        for step in ["plain", "clean"] {
            let job = format!(
                "if test -e $SCRATCH/{step}{nth}; then {retry}; else {first}; stop; stop; fi"
            );
            after_stop(&cluster, step, &format!("{step}{nth}"), "echo 1 | tee old part", &job)
                .fails_with(EIO);
        }
    }
}

#[test]
fn a_retry_does_not_lose_the_work_on_folders_that_its_tasks_earlier_success_made() {
    let cluster = Cluster::start(WEIR, "steps.clean.retry = 'clean'");
    for step in ["plain", "clean"] {
        named(&cluster, 0, step, "a", &format!("mkdir {step}; cd {step}; {PARTS}")).succeeds();
        let job = format!(
            "cd {step}; for n in $(ls dirs); do cat dirs/$n/d >> all; mv dirs/$n done; test $n != 2; done"
        );
        named(&cluster, 0, step, "a", &job).fails();
        named(&cluster, 1, step, "a", &job).fails_with(EIO);
    }
}

#[test]
fn a_retry_is_never_given_the_old_result_beside_a_new_stamp() {
    let cluster = Cluster::start(WEIR, "steps.clean.retry = 'clean'");
    let fill = "mkdir cal; echo old > cal/f; touch -d yesterday cal stamp; echo new > raw";
    let jobs = [
        ("plain", "test stamp -nt raw || { touch -d tomorrow stamp; cp raw cal/f; }"),
        ("plain", "test stamp -nt raw || { cp raw cal/f; touch -d tomorrow stamp; }"),
        ("plain", "test cal -nt raw || { cp raw cal/f; touch -d tomorrow cal; }"),
        ("clean", "test stamp -nt raw || { touch -d tomorrow stamp; cp raw cal/f; }"),
        ("clean", "test stamp -nt raw || { cp raw cal/f; touch -d tomorrow stamp; }"),
    ];
    for (nth, (step, job)) in jobs.into_iter().enumerate() {
        let job = format!("{job}; stop; stop; cat cal/f");
        after_stop(&cluster, step, &format!("p{nth}"), fill, &job).fails_with(EIO);
    }
}

#[test]
fn a_job_that_moves_a_folder_back_doubles_its_rows_only_on_a_disk() {
    let cluster = Cluster::start(WEIR, "steps.clean.retry = 'clean'");
    let (fill, work) = ("mkdir a; echo 1 > a/d", "mv a busy; cat busy/d >> all; mv busy a");
    let on_disk = cluster.shell(0, &format!("cd $SCRATCH; {fill}; {work}; {work}; cat all"));
    assert_eq!(on_disk.succeeds(), "1\n1\n");
    let job = format!("{work}; stop; stop; cat all");
    after_stop(&cluster, "plain", "p", fill, &job).fails_with(EIO);
    assert_eq!(after_stop(&cluster, "clean", "q", fill, &job).succeeds(), "1\n");
}

#[test]
fn a_retry_gets_an_error_from_results_that_its_progress_file_speaks_of() {
    let cluster = Cluster::start(WEIR, "");
    let job = "test -e progress || { echo 1 >> results; echo 1 > progress; }";
    let first = paused(named(&cluster, 0, "w", "a", &format!("{job}; {PAUSE}; exit 1")));
    cluster.shell(1, "cat progress").succeeds();
    resumed(first).fails();
    let retry = || named(&cluster, 1, "w", "a", &format!("{job}; echo 2 >> results; cat results"));
    retry().fails_with(EIO);
    cluster.shell(0, "rm progress results").succeeds();
    assert_eq!(retry().succeeds(), "1\n2\n");
}

#[test]
fn a_retry_finds_its_earlier_attempts_folders_and_links() {
    let job = "mkdir -p w; test -d linked || { ln -s ../data w/in; mkdir linked; }
        echo > w/log; stop; stop; cat w/in";
    let cluster = Cluster::start(WEIR, "");
    assert_eq!(after_stop(&cluster, "w", "p", "echo 1 > data", job).succeeds(), "1\n");
    named(&cluster, 2, "w", "p", "mkdir p/w").fails_with("File exists");
}

#[test]
fn a_retry_fails_if_it_leaves_a_file_with_a_rule_failed() {
    let cluster = Cluster::start(WEIR, &format!("steps.w.tasks = 1\n{ONE_RULE}"));
    let job = "test -e ruled || echo 1 | tee ruled plain; echo 1 > other";
    named(&cluster, 0, "w", "a", &format!("{job}; exit 1")).fails();
    for node in [1, 2] {
        let retry = named(&cluster, node, "w", "a", job).wait();
        assert!(!retry.status.success() && retry.stderr.contains("did not write ruled again"));
        assert!(
            retry.stderr.contains("add `retry = \"clean\"` under [steps.w]"),
            "{}",
            retry.stderr
        );
    }
    assert_eq!(cluster.state(0, "other").as_deref(), Some("failed"));
    named(&cluster, 1, "w", "a", &format!("rm ruled other; {}", job.replace(" plain", "")))
        .succeeds();
    assert_eq!(step(&cluster, "w"), ("succeeded".into(), 1));
    assert_eq!(cluster.state(0, "plain").as_deref(), Some("failed"));
}

#[test]
fn the_task_of_another_night_does_not_answer_for_a_failed_file() {
    let cluster = Cluster::start(WEIR, &format!("steps.clean.retry = 'clean'\n{ONE_RULE}"));
    for step in ["plain", "clean"] {
        named(&cluster, 0, step, "a", &format!("echo sky > ruled.{step}; exit 1")).fails();
        cluster.weir(&["reset"]).succeeds();
        named(&cluster, 0, step, "a", "exit 1").fails();
        named(&cluster, 1, step, "a", "echo sky > ruled.tuesday").succeeds();
        assert_eq!(cluster.weir(&["salvage", &format!("ruled.{step}"), "-"]).succeeds(), "sky\n");
    }
}

#[test]
fn a_failed_file_can_be_opened_and_locked_but_gives_no_bytes() {
    let cluster =
        Cluster::start(WEIR, r#"files = [{ path = "f", writer = "w", readers = ["r"] }]"#);
    cluster.task(0, "w", "echo half > f; exit 1").fails();
    let fstat = "/usr/bin/python3 -c 'import os; print(os.fstat(0).st_size)' < f";
    for node in [0, 1] {
        let sizes = cluster.task(node, "w", &format!("stat -c %s f; {fstat}")).succeeds();
        assert!(
            matches!(Vec::from_iter(sizes.lines())[..], [by_name, open] if by_name == open && open != "0")
        );
        for step in ["w", "other"] {
            cluster.task(node, step, "flock f true; exec 3< f 4<> f 5>> f; flock 5").succeeds();
            for line in ["cat f", "cp f $SCRATCH/copy", "wc -c < f", "tail -c 1 f", "echo >> f"] {
                cluster.task(node, step, line).fails_with(EIO);
            }
        }
        cluster.task(node, "other", fstat).fails_with(EIO);
        cluster.task(node, "r", "exec 3< f").fails_with(EIO);
        cluster.shell(node, "cat f").fails_with(EIO);
    }
}

#[test]
fn a_file_that_holds_a_successful_tasks_bytes_stays_failed() {
    let rules = "steps.clean.retry = 'clean'\nfiles = [{ path = '*' }]";
    let cluster = Cluster::start(WEIR, rules);
    let others = ["echo b >> F", "echo b 1<> F", "echo b > F"];
    for step in ["plain", "clean"] {
        for (nth, other) in others.into_iter().enumerate() {
            let name = format!("{step}{nth}");
            let line = format!("exec 3>> {name}; echo a >&3; {PAUSE}; exit 1");
            let first = paused(named(&cluster, 0, step, &name, &line));
            named(&cluster, 0, step, &format!("{name}b"), &other.replace('F', &name)).succeeds();
            resumed(first).fails();
            let retry =
                || named(&cluster, 1, step, &name, &format!("echo a >> {name}; cat {name}"));
            retry().fails_with(EIO);
            cluster.weir(&["accept", &name]).succeeds();
            assert!(retry().succeeds().ends_with("b\na\n"));
        }
    }
}

#[test]
fn a_file_that_was_renamed_over_does_not_come_back_over_its_successor() {
    let cluster = Cluster::start(WEIR, ONE_RULE);
    let first = paused(cluster.task(0, "w", &format!("echo 1 > ruled; {PAUSE}")));
    let second = paused(cluster.task(0, "w", &format!("echo 2 > b; mv b ruled; {PAUSE}")));
    let third = paused(cluster.task(0, "w", &format!("echo 3 > c; mv c ruled; {PAUSE}")));
    resumed(first).succeeds();
    let mut reader = cluster.task(1, "r", "cat ruled");
    reader.assert_blocked();
    resumed(third).succeeds();
    resumed(second).succeeds();
    assert_eq!(reader.succeeds(), "3\n");
    assert_eq!(cluster.task(2, "r", "cat ruled").succeeds(), "3\n");
}

#[test]
fn a_retry_does_not_find_an_unedited_input_under_its_outputs_name() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "w", "mkdir later; echo raw | tee a b").succeeds();
    for (from, to) in [("a", "done"), ("b", "later/b")] {
        let line = format!("sed -i s/raw/cal/ {from}; mv {from} {to}; exit 1");
        named(&cluster, 0, "w", from, &line).fails();
        named(&cluster, 1, "w", from, &format!("cat {to}")).fails_with(EIO);
    }
    cluster.weir(&["salvage", "--restore", "done"]).succeeds();
    assert_eq!(cluster.task(2, "r", "test ! -e done; cat a").succeeds(), "raw\n");
    // Between two shards there is no way back.
    cluster.weir(&["salvage", "--restore", "later/b"]);
    cluster.task(2, "r", "cat later/b").fails();
}
