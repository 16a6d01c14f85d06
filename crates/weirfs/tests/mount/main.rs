//! What programs see through the mounts of a real cluster.

mod busy;
mod calls;
mod committed;
mod directories;
mod gathering;
mod kernel;
mod locks;
mod missing;
mod names;
mod notices;
mod races;
mod readers;
mod requests;
mod round_trips;
mod rules;
mod series;
mod tasks;
mod waits;

use weir_testkit::{Cluster, Running, wait_until};

/// Step `w` writes, and step `r` reads. Each file's extension chooses its rule.
const PIPELINE: &str = r#"
[steps.once]
tasks = 1

[[files]]
path = "*.stream"
writer = "w"
readers = ["r"]
commit= "close"
stream = true
poll = true

[[files]]
path = "*.short"
writer = "w"
readers = ["r"]
commit= "close"
stream = true
short_reads = true

[[files]]
path = "*.whole"
writer = "w"
readers = ["r"]
commit= "close"

[[files]]
path = "*.ten"
writer = "w"
readers = ["r"]
stream = true
commit = { bytes = 10 }

[[files]]
path = "*.exit"
writer = "w"
readers = ["r"]
commit = "exit"

[[files]]
path = "*.twice"
writer = "w"
readers = ["r"]
commit = { closes = 2 }

[[files]]
path = "*.after"
writer = "w"
readers = ["r"]
commit = { after = ["{1}.whole"] }

[[files]]
path = "*.kept"
writer = "w"
readers = ["r"]
commit= "close"
keep = "until-read"

[[files]]
path = "*.limited"
writer = "w"
readers = ["r"]
commit= "close"
stream = true
wait_limit = "1s"

[[files]]
path = "*.once"
writer = "once"
readers = ["r"]
commit= "close"

[[files]]
path = "deep/*/in"
writer = "w"
readers = ["r"]
commit= "close"

[[files]]
path = "batch/results/*"
writer = "r"
commit= "close"

[[directories]]
path = "sets/*"
writer = "w"
readers = ["r"]
commit = { files = 2, matching = "*.dat" }

[[directories]]
path = "flows/*"
writer = "w"
readers = ["r"]
commit = { files = 3, matching = "*" }
stream = true

[[directories]]
path = "batch"
writer = "once"
readers = ["r"]
commit = "exit"

[[directories]]
path = "short"
writer = "once"
readers = ["r"]
commit = { files = 2, matching = "*" }
"#;

const EIO: &str = "Input/output error";

fn start() -> Cluster {
    Cluster::start(env!("CARGO_BIN_EXE_weir"), PIPELINE)
}

/// With these keys for one step.
fn start_with(step: &str, keys: &str) -> Cluster {
    Cluster::start(env!("CARGO_BIN_EXE_weir"), &format!("[steps.{step}]\n{keys}\n{PIPELINE}"))
}

/// For a step whose programs meet errors or timers on purpose.
const CAREFUL: &str = "handles_errors = true\ninterrupts = [\"ALRM\"]";

/// A line of bash that runs `code`, which holds no single quote. `errno_of(f)` is the name of the
/// errno that `f` raises.
fn python(code: &str) -> String {
    let indent = code.lines().find(|line| !line.is_empty()).unwrap_or_default();
    let indent = indent.len() - indent.trim_start().len();
    let lines: Vec<_> = code.lines().map(|line| line.get(indent..).unwrap_or_default()).collect();
    let prelude = "import errno, fcntl, mmap, os, signal, subprocess, sys, threading, time
def errno_of(call):
    try: call()
    except OSError as error: return errno.errorcode[error.errno]";
    format!("exec python3 -uc '{prelude}\n{}'", lines.join("\n"))
}

/// A task that has written "hello" to `path`, and adds "world" and closes it when sent a line.
fn half_written(cluster: &Cluster, node: usize, path: &str) -> Running {
    let line = format!("exec 3> {path}; printf hello >&3; echo pid $$; read -r; printf world >&3");
    let mut writer = cluster.task(node, "w", &line);
    writer.wait_for_output("\n");
    writer
}

fn finish(mut writer: Running) {
    writer.send_line("");
    writer.succeeds();
}

/// Kills the command of a [`half_written`] task, and not its `weir run`.
fn kill(writer: Running) {
    let pid = writer.stdout().trim_start_matches("pid ").trim().parse().unwrap();
    assert!(weir_testkit::signal(pid, weir_testkit::Signal::KILL));
    writer.fails();
}

fn wait_logged(cluster: &Cluster, text: &str) {
    wait_until(&format!("a log line with {text:?}"), || cluster.logs().contains(text));
}
