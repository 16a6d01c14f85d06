//! The routes that fixes have left open.

use weir_testkit::{Answers, known_bug};

use crate::*;

#[test]
fn a_task_sees_its_own_append_through_its_standard_input() {
    let cluster = after("echo one > list");
    let run = format!("$WEIR run --step add --node {}", cluster.name(0));
    let seen = cluster.shell(0, &format!("{run} -- sh -c 'echo two >> list; xargs' < list"));
    let answers = Answers { right: "one two\n", wrong: "one\n" };
    known_bug("handle-misses-its-tasks-change", &*seen.succeeds(), answers);
}
