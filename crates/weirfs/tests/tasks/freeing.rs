//! An input is freed only for what has been made from it, or has read it.

use crate::*;

#[test]
fn an_earlier_output_does_not_free_a_new_input() {
    outlives_an_earlier_output(UNTIL_CAL);
}

#[test]
fn an_earlier_output_does_not_free_a_new_input_under_any_version() {
    outlives_an_earlier_output(UNTIL_ANY_CAL);
}

fn outlives_an_earlier_output(rules: &str) {
    let cluster = Cluster::start(WEIR, rules);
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

const UNTIL_READ: &str = r#"steps.r.sink = true
    files = [{ path = "*", readers = ["r"], keep = "until-read" }]"#;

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
    let cluster = Cluster::start(
        WEIR,
        r#"files = [{ path = "raw/*", keep = { until = "cal/{1}" } }, { path = "cal/*", writer = "cal" }]"#,
    );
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

const UNTIL_CAL: &str = r#"files = [{ path = "raw/*", keep = { until = "cal/{1}" } }, { path = "cal/*", writer = "cal" }]"#;
const UNTIL_ANY_CAL: &str = r#"files = [{ path = "raw/*", keep = { until = "cal/{1}", any_version = true } }, { path = "cal/*", writer = "cal" }]"#;

#[test]
fn what_is_being_made_from_a_removed_input_does_not_free_its_successor() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    let by_command = ["$WEIR rm raw/a", "$WEIR rm -r raw; mkdir raw"];
    let removals = ["rm raw/a", "mv raw/a old", "rm -r raw; mkdir raw", "mv raw old; mkdir raw"];
    for removal in removals.into_iter().chain(by_command) {
        assert!(survives(&cluster, "cat raw/a > cal/a", removal, "true"), "{removal}");
        assert_eq!(cluster.task(2, "r", "tee cal/a < raw/a").succeeds(), "new\n");
        wait_until("it to be freed", || is_freed(&cluster, "raw/a"));
    }
}

#[test]
fn an_output_that_has_lost_one_input_frees_its_others() {
    let cluster = Cluster::start(
        WEIR,
        r#"files = [{ path = "raw/*", keep = { until = "sum" } }, { path = "sum", writer = "cal" }]"#,
    );
    let sum = paused(cluster.task(1, "r", &format!("echo > sum; {PAUSE}; cat raw/* >> sum")));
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
    let rules = UNTIL_CAL.replace(" }]", r#", commit = "close" }]"#);
    let cluster = Cluster::start(WEIR, &rules);
    let before = "cp raw/a cal/new; $WEIR wait cal/new";
    assert!(survives(&cluster, before, "true", "mv cal/new cal/a"));
    cluster.task(1, "r", &format!("{before}; mv cal/new cal/a")).succeeds();
    wait_until("its own input to be freed", || is_freed(&cluster, "raw/a"));
}

#[test]
fn an_output_that_another_task_makes_late_from_an_old_input_does_not_free_its_successor() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    let stage = |line: &str| format!("$WEIR run --step first -- {line}");
    let stages = [stage("cp raw/a cal/half"), stage("cp cal/half cal/most")].join("; ");
    for removal in ["true", "rm raw/a"] {
        assert!(survives(&cluster, &stages, removal, "cp cal/most cal/a"), "{removal}");
        cluster.task(1, "r", "cp raw/a cal/a").succeeds();
        wait_until("it to be freed", || is_freed(&cluster, "raw/a"));
    }
}

/// Returns once `weir status` says that `count` files stay, and gives what it says.
fn staying(cluster: &Cluster, count: &str) -> String {
    let status = || cluster.weir(&["status"]).succeeds();
    wait_until("status to name them", || status().contains(&format!(" {count} kept although")));
    status()
}

#[test]
fn what_came_of_a_whole_batch_of_inputs_frees_no_version_of_them() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    cluster.task(0, "w", "mkdir raw cal; echo old | tee raw/{1..40}").succeeds();
    cluster.task(1, "first", "cat raw/{1..40} > all").succeeds();
    cluster.task(0, "w", "echo new | tee raw/{3,40}").succeeds();
    cluster.task(2, "r", "tee cal/{1..40} < all").succeeds();
    let status = staying(&cluster, "40 files");
    assert!(status.contains("raw/") && status.contains("any_version = true"), "{status}");
    assert_eq!(cluster.task(2, "r", "cat raw/{3,40}").succeeds(), "new\nnew\n");
    cluster.task(2, "r", "cp raw/{2..40} cal").succeeds();
    assert!(staying(&cluster, "1 file").contains("raw/1;"));
    cluster.shell(0, "rm raw/1").succeeds();
    wait_until("none to be named", || !cluster.weir(&["status"]).succeeds().contains("although"));
}

#[test]
fn an_output_of_more_inputs_than_fit_a_log_entry_frees_just_what_it_opened() {
    let rules = r#"files = [{ path = "raw/*/*", keep = { until = "sum" } }, { path = "sum", writer = "cal" }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let fill = "mkdir -p raw/{1..8}; for n in {1..8}; do touch raw/$n/{1..513} & done; wait";
    cluster.task(0, "w", fill).succeeds();
    let sum = paused(cluster.task(1, "r", &format!("cat raw/*/* > sum; {PAUSE}")));
    cluster.task(0, "w", "echo new > raw/3/3").succeeds();
    resumed(sum).succeeds();
    wait_until("the others to be freed", || cluster.status().files.more["freed"] == 8 * 513 - 1);
    assert!(staying(&cluster, "1 file").contains("raw/3/3;"));
}

#[test]
fn an_output_that_another_task_renames_into_place_frees_nothing() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    cluster.task(0, "w", "mkdir raw cal; echo > raw/a; cp raw/a half").succeeds();
    cluster.task(1, "r", "cat raw/a; mv half cal/a").succeeds();
    staying(&cluster, "1 file");
}

#[test]
fn a_task_frees_the_input_that_its_shell_has_opened_for_it() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    cluster.task(0, "w", "mkdir raw cal; echo 1 | tee raw/{bash,dash}").succeeds();
    for shell in ["bash", "dash"] {
        let task = format!("$WEIR run --step r --node {} -- tee cal/{shell}", cluster.name(1));
        cluster.shell(1, &format!("{shell} -c '{task} < raw/{shell}; true'")).succeeds();
    }
    wait_until("both to be freed", || cluster.status().files.more["freed"] == 2);
}

#[test]
fn an_output_of_many_inputs_does_not_free_those_whose_rename_it_has_overtaken() {
    let rules = r#"files = [{ path = "raw/a*", keep = { until = "sum" } },
        { path = "raw/*", keep = { until = "cal/{1}" } }, { path = "sum", writer = "cal" }, { path = "cal/*", writer = "cal" }]"#;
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
    assert!(is_kept);
    staying(&cluster, "1 file");
}

#[test]
fn under_any_version_a_flag_frees_whatever_has_the_name() {
    let cluster = Cluster::start(WEIR, UNTIL_ANY_CAL);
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
fn an_input_that_its_own_task_edits_is_freed_if_it_opens_the_edit() {
    let cluster = Cluster::start(WEIR, UNTIL_CAL);
    cluster.task(0, "w", "mkdir raw cal; echo old | tee raw/{a,b}").succeeds();
    let line = "cat raw/a; echo OLD 1<> raw/a; sed -i s/old/OLD/ raw/b; cat raw/b; touch cal/{a,b}";
    cluster.task(1, "r", line).succeeds();
    wait_until("one to be freed", || is_freed(&cluster, "raw/b"));
    assert!(staying(&cluster, "1 file").contains("raw/a;"));
}

#[test]
fn an_earlier_output_does_not_free_an_input_that_comes_with_its_folder() {
    let cluster = Cluster::start(WEIR, UNTIL_ANY_CAL);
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
fn a_rule_that_is_applied_late_frees_only_what_is_opened_under_it() {
    for rules in [UNTIL_CAL, UNTIL_ANY_CAL] {
        let cluster = Cluster::start(WEIR, "");
        cluster.task(0, "w", "mkdir raw cal; echo monday > cal/a").succeeds();
        cluster.task(0, "w", "echo tuesday > raw/a").succeeds();
        apply(&cluster, rules);
        staying(&cluster, "1 file");
        assert_eq!(cluster.task(2, "r", "tee cal/a < raw/a").succeeds(), "tuesday\n");
        wait_until("it to be freed", || is_freed(&cluster, "raw/a"));
    }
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
    let rules = r#"files = [{ path = "raw*", readers = ["r"], keep = "until-read" }, { path = "all", writer = "r" }]"#;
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
