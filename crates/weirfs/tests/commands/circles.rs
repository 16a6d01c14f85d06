//! Tasks that wait for each other.

use weir_testkit::wait_until;

use crate::*;

const STREAMS: &str = "readers = ['a', 'b', 'c']\ncommit = 'close'\nstream = true";

/// Steps `a`, `b` and `c` each write the file of that name.
fn ring(keys: &str) -> Cluster {
    let rule = |step| {
        format!(
            "[steps.{step}]\ntasks = 1\n\
             [[files]]\npath = '{step}'\nwriter = '{step}'\n{keys}\n"
        )
    };
    Cluster::start(WEIR, &["a", "b", "c"].map(rule).concat())
}

/// Each step runs `line` on a node of its own, with its file in `$mine` and the next in `$next`.
fn one_gets_edeadlk(keys: &str, line: &str, error: &str) {
    let cluster = ring(keys);
    let start =
        |(node, step, next)| cluster.task(node, step, &format!("mine={step} next={next}; {line}"));
    let errors = [(0, "a", "b"), (1, "b", "c"), (2, "c", "a")].map(start).map(Running::fails);
    let victims = errors.iter().filter(|said| said.lines().next().unwrap().contains(error));
    assert_eq!(victims.count(), 1, "{errors:?}");
    let status = cluster.weir(&["status"]).succeeds();
    assert_says(&status, &["a circle", "on n1) waits for b", "on n2) waits for c", "got EDEADLK"]);
}

#[test]
fn a_circle_of_waits_for_commits_is_broken() {
    let line = "echo > $mine; until [[ $(echo *) = *$next* ]]; do sleep .1; done; cat $next";
    one_gets_edeadlk("", line, "Resource deadlock avoided");
}

#[test]
fn a_circle_of_streams_is_broken() {
    one_gets_edeadlk(STREAMS, "cat $next | wc -l > $mine", "Resource deadlock avoided");
}

#[test]
fn a_circle_of_waits_for_files_that_nobody_else_can_make_is_broken() {
    one_gets_edeadlk(STREAMS, "cat $next; echo > $mine", "Resource deadlock avoided");
}

#[test]
fn a_circle_through_weir_wait_is_broken() {
    one_gets_edeadlk("", "echo > $mine; $WEIR wait $next", "a circle of tasks");
}

#[test]
fn a_task_that_can_still_write_is_named_and_left_alone() {
    let cluster = ring(STREAMS);
    let mut first = cluster.task(0, "a", "cat b & { read -r; echo late; } > a; wait $!");
    let second = cluster.task(1, "b", "cat a > b");
    let problems = || cluster.weir(&["status"]).succeeds();
    wait_until("the circle to be named", || problems().contains("still at work"));
    (0..6).for_each(|_| first.assert_blocked());
    first.send_line("");
    second.succeeds();
    assert_eq!(first.succeeds(), "late\n");
    wait_until("the circle to be forgotten", || !problems().contains("circle"));
}
