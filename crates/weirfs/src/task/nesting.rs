//! A `weir run` inside a task starts another task, which nothing fences with the outer one. So a task that can be
//! replaced by its repeat may start none.

use std::process::Command;

use anyhow::{Result, ensure};
use weir_process::remnants::launch_mark;

/// Such a task's processes have this, with the batch job that it runs in. A job that it submits is its own master.
const VARIABLE: &str = "WEIR_REPLACEABLE";

fn own_job() -> String {
    launch_mark(|name| std::env::var(name).ok())
}

pub fn check() -> Result<()> {
    ensure!(
        std::env::var(VARIABLE).ok() != Some(own_job()),
        "this is inside a task of `weir work`, or one with --task, and a task that it started could overwrite \
         the results of its repeat; run the command without `weir run`, or start it outside that task"
    );
    Ok(())
}

pub fn mark(command: &mut Command) {
    command.env(VARIABLE, own_job());
}
