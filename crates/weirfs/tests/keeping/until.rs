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
