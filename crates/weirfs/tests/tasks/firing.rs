//! A directory fires for its own night, and keeps the set of files that it fired with.

use crate::*;

const NIGHTS: &str = r#"
steps.w.tasks = 2
directories = [{ path = "*/cal", writer = "w", readers = ["r"], commit = "exit" }]"#;

const COUNTED: &str = r#"
files = [{ path = "*/cal/*", writer = "w", commit = "close" }]
directories = [{ path = "*/cal", writer = "w", readers = ["r"], commit = { files = 2, matching = "?" } }]"#;

fn list(cluster: &Cluster, night: &str) -> Running {
    cluster.task(1, "r", &format!("ls {night}/cal"))
}

#[test]
fn a_success_fires_only_its_own_nights_directory() {
    let cluster = Cluster::start(WEIR, NIGHTS);
    cluster.shell(0, "mkdir -p {mon,wed}/cal tue/cal/{a,b}").succeeds();
    named(&cluster, 0, "w", "a", "echo > mon/cal/a").succeeds();
    named(&cluster, 0, "w", "b", "exit 1").fails();
    cluster.weir(&["reset"]).succeeds();
    for scan in ["a", "b"] {
        named(&cluster, 0, "w", scan, &format!("echo > tue/cal/{scan}/table")).succeeds();
    }
    assert_eq!(list(&cluster, "tue").succeeds(), "a\nb\n");
    for night in ["mon", "wed"] {
        list(&cluster, night).fails_with(EIO);
    }
    cluster.weir(&["expect", "mon/cal", "--files", "1"]).succeeds();
    assert_eq!(list(&cluster, "mon").succeeds(), "a\n");
}

#[test]
fn a_reset_does_not_take_a_success_from_a_directory_that_has_yet_to_fire() {
    let cluster = Cluster::start(WEIR, NIGHTS);
    named(&cluster, 0, "w", "a", "mkdir -p mon/cal; echo > mon/cal/a").succeeds();
    let slow = paused(cluster.shell(0, &format!("exec 3> mon/cal/notes; {PAUSE}; exec 3>&-")));
    named(&cluster, 0, "w", "b", "echo > mon/cal/b").succeeds();
    cluster.weir(&["reset"]).succeeds();
    resumed(slow).succeeds();
    assert_eq!(list(&cluster, "mon").succeeds(), "a\nb\nnotes\n");
}

#[test]
fn a_member_that_its_writer_removes_is_missed_until_it_comes_back() {
    let cluster = Cluster::start(WEIR, COUNTED);
    cluster.task(0, "w", "mkdir -p mon/cal; touch mon/cal/{a,b}").succeeds();
    let repeat = paused(cluster.task(0, "w", &format!("rm mon/cal/a; {PAUSE}; touch mon/cal/a")));
    list(&cluster, "mon").fails_with(EIO);
    resumed(repeat).succeeds();
    assert_eq!(list(&cluster, "mon").succeeds(), "a\nb\n");
    cluster.task(0, "w", "touch mon/cal/c").fails_with("not permitted");
    assert_eq!(cluster.task(1, "r", "rm mon/cal/a; ls mon/cal").succeeds(), "b\n");
}

#[test]
fn a_rename_under_the_same_rule_keeps_the_expected_count() {
    let cluster = Cluster::start(WEIR, COUNTED);
    cluster.shell(0, "mkdir -p new/cal; $WEIR expect new/cal --files 3; mv new mon").succeeds();
    cluster.task(0, "w", "touch mon/cal/{a,b}").succeeds();
    cluster.task(0, "w", "touch mon/cal/c").succeeds();
    assert_eq!(list(&cluster, "mon").succeeds(), "a\nb\nc\n");
}

#[test]
fn a_name_that_matching_leaves_out_does_not_fire_a_directory() {
    let cluster = Cluster::start(WEIR, COUNTED);
    for (night, name) in [("mon", "b.tmp"), ("tue", "bXk3f"), ("wed", "$(mktemp b.XXXXXXXX)")] {
        let write = format!("t={name}; echo > a; echo > $t; $WEIR wait a $t");
        let line = format!("mkdir -p {night}/cal; cd {night}/cal; {write}; {PAUSE}; mv $t b");
        let writer = paused(cluster.task(0, "w", &line));
        let reader = list(&cluster, night);
        resumed(writer).succeeds();
        assert_eq!(reader.succeeds(), "a\nb\n");
    }
}

#[test]
fn a_count_of_files_that_commit_at_their_close_needs_matching() {
    let cluster = Cluster::start(WEIR, "");
    std::fs::write(cluster.root().join("p.toml"), COUNTED.replace(", matching = \"?\"", ""))
        .unwrap();
    for command in ["check", "apply"] {
        cluster.spawn_weir(&[command, "p.toml"]).fails_with("add matching = ");
    }
    apply(&cluster, &COUNTED.replace('?', "*"));
    let line = format!("mkdir -p mon/cal; touch mon/cal/{{a,b.tmp}}; {PAUSE}");
    let _writer = paused(cluster.task(0, "w", &line));
    assert_eq!(list(&cluster, "mon").succeeds(), "a\nb.tmp\n");
}

/// As in the tutorial: a temporary name has no rule.
const UNMATCHED: &str = r#"
files = [{ path = "*/cal/*.vis", writer = "w" }, { path = "stage/*", commit = "close" }]
directories = [{ path = "*/cal", writer = "w", readers = ["r"], commit = { files = 2, matching = "*" } }]"#;

#[test]
fn a_temporary_name_that_another_task_asks_for_does_not_fire_a_directory() {
    let cluster = Cluster::start(WEIR, UNMATCHED);
    cluster.task(0, "w", "mkdir -p mon/cal; echo > mon/cal/a.vis").succeeds();
    let line = format!("cd mon/cal; echo > bXk3f; {PAUSE}; mv bXk3f b.vis");
    let writer = paused(cluster.task(0, "w", &line));
    let mut curious = cluster.task(2, "monitor", "cat mon/cal/bXk3f");
    curious.assert_blocked();
    let reader = list(&cluster, "mon");
    resumed(writer).succeeds();
    assert_eq!(reader.succeeds(), "a.vis\nb.vis\n");
}

#[test]
fn a_temporary_name_that_arrives_with_its_folder_does_not_fire_it() {
    let cluster = Cluster::start(WEIR, &UNMATCHED.replace("*/cal/*.vis", "other"));
    let stage = "mkdir stage mon; touch stage/{a,b.tmp}; $WEIR wait stage/{a,b.tmp}";
    let line = format!("{stage}; mv stage mon/cal; {PAUSE}; mv mon/cal/b.tmp mon/cal/b");
    let writer = paused(cluster.task(0, "w", &line));
    let mut reader = list(&cluster, "mon");
    reader.assert_blocked();
    resumed(writer).succeeds();
    assert_eq!(reader.succeeds(), "a\nb\n");
}

#[test]
fn a_task_from_before_a_reset_cannot_fail_the_next_night() {
    let cluster = Cluster::start(WEIR, NIGHTS);
    let straggler = paused(named(&cluster, 0, "w", "old", &format!("{PAUSE}; exit 1")));
    cluster.weir(&["reset"]).succeeds();
    resumed(straggler).fails();
    named(&cluster, 0, "w", "a", "true").succeeds();
    assert_eq!((step(&cluster, "w"), awaited(&cluster)), (("open".into(), 1), 0));
}

#[test]
fn folders_and_hidden_files_that_are_made_ahead_belong_to_no_night() {
    let cluster = Cluster::start(WEIR, NIGHTS);
    cluster.shell(0, "mkdir -p mon/cal tue/cal/a wed/cal; touch wed/cal/.keep").succeeds();
    let task = format!("$WEIR run --step w --node {} -- echo", cluster.name(0));
    cluster.shell(0, &format!("mkdir mon/cal/a; {task} > mon/cal/a/table")).succeeds();
    cluster.weir(&["finish", "w"]).succeeds();
    assert_eq!(list(&cluster, "mon").succeeds(), "a\n");
    for night in ["tue", "wed"] {
        list(&cluster, night).fails_with(EIO);
    }
    cluster.weir(&["reset"]).succeeds();
    for scan in ["a", "b"] {
        named(&cluster, 0, "w", scan, &format!("echo | tee {{tue,wed}}/cal/{scan}.vis")).succeeds();
    }
    assert_eq!(list(&cluster, "tue").succeeds(), "a\na.vis\nb.vis\n");
}

#[test]
fn a_folder_that_is_renamed_into_a_rule_fires_for_the_night_that_works_in_it() {
    let cluster = Cluster::start(WEIR, NIGHTS);
    cluster.shell(0, "mkdir -p one old/two/cal tue; touch one/x old/two/cal/x").succeeds();
    cluster.weir(&["finish", "w"]).succeeds();
    cluster.weir(&["reset"]).succeeds();
    cluster.shell(0, "mv one tue/cal; mv old/two wed").succeeds();
    let mut readers = ["tue", "wed"].map(|night| list(&cluster, night));
    readers.iter_mut().for_each(Running::assert_blocked);
    named(&cluster, 0, "w", "a", "echo > tue/cal/a").succeeds();
    named(&cluster, 0, "w", "b", "mkdir -p own thu; touch own/y; mv own thu/cal").succeeds();
    let [worked_in, only_filled] = readers;
    assert_eq!(worked_in.succeeds(), "a\nx\n");
    assert_eq!(list(&cluster, "thu").succeeds(), "y\n");
    only_filled.fails_with(EIO);
    cluster.weir(&["expect", "wed/cal", "--files", "1"]).succeeds();
    assert_eq!(list(&cluster, "wed").succeeds(), "x\n");
}

#[test]
fn last_nights_success_does_not_fire_a_directory_that_tonights_task_clears() {
    let cluster = Cluster::start(WEIR, NIGHTS);
    named(&cluster, 0, "w", "a", "mkdir -p mon/cal; echo > mon/cal/a; exit 1").fails();
    cluster.weir(&["finish", "w"]).succeeds();
    cluster.weir(&["reset"]).succeeds();
    let again = format!("rm mon/cal/a; {PAUSE}; echo > mon/cal/a");
    let again = paused(named(&cluster, 0, "w", "again", &again));
    let mut reader = list(&cluster, "mon");
    reader.assert_blocked();
    resumed(again).succeeds();
    named(&cluster, 0, "w", "b", "echo > mon/cal/b").succeeds();
    assert_eq!(reader.succeeds(), "a\nb\n");
}

#[test]
fn a_member_that_went_before_the_firing_cannot_come_back() {
    let cluster = Cluster::start(WEIR, COUNTED);
    cluster.task(0, "w", "mkdir -p mon/cal; cd mon/cal; touch c; rm c; touch a b").succeeds();
    assert_eq!(list(&cluster, "mon").succeeds(), "a\nb\n");
    cluster.task(0, "w", "touch mon/cal/c").fails_with("not permitted");
}

#[test]
fn a_file_that_is_added_ahead_does_not_fire_a_later_nights_directory() {
    let cluster = Cluster::start(WEIR, NIGHTS);
    cluster.shell(0, "mkdir -p mon/cal tue/cal; echo > tue/cal/README").succeeds();
    for scan in ["a", "b"] {
        named(&cluster, 0, "w", scan, &format!("echo > mon/cal/{scan}")).succeeds();
    }
    assert_eq!(list(&cluster, "mon").succeeds(), "a\nb\n");
    list(&cluster, "tue").fails_with(EIO);
    cluster.weir(&["reset"]).succeeds();
    for scan in ["a", "b"] {
        named(&cluster, 0, "w", scan, &format!("echo > tue/cal/{scan}")).succeeds();
    }
    assert_eq!(cluster.task(1, "r", "LC_ALL=C ls tue/cal").succeeds(), "README\na\nb\n");
}

#[test]
fn a_redirected_output_makes_its_directory_the_steps_own() {
    let cluster = Cluster::start(WEIR, NIGHTS);
    let task = format!("$WEIR run --step w --node {} --task", cluster.name(0));
    let line = format!(
        "mkdir -p {{empty,third}}/cal; {task} a -- true > empty/cal/a; \
         {task} b -- sh -c 'echo >&3' 3> third/cal/b"
    );
    cluster.shell(0, &line).succeeds();
    assert_eq!(["empty", "third"].map(|it| list(&cluster, it).succeeds()), ["a\n", "b\n"]);
}

#[test]
fn a_directory_fires_for_a_writer_that_only_removes_files() {
    let rules = r#"steps.w.tasks = 1
        directories = [
            { path = "good", writer = "w", readers = ["r"], commit = "exit" },
            { path = "*/good", writer = "w", readers = ["r"], commit = "exit" },
        ]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "stage", "mkdir -p good mon/good; touch {.,mon}/good/{a,b}").succeeds();
    cluster.weir(&["reset"]).succeeds();
    cluster.task(0, "w", "rm good/a mon/good/a").succeeds();
    assert_eq!(cluster.task(1, "r", "ls good").succeeds(), "b\n");
    assert_eq!(cluster.task(1, "r", "ls mon/good").succeeds(), "b\n");
}

#[test]
fn clearing_up_after_an_unfinished_night_does_not_fire_its_directory() {
    let cluster = Cluster::start(WEIR, NIGHTS);
    cluster.shell(0, "mkdir -p {mon,tue}/cal").succeeds();
    named(&cluster, 0, "w", "a", "touch mon/cal/{a,scratch}").succeeds();
    cluster.weir(&["reset"]).succeeds();
    for scan in ["a", "b"] {
        named(&cluster, 0, "w", scan, &format!("rm -f mon/cal/scratch; touch tue/cal/{scan}"))
            .succeeds();
    }
    assert_eq!(list(&cluster, "tue").succeeds(), "a\nb\n");
    list(&cluster, "mon").fails_with(EIO);
}

#[test]
fn a_rule_that_is_applied_tonight_fires_each_directory_for_its_own_night() {
    let cluster = Cluster::start(WEIR, &NIGHTS.replace("*/cal", "other"));
    cluster.shell(0, "mkdir -p {mon,tue,wed}/cal; echo > wed/cal/README").succeeds();
    for scan in ["a", "b"] {
        named(&cluster, 0, "w", scan, &format!("echo > mon/cal/{scan}")).succeeds();
    }
    cluster.weir(&["reset"]).succeeds();
    named(&cluster, 0, "w", "a", "echo > tue/cal/a").succeeds();
    apply(&cluster, NIGHTS);
    assert_eq!(list(&cluster, "mon").succeeds(), "a\nb\n");
    let mut reader = list(&cluster, "tue");
    reader.assert_blocked();
    named(&cluster, 0, "w", "b", "echo > tue/cal/b").succeeds();
    assert_eq!(reader.succeeds(), "a\nb\n");
    list(&cluster, "wed").fails_with(EIO);
}

#[test]
fn a_fired_folder_that_is_renamed_has_not_fired_under_its_new_rule() {
    let rules = r#"directories = [
        { path = "stage/*", commit = { files = 1, matching = "*" } },
        { path = "cal/*", writer = "w", commit = { files = 2, matching = "*" } },
        { path = "img/*", commit = { after = ["cal/{1}"] } },
    ]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir -p cal {stage,img}/{0..3}; touch stage/{0..3}/a").succeeds();
    let wait = |path: String| cluster.spawn_weir(&["wait", &path]);
    let paths = (0..4).flat_map(|scan| [format!("cal/{scan}"), format!("img/{scan}")]);
    let mut waits = Vec::from_iter(paths.map(wait));
    waits.last_mut().unwrap().assert_blocked();
    cluster.task(1, "w", "mv stage/* cal").succeeds();
    waits.iter_mut().for_each(Running::assert_blocked);
    cluster.task(1, "w", "touch cal/{0..3}/b").succeeds();
    waits.into_iter().for_each(|wait| drop(wait.succeeds()));
}

#[test]
fn a_directory_fires_after_a_link_or_a_folder_with_no_rule() {
    let rules = r#"files = [{ path = "*/done", writer = "flagger" }]
        directories = [
        { path = "*/cal", writer = "w", readers = ["r"], commit = { after = ["{1}/done"] } }]"#;
    let cluster = Cluster::start(WEIR, rules);
    for (night, done) in [
        ("link", "echo > real; ln -s real done"),
        ("whole", "echo > real; ln -s $PWD/real done"),
        ("folder", "mkdir done; echo > done/a"),
    ] {
        cluster.task(0, "w", &format!("mkdir -p {night}/cal; echo > {night}/cal/a")).succeeds();
        let marker = paused(cluster.task(2, "m", &format!("cd {night}; {done}; {PAUSE}")));
        let mut reader = list(&cluster, night);
        std::thread::sleep(std::time::Duration::from_secs(1));
        reader.assert_blocked();
        cluster.task(0, "w", &format!("echo > {night}/cal/b")).succeeds();
        resumed(marker).succeeds();
        assert_eq!(reader.succeeds(), "a\nb\n");
    }
}
