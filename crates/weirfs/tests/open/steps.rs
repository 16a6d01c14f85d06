//! Waits for a step that has succeeded.

use crate::*;

#[test]
fn a_listing_ends_after_one_more_task_of_a_step_that_has_succeeded() {
    let rules = "steps.w.tasks = 2
        files = [{ path = 'raw/*', writer = 'w', readers = ['r'] }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir raw; echo 1 >raw/a").succeeds();
    cluster.task(0, "w", "echo 1 >raw/b").succeeds();
    cluster.task(0, "w", "echo 2 >raw/b").succeeds();
    let mut reader = cluster.task(1, "r", "cat raw/*");
    known_hang("one-more-task-reopens-a-step-for-good", || !reader.is_running());
}
