//! What a test asks of a cluster, or tells it, through weir's commands.

use std::time::Duration;

use crate::{Cluster, Running, poll, wait_until};

/// A step's state, and how many of its tasks have succeeded.
pub fn step(cluster: &Cluster, name: &str) -> (String, u64) {
    let status = cluster.status();
    let mut steps = status.more["steps"].as_array().into_iter().flatten();
    let step = steps.find(|step| step["name"] == name).expect("the step");
    (step["state"].as_str().unwrap().into(), step["succeeded"].as_u64().unwrap())
}

/// How many tasks `weir retries` lists.
pub fn awaited(cluster: &Cluster) -> usize {
    cluster.weir(&["retries", "--json"]).succeeds().matches("\"number\"").count()
}

/// `weir retries | bash -e`, after `before`.
pub fn retry_all(cluster: &Cluster, before: &str) -> Running {
    let mut bash = cluster.command("bash");
    let line = format!("PATH=${{WEIR%/*}}:$PATH; {before}\nweir retries | bash -e");
    bash.args(["-eo", "pipefail", "-c", &line]);
    cluster.spawn(bash)
}

pub fn apply(cluster: &Cluster, rules: &str) {
    std::fs::write(cluster.root().join("new.toml"), rules).unwrap();
    cluster.weir(&["apply", "new.toml"]).succeeds();
}

pub fn is_freed(cluster: &Cluster, path: &str) -> bool {
    cluster.weir(&["ls", path]).succeeds().contains("freed")
}

pub fn touch(cluster: &Cluster, name: &str) {
    std::fs::write(cluster.scratch().join(name), "").unwrap();
}

pub fn end_step(cluster: &Cluster, step: &str) {
    cluster.weir(&["finish", step]).succeeds();
}

/// Returns once `task` has ended, or some task waits for `path`.
pub fn wait_ended_or_waiting(cluster: &Cluster, task: &mut Running, path: &str) {
    wait_until("it to end or to wait", || {
        !task.is_running() || cluster.weir(&["why", path]).stdout.contains(" has waited ")
    });
}

/// Starts a task of step `r`, and returns once one more call waits for `path`.
pub fn waiting_reader(cluster: &Cluster, path: &str, line: &str) -> Running {
    let waits = || {
        let status = cluster.status();
        let all = status.more["waits"].as_array().into_iter().flatten();
        Vec::from_iter(all.filter(|wait| wait["path"] == path).map(|wait| wait["pid"].clone()))
    };
    let (before, mut reader) = (waits(), cluster.task(1, "r", line));
    wait_until("it to wait", || {
        assert!(reader.is_running(), "{line} has not waited: {}", reader.stderr());
        waits().iter().any(|pid| !before.contains(pid))
    });
    reader
}

/// Waits until a writer has been stalled for a second with nothing committed.
pub fn wait_until_full(cluster: &Cluster) {
    wait_until("writers to stall for good", || {
        let look = || {
            let status = cluster.status();
            let stalled = status.nodes.iter().filter_map(|it| it.more["stalled_writers"].as_u64());
            (stalled.sum::<u64>() > 0, status.files.committed)
        };
        let first = look();
        first.0 && poll(Duration::from_secs(1), || (look() != first).then_some(())).is_none()
    });
}

#[track_caller]
pub fn assert_says(text: &str, phrases: &[&str]) {
    for phrase in phrases {
        assert!(text.contains(phrase), "{phrase:?} is not in:\n{text}");
    }
}
