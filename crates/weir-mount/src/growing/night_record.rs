//! What becomes of files, for whoever keeps a record of the night.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use weir_core::GenId;

/// A `task` is a [`Task::key`](crate::Task::key), or stands for a program outside `weir run`.
/// Paths are escaped. The record stores these, so a change is one of its format.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileEvent {
    Created {
        file: GenId,
        path: String,
        task: u64,
    },
    /// For reading, by a task of a step.
    Opened {
        file: GenId,
        task: u64,
    },
    /// Its commit or its failure is logged.
    Ended {
        file: GenId,
        path: String,
        bytes: u64,
        failure: Option<String>,
    },
}

type Hook = Box<dyn Fn(FileEvent) + Send + Sync>;

#[derive(Default)]
pub(crate) struct Events(pub OnceLock<Hook>);

impl Events {
    pub fn tell(&self, event: FileEvent) {
        if let Some(hook) = self.0.get() {
            hook(event);
        }
    }
}
