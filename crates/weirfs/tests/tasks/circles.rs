//! `EDEADLK` for every circle, and for nothing else.

use crate::*;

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
