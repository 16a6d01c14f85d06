//! The server's end of `weir tasks` and `weir cancel`.

use std::cmp::Reverse;
use std::collections::HashMap;

use futures_util::future::join_all;
use weir_mount::RunningTask;

use super::{Server, vitals};
use crate::admin::Wait;
use crate::admin::tasks::LiveTask;

const WAITS_NAMED: usize = 16;

impl Server {
    pub(super) fn live_tasks(&self) -> Vec<LiveTask> {
        let mut all_waits = HashMap::<u64, Vec<Wait>>::new();
        for wait in self.mount.waits() {
            all_waits.entry(wait.task).or_default().extend(vitals::noticeable(wait));
        }
        let describe = |task: RunningTask| {
            let mut waits = all_waits.remove(&task.key).unwrap_or_default();
            waits.sort_by_key(|wait| Reverse(wait.lasted));
            waits.truncate(WAITS_NAMED);
            LiveTask {
                number: task.number,
                step: task.step,
                id: task.id,
                command: task.command,
                pid: task.pid,
                age: task.age,
                counted: task.counted,
                has_programs: task.has_programs,
                failure: task.failure,
                files: task.files,
                waits,
            }
        };
        self.mount.running_tasks().into_iter().map(describe).collect()
    }

    /// Gives those for which it comes too late.
    pub(super) async fn cancel(&self, numbers: Vec<u64>) -> Vec<u64> {
        tracing::info!("the operator cancels tasks {numbers:?}");
        let cancel = async |number| (!self.mount.cancel(number).await).then_some(number);
        join_all(numbers.into_iter().map(cancel)).await.into_iter().flatten().collect()
    }
}
