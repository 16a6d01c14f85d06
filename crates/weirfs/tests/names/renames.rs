//! A rename or a removal is of what the log finds under the name, and the new name's rule applies.

use crate::*;

const PIPELINE: &str = r#"
files = [
    { path = "tmp/**", commit = "close" },
    { path = "out/**", writer = "w", readers = ["r"], commit = "exit", separate = true },
]
"#;

#[test]
fn a_file_that_moves_with_its_folder_must_meet_its_new_rule() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.shell(0, "mkdir tmp out").succeeds();
    for (name, status) in [("bad", 1), ("good", 0)] {
        let line = format!(
            "mkdir -p tmp/d/e; echo a > tmp/d/e/a; chmod 600 tmp/d/e/a; touch -d @5 tmp/d/e/a
            $WEIR wait tmp/d/e/a; echo b > tmp/d/b; mv tmp/d out/{name}; exit {status}"
        );
        assert_eq!(cluster.task(0, "w", &line).wait().status.code(), Some(status));
    }
    cluster.task(1, "r", "cat out/bad/e/a").fails_with(EIO);
    cluster.task(1, "r", "cat out/bad/b").fails_with(EIO);
    let line = "cd out/good; cat e/a b; stat -c '%a %Y' e/a";
    assert_eq!(cluster.task(1, "r", line).succeeds(), "a\nb\n600 5\n");
}

/// Another task appends to `tmp/d/f` once the rename in `line` has begun to copy it.
fn append_outlives_a_copy(line: &str) {
    let cluster = Cluster::builder(WEIR, PIPELINE).memory("512MiB").start();
    // The copy takes longest on the node that does not hold the file.
    for node in 0..3 {
        let write = "rm -rf tmp out; mkdir -p tmp/d out; head -c 100M /dev/zero > tmp/d/f";
        cluster.task(0, "w", write).succeeds();
        let code = r#"file = os.open("tmp/d/f", os.O_WRONLY | os.O_APPEND); print()
while "committed" in os.popen("$WEIR ls tmp/d/f 2>&1").read(): pass
os.write(file, b"more"); os.fsync(file)"#;
        let appender = started(&cluster, node, "w", &python(code));
        cluster.task(node, "w", line).succeeds();
        appender.succeeds();
        let look = "stat -c %s out/d/f; tail -c 4 out/d/f";
        assert_eq!(cluster.task(1, "r", look).succeeds(), "104857604\nmore");
    }
}

#[test]
fn an_append_outlives_the_copy_that_a_folders_rename_makes() {
    append_outlives_a_copy("mv tmp/d out");
}

#[test]
fn an_append_outlives_the_copy_that_a_files_rename_makes() {
    append_outlives_a_copy("mkdir out/d; mv tmp/d/f out/d");
}

#[test]
fn a_size_does_not_shrink_while_an_append_copies_its_file() {
    let cluster = Cluster::builder(WEIR, "").memory("512MiB").start();
    cluster.task(0, "w", "head -c 100M /dev/zero > f").succeeds();
    let code = r#"print(); least = size = 100 << 20
while size <= 100 << 20: size = os.stat("f").st_size; least = min(least, size)
print(least >> 20)"#;
    let look = python(code);
    let mut lookers = Vec::from_iter((0..3).map(|node| cluster.shell(node, &look)));
    lookers.extend((0..3).map(|node| cluster.task(node, "w", &look)));
    lookers.iter_mut().for_each(|looker| drop(looker.wait_for_output("\n")));
    cluster.task(0, "w", "echo more >> f").succeeds();
    lookers.into_iter().for_each(|looker| assert_eq!(looker.succeeds().trim(), "100"));
}

#[test]
fn nor_does_it_for_a_step_that_polls_an_unstreamed_file() {
    let rules = "files = [{ path = 'f', writer = 'w', readers = ['r'], poll = true }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "printf 123456 > f").succeeds();
    let writer = started(&cluster, 0, "w", "printf 7 >> f; echo; read -r");
    for node in 0..3 {
        cluster.wait_state(node, "f", "growing");
        assert_eq!(cluster.task(node, "r", "stat -c %s f").succeeds(), "6\n");
    }
    let readers = Vec::from_iter((0..3).map(|node| cluster.task(node, "r", "cat f")));
    finish(writer);
    readers.into_iter().for_each(|reader| assert_eq!(reader.succeeds(), "1234567"));
}

#[test]
fn a_copy_that_is_cut_is_not_shown_with_its_old_size() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "w", "printf 123456 > f").succeeds();
    let line = "exec 3>> f; printf 7 >&3; truncate -s 2 f; stat -c %s f; read -r";
    let mut writer = cluster.task(0, "w", line);
    writer.wait_for_output("2\n");
    for node in 0..3 {
        let size = || cluster.shell(node, "stat -c %s f").succeeds();
        weir_testkit::wait_until("the new size", || size() == "2\n");
    }
    finish(writer);
}

#[test]
fn a_growing_file_that_moves_with_its_folder_must_have_its_declared_size() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'raw/*/*', commit = { bytes = 4 } }]");
    let rename = |name| python(&format!(r#"os.rename("{name}", "raw/{name}")"#));
    let line = format!("mkdir raw whole; printf 1234 > whole/a; {}", rename("whole"));
    cluster.task(0, "w", &line).succeeds();
    cluster.task(0, "w", "mkdir short; printf 12 > short/a; mv short raw").fails();
    assert_eq!(cluster.task(1, "r", "cat raw/whole/a").succeeds(), "1234");
    cluster.task(1, "r", "cat raw/short/a").fails_with(EIO);
}

#[test]
fn an_open_file_that_moves_with_its_folder_may_go_on_to_its_declared_size() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'raw/*/*', commit = { bytes = 4 } }]");
    let write = |name, rest| {
        let line = format!("mkdir -p raw {name}; exec 3> {name}/a; printf 12 >&3; mv {name} raw");
        cluster.task(0, "w", &format!("{line}; printf '{rest}' >&3"))
    };
    write("whole", "34").succeeds();
    assert_eq!(cluster.task(1, "r", "cat raw/whole/a").succeeds(), "1234");
    for (name, rest) in [("short", "3"), ("long", "345")] {
        write(name, rest).fails();
        cluster.task(1, "r", &format!("cat raw/{name}/a")).fails_with(EIO);
    }
}

#[test]
fn a_folders_rename_leaves_alone_the_files_of_one_that_had_its_path() {
    let rules = "files = [{ path = 'work/**' }, { path = 'pub/**', commit = 'close' }]";
    let cluster = Cluster::start(WEIR, rules);
    let line = "mkdir -p work/tmp; echo half > work/tmp/part; echo; read; false";
    let mut writer = started(&cluster, 0, "w", line);
    cluster.task(1, "tidy", "mv work/tmp work/old").succeeds();
    let line = "mkdir work/tmp; echo a > work/tmp/a; mv work/tmp pub; $WEIR wait pub/a";
    cluster.task(0, "w", line).succeeds();
    writer.send_line("");
    writer.fails();
    cluster.task(2, "r", "cat work/old/part").fails_with(EIO);
}

#[test]
fn a_folders_rename_that_is_refused_leaves_its_files_committed() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "w", "mkdir -p stage out/d; echo a > stage/a; echo b > out/d/b").succeeds();
    cluster.task(1, "w", "mv -T stage out/d").fails_with("Directory not empty");
    assert_eq!(cluster.task(2, "r", "cat stage/a").succeeds(), "a\n");
}

#[test]
fn so_does_one_that_only_the_log_can_refuse() {
    let fired = "directories = [{ path = 'out', writer = 'w', commit = 'exit' }]";
    let cluster = Cluster::start(WEIR, &format!("{PIPELINE}{fired}"));
    let line = "mkdir -p stage/d out; echo a | tee stage/{a,d/b} out/c; touch -d @5 stage/a";
    cluster.task(0, "w", line).succeeds();
    cluster.weir(&["finish", "w"]).succeeds();
    cluster.weir(&["wait", "out"]).succeeds();
    cluster.task(1, "w", "mv stage out").fails_with("Operation not permitted");
    let line = "cd stage; cat a d/b; stat -c %Y a";
    assert_eq!(cluster.task(2, "check", line).succeeds(), "a\na\n5\n");
}

#[test]
fn a_file_that_moves_with_its_folder_stays_cut_short() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "w", "mkdir stage out; echo half > stage/a; false").fails();
    cluster.weir(&["accept", "stage/a"]).succeeds();
    cluster.task(1, "w", "mv stage out").succeeds();
    assert!(cluster.weir(&["why", "out/stage/a"]).succeeds().contains("cut short"));
}

#[test]
fn a_node_that_dies_in_a_rename_leaves_its_empty_target_or_replaces_it() {
    let cluster = Cluster::builder(WEIR, PIPELINE).arg("--timeout=3s").start();
    let code = r#"os.mkdir(sys.argv[1]); os.chdir(sys.argv[1])
for n in range(10**6):
    os.mkdir("b"); os.mkdir("a"); os.rename("a", "b"); os.rmdir("b")
    if n == 2: print("going")"#;
    let mover = |nth| started(&cluster, 0, "w", &format!("{} d{nth}", python(code)));
    let _movers = Vec::from_iter((0..12).map(mover));
    cluster.kill(0);
    cluster.restart();
    let look = "for d in d*; do [ ! -d $d/a ] || mkdir $d/b/in 2> /dev/null || echo $d; done";
    assert_eq!(cluster.task(1, "check", look).succeeds(), "");
}

#[test]
fn a_folder_that_is_being_replaced_is_never_missing() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.shell(0, "mkdir b").succeeds();
    let code = r#"print()
while not os.path.exists("done"):
    try: os.listdir("b")
    except FileNotFoundError: pass
    os.stat("b")"#;
    let lookers = [1, 2].map(|node| started(&cluster, node, "check", &python(code)));
    let code = r#"for n in range(150): os.mkdir("a"); os.rename("a", "b")
os.mkdir("done")"#;
    cluster.task(0, "w", &python(code)).succeeds();
    drop(lookers.map(Running::succeeds));
}

#[test]
fn a_folders_rename_does_not_sleep() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    // Load only ever adds time, so the quickest shows what a rename must cost.
    let code = r#"import time
os.mkdir("0"); quickest = 1
for n in range(500):
    began = time.monotonic(); os.rename(str(n), str(n + 1))
    quickest = min(quickest, time.monotonic() - began)
    if quickest < 0.03: break
assert quickest < 0.03, quickest"#;
    cluster.task(0, "w", &python(code)).succeeds();
}

#[test]
fn a_truncation_that_loses_to_a_removal_does_not_fail_its_task() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "w", "for n in {0..99}; do echo old > $n; done").succeeds();
    // Both go through the names by one clock, the first later by up to 2 ms.
    let racer = |node, lag: &str, call: &str| {
        let code = format!(
            r#"import time; print(); start = float(input())
for n in range(100):
    time.sleep(max(0, start + n * 0.03 + n % 20 * {lag} - time.time()))
    try: {call}
    except FileNotFoundError: pass"#
        );
        started(&cluster, node, "w", &python(&code))
    };
    let mut racers =
        [racer(0, "1e-4", "os.truncate(str(n), 0)"), racer(1, "0", "os.unlink(str(n))")];
    let start = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64() + 0.1;
    racers.iter_mut().for_each(|racer| racer.send_line(&start.to_string()));
    drop(racers.map(Running::succeeds));
}

mod as_root {
    use super::*;

    /// Node 0 makes the call `late` while it is cut off, so that node 1 runs `first` before it reaches a log.
    /// It must get `ENOENT`. Gives what is left of two empty folders and a file.
    fn lose_a_race(first: &str, late: &str) -> String {
        let builder = Cluster::builder(WEIR, PIPELINE).arg("--timeout=120s");
        let cluster = builder.separate_networks().start();
        cluster.task(0, "w", "mkdir -p tmp/{a,b}; echo old > tmp/f").succeeds();
        let line = format!(
            r#"os.chdir("tmp"); [os.listdir(it) for it in ".ab"]; os.stat("f"); print(); input()
try: {late}
except FileNotFoundError: print("lost")"#
        );
        let mut loser = started(&cluster, 0, "w", &python(&line));
        cluster.network().partition(&[0], &[1, 2]);
        cluster.task(1, "w", &format!("cd tmp; {first}")).succeeds();
        loser.send_line("");
        loser.assert_blocked();
        cluster.network().heal();
        assert_eq!(loser.succeeds().trim(), "lost");
        cluster
            .task(2, "check", "cd tmp; for d in */; do echo > ${d}in; done; echo * */*")
            .succeeds()
    }

    #[test]
    fn a_folder_is_removed_once_and_not_after_its_rename() {
        assert_eq!(lose_a_race("rmdir a", r#"os.rmdir("a")"#), "b f b/in\n");
        assert_eq!(lose_a_race("mv a c", r#"os.rmdir("a")"#), "b c f b/in c/in\n");
    }

    #[test]
    fn a_rename_whose_source_has_gone_leaves_its_empty_target() {
        assert_eq!(lose_a_race("mv a c", r#"os.rename("a", "b")"#), "b c f b/in c/in\n");
    }

    #[test]
    fn cutting_a_file_to_nothing_does_not_bring_its_name_back() {
        assert_eq!(lose_a_race("rm f", r#"os.truncate("f", 0)"#), "a b a/in b/in\n");
        let open = r#"os.open("f", os.O_WRONLY | os.O_TRUNC)"#;
        assert_eq!(lose_a_race("mv f g", open), "a b g a/in b/in\n");
    }

    #[test]
    fn a_truncation_that_finds_its_name_gone_gets_enoent() {
        assert_eq!(lose_a_race("rm f", r#"os.truncate("f", 2)"#), "a b a/in b/in\n");
    }

    #[test]
    fn unless_the_open_may_create_it() {
        let write = r#"open("f", "w").close(); os.stat("other")"#;
        assert_eq!(lose_a_race("mv f g", write), "a b f g a/in b/in\n");
    }

    /// Node 0 is cut off while another node takes `latest` away, so its view still has that file.
    fn append_outlives(removal: &str) {
        let builder = Cluster::builder(WEIR, PIPELINE).arg("--timeout=120s");
        let cluster = builder.separate_networks().start();
        cluster.task(0, "w", "mkdir tmp; echo old > tmp/latest; echo new > tmp/new").succeeds();
        let line = format!(
            r#"held = open("tmp/latest"); os.stat("tmp/new"); print(); input(); {removal}
with open("tmp/taken", "a") as file: file.write("more\n")"#
        );
        let mut publisher = started(&cluster, 0, "w", &python(&line));
        cluster.network().partition(&[0], &[1, 2]);
        cluster.task(1, "w", "mv tmp/latest tmp/taken; echo other > tmp/latest").succeeds();
        publisher.send_line("");
        publisher.assert_blocked();
        cluster.network().heal();
        publisher.succeeds();
        assert_eq!(cluster.task(2, "check", "cat tmp/taken").succeeds(), "old\nmore\n");
    }

    #[test]
    fn a_file_that_was_moved_away_before_a_rename_over_its_name_keeps_its_appends() {
        append_outlives(r#"os.rename("tmp/new", "tmp/latest")"#);
    }

    #[test]
    fn a_file_that_was_moved_away_before_its_names_removal_keeps_its_appends() {
        append_outlives(r#"os.unlink("tmp/latest")"#);
    }
}

#[test]
fn a_change_from_another_node_during_a_link_changes_both_names_or_fails() {
    let cluster = Cluster::builder(WEIR, "").memory("512MiB").start();
    for flag in ["O_APPEND", "O_TRUNC"] {
        cluster.task(0, "w", "rm -f f g; head -c 60M /dev/zero > f").succeeds();
        let code = format!(
            r#"print()
while True:
    try: os.getxattr("g", "user.weir.state"); break
    except OSError: pass
os.write(os.open("f", os.O_WRONLY | os.{flag}), b"more")"#
        );
        let changer = started(&cluster, 1, "w", &python(&code));
        match [cluster.task(0, "w", "ln f g"), changer].map(|it| it.wait().status.success()) {
            [true, _] => drop(cluster.task(2, "r", "cmp f g").succeeds()),
            [false, is_changed] => {
                assert!(is_changed);
                assert_eq!(cluster.task(2, "r", "ls; tail -c 4 f").succeeds(), "f\nmore");
            }
        }
    }
}

#[test]
fn an_incremental_tar_has_a_file_that_was_renamed_into_place() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "w", "mkdir d; echo old > d/a; echo new > next; sleep 0.1").succeeds();
    let tar = "tar -cg $SCRATCH/snapshot d | tar -xO; sleep 0.1";
    assert_eq!(cluster.task(0, "r", tar).succeeds(), "old\n");
    cluster.task(0, "w", "mv next d/a").succeeds();
    assert_eq!(cluster.task(0, "r", tar).succeeds(), "new\n");
}

/// As jobs that share a cache of compiled functions do.
#[test]
fn tasks_on_three_nodes_rename_their_own_files_to_the_same_names_at_once() {
    let cluster = Cluster::start(WEIR, "steps.job.handles_errors = true");
    let code = r#"import os, sys, time
sync, own = os.environ["SCRATCH"], sys.argv[1]
for name in range(10):
    open(f"{name}.{own}", "w").write(own)
    open(f"{sync}/{name}.{own}", "w").close()
    while not all(os.path.exists(f"{sync}/{name}.{n}") or os.path.exists(f"{sync}/{n}") for n in "012"):
        time.sleep(0.0005)
    while os.path.exists(f"{name}.{own}"):
        began = time.monotonic()
        try: os.replace(f"{name}.{own}", str(name))
        except OSError: assert time.monotonic() - began >= 2, "it was refused without a wait""#;
    let line = |node| format!("trap 'touch $SCRATCH/{node}' EXIT; python3 -c '{code}' {node}");
    let tasks = [0, 1, 2].map(|node| cluster.task(node, "job", &line(node)));
    tasks.into_iter().for_each(|task| drop(task.succeeds()));
    let names = cluster.task(0, "check", "cat {0..9} | tr 12 00; ls | wc -l").succeeds();
    assert_eq!(names, "000000000010\n");
}
