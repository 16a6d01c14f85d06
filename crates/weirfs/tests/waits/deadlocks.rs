//! Tasks that wait for each other get `EDEADLK`, and no others do.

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

fn rules(data_commit: &str) -> String {
    format!(
        r#"steps = {{ a.tasks = 1, b.tasks = 1 }}
        files = [
            {{ path = "data", writer = "a", readers = ["b"], commit = {data_commit} }},
            {{ path = "flags", writer = "b", readers = ["a"], commit = "close" }},
        ]"#
    )
}

const ANSWER: &str = "read -r word < data; echo $word > flags";

#[test]
fn a_circle_through_an_after_rule_is_broken() {
    let cluster = Cluster::start(WEIR, &rules(r#"{ after = ["flags"] }"#));
    let tasks = [cluster.task(0, "a", "echo 1 > data; cat flags"), cluster.task(1, "b", ANSWER)];
    assert!(tasks.map(Running::fails).concat().contains("deadlock"));
}

#[test]
fn a_thread_on_a_long_timer_is_not_stuck() {
    let cluster = Cluster::start(WEIR, &rules(r#""close""#));
    let program = "import threading as t
def write():
    t.Event().wait(40)
    with open('data', 'w') as data: data.write('sky\\n')
t.Thread(target=write, daemon=True).start()
print(open('flags').read(), end='')";
    let slow = cluster.task(0, "a", &format!("exec python3 -c \"{program}\""));
    let other = cluster.task(1, "b", ANSWER);
    assert_eq!(slow.wait_within(2 * weir_testkit::PATIENCE).succeeds(), "sky\n");
    other.succeeds();
}
