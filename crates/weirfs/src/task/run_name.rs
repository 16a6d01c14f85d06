//! What `WEIR_TASK` says: which run of which task a process is in, and in which batch job.

use std::process::Command;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use weir_core::NodeId;
use weir_process::remnants::{LAUNCH_VARIABLE, launch_mark};

const VARIABLE: &str = "WEIR_TASK";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RunName {
    /// Where its `weir run` is.
    pub node: NodeId,
    /// Its [`weir_core::Attempt::number`].
    pub number: u64,
}

impl RunName {
    /// That of the task which has launched this process.
    pub fn inherited() -> Result<Self> {
        let text = std::env::var(VARIABLE).or_else(|_| std::env::var(LAUNCH_VARIABLE)).ok().context(
            "--join needs the WEIR_TASK of a running task; have your launcher pass that variable on",
        )?;
        let mut fields = text.split(':');
        let mut parse = || {
            Some(Self {
                node: NodeId(fields.next()?.parse().ok()?),
                number: fields.next()?.parse().ok()?,
            })
        };
        parse().with_context(|| format!("WEIR_TASK is {text:?}, which names no task"))
    }

    pub fn give_to(self, command: &mut Command) {
        let job = launch_mark(|name| std::env::var(name).ok());
        let text = format!("{}:{}:{job}", self.node.0, self.number);
        command.env(VARIABLE, &text).env(LAUNCH_VARIABLE, text);
    }
}
