//! The flags with which a command picks tasks.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use weir_core::Name;

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct Choice {
    /// The numbers that `weir tasks` and `weir retries` give the tasks
    #[arg(value_name = "NUMBER")]
    pub numbers: Vec<u64>,
    /// Only tasks of this step
    #[arg(long, value_name = "NAME")]
    step: Option<String>,
    /// Only tasks with this --task, or this match of `weir work`
    #[arg(long, value_name = "ID")]
    task: Option<OsString>,
    /// Only tasks on this node
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
}

impl Choice {
    pub fn has(&self, number: u64, step: &str, id: Option<&Name>, node: &str) -> bool {
        (self.numbers.is_empty() || self.numbers.contains(&number))
            && self.step.as_ref().is_none_or(|chosen| chosen == step)
            && (self.task.as_ref()).is_none_or(|chosen| id == Some(&chosen.as_bytes().into()))
            && self.has_node(node)
    }

    pub fn has_node(&self, node: &str) -> bool {
        self.node.as_ref().is_none_or(|chosen| chosen == node)
    }
}
