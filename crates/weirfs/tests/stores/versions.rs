//! A task that changes a committed store makes its next version, and the last is kept until that commits.

use weir_testkit::operator::{assert_says, waiting_reader};
use weir_testkit::tasks::{EIO, PAUSE, named, paused, resumed};

use super::*;

/// Changes names of every kind.
const FLAG: &str = "echo flagged >> $set/table.f0; rm $set/link; rmdir $set/EMPTY; mv $set/ANTENNA $set/OLD; \
    mkdir $set/QUALITY; echo rfi > $set/QUALITY/table.dat; rm $set/OLD/table.dat";
const FLAGGED: &str =
    "./OLD\n./QUALITY\n./QUALITY/table.dat rfi\n./table.dat one\n./table.f0 one flagged\n";

#[test]
fn a_reader_adds_files_and_folders_and_the_others_wait_for_all_of_that() {
    let cluster = start("");
    make(&cluster, 0, "one");
    let flagger = paused(cluster.task(1, "flag", &line("", &format!("{FLAG}; {PAUSE}"))));
    let reader = waiting_reader(&cluster, "raw/a.ms", &line("", SHOW));
    resumed(flagger).succeeds();
    assert_eq!(reader.succeeds(), FLAGGED);
    assert_eq!(cluster.status().files.committed, 3);
}

#[test]
fn a_task_sees_one_version_or_fails() {
    let cluster = start("");
    make(&cluster, 0, "one");
    let reader = |then: &str| {
        paused(cluster.task(2, "r", &line("", &format!("cat $set/table.dat; {PAUSE}; {then}"))))
    };
    let (stale, careless) = (reader("cat $set/table.f0"), reader("test -e $set/link || true"));
    let rival = reader("echo x > $set/mine");
    cluster.task(1, "flag", &line("", FLAG)).succeeds();
    cluster.task(2, "r", "ls raw/a.ms").succeeds();
    resumed(stale).fails_with("Stale file handle");
    resumed(careless).fails_with("has changed");
    resumed(rival).fails_with("Stale file handle");

    let replaced = reader("cat $set/table.f0");
    cluster.task(2, "w", &line("two", &format!("rm -r $set; {BEGIN}; {FINISH}"))).succeeds();
    resumed(replaced).fails_with("Stale file handle");
}

#[test]
fn the_last_version_comes_back_whole_after_a_failure() {
    let cluster = start("");
    make(&cluster, 0, "one");
    let failures = [
        ("flag", format!("{FLAG}; exit 1")),
        ("w", format!("rm -r $set; {BEGIN}; exit 1")),
        ("w", "rm -r $set; exit 1".into()),
    ];
    for (step, failure) in failures {
        cluster.task(1, step, &line("two", &failure)).fails();
        show(&cluster, 2).fails_with(EIO);
        assert_says(&cluster.weir(&["why", "raw/a.ms"]).succeeds(), &["weir salvage --restore"]);
        cluster.weir(&["salvage", "--restore", "raw/a.ms"]).succeeds();
        assert_eq!(show(&cluster, 2).succeeds(), whole("one"), "{failure}");
        let files = cluster.status().files;
        assert_eq!((files.committed, files.failed), (3, 0));
    }
}

#[test]
fn a_removal_outside_a_task_fails_it() {
    let cluster = start("");
    make(&cluster, 0, "one");
    for by_command in [false, true] {
        match by_command {
            true => cluster.weir(&["rm", "-r", "raw/a.ms/ANTENNA"]).succeeds(),
            false => cluster.shell(1, "rm raw/a.ms/table.f0").succeeds(),
        };
        show(&cluster, 2).fails_with(EIO);
        assert_says(&cluster.weir(&["accept", "raw/a.ms"]).fails(), &["would destroy"]);
        cluster.weir(&["salvage", "--restore", "raw/a.ms"]).succeeds();
        assert_eq!(show(&cluster, 2).succeeds(), whole("one"));
    }
    let maker =
        paused(cluster.task(0, "w", &format!("set=raw/b.ms text=b; {BEGIN}; {FINISH}; {PAUSE}")));
    cluster.shell(1, "rm raw/b.ms/link").succeeds();
    resumed(maker).fails_with("removed");
}

#[test]
fn a_clean_retry_starts_from_the_last_version_or_from_none() {
    let cluster = start("[steps.flag]\nretry = 'clean'\n[steps.w]\nretry = 'clean'");
    let made = format!("test ! -e $set; {BEGIN}; {FINISH}");
    named(&cluster, 0, "w", "a", &line("half", &format!("{made}; exit 1"))).fails();
    named(&cluster, 1, "w", "a", &line("one", &made)).succeeds();
    named(&cluster, 1, "flag", "a", &line("", &format!("{FLAG}; exit 1"))).fails();
    let retry = paused(named(&cluster, 2, "flag", "a", &line("", &format!("{PAUSE}; {FLAG}"))));
    let reader = waiting_reader(&cluster, "raw/a.ms", &line("", SHOW));
    resumed(retry).succeeds();
    assert_eq!(reader.succeeds(), FLAGGED);
}

#[test]
fn what_survives_of_a_first_version_can_be_accepted_and_marks_its_readers() {
    let cluster = start("");
    cluster.task(0, "w", &line("one", &format!("{BEGIN}; sync $set/table.dat; exit 1"))).fails();
    assert_says(&cluster.weir(&["salvage", "--restore", "raw/a.ms"]).fails(), &["no earlier"]);
    cluster.weir(&["accept", "raw/a.ms"]).succeeds();
    cluster.task(1, "r", "ls raw/a.ms > names").succeeds();
    assert_says(
        &cluster.attribute(1, "names", "user.weir.incomplete").unwrap(),
        &["raw/a.ms", "survived"],
    );
}

#[test]
fn a_task_that_is_no_listed_reader_sees_one_version_too() {
    let cluster = start("");
    let maker = paused(cluster.task(0, "w", &line("one", &format!("{BEGIN}; {PAUSE}; {FINISH}"))));
    let lister = |then: &str| {
        paused(cluster.task(
            1,
            "other",
            &line("", &format!("ls $set > /dev/null; {PAUSE}; {then}")),
        ))
    };
    let (half, again) = (lister("cat $set/table.dat"), lister("ls $set; cat $set/table.dat"));
    resumed(maker).succeeds();
    resumed(half).fails_with("Stale file handle");
    resumed(again).succeeds();

    let both = format!("cat $set/table.dat; {PAUSE}; cat $set/table.f0");
    let colleague = paused(cluster.task(2, "w", &line("", &both)));
    cluster.task(1, "flag", &line("", FLAG)).succeeds();
    resumed(colleague).fails_with("Stale file handle");
}

#[test]
fn a_draft_that_takes_a_stores_place_keeps_its_last_version() {
    let cluster = start("");
    make(&cluster, 0, "one");
    let swap = format!("set=raw/draft text=two; {BEGIN}; rm -r raw/a.ms; mv $set raw/a.ms; exit 1");
    cluster.task(1, "w", &swap).fails();
    cluster.weir(&["salvage", "--restore", "raw/a.ms"]).succeeds();
    assert_eq!(show(&cluster, 2).succeeds(), whole("one"));
}

#[test]
fn a_rename_that_is_refused_leaves_it_committed() {
    let cluster = start("");
    make(&cluster, 0, "one");
    cluster.shell(1, "mv raw/a.ms/table.f0 raw/a.ms/other").fails_with("not permitted");
    assert_eq!(show(&cluster, 2).succeeds(), whole("one"));
}

#[test]
fn no_version_commits_with_a_freed_file() {
    let cluster = start("keep = 'until-read'\n[steps]\nr.sink = true\nflag.sink = true");
    make(&cluster, 0, "one");
    for step in ["r", "flag"] {
        cluster.task(1, step, "cat raw/a.ms/table.dat").succeeds();
    }
    cluster.wait_state(2, "raw/a.ms", "freed");
    cluster.task(0, "w", "mkdir raw/a.ms/MORE").fails_with("has been freed");
    assert_says(&cluster.weir(&["accept", "raw/a.ms"]).fails(), &["has been freed"]);
    cluster.task(0, "w", &line("two", &format!("rm -r $set; {BEGIN}; {FINISH}"))).succeeds();
    assert_eq!(show(&cluster, 2).succeeds(), whole("two"));
}

#[test]
fn its_rule_stays_until_it_is_whole() {
    let cluster = start("");
    make(&cluster, 0, "one");
    cluster.task(1, "flag", "rm raw/a.ms/table.f0; exit 1").fails();
    std::fs::write(cluster.root().join("none.toml"), "").unwrap();
    assert_says(&cluster.weir(&["apply", "none.toml"]).fails(), &["raw/a.ms has not committed"]);
    cluster.weir(&["salvage", "--restore", "raw/a.ms"]).succeeds();
    cluster.weir(&["apply", "none.toml"]).succeeds();
    assert_eq!(show(&cluster, 2).succeeds(), whole("one"));
}

#[test]
fn an_attempt_that_changes_a_newer_store_than_its_match_answers_for_that() {
    let cluster = start("");
    make(&cluster, 0, "one");
    let flag = "touch $SCRATCH/started; until [ -e $SCRATCH/go ]; do sleep 0.05; done; \
        echo flagged >> $set/table.f0";
    let flagger = worker(&cluster, 1, "flag", "raw/*.ms", flag);
    weir_testkit::wait_until("the attempt", || cluster.scratch().join("started").exists());
    cluster.task(0, "w", &line("two", &format!("rm -r $set; {BEGIN}; {FINISH}"))).succeeds();
    std::fs::write(cluster.scratch().join("go"), "").unwrap();
    cluster.weir(&["finish", "w"]).succeeds();
    flagger.succeeds();
    assert_eq!(cluster.task(2, "r", "cat raw/a.ms/table.f0").succeeds(), "two\nflagged\n");
}

#[test]
fn a_salvage_copies_the_last_version_with_the_names_that_it_had() {
    let cluster = start("");
    make(&cluster, 0, "one");
    cluster.task(1, "flag", &line("", &format!("{FLAG}; exit 1"))).fails();
    let salvage = |arguments: &[&str], dest: &str| {
        let dest = cluster.scratch().join(dest);
        cluster.weir(&[&["salvage"], arguments, &[dest.to_str().unwrap()]].concat())
    };
    let shown = |set: &str| cluster.shell(0, &format!("set=$SCRATCH/{set}; {SHOW}")).succeeds();
    salvage(&["raw/a.ms"], "set").succeeds();
    assert_eq!(shown("set"), whole("one"));
    salvage(&["raw"], "all").succeeds();
    assert_eq!(shown("all/a.ms"), whole("one"));
    salvage(&["raw/a.ms/ANTENNA"], "part").succeeds();
    assert_eq!(shown("part"), "./table.dat one\n");
    assert_says(&salvage(&["raw/a.ms/QUALITY"], "new").fails(), &["--partial"]);
    salvage(&["--partial", "raw/a.ms"], "attempt").succeeds();
    assert_eq!(shown("attempt"), FLAGGED);
}
