//! `until` frees only the bytes that can have gone into the output.

use crate::*;

const STREAMED: &str = "{ until = 'cal/{1}' }, stream = true, poll = true";

#[test]
fn an_output_of_a_part_of_a_growing_input_does_not_free_the_rest() {
    let cluster = start(STREAMED, "", "");
    let line = format!("echo one | tee raw/{{a,b,c}}; {PAUSE}; echo two | tee -a raw/{{a,b}}");
    let ingest = paused(cluster.task(0, "ingest", &line));
    let copy = |name| format!("dd bs=4 count=1 if=raw/{name} of=cal/{name}");
    cluster.task(1, "cal", &format!("{}; {}", copy("a"), copy("c"))).succeeds();
    let late = paused(cluster.task(1, "cal", &format!("{}; {PAUSE}", copy("b"))));
    resumed(ingest).succeeds();
    resumed(late).succeeds();
    assert!(stays(&cluster, "raw/a") && stays(&cluster, "raw/b"));
    wait_freed(&cluster, "raw/c");
}

#[test]
fn a_closed_output_does_not_free_a_version_that_its_task_opens_later() {
    let cluster = start(UNTIL, "", "");
    cluster.task(0, "ingest", "echo one | tee raw/{a,b}").succeeds();
    let line = format!("cp raw/{{a,b}} cal; {PAUSE}; head -c 1 raw/{{a,b}}");
    let task = paused(cluster.task(1, "cal", &line));
    cluster.task(0, "ingest", "echo two > raw/a").succeeds();
    resumed(task).succeeds();
    wait_freed(&cluster, "raw/b");
    assert!(stays(&cluster, "raw/a"));
}

#[test]
fn a_draft_frees_what_was_opened_before_its_close_however_it_comes_into_place() {
    let cluster = start(UNTIL, " }, { path = 'closed/*', commit = 'close'", "");
    cluster.task(0, "ingest", "mkdir closed; echo one | tee raw/{mv,ln,touch}{,.new}").succeeds();
    let each = |line| format!("for n in '' .new; do {line}; done");
    let drafts =
        each("cp raw/mv$n closed; $WEIR wait closed/mv$n; cp raw/ln$n .; cp raw/touch$n cal");
    let publish = each("mv closed/mv$n cal; ln ln$n cal; rm ln$n; touch cal/touch$n");
    let task = paused(cluster.task(
        1,
        "cal",
        &format!("{drafts}; {PAUSE}; head -c 1 raw/{{mv,ln,touch}}.new; {publish}"),
    ));
    cluster.task(0, "ingest", "echo two | tee raw/{mv,ln,touch}.new").succeeds();
    resumed(task).succeeds();
    for way in ["mv", "ln", "touch"] {
        wait_freed(&cluster, &format!("raw/{way}"));
        assert!(stays(&cluster, &format!("raw/{way}.new")), "{way}");
    }
}

#[test]
fn a_second_look_at_a_stream_does_not_keep_it() {
    let cluster = start(STREAMED, "", "");
    let ingest =
        paused(cluster.task(0, "ingest", &format!("echo one > raw/a; {PAUSE}; echo two >> raw/a")));
    let line = "exec 3< raw/a; dd bs=1 count=1 if=raw/a; echo paused; cat <&3 > cal/a";
    let task = paused(cluster.task(1, "cal", line));
    resumed(ingest).succeeds();
    task.succeeds();
    wait_freed(&cluster, "raw/a");
}

#[test]
fn an_output_that_is_replaced_or_emptied_before_its_commit_frees_nothing() {
    for keep in [UNTIL_READ, UNTIL] {
        let cluster = start(keep, AFTER_CHECK, "");
        cluster.task(0, "ingest", "echo sky | tee raw/{a..d}").succeeds();
        for name in ["a", "b", "c", "d"] {
            cluster.task(1, "cal", &format!("cat raw/{name} > cal/{name}")).succeeds();
        }
        let line = "echo > draft; mv draft cal/a; echo > cal/b; truncate -s 0 cal/c; echo >> cal/d";
        cluster.task(1, "cal", line).succeeds();
        cluster.task(2, "check", "touch checked").succeeds();
        cluster.weir(&["wait", "cal/a", "cal/b", "cal/c"]).succeeds();
        wait_freed(&cluster, "raw/d");
        assert!(stays(&cluster, "raw/a"));
        assert_eq!(read(&cluster, "raw/{a..c}"), "sky\n".repeat(3));
    }
}

#[test]
fn a_closed_output_does_not_free_a_stream_that_its_task_reads_to_the_end_later() {
    let cluster = start(STREAMED, "", "");
    let line = format!("echo one | tee raw/{{a,b,c}}; {PAUSE}; echo two | tee -a raw/{{a,b}}");
    let ingest = paused(cluster.task(0, "ingest", &line));
    // To open it again waits for its close to take effect.
    let first = "for n in a b c; do dd bs=4 count=1 <&${!n} > cal/$n; cat cal/$n; done";
    let line = format!(
        "exec {{a}}< raw/a {{b}}< raw/b {{c}}< raw/c; {first}; {PAUSE}; cat <&$a; cat <&$b >> cal/b; cat <&$c"
    );
    let task = paused(cluster.task(1, "cal", &line));
    resumed(ingest).succeeds();
    resumed(task).succeeds();
    wait_freed(&cluster, "raw/b");
    wait_freed(&cluster, "raw/c");
    assert!(stays(&cluster, "raw/a"));
}

/// `weir check` tries one name of each rule, so it does not see that these outputs have none.
#[test]
fn no_look_commits_an_output_with_no_rule_and_so_frees_its_input() {
    for keep in ["{ until = 'sum/{1}' }", "{ until = 'sum/{1}', any_version = true }"] {
        let cluster = start(keep, "}, { path = 'sum/?', writer = 'cal'", "");
        cluster.task(0, "ingest", "mkdir sum; echo sky | tee raw/{aa,bb,cc,dd}").succeeds();
        let each = format!("for n in aa bb; do head -c 1 raw/$n > sum/$n; done; {PAUSE}");
        let task = paused(cluster.task(1, "cal", &format!("{each}; cat raw/aa >> sum/aa")));
        let failing = paused(cluster.task(1, "cal", &format!("cp raw/cc sum; {PAUSE}; exit 1")));
        let [a, b, c] = ["sum/aa", "sum/bb", "sum/cc"]
            .map(|it| waiting_reader(&cluster, it, &format!("cat {it}")));
        resumed(failing).fails();
        c.fails_with(EIO);
        cluster.task(1, "cal", "cp raw/dd sum").succeeds();
        wait_freed(&cluster, "raw/dd");
        assert!(["raw/aa", "raw/bb", "raw/cc"].iter().all(|it| !is_freed(&cluster, it)));
        resumed(task).succeeds();
        assert_eq!([a, b].map(Running::succeeds), ["ssky\n", "s"]);
        wait_freed(&cluster, "raw/aa");
        wait_freed(&cluster, "raw/bb");
    }
}

#[test]
fn nor_does_the_end_of_another_of_its_tasks() {
    let cluster = start("{ until = 'sum' }", "}, { path = 'sum', writer = 'cal'", "");
    cluster.task(0, "ingest", "echo sky | tee raw/{a,b}").succeeds();
    let first = paused(cluster.task(1, "cal", &format!("cat raw/a >> sum; {PAUSE}")));
    let line = format!("head -c 1 raw/b >> sum; {PAUSE}; cat raw/b >> sum");
    let second = paused(cluster.task(1, "cal", &line));
    resumed(first).succeeds();
    assert_eq!(cluster.state(0, "sum").unwrap(), "growing");
    resumed(second).succeeds();
    wait_freed(&cluster, "raw/a");
    // Only the task that created the output counts.
    assert!(!is_freed(&cluster, "raw/b"));
}

#[test]
fn a_tasks_own_input_stays_if_it_grows_after_it_was_read() {
    let cluster = start(UNTIL, "", "");
    let line = "echo one | tee raw/{a,b}; cp raw/{a,b} cal; echo two >> raw/a";
    cluster.task(1, "cal", line).succeeds();
    wait_freed(&cluster, "raw/b");
    assert!(stays(&cluster, "raw/a"));
}

#[test]
fn a_loops_file_frees_only_the_inputs_of_its_tasks_that_have_succeeded() {
    for (shell, job, input) in
        [("bash", "cat raw/$0; [ $0 != b ]", ""), ("dash", "[ $0 != b ] && cat", "< raw/$n")]
    {
        let cluster = start_summing("");
        cluster.task(0, "ingest", "echo sky | tee raw/{a,b,c}").succeeds();
        let run = format!("$WEIR run --step cal --node {}", cluster.name(1));
        let script = format!("for n in a b c; do {run} -- sh -c '{job}' $n {input}; done > sum");
        std::fs::write(cluster.scratch().join("loop"), script).unwrap();
        cluster.shell(1, &format!("{shell} $SCRATCH/loop")).succeeds();
        wait_freed(&cluster, "raw/a");
        wait_freed(&cluster, "raw/c");
        assert!(!is_freed(&cluster, "raw/b"), "{shell}");
    }
}

#[test]
fn a_freed_name_is_not_renamed_over_a_file_that_has_bytes() {
    let cluster = start(UNTIL, "", "");
    cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
    cluster.task(1, "cal", "cp raw/a cal").succeeds();
    wait_freed(&cluster, "raw/a");
    cluster.task(2, "tidy", "mv raw/a cal").fails_with("No data available");
    assert_eq!(read(&cluster, "cal/a"), "sky\n");
}

#[test]
fn a_freed_name_is_not_renamed_over_a_growing_file_that_has_bytes() {
    let cluster = start(UNTIL, "", "");
    cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
    cluster.task(1, "cal", "cp raw/a cal").succeeds();
    wait_freed(&cluster, "raw/a");
    for (name, write) in [("closed", "echo sky > closed"), ("open", "exec 3> open; echo sky >&3")] {
        let line = format!("{write}; mv raw/a {name}");
        cluster.task(2, "tidy", &line).fails_with("No data available");
        cluster.weir(&["accept", name]).succeeds();
        assert_eq!(read(&cluster, name), "sky\n");
    }
    cluster.task(2, "tidy", ": > empty; mv raw/a empty").succeeds();
    assert!(is_freed(&cluster, "empty"));
}

#[test]
fn a_task_of_another_step_frees_nothing_by_touching_a_growing_output() {
    let cluster = start("{ until = 'cal/sum' }", "", "");
    cluster.task(0, "ingest", "echo sky | tee raw/{a,b}").succeeds();
    let task = paused(cluster.task(1, "cal", &format!("cat raw/a > cal/sum; {PAUSE}")));
    cluster.task(1, "check", "head -c 1 raw/b; touch cal/sum").succeeds();
    resumed(task).succeeds();
    wait_freed(&cluster, "raw/a");
    assert!(!is_freed(&cluster, "raw/b"));
}

#[test]
fn a_file_that_a_shell_has_opened_frees_its_input_as_it_commits() {
    let cluster = start(UNTIL, "", "");
    cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
    let run = format!("$WEIR run --step cal --node {}", cluster.name(1));
    // The other file keeps the success provisional.
    let line = format!("exec 3> cal/b; {run} -- sh -c 'cat raw/a; echo >&3' > cal/a; {PAUSE}");
    let _job = paused(cluster.shell(1, &line));
    wait_freed(&cluster, "raw/a");
}
