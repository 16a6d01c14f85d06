//! An input is freed only for what has been made from it, or has read it.

use crate::*;

#[test]
fn an_earlier_output_does_not_free_a_new_input() {
    let cluster =
        Cluster::start(WEIR, r#"files = [{ path = "raw/*", keep = { until = "cal/{1}" } }]"#);
    cluster.shell(0, "mkdir new cal; touch cal/{a,b,c}; echo 1 > new/a; mv new raw").succeeds();
    cluster.task(0, "w", "echo 2 > b; mv b raw/b; echo 3 > raw/c; echo > raw/d").succeeds();
    cluster.task(1, "r", "cp raw/d cal/d").succeeds();
    wait_until("a later file to be freed", || is_freed(&cluster, "raw/d"));
    cluster.task(1, "r", "cp raw/{a,b,c} cal").succeeds();
    assert_eq!(cluster.task(2, "r", "cat cal/{a,b,c}").succeeds(), "1\n2\n3\n");
    wait_until("all to be freed", || cluster.status().files.more["freed"] == 4);
}

/// Whether a task frees a file of `bytes` by running `look` on it, which is open as `f`.
fn frees(cluster: &Cluster, name: &str, bytes: u32, look: &str) -> bool {
    cluster.task(0, "w", &format!("head -c {bytes} /dev/urandom > {name}")).succeeds();
    let open = format!("import mmap; f = open('{name}', 'rb')");
    let look = look.replace("MAP", "mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)");
    cluster.task(1, "r", &format!("/usr/bin/python3 -c \"{open}; {look}\"")).succeeds();
    is_freed(cluster, name)
}

const UNTIL_READ: &str = r#"files = [{ path = "*", readers = ["r"], keep = "until-read" }]"#;

#[test]
fn read_ahead_does_not_count_as_reading() {
    let cluster = Cluster::start(WEIR, UNTIL_READ);
    assert!(!frees(&cluster, "header", 100_000, "MAP[:80]"));
    assert!(!frees(&cluster, "strided", 1 << 20, "m = MAP; m[::8192], m[-1]"));
    assert!(!frees(&cluster, "small", 5760, "MAP[:80]"));
    assert!(!frees(&cluster, "cut", 1 << 20, "MAP[:-4096]"));
    assert!(frees(&cluster, "whole", 1_000_000, "MAP[:]"));
    assert!(frees(&cluster, "padded", 1_000_000, "MAP[:-2000]"));
}

#[test]
fn a_buffered_look_at_a_header_frees_nothing() {
    let cluster = Cluster::start(WEIR, UNTIL_READ);
    let buffered =
        "import os; open(f.fileno(), 'rb', os.fstat(f.fileno()).st_blksize, closefd=False)";
    assert!(!frees(&cluster, "header", 43_200, &format!("{buffered}.read(80)")));
    assert!(frees(&cluster, "whole", 43_200, "f.read()"));
}

#[test]
fn what_is_being_made_from_an_input_does_not_free_its_successor() {
    let cluster =
        Cluster::start(WEIR, r#"files = [{ path = "raw/*", keep = { until = "cal/{1}" } }]"#);
    cluster.task(0, "w", "mkdir raw cal; echo old > raw/a").succeeds();
    let slow = paused(cluster.task(1, "r", &format!("cp raw/a cal/a; {PAUSE}")));
    cluster.task(0, "w", "echo new > raw/a; echo > raw/b").succeeds();
    resumed(slow).succeeds();
    cluster.task(1, "r", "cp raw/b cal/b").succeeds();
    wait_until("a later file to be freed", || is_freed(&cluster, "raw/b"));
    assert_eq!(cluster.task(2, "r", "tee cal/a < raw/a").succeeds(), "new\n");
    wait_until("it to be freed", || is_freed(&cluster, "raw/a"));
}

/// Whether a new `raw/a` outlives a task that does `before` and `after` it takes the place of the old.
fn survives(cluster: &Cluster, before: &str, removal: &str, after: &str) -> bool {
    cluster.task(0, "w", "rm -rf raw cal old; mkdir raw cal; echo old > raw/a").succeeds();
    let slow = paused(cluster.task(1, "r", &format!("{before}; {PAUSE}; {after}")));
    cluster.task(0, "w", &format!("{removal}; echo new > raw/a; echo > raw/b")).succeeds();
    resumed(slow).succeeds();
    cluster.task(1, "r", "cp raw/b cal/b").succeeds();
    wait_until("a later file to be freed", || is_freed(cluster, "raw/b"));
    !is_freed(cluster, "raw/a")
}

const UNTIL_CAL: &str = r#"files = [{ path = "raw/*", keep = { until = "cal/{1}" } }]"#;

#[test]
fn what_is_being_made_from_a_removed_input_does_not_free_its_successor() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    let by_command = ["$WEIR rm raw/a", "$WEIR rm -r raw; mkdir raw"];
    let removals = ["rm raw/a", "mv raw/a old", "rm -r raw; mkdir raw", "mv raw old; mkdir raw"];
    for removal in removals.into_iter().chain(by_command) {
        // The output's own task opens no input, so only the removal can tell.
        assert!(survives(&cluster, "echo old > cal/a", removal, "true"), "{removal}");
        assert_eq!(cluster.task(2, "r", "tee cal/a < raw/a").succeeds(), "new\n");
        wait_until("it to be freed", || is_freed(&cluster, "raw/a"));
    }
}

#[test]
fn an_output_that_has_lost_one_input_frees_its_others() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "raw/*", keep = { until = "sum" } }]"#);
    let sum = paused(cluster.task(1, "r", &format!("echo > sum; {PAUSE}")));
    cluster.task(0, "w", "mkdir raw; echo > raw/bad; echo > raw/next").succeeds();
    cluster.task(0, "w", "rm raw/bad; mv raw/next raw/a; echo > raw/next").succeeds();
    resumed(sum).succeeds();
    wait_until("both to be freed", || {
        is_freed(&cluster, "raw/a") && is_freed(&cluster, "raw/next")
    });
}

#[test]
fn an_output_that_is_begun_late_from_an_old_input_does_not_free_its_successor() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    for removal in ["true", "rm raw/a", "$WEIR rm -r raw; mkdir raw"] {
        for output in ["echo $old > cal/a", "echo $old > cal/new; mv cal/new cal/a"] {
            assert!(survives(&cluster, "old=$(cat raw/a)", removal, output), "{removal}; {output}");
        }
    }
}

#[test]
fn a_committed_output_that_is_renamed_late_does_not_free_its_inputs_successor() {
    let rules = UNTIL_CAL.replace(']', r#", { path = "cal/*", commit = "close" }]"#);
    let cluster = Cluster::start(WEIR, &rules);
    let before = "cp raw/a cal/new; $WEIR wait cal/new";
    assert!(survives(&cluster, before, "true", "mv cal/new cal/a"));
}

#[test]
fn an_output_that_another_task_makes_late_from_an_old_input_does_not_free_its_successor() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    let stage = |line: &str| format!("$WEIR run --step first -- {line}");
    let stages = [stage("cp raw/a cal/half"), stage("cp cal/half cal/most")].join("; ");
    for removal in ["true", "rm raw/a"] {
        assert!(survives(&cluster, &stages, removal, "cp cal/most cal/a"), "{removal}");
        cluster.task(1, "r", &format!("{stages}; cp cal/most cal/a")).succeeds();
        wait_until("it to be freed", || is_freed(&cluster, "raw/a"));
    }
}

/// Which of 40 inputs are left once `first` and then `last` have worked on them, if `raw/3` and `raw/40`
/// are written again in between.
fn left_of_many(cluster: &Cluster, first: &[&str], last: &str) -> String {
    let fill = "rm -rf raw cal half most sum; mkdir raw cal half most; echo old | tee raw/{1..40}";
    cluster.task(0, "w", fill).succeeds();
    first.iter().for_each(|line| drop(cluster.task(1, "first", line).succeeds()));
    cluster.task(0, "w", "echo new | tee raw/{3,40}; echo > raw/later").succeeds();
    cluster.task(2, "r", last).succeeds();
    cluster.task(2, "r", "touch cal/later").succeeds();
    let left =
        || cluster.shell(0, "$WEIR ls raw | grep ^committed | grep -o '[^ /]*$' | xargs || :");
    wait_until("the others to be freed", || {
        left().succeeds().split_whitespace().all(|it| ["3", "40"].contains(&it))
    });
    left().succeeds().trim().into()
}

const EACH_TO_HALF: &str = "for n in {1..40}; do cp raw/$n half/$n; done";

#[test]
fn what_came_through_tasks_with_many_inputs_frees_those_and_not_their_successors() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    assert_eq!(left_of_many(&cluster, &[EACH_TO_HALF], "cp half/* cal"), "3 40");
    let next = "for n in {40..1}; do cat half/$n half/20 > most/$n; done";
    assert_eq!(left_of_many(&cluster, &[EACH_TO_HALF, next], "cp most/* cal"), "3 40");
    // Nor does what it reads of the old ones keep the new.
    let again = "for n in 3 40; do cat raw/$n half/* > most/$n; done";
    cluster.task(1, "first", again).succeeds();
    cluster.task(2, "r", "cp most/* cal").succeeds();
    wait_until("both to be freed", || is_freed(&cluster, "raw/3") && is_freed(&cluster, "raw/40"));
}

#[test]
fn a_task_with_many_inputs_frees_those_that_it_edits_on_their_way() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    let edits = "for n in {1..40}; do sed -i s/old/OLD/ raw/$n; echo $n > half/$n; done";
    assert_eq!(left_of_many(&cluster, &[edits], "cp half/* cal"), "3 40");
}

#[test]
fn an_output_of_many_inputs_does_not_free_their_successors() {
    let rules = r#"files = [{ path = "raw/later", keep = { until = "cal/later" } },
        { path = "raw/*", keep = { until = "sum" } }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let each_in_a_task = "for n in {1..40}; do $WEIR run --step one -- cp raw/$n half/$n; done";
    assert_eq!(left_of_many(&cluster, &[each_in_a_task], "cat half/* > sum"), "3 40");
}

#[test]
fn what_came_of_a_whole_batch_of_inputs_does_not_free_their_successors() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    let batch = "cat raw/{1..40} > half/all";
    let left = left_of_many(&cluster, &[batch], "tee cal/{1..40} < half/all");
    assert!(left.ends_with("40"));
    weir_testkit::racing_bug("until-frees-for-last-nights-output", || assert_eq!(left, "3 40"));
}

#[test]
fn an_output_of_many_inputs_does_not_free_those_whose_rename_it_has_overtaken() {
    let rules = r#"files = [{ path = "raw/a*", keep = { until = "sum" } },
        { path = "raw/*", keep = { until = "cal/{1}" } }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let fill = "mkdir raw cal new; echo 1 | tee {raw,new}/a{1..20}; touch new/b{1..600} cal/b1";
    cluster.task(0, "w", fill).succeeds();
    let slow = paused(cluster.task(1, "r", &format!("cat raw/*; {PAUSE}; echo old > sum")));
    let line = "rm -r raw; exec /usr/bin/python3 -c 'import os; print(\"paused\", flush=True); os.rename(\"new\", \"raw\")'";
    let rename = paused(cluster.task(0, "w", line));
    resumed(slow).succeeds();
    rename.succeeds();
    cluster.task(1, "r", "cp raw/b2 cal/b2").succeeds();
    wait_until("a later file to be freed", || is_freed(&cluster, "raw/b2"));
    cluster.task(2, "r", "cat raw/a*").succeeds();
}

#[test]
fn a_late_flag_for_an_old_input_does_not_free_its_successor() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    let is_kept = survives(&cluster, "$WEIR run --step first -- cat raw/a", "true", "touch cal/a");
    weir_testkit::racing_bug("until-frees-for-last-nights-output", || assert!(is_kept));
}

#[test]
fn a_flag_frees_an_input_though_its_task_has_read_what_came_of_an_older_one() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    cluster.task(0, "w", "mkdir raw cal; echo monday > raw/a").succeeds();
    cluster.task(1, "first", "cp raw/a monday").succeeds();
    cluster.task(0, "w", "echo tuesday > raw/a; echo > raw/b").succeeds();
    cluster.task(1, "first", "cp raw/a tuesday").succeeds();
    cluster.task(2, "r", "cat monday tuesday; touch cal/{a,b}").succeeds();
    wait_until("both to be freed", || cluster.status().files.more["freed"] == 2);
}

#[test]
fn an_output_does_not_free_an_input_whose_rename_it_has_overtaken() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    // The rename looks at the outputs of its files in turn, and then moves them all.
    let fill = "mkdir raw cal new; echo old > raw/a; echo new > new/a; touch new/b{1..600}";
    cluster.task(0, "w", &format!("{fill} cal/b1")).succeeds();
    let slow = paused(cluster.task(1, "r", &format!("cat raw/a; {PAUSE}; echo old > cal/a")));
    let line = "rm -r raw; exec /usr/bin/python3 -c 'import os; print(\"paused\", flush=True); os.rename(\"new\", \"raw\")'";
    let rename = paused(cluster.task(0, "w", line));
    resumed(slow).succeeds();
    rename.succeeds();
    cluster.task(1, "r", "cp raw/b2 cal/b2").succeeds();
    wait_until("a later file to be freed", || is_freed(&cluster, "raw/b2"));
    assert!(!is_freed(&cluster, "raw/a"));
}

#[test]
fn an_output_of_a_claimed_input_does_not_free_its_successor() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    assert!(survives(&cluster, "mv raw/a old; old=$(cat old)", "true", "echo $old > cal/a"));
}

#[test]
fn an_output_does_not_free_the_next_input_that_its_own_task_has_written() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    cluster.task(0, "w", "mkdir raw cal; echo old | tee raw/{a,b}").succeeds();
    cluster.task(1, "r", "old=$(cat raw/a); echo new > raw/a; echo $old > cal/a").succeeds();
    cluster.task(1, "r", "cp raw/b cal/b").succeeds();
    wait_until("a later file to be freed", || is_freed(&cluster, "raw/b"));
    assert!(!is_freed(&cluster, "raw/a"));
}

#[test]
fn an_input_that_its_own_task_edits_is_freed() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    cluster.task(0, "w", "mkdir raw cal; echo old | tee raw/{a,b}").succeeds();
    let line = "cat raw/a; echo OLD 1<> raw/a; sed -i s/old/OLD/ raw/b; touch cal/{a,b}";
    cluster.task(1, "r", line).succeeds();
    wait_until("both to be freed", || cluster.status().files.more["freed"] == 2);
}

#[test]
fn an_earlier_output_does_not_free_an_input_that_comes_with_its_folder() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    cluster.task(0, "w", "mkdir new cal; echo old > cal/a; echo new | tee new/{a,b}").succeeds();
    cluster.task(0, "w", "mv new raw").succeeds();
    cluster.task(1, "r", "cp raw/b cal/b").succeeds();
    wait_until("the other file to be freed", || is_freed(&cluster, "raw/b"));
    assert_eq!(cluster.task(2, "r", "cat raw/a").succeeds(), "new\n");
}

#[test]
fn a_task_that_reads_the_new_input_too_frees_it() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    survives(&cluster, "old=$(cat raw/a)", "true", "cat raw/a > cal/a");
    wait_until("it to be freed", || is_freed(&cluster, "raw/a"));
}

#[test]
fn a_rule_that_is_applied_late_frees_only_for_later_outputs() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "w", "mkdir raw cal; echo monday > cal/a").succeeds();
    cluster.task(0, "w", "echo tuesday > raw/a; echo > raw/b").succeeds();
    cluster.task(1, "r", "cp raw/b cal/b").succeeds();
    apply(&cluster, UNTIL_CAL);
    wait_until("the other file to be freed", || is_freed(&cluster, "raw/b"));
    assert_eq!(cluster.task(2, "r", "tee cal/a < raw/a").succeeds(), "tuesday\n");
    wait_until("it to be freed", || is_freed(&cluster, "raw/a"));
}

#[test]
fn an_output_does_not_free_the_next_input_that_its_own_task_has_moved_in() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    cluster.task(0, "w", "mkdir raw cal; echo old | tee raw/{a,b,c,d,e}").succeeds();
    let ways = [
        ("a", "rm raw/a; cp next raw/a"),
        ("b", "mv next raw/b"),
        ("d", "t=$(mktemp raw/.XXXXXX); cat next > $t; mv $t raw/d"),
        ("e", "echo flag >> raw/e; cat next > raw/e"),
    ];
    for (name, put) in ways {
        let line = format!("old=$(cat raw/{name}); echo new > next; {put}; echo $old > cal/{name}");
        cluster.task(1, "r", &line).succeeds();
    }
    cluster.task(1, "r", "cp raw/c cal/c").succeeds();
    wait_until("a later file to be freed", || is_freed(&cluster, "raw/c"));
    for name in ["a", "b", "d", "e"] {
        assert!(!is_freed(&cluster, &format!("raw/{name}")), "{name}");
    }
}

#[test]
fn a_loop_of_tasks_keeps_its_inputs_until_their_one_output_commits() {
    let rules = r#"files = [{ path = "raw*", readers = ["r"], keep = "until-read" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "echo 1 | tee raw{1,2}").succeeds();
    let task = format!("$WEIR run --step r --node {} -- cat raw$n", cluster.name(1));
    let line = format!("exec 3> all; for n in 1 2; do {task} >&3; done; {PAUSE}; kill -9 $$");
    resumed(paused(cluster.shell(1, &line))).fails();
    cluster.wait_state(2, "all", "failed");
    assert!(!is_freed(&cluster, "raw1") && !is_freed(&cluster, "raw2"));
    cluster.shell(1, &format!("for n in 1 2; do {task}; done > all")).succeeds();
    wait_until("both to be freed", || cluster.status().files.more["freed"] == 2);
}

#[test]
fn a_loop_frees_what_it_cannot_hold_once_its_output_is_on_two_nodes() {
    let rules = r#"files = [{ path = "raw*", readers = ["r"], keep = "until-read" }]"#;
    let cluster = Cluster::builder(WEIR, rules).memory("32MiB").start();
    cluster.task(0, "w", "head -c 3M /dev/urandom | tee raw{1,2} > raw3").succeeds();
    let task = format!("$WEIR run --step r --node {} -- wc -l raw$n", cluster.name(1));
    let line = format!("exec 3> all; for n in 1 2 3; do {task} >&3; done; {PAUSE}");
    let _job = paused(cluster.shell(1, &line));
    assert_eq!(["raw1", "raw2", "raw3"].map(|it| is_freed(&cluster, it)), [false, false, true]);
    cluster.kill(1);
    cluster.wait_state(2, "all", "failed");
    cluster.weir(&["salvage", "all", "saved"]).succeeds();
    assert!(std::fs::read_to_string(cluster.root().join("saved")).unwrap().ends_with(" raw3\n"));
}

#[test]
fn a_tasks_standard_input_is_freed_if_it_is_read_through() {
    let cluster = Cluster::start(WEIR, UNTIL_READ);
    let task = format!("$WEIR run --step r --node {} --", cluster.name(1));
    for (shell, bytes) in [("bash", 100), ("dash", 100), ("bash", 300_000), ("dash", 300_000)] {
        cluster.task(0, "w", &format!("head -c {bytes} /dev/urandom > raw")).succeeds();
        for (program, frees) in [("true", false), ("tail -c 1", bytes == 100), ("md5sum", true)] {
            if !is_freed(&cluster, "raw") {
                let line = format!("cat raw | wc; {shell} -c '{task} {program} < raw | wc; true'");
                cluster.shell(1, &line).succeeds();
            }
            assert_eq!(is_freed(&cluster, "raw"), frees, "{shell}, {bytes}, {program}");
        }
    }
}

#[test]
fn a_scripts_own_read_of_its_tasks_standard_input_frees_nothing() {
    let cluster = Cluster::start(WEIR, UNTIL_READ);
    cluster.task(0, "w", "seq 50000 > raw").succeeds();
    let waits = "sh -c 'echo > $SCRATCH/up; cat $SCRATCH/go'";
    let task = format!("$WEIR run --step r --node {} -- {waits}", cluster.name(1));
    let line = format!(
        "mkfifo $SCRATCH/{{up,go}}; exec 3< raw; {task} <&3 & cat $SCRATCH/up; md5sum <&3; echo > $SCRATCH/go; wait $!"
    );
    cluster.shell(1, &line).succeeds();
    assert!(!is_freed(&cluster, "raw"));
}

#[test]
fn what_came_of_two_nights_batches_frees_all_of_the_second() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    for (night, order) in [("monday", "1..40"), ("tuesday", "40..1")] {
        cluster.task(0, "w", "mkdir -p raw cal; echo 1 | tee raw/{1..40}").succeeds();
        cluster.task(1, "first", &format!("cat raw/{{{order}}} > {night}")).succeeds();
    }
    cluster.task(2, "r", "cat monday tuesday | tee cal/{1..40}").succeeds();
    cluster.task(0, "w", "echo > raw/later").succeeds();
    cluster.task(2, "r", "cp raw/later cal").succeeds();
    wait_until("a later file to be freed", || is_freed(&cluster, "raw/later"));
    let is_freed = is_freed(&cluster, "raw/40");
    weir_testkit::known_bug("until-keeps-inputs-whose-output-has-committed", || assert!(is_freed));
}
