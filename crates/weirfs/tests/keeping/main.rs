//! No input and no result is destroyed until what replaces it is safe.

mod any_version;
mod evidence;
mod loops;
mod matches;
mod power;
mod restores;
mod spared;
mod standings;
mod successes;
mod taken;
mod until;
mod workers;

use weir_testkit::operator::*;
use weir_testkit::tasks::*;
use weir_testkit::{Cluster, Running, wait_until};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");

/// Step `cal` makes `cal/NAME` from `raw/NAME`, which has this `keep`. `cal` has the rest of its outputs' rule.
fn start(keep: &str, cal: &str, more: &str) -> Cluster {
    let rules = format!(
        r#"files = [
            {{ path = "raw/*", writer = "ingest", readers = ["cal"], keep = {keep} }},
            {{ path = "cal/*", writer = "cal" {cal} }},
        ]
        {more}"#
    );
    let cluster = Cluster::start(WEIR, &rules);
    cluster.shell(0, "mkdir raw cal").succeeds();
    cluster
}

const UNTIL_READ: &str = "'until-read'";
const UNTIL: &str = "{ until = 'cal/{1}' }";
const ANY_VERSION: &str = "{ until = 'cal/{1}', any_version = true }";
const AFTER_CHECK: &str = ", commit.after = 'checked' }, { path = 'checked', writer = 'check'";

/// Tasks of `cal` print into `sum`, which frees `raw/NAME` and has the `rest` of its rule. It is another step's output,
/// so it does not fail with them.
fn start_summing(rest: &str) -> Cluster {
    let rules = format!(
        "files = [{{ path = 'raw/*', readers = ['cal', 'loop'], keep.until = 'sum' }}, {{ path = 'sum', writer = 'loop' {rest} }}]"
    );
    let cluster = Cluster::start(WEIR, &rules);
    cluster.shell(0, "mkdir raw").succeeds();
    cluster
}

/// Whether `path` outlasts a later file of its directory, which an output frees.
fn stays(cluster: &Cluster, path: &str) -> bool {
    cluster.task(0, "ingest", "echo > raw/later").succeeds();
    cluster.task(0, "cal", "cat raw/later > cal/later").succeeds();
    wait_freed(cluster, "raw/later");
    !is_freed(cluster, path)
}

#[track_caller]
fn wait_freed(cluster: &Cluster, path: &str) {
    wait_until(&format!("{path} to be freed"), || is_freed(cluster, path));
}

#[track_caller]
fn read(cluster: &Cluster, paths: &str) -> String {
    cluster.task(0, "check", &format!("cat {paths}")).succeeds()
}

/// A worker of step `cal` whose attempts run a bash line in the mount, with the match as `$1` and the first
/// wildcard's name as `$2`. Each is counted in [`runs`], and `await NAME` waits for a [`touch`].
fn worker(cluster: &Cluster, node: usize, each: &str, line: &str) -> Running {
    let line = format!(
        r#"await() {{ until [ -e "$SCRATCH/$1" ]; do sleep 0.02; done; }}
        cd "$WEIR_MOUNT"; echo >> "$SCRATCH/runs"; {line}"#
    );
    let mut command = cluster.weir_command(Some(node));
    command.args(["work", "--node", cluster.name(node), "--step", "cal", "--each", each, "--"]);
    command.args(["bash", "-eo", "pipefail", "-c", &line, "-", "{}", "{1}"]);
    cluster.spawn(command)
}

/// As many programs do, it clears its output before it opens its input.
const CLEAR_AND_COPY: &str = r#"rm -f cal/$2; cat "$1" > cal/$2"#;

fn runs(cluster: &Cluster) -> usize {
    std::fs::read(cluster.scratch().join("runs")).map_or(0, |lines| lines.len())
}

fn wait_touched(cluster: &Cluster, name: &str) {
    wait_until(name, || cluster.scratch().join(name).exists());
}

/// Ends step `ingest`, waits for the worker's end, and gives what it said.
#[track_caller]
fn ends(cluster: &Cluster, worker: Running, status: i32) -> String {
    end_step(cluster, "ingest");
    let finished = worker.wait();
    assert_eq!(finished.status.code(), Some(status), "{finished}");
    finished.stderr
}
