//! What becomes of files, for whoever keeps a record of the night.

use weir_core::{GenId, Name};

use crate::state::Fs;

/// A `task` is a [`Task::key`](crate::Task::key), or stands for a program outside `weir run`.
#[derive(Clone, Debug)]
pub enum FileEvent {
    Created {
        file: GenId,
        path: Name,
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
        path: Name,
        bytes: u64,
        failure: Option<String>,
    },
}

pub(crate) type EventHook = Box<dyn Fn(FileEvent) + Send + Sync>;

impl Fs {
    pub fn tell(&self, event: FileEvent) {
        if let Some(event_hook) = self.event_hook.get() {
            event_hook(event);
        }
    }
}
