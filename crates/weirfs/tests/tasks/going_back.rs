//! What a retry finds of a file that it shared, renamed, or filled from files that are gone.

use crate::*;

/// Task b renames its file over the one that task a has begun with `write`, and fails. Gives task a.
fn displaced(cluster: &Cluster, name: &str, write: &str, then: &str) -> Running {
    cluster.task(0, "w", &format!("echo old > {name}")).succeeds();
    let other = paused(named(cluster, 0, "w", "a", &format!("{write}; {PAUSE}; {then}")));
    named(cluster, 0, "w", "b", &format!("echo bad > new; mv new {name}; exit 1")).fails();
    other
}

const ONE_RULE: &str = r#"files = [{ path = "ruled*" }]"#;

#[test]
fn a_retry_starts_clean_after_a_rename_over_another_tasks_growing_file() {
    let cluster = Cluster::start(WEIR, ONE_RULE);
    for name in ["plain", "ruled"] {
        let ways = [("echo other >", "true"), ("exec 3>", "echo other >&3")];
        for (write, then) in ways {
            resumed(displaced(&cluster, name, &format!("{write} {name}"), then)).succeeds();
            cluster.task(2, "r", &format!("cat {name}")).fails_with(EIO);
            named(&cluster, 1, "w", "b", &format!("echo good >> {name}")).succeeds();
            assert_eq!(cluster.task(2, "r", &format!("cat {name}")).succeeds(), "other\ngood\n");
        }
    }
}

#[test]
fn a_retry_is_not_shown_the_file_of_a_failed_task_that_it_renamed_over() {
    let cluster = Cluster::start(WEIR, ONE_RULE);
    for name in ["plain", "ruled"] {
        resumed(displaced(&cluster, name, &format!("echo half > {name}"), "exit 1")).fails();
        assert_eq!(named(&cluster, 1, "w", "b", &format!("cat {name}")).succeeds(), "old\n");
    }
}

#[test]
fn a_retry_waits_for_the_file_that_it_renamed_over() {
    let cluster = Cluster::start(WEIR, ONE_RULE);
    let other = displaced(&cluster, "ruled", "echo other > ruled", "true");
    let mut retry = named(&cluster, 1, "w", "b", "cat ruled");
    retry.assert_blocked();
    resumed(other).succeeds();
    assert_eq!(retry.succeeds(), "other\n");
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

#[test]
fn a_retry_finds_what_its_task_took_from_the_files_that_it_removed() {
    let cluster = Cluster::start(WEIR, "");
    for (start, first, removal) in [("echo 0 > all", "0\n", "rm $f"), ("rm all", "", "mv $f .")] {
        let parts = "mkdir -p in; for n in 1 2 3; do echo $n > in/$n; done";
        cluster.task(0, "w", &format!("{start}; {parts}")).succeeds();
        let job = |end| format!("for f in in/*; do cat $f >> all; {end} {removal}; done");
        named(&cluster, 0, "w", "a", &job("test $f != in/3;")).fails();
        cluster.task(2, "r", "cat all").fails_with(EIO);
        named(&cluster, 1, "w", "a", &job("")).succeeds();
        assert_eq!(cluster.task(2, "r", "cat all").succeeds(), format!("{first}1\n2\n3\n"));
    }
}

#[test]
fn a_retry_finds_the_rows_that_its_task_moved_out_of_another_tasks_journal() {
    let cluster = Cluster::start(WEIR, "");
    let sql = |text: &str, end: &str| {
        let open = "import os, sqlite3; db = sqlite3.connect('db', isolation_level=None)";
        format!("/usr/bin/python3 -c \"{open}; print(db.execute('{text}').fetchall()); {end}\"")
    };
    for text in ["pragma journal_mode=wal", "create table t(a)"] {
        cluster.task(0, "w", &sql(text, "db.close()")).succeeds();
    }
    cluster.task(0, "w", &sql("insert into t values(1)", "os._exit(0)")).succeeds();
    let select = sql("select * from t", "db.close()");
    named(&cluster, 1, "w", "b", &format!("{select}; exit 1")).fails();
    assert_eq!(named(&cluster, 2, "w", "b", &select).succeeds(), "[(1,)]\n");
    named(&cluster, 2, "w", "b", &sql("pragma user_version=1", "db.close()")).succeeds();

    // Here the task that fails has made the journal itself.
    let holds = sql("select * from t", "print('paused', flush=True); input(); db.close()");
    let holder = paused(named(&cluster, 0, "w", "c", &format!("{holds}; exit 1")));
    cluster.task(0, "w", &sql("insert into t values(2)", "db.close()")).succeeds();
    resumed(holder).fails();
    assert_eq!(named(&cluster, 1, "w", "c", &select).succeeds(), "[(1,), (2,)]\n");
}

#[test]
fn a_retry_is_refused_a_large_file_that_has_what_its_task_removed() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "w", "head -c 17M /dev/zero > all; echo 1 > part").succeeds();
    named(&cluster, 0, "w", "a", "cat part >> all; rm part; exit 1").fails();
    named(&cluster, 1, "w", "a", "echo 2 >> all").fails_with(EIO);
}

#[test]
fn a_retry_can_append_to_a_log_that_a_successful_task_shared() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "log", writer = "w" }]"#);
    let mut wanted = String::new();
    for night in ["1", "2"] {
        let line = format!("exec 3>> log; echo half >&3; {PAUSE}; exit 1");
        let first = paused(named(&cluster, 0, "w", "a", &line));
        for other in ["b", "c"] {
            named(&cluster, 0, "w", other, &format!("echo {other}{night} >> log")).succeeds();
        }
        resumed(first).fails();
        assert_eq!(awaited(&cluster), 1);
        cluster.task(2, "r", "cat log").fails_with(EIO);
        named(&cluster, 1, "w", "a", &format!("echo a{night} >> log")).succeeds();
        wanted += &format!("b{night}\nc{night}\na{night}\n");
        assert_eq!(cluster.task(2, "r", "cat log").succeeds(), wanted);
    }
}

#[test]
fn a_retry_does_not_start_from_what_another_task_worked_out_from_its_bytes() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "*", writer = "w" }]"#);
    let tell = "/usr/bin/python3 -c 'f = open(\"F\", \"a\"); print(f.tell(), file=f)'";
    let others = [
        "exec 4>> F; n=$(wc -l < F); echo $n >&4",
        "exec 4>> F; n=$(wc -l < F); echo $n > F",
        "echo b 1<> F",
        "[ -s F ] || echo head >> F; echo b >> F",
        "exec 4>> F; [ -s F ] || echo head >&4; echo b >&4",
        tell,
        "[ -w F ] || echo head >> F; echo b >> F",
        "dd if=/dev/null of=F conv=excl oflag=append || echo b >> F",
        "ls; echo b >> F",
    ];
    for (name, other) in ["r", "s", "t", "u", "v", "w", "x", "y", "z"].into_iter().zip(others) {
        let line = format!("exec 3>> {name}; echo a >&3; {PAUSE}; exit 1");
        let first = paused(named(&cluster, 0, "w", name, &line));
        cluster.task(0, "w", &other.replace('F', name)).succeeds();
        resumed(first).fails();
        named(&cluster, 1, "w", name, &format!("echo a >> {name}")).fails_with(EIO);
    }
}

/// Task a fails in `dir` after `line`, and after another program has read its file `progress`.
fn watched(cluster: &Cluster, dir: &str, line: &str) {
    cluster.shell(0, &format!("mkdir {dir}")).succeeds();
    let first = paused(named(cluster, 0, "w", dir, &format!("cd {dir}; {line}; {PAUSE}; exit 1")));
    cluster.shell(1, &format!("cat {dir}/progress")).succeeds();
    resumed(first).fails();
}

#[test]
fn a_retry_does_not_trust_a_progress_file_whose_results_it_has_not_found() {
    let cluster = Cluster::start(WEIR, "");
    let retries = [
        "cat progress; echo 2 >> results",
        "exec 3>> results; cat progress",
        "echo 2 >> results; cat progress",
        "cat progress; cat res*",
        "test -e results || cat progress",
    ];
    for (dir, line) in ["p", "q", "r", "s", "t"].into_iter().zip(retries) {
        watched(&cluster, dir, "echo 0 >> progress; echo 1 >> results; echo 1 >> progress");
        let retry = |line: &str| named(&cluster, 1, "w", dir, &format!("cd {dir}; {line}"));
        retry(line).fails_with(EIO);
        retry(line).fails_with(EIO);
        cluster.shell(0, &format!("rm {dir}/progress")).succeeds();
        assert_eq!(retry("echo 1 >> results; cat results").succeeds(), "1\n");
    }
    watched(&cluster, "u", "echo 1 >> results; echo 1 >> progress");
    cluster.weir(&["accept", "u/results"]).succeeds();
    assert_eq!(named(&cluster, 1, "w", "u", "cat u/progress u/results").succeeds(), "1\n1\n");
}

#[test]
fn a_file_that_was_watched_does_not_keep_other_retries_from_starting_clean() {
    let cluster = Cluster::start(WEIR, "");
    let both = "echo 1 >> results; echo 1 >> progress";
    let jobs = [
        (both, both),
        (both, "echo 0 > progress; cat progress >&2; echo 1 >> results"),
        (both, "test -e results || echo 1 > results; cat progress >&2"),
        (both, ": > results; echo 1 >> results; cat progress >&2"),
        (both, "test ! -e progress || rm progress; echo 1 >> results"),
        ("echo 1 >> results; touch progress", "flock progress echo 1 >> results"),
        ("echo 1 > progress; echo half >> results", "cat progress >> results"),
    ];
    for (dir, (first, retry)) in ["p", "q", "r", "s", "t", "u", "v"].into_iter().zip(jobs) {
        watched(&cluster, dir, first);
        let retry = named(&cluster, 1, "w", dir, &format!("cd {dir}; {retry}; cat results"));
        assert_eq!(retry.succeeds(), "1\n");
    }
}

#[test]
fn a_retry_can_append_to_a_large_log_that_a_successful_task_shared() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "log" }]"#);
    cluster.task(0, "w", "head -c 17M /dev/zero > log").succeeds();
    let first = paused(named(&cluster, 0, "w", "a", &format!("echo a >> log; {PAUSE}; exit 1")));
    named(&cluster, 0, "w", "b", "echo b >> log").succeeds();
    resumed(first).fails();
    let retry = named(&cluster, 1, "w", "a", "echo a >> log; tail -c 4 log").wait();
    assert!(!retry.status.success() || retry.stdout == "b\na\n");
    weir_testkit::known_bug("retry-gets-eio-for-good", || drop(retry.succeeds()));
}

#[test]
fn the_appends_of_successful_tasks_keep_their_order_for_a_retry() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "log" }]"#);
    let append =
        |id, end| paused(named(&cluster, 0, "w", id, &format!("echo {id} >> log; {PAUSE}; {end}")));
    let [first, doomed, last] =
        [("a", "true"), ("b", "exit 1"), ("c", "true")].map(|(id, end)| append(id, end));
    resumed(last).succeeds();
    resumed(first).succeeds();
    resumed(doomed).fails();
    assert_eq!(named(&cluster, 1, "w", "b", "cat log").succeeds(), "a\nc\n");
}

#[test]
fn the_removal_of_a_ticket_passes_no_half_made_file_off_as_committed() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "w", "echo job > ticket; echo AAAA > image").succeeds();
    let line = "cat ticket; printf BB 1<> image; echo head > out; rm ticket; exit 1";
    named(&cluster, 0, "w", "a", line).fails();
    named(&cluster, 1, "w", "a", "cat out").fails_with(EIO);
    named(&cluster, 1, "w", "a", "echo again > out").succeeds();
    named(&cluster, 1, "w", "a", "cat image").fails_with(EIO);
    cluster.weir(&["salvage", "--restore", "image"]).succeeds();
    assert_eq!(cluster.task(2, "r", "cat image").succeeds(), "AAAA\n");
}

#[test]
fn a_retry_does_not_start_afresh_a_new_file_that_has_gathered_removed_parts() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "w", "echo 1 > part").succeeds();
    named(&cluster, 0, "w", "a", "echo head > all; cat part >> all; rm part; exit 1").fails();
    named(&cluster, 1, "w", "a", "echo 2 >> all").fails_with(EIO);
}

#[test]
fn an_append_whose_position_was_asked_without_the_library_stays_there() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "log" }]"#);
    let first = paused(named(&cluster, 0, "w", "a", &format!("echo a >> log; {PAUSE}; exit 1")));
    let tell =
        "/usr/bin/python3 -Ic 'import os; os.write(3, b\"b\"); print(os.lseek(3, 0, 1))' 3>> log";
    cluster.spawn(run(&cluster, 0, "w", &["--no-preload"], tell)).succeeds();
    resumed(first).fails();
    named(&cluster, 1, "w", "a", "cat log").fails_with(EIO);
}

#[test]
fn a_retry_does_not_start_afresh_a_new_archive_that_has_gathered_removed_parts() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "w", "mkdir in; for n in 1 2 3; do echo $n > in/$n; done").succeeds();
    let job = |end| format!("for f in in/*; do {end} tar rf all $f; rm $f; done");
    named(&cluster, 0, "w", "a", &job("test $f != in/3;")).fails();
    named(&cluster, 1, "w", "a", &job("")).fails_with(EIO);
    cluster.weir(&["accept", "all"]).succeeds();
    let retry = named(&cluster, 1, "w", "a", &format!("{}; tar xOf all", job("")));
    assert_eq!(retry.succeeds(), "1\n2\n3\n");
}

#[test]
fn nothing_that_may_be_made_from_a_removed_file_is_taken_back_silently() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "*/closed", commit = "close" }]"#);
    let ways = [
        ("gzip part", "cat *.gz"),
        ("ln part all; rm part", "cat a*"),
        ("sort old part -o old; rm part", "cat old"),
        ("cat part > all; rm part", "echo 2 >> all"),
        ("cat old part > new; mv new old; rm part", "cat old"),
        ("cp part half; rm part; cp half all; rm half", "cat a*"),
        ("cp part closed; rm part; cp closed all; rm closed", "cat a*"),
    ];
    for (dir, (first, retry)) in ["p", "q", "r", "s", "t", "u", "v"].into_iter().zip(ways) {
        cluster.task(0, "w", &format!("mkdir {dir}; echo 1 | tee {dir}/{{old,part}}")).succeeds();
        named(&cluster, 0, "w", dir, &format!("cd {dir}; {first}; exit 1")).fails();
        named(&cluster, 1, "w", dir, &format!("cd {dir}; {retry}")).fails_with(EIO);
    }
}

#[test]
fn a_removal_leaves_the_retry_its_clean_start_where_nothing_is_lost() {
    let cluster = Cluster::start(WEIR, "");
    let ways = [
        "cat ticket; rm ticket; echo half > out",
        "echo half > out; rm ticket",
        "cp ticket own; cp own out; rm own",
    ];
    for first in ways {
        cluster.task(0, "w", "rm -f out; echo job > ticket").succeeds();
        named(&cluster, 0, "w", "a", &format!("{first}; exit 1")).fails();
        named(&cluster, 1, "w", "a", "test ! -e out; echo whole > out").succeeds();
    }
}

#[test]
fn an_output_that_rests_among_many_is_not_taken_back_silently_either() {
    let cluster = Cluster::builder(WEIR, "").memory("32MiB").start();
    cluster.task(0, "w", "echo 1 > part; mkdir many").succeeds();
    let line = "cp part all; for n in {1..1000}; do : > many/$n; done; rm part; exit 1";
    named(&cluster, 0, "w", "a", line).fails();
    named(&cluster, 1, "w", "a", "cat all").fails_with(EIO);
}

#[test]
fn a_retry_starts_clean_after_its_task_has_removed_a_ticket() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "w", "echo job > ticket").succeeds();
    let job = "test ! -e ticket || cat ticket; test -e all || echo whole > all; rm -f ticket";
    named(&cluster, 0, "w", "a", &format!("{job}; exit 1")).fails();
    let retry = named(&cluster, 1, "w", "a", job).wait();
    weir_testkit::known_bug("retry-gets-eio-for-good", || drop(retry.succeeds()));
    cluster.shell(0, "rm -f all").succeeds();
    named(&cluster, 1, "w", "a", job).succeeds();
}

#[test]
fn a_retry_starts_from_what_a_successful_task_wrote_over_its_file() {
    let cluster = Cluster::start(WEIR, ONE_RULE);
    let ways = [
        ("echo half > new; mv new ruled", "echo b > ruled"),
        ("echo half >> ruled", ": > ruled; echo b >> ruled"),
        ("echo half > ruled", "(head -c 17M /dev/zero; echo b) > ruled"),
    ];
    for (first, other) in ways {
        let first = paused(named(&cluster, 0, "w", "a", &format!("{first}; {PAUSE}; exit 1")));
        cluster.task(0, "w", other).succeeds();
        assert_eq!(cluster.state(0, "ruled").as_deref(), Some("growing"));
        resumed(first).fails();
        cluster.task(2, "r", "cat ruled").fails_with(EIO);
        let retry = named(&cluster, 1, "w", "a", "echo a >> ruled; tr -d '\\0' < ruled");
        assert_eq!(retry.succeeds(), "b\na\n");
    }
    // The task that fails has written again since, so no version is the other's alone.
    let line =
        format!("exec 3<> ruled; echo 1 >&3; {PAUSE}; echo 2 >&3; echo again; read -r; exit 1");
    let first = paused(named(&cluster, 0, "w", "a", &line));
    let other = paused(cluster.task(0, "w", &format!("echo bbbb > ruled; {PAUSE}")));
    let mut first = resumed(first);
    first.wait_for_output("again");
    resumed(other).succeeds();
    resumed(first).fails();
    named(&cluster, 1, "w", "a", "cat ruled").fails_with(EIO);
}

#[test]
fn a_retry_does_not_trust_a_marker_whose_results_it_has_not_found() {
    let cluster = Cluster::start(WEIR, "");
    let job = "test -e progress || { echo 1 >> results; touch progress; }";
    watched(&cluster, "p", job);
    let line = format!("cd p; {job}; echo 2 >> results; cat results");
    for _ in 0..2 {
        named(&cluster, 1, "w", "p", &line).fails_with("remove p/progress");
    }
    cluster.shell(0, "rm p/progress").succeeds();
    assert_eq!(named(&cluster, 1, "w", "p", &line).succeeds(), "1\n2\n");
}

#[test]
fn a_folder_with_only_a_failed_attempts_files_and_links_is_absent_to_its_retry() {
    let cluster = Cluster::start(WEIR, "");
    let fill = "echo 1 > $d/sub/a; ln -sf sub/a $d/latest; ln -sf a $d/sub/b";
    let ways = [
        format!("test -d $n || {{ d=$n; mkdir -p $d/sub; {fill}; }}"),
        format!("test -d $n || {{ d=$n.new; mkdir -p $d/sub; {fill}; mv $d $n; }}"),
        format!("rm -rf $n; d=$n; mkdir $d $d/sub; {fill}"),
    ];
    for (name, way) in ["p", "q", "r"].into_iter().zip(ways) {
        let job = format!("n={name}; {way}; test -e $SCRATCH/$n; cat $n/latest $n/sub/b");
        named(&cluster, 0, "w", name, &job).fails();
        touch(&cluster, name);
        assert_eq!(named(&cluster, 1, "w", name, &job).succeeds(), "1\n1\n");
    }
    // A link that a successful attempt has made is no leftover.
    let job =
        "read -r next; mkdir -p s; test -L s/link || ln -s $next s/link; echo 1 > s/$next; $next";
    for (next, succeeds) in [("true", true), ("false", false), (":", true)] {
        let mut task = named(&cluster, 0, "w", "s", &format!("{job}; rm s/$next"));
        task.send_line(next);
        assert_eq!(task.wait().status.success(), succeeds);
    }
    assert_eq!(cluster.shell(0, "readlink s/link").succeeds(), "true\n");
}

#[test]
fn a_retry_does_not_find_the_time_that_its_task_gave_to_a_stamp() {
    let cluster = Cluster::builder(WEIR, "").nodes(4).start();
    let job = "test stamp -nt src || { cp src result; touch stamp stamp; echo made; }";
    cluster.task(0, "prep", "echo old | tee src result; touch -d yesterday stamp").succeeds();
    named(&cluster, 0, "w", "a", &format!("{job}; exit 1")).fails();
    cluster.task(1, "r", "test stamp -nt src").succeeds();
    let _lost = paused(named(&cluster, 3, "w", "a", &format!("{job} | grep made; {PAUSE}")));
    cluster.kill(3);
    cluster.wait_state(1, "result", "failed");
    assert_eq!(named(&cluster, 1, "w", "a", job).succeeds(), "made\n");
    assert_eq!(named(&cluster, 2, "w", "a", job).succeeds(), "");
}

#[test]
fn a_retry_may_read_what_a_successful_attempt_has_written() {
    let cluster = Cluster::start(WEIR, "");
    let attempt = |line: &str| named(&cluster, 0, "w", "a", line);
    attempt("echo half > leftover; exit 1").fails();
    attempt("echo 1 | tee state template; touch -d '3 days ago' template").succeeds();
    let job = "ls; echo start >> log; touch state; test -s state; cat state; cp -p template work";
    attempt(&format!("{job}; exit 1")).fails();
    attempt(job).succeeds();
}

#[test]
fn a_retry_that_appends_to_its_log_may_use_its_own_file_that_another_has_read() {
    let cluster = Cluster::start(WEIR, "");
    let job = "echo start >> log; test -e progress || seq 5 > progress";
    watched(&cluster, "p", job);
    let retry = || named(&cluster, 1, "w", "p", &format!("cd p; {job}; cat progress"));
    let first = retry().wait();
    weir_testkit::known_bug("retry-gets-eio-for-good", || drop(first.succeeds()));
    cluster.shell(0, "rm p/log").succeeds();
    retry().succeeds();
}

/// What a retry leaves in `all`, if it succeeds, after its task has done `work` on each part before `last`.
fn after_parts(cluster: &Cluster, dir: &str, work: &str, last: u32) -> Option<String> {
    let parts =
        format!("mkdir -p {dir}/{{in,taken}}; for n in 1 2 3; do echo $n > {dir}/in/$n; done");
    cluster.task(0, "w", &parts).succeeds();
    let job = |end: &str| format!("cd {dir}; for n in $(ls in); do {end} {work}; done; cat all");
    named(cluster, 0, "w", dir, &job(&format!("test $n != {last};"))).fails();
    let retry = named(cluster, 1, "w", dir, &job("")).wait();
    retry.status.success().then_some(retry.stdout)
}

const CLAIMS: &str = "mv in/$n taken; cat taken/$n >> all";

#[test]
fn a_retry_does_not_lose_the_parts_that_its_task_claimed_before_it_wrote() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "*/done*", commit = "close" }]"#);
    assert_eq!(after_parts(&cluster, "p", CLAIMS, 3), None);
    assert_eq!(after_parts(&cluster, "q", "x=$(cat in/$n); rm in/$n; echo $x >> all", 3), None);
    let sound = [
        &format!("{CLAIMS}; rm taken/$n"),
        "cat in/$n >> all; rm in/$n; echo $n >> log",
        "mv in/$n taken; cp taken/$n done$n; $WEIR wait done$n; echo $n >> log; cat done* > all",
        "mv in/$n taken; echo $n >> log; ls taken > all",
    ];
    for (dir, work) in ["r", "s", "t", "u"].into_iter().zip(sound) {
        assert_eq!(after_parts(&cluster, dir, work, 3).as_deref(), Some("1\n2\n3\n"), "{work}");
    }
}

#[test]
fn a_retry_does_not_lose_the_one_part_that_its_task_had_claimed() {
    let all = after_parts(&Cluster::start(WEIR, ""), "p", CLAIMS, 2);
    weir_testkit::known_bug("retry-loses-parts-that-it-claimed-before-reading", || {
        assert!(all.is_none_or(|all| all == "1\n2\n3\n"))
    });
}

#[test]
fn a_retry_that_makes_its_folder_again_finds_the_links_in_it() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "w", "echo 1 > data; echo ../data > queued").succeeds();
    let job = "mkdir -p w; if [ -e queued ]; then ln -s $(cat queued) w/in; rm queued; fi; cat w/in > w/out";
    named(&cluster, 0, "w", "a", &format!("{job}; exit 1")).fails();
    named(&cluster, 1, "w", "a", job).succeeds();
    assert_eq!(cluster.task(2, "r", "cat w/out").succeeds(), "1\n");
}

#[test]
fn a_folder_that_a_retry_was_told_is_absent_is_empty_once_it_has_made_it() {
    let cluster = Cluster::start(WEIR, "");
    let job = "test ! -d w; mkdir w; readlink w/latest || true; echo 1 > w/a; ln -sf a w/latest
        test -e $SCRATCH/mended";
    named(&cluster, 0, "w", "a", job).fails();
    touch(&cluster, "mended");
    let retry = named(&cluster, 1, "w", "a", job).wait();
    weir_testkit::known_bug("retrys-new-folder-has-the-failed-attempts-links", || {
        assert_eq!(retry.succeeds(), "")
    });
}

#[test]
fn a_retry_finds_the_links_that_a_marker_speaks_of() {
    let job = "mkdir -p w; test -d linked || { ln -s ../data w/in; mkdir linked; }
        echo > w/log; stop; stop; cat w/in";
    let found = after_stop(&Cluster::start(WEIR, ""), "p", "echo 1 > data", job);
    assert_eq!(found.as_deref(), Some("1\n"));
}

/// What the retry prints, if it succeeds, of a `job` in a folder that has been given `fill`. Its first attempt
/// fails at its second `stop`.
fn after_stop(cluster: &Cluster, dir: &str, fill: &str, job: &str) -> Option<String> {
    cluster.task(0, "prep", &format!("mkdir {dir}; cd {dir}; {fill}")).succeeds();
    let stop = format!(
        "stop() {{ echo >> $SCRATCH/{dir}; test $(wc -l < $SCRATCH/{dir}) != 2 || exit 1; }}"
    );
    let job = format!("{stop}; cd {dir}; {job}");
    named(cluster, 0, "w", dir, &job).fails();
    let retry = named(cluster, 1, "w", dir, &job).wait();
    retry.status.success().then_some(retry.stdout)
}

#[test]
fn a_retry_does_not_lose_the_work_on_folders_that_its_task_has_moved() {
    let cluster = Cluster::start(WEIR, "");
    let fill = "mkdir -p in/{1,2,3} done; for n in 1 2 3; do echo $n > in/$n/d; done";
    let after = |dir, work: &str, end: &str| {
        after_stop(&cluster, dir, fill, &format!("for n in $(ls in); do {work}; stop; done; {end}"))
    };
    let all = Some("1\n2\n3\n".into());
    assert_eq!(after("p", "cat in/$n/d >> all; mv in/$n done", "cat all"), all);
    assert_eq!(after("q", "sort in/$n/d > in/$n/out; mv in/$n done", "cat done/*/out"), None);
    assert_eq!(after("r", "sed -i s/^/cal/ in/$n/d; mv in/$n done", "cat done/*/d"), None);
    assert_eq!(after("s", "mv in/$n done; cat done/$n/d >> all", "cat all"), None);
    // Neither its own folder nor one that it has only moved aside takes anything from it.
    let own = "mkdir new; cat in/*/d > new/all; mv new out; stop; stop; cat out/all";
    assert_eq!(after_stop(&cluster, "t", fill, own), all);
    let aside = "echo 1 >> all; test -e old || mv in old; seq 2 3 >> all; stop; stop; cat all";
    assert_eq!(after_stop(&cluster, "u", fill, aside), all);
}

#[test]
fn a_retry_starts_clean_after_its_task_has_moved_a_folder_back() {
    let job = "mv a busy; cat busy/d >> all; mv busy a; stop; stop; cat all";
    let all = after_stop(&Cluster::start(WEIR, ""), "p", "mkdir a; echo 1 > a/d", job);
    weir_testkit::known_bug("retry-doubles-rows-after-moving-a-folder-back", || {
        assert!(all.is_none_or(|all| all == "1\n"))
    });
}

#[test]
fn a_retry_finds_what_its_task_took_from_a_file_that_it_renamed_another_over() {
    let cluster = Cluster::start(WEIR, "");
    let fill = "echo 1 > all; echo 2 > now; echo 3 > next";
    let job = "if test -e next; then cat now >> all; mv next now; fi; stop; stop; cat all now";
    assert_eq!(after_stop(&cluster, "p", fill, job).as_deref(), Some("1\n2\n3\n"));
    let edit = "cat now >> all; sed -i s/2/3/ now; stop; stop; cat all now";
    assert_eq!(after_stop(&cluster, "q", fill, edit).as_deref(), Some("1\n2\n3\n"));
}

#[test]
fn a_retry_starts_clean_after_its_task_has_repointed_a_link() {
    let job = "cat latest >> all; rm latest; ln -s d latest; stop; stop; cat all";
    let all = after_stop(&Cluster::start(WEIR, ""), "p", "echo 1 > d; ln -s d latest", job);
    assert_eq!(all.as_deref(), Some("1\n"));
}

#[test]
fn a_retry_does_not_lose_the_work_whose_tickets_its_task_removed_unread() {
    let job = "for n in $(ls in); do echo $n >> all; rm in/$n; stop; done; cat all";
    let all = after_stop(&Cluster::start(WEIR, ""), "p", "mkdir in; touch in/{1,2,3}", job);
    weir_testkit::known_bug("retry-loses-work-of-empty-or-linked-tickets", || {
        assert!(all.is_none_or(|all| all == "1\n2\n3\n"))
    });
}

const STALE_STAMPS: &str =
    "mkdir cal; echo old > cal/f; touch -d yesterday cal stamp; echo new > raw";

#[test]
fn a_retry_does_not_trust_a_stamp_that_its_task_touched_before_the_work() {
    let job = "test stamp -nt raw || { touch stamp; cp raw cal/f; }; stop; stop; cat cal/f";
    let made = after_stop(&Cluster::start(WEIR, ""), "p", STALE_STAMPS, job);
    weir_testkit::known_bug("retry-trusts-a-stamp-touched-before-the-work", || {
        assert!(made.is_none_or(|made| made == "new\n"))
    });
}

#[test]
fn a_retry_finds_the_time_that_its_task_gave_to_a_source_before_any_work() {
    let fill = "echo new > src; echo old > out; touch -d '2 days ago' src; touch -d yesterday out; echo > ticket";
    let job = "if test -e ticket; then touch src; rm ticket; fi; stop; stop; test out -nt src || cp src out; cat out";
    assert_eq!(after_stop(&Cluster::start(WEIR, ""), "p", fill, job).as_deref(), Some("new\n"));
}

#[test]
fn a_retry_does_not_trust_the_time_that_its_task_gave_to_a_folder() {
    let job = "test cal -nt raw || { cp raw cal/f; touch cal; }; stop; stop; cat cal/f";
    let cluster = Cluster::start(WEIR, "");
    let made = after_stop(&cluster, "p", &format!("{STALE_STAMPS}; touch -d yesterday cal"), job);
    assert_eq!(made.as_deref(), Some("new\n"));
}

#[test]
fn a_retry_sees_the_old_time_of_a_file_that_its_node_already_knows() {
    let cluster = Cluster::start(WEIR, "");
    for (name, work) in [("a", "cp raw a.tmp; mv a.tmp a"), ("b", "cp raw b")] {
        let fill = format!("echo old > {name}; touch -d yesterday {name}; echo new > raw");
        cluster.task(0, "prep", &fill).succeeds();
        let _reader = paused(cluster.task(1, "r", &format!("exec 3< {name}; {PAUSE}")));
        named(&cluster, 0, "w", name, &format!("{work}; exit 1")).fails();
        let looks = format!(
            "for _ in 1 2 3; do test raw -nt {name}; stat --cached=never -c %Y {name}; done; cat {name}"
        );
        let seen = named(&cluster, 1, "w", name, &looks).succeeds();
        let [first, second, third, bytes] = Vec::from_iter(seen.lines())[..] else {
            panic!("{seen}")
        };
        assert_eq!([second, third, bytes], [first, first, "old"]);
    }
}

#[test]
fn a_retry_does_not_lose_the_work_on_folders_that_its_tasks_earlier_success_made() {
    let cluster = Cluster::start(WEIR, "");
    let fill = "mkdir -p in/{1,2,3} done; for n in 1 2 3; do echo $n > in/$n/d; done";
    named(&cluster, 0, "w", "a", fill).succeeds();
    let job =
        "for n in $(ls in); do cat in/$n/d >> all; mv in/$n done; test $n != 2; done; cat all";
    named(&cluster, 0, "w", "a", job).fails();
    let retry = named(&cluster, 1, "w", "a", job).wait();
    weir_testkit::known_bug("retry-loses-work-of-folders-from-its-own-success", || {
        if retry.status.success() {
            assert_eq!(retry.stdout, "1\n2\n3\n");
        }
    });
}
