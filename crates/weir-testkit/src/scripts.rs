//! A user's shell lines, and what they answer.

use std::time::Duration;

use crate::{Cluster, Running, poll, wait_until};

/// The words that a program has printed, but for `paused`, and then its status unless that is 0.
#[track_caller]
pub fn answer(program: Running) -> String {
    let finished = program.wait();
    eprintln!("{finished}");
    let status = (!finished.status.success()).then(|| format!("({})", finished.status));
    let words = finished.stdout.split_whitespace().filter(|&word| word != "paused");
    Vec::from_iter(words.chain(status.as_deref())).join(" ")
}

/// Returns once a reader that should wait has ended, or has waited for ten seconds.
#[track_caller]
pub fn settled(cluster: &Cluster, mut reader: Running) -> Running {
    wait_until("the reader to end or to wait", || {
        !reader.is_running() || cluster.status().more["waits"].get(0).is_some()
    });
    poll(Duration::from_secs(10), || reader.try_wait());
    reader
}

/// A bash line outside the mounts and any task. `$N1` is the first node's mount, and so on.
pub fn script(cluster: &Cluster, line: &str) -> Running {
    let mut bash = cluster.command("bash");
    bash.envs(
        (0..cluster.node_count()).map(|node| (format!("N{}", node + 1), cluster.mount(node))),
    );
    bash.args(["-eo", "pipefail", "-c", &format!("PATH=${{WEIR%/*}}:$PATH; {line}")]);
    cluster.spawn(bash)
}

/// What a bash line [answers](answer) in a new plain folder, for a comparison with the mount.
#[track_caller]
pub fn in_plain_folder(cluster: &Cluster, line: &str) -> String {
    answer(script(cluster, &format!("cd $(mktemp -dp $SCRATCH); {line}")))
}
