//! The preloaded library, through programs that check that they really have a ring.
//!
//! The programs are the functions of `programs.py`.

mod edits;
mod faults;
mod launching;
mod neighbours;
mod polling;
mod sameness;
mod sealed;
mod stdio;
mod threads;
mod windows;

use weir_testkit::{Builder, Cluster, Running};

/// Step `w` writes, and step `r` reads. Each file's extension chooses its rule.
const PIPELINE: &str = r#"
[[files]]
path = "**/*.stream"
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
path = "*.sized"
writer = "w"
readers = ["r"]
stream = true
commit = { bytes = "4MiB" }

[[files]]
path = "*.once"
writer = "w"
readers = ["r"]
commit= "close"
stream = true
keep = "until-read"

[[files]]
path = "*.whole"
poll = ["other"]
writer = "w"
readers = ["r"]
commit= "close"

[[files]]
path = "*.exit"
writer = "w"
readers = ["r"]
read_only = true

[[files]]
path = "*.fixed"
writer = "w"
readers = ["r"]
read_only = true

[[files]]
path = "*.fixed-once"
writer = "w"
readers = ["r"]
read_only = true
keep = "until-read"

[[files]]
path = "**"
commit = "close"
"#;

/// These tests are about the library, even in a run of the suite that has it off.
fn builder() -> Builder {
    builder_with("")
}

/// With these keys for step `r`. Both steps have rings beside threads.
fn builder_with(keys: &str) -> Builder {
    let steps = "[steps.w]\nraw_closes = false\n[steps.r]\nraw_closes = false\nsink = true";
    builder_of(&format!("{steps}\n{keys}\n{PIPELINE}"))
}

fn builder_of(pipeline: &str) -> Builder {
    Cluster::builder(env!("CARGO_BIN_EXE_weir"), pipeline).env("WEIR_NO_PRELOAD", "0")
}

fn cluster() -> Cluster {
    builder().start()
}

/// Starts a call, such as `write_all('a.stream')`, as a task.
fn python(cluster: &Cluster, node: usize, step: &str, call: &str) -> Running {
    let mut command = cluster.task_command(node, step);
    let program = format!("{}\n{call}", include_str!("programs.py"));
    command.args(["python3", "-uc", &program]).current_dir(cluster.mount(node));
    cluster.spawn(command)
}
