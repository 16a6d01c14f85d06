//! Telling a writer's death from its `close`. The kernel sends the same requests for both.
//!
//! | The file stays open through | What shows the death |
//! |---|---|
//! | a descriptor | the dying thread's FLUSH |
//! | a mapping, or an io_uring's table | nothing but the RELEASE, so the process is looked at then |
//!
//! Where its status cannot be seen, the file is in doubt: see [`GrowingFile::suspect`].

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use weir_process::exit::{Exit, mishap};
use weir_tasks::Event;

use crate::growing::file::{GrowingFile, State};
use crate::processes::process::Process;

/// How long after its task's end a process's status may still be on its way.
const REPORT_LAG: Duration = Duration::from_secs(2);
const UNSEEN: &str = "ended in a way that this kernel does not show";

impl GrowingFile {
    /// `process` has the file open.
    pub fn judge(self: &Arc<Self>, process: &Arc<Process>, exit: Exit) {
        match exit {
            Exit::Running => {}
            Exit::With(status) => {
                mishap(status).inspect(|mishap| self.fail(&process.blame(mishap)));
            }
            Exit::Hidden { .. } | Exit::Unseen => self.suspect(process),
        }
    }

    /// A process has ended with the file open, and its status cannot be seen yet. The file waits
    /// for that, and fails if its tasks end first.
    pub fn suspect(self: &Arc<Self>, process: &Arc<Process>) {
        self.update(|state| {
            state.suspects.push(process.clone());
            state.tell(Event::Doubted);
        });
        let (growing, process) = (self.clone(), process.clone());
        tokio::spawn(async move {
            let is_over =
                || growing.until(|it| !it.growth.is_growing() || !it.growth.has_running_task());
            tokio::select! {
                () = process.life.recorded() => growing.update(State::judge_suspects),
                () = is_over() => drop(timeout(REPORT_LAG, process.life.recorded()).await),
            }
            is_over().await;
            growing.update(|state| {
                state.judge_suspects();
                if state.suspects.iter().any(|suspect| Arc::ptr_eq(suspect, &process)) {
                    state.tell(Event::Failed(process.blame(UNSEEN).into()));
                }
            });
        });
    }

    /// Returns once every doubt that its tasks have left behind has been settled, and no other
    /// caller, such as one that renames over it, keeps the closed file from being judged.
    pub async fn judged(&self) {
        let is_over = |state: &State| state.growth.is_growing() && !state.growth.has_running_task();
        let is_kept = |state: &State| {
            !state.suspects.is_empty()
                || state.unwinding > 0
                || state.growth.is_held() && !state.is_open()
        };
        self.until(|state| !is_over(state) || !is_kept(state)).await;
    }
}

impl State {
    pub fn judge_suspects(&mut self) {
        for process in std::mem::take(&mut self.suspects) {
            let failed = |mishap: &str| Event::Failed(process.blame(mishap).into());
            match process.life.status().map(weir_process::exit::mishap) {
                Some(Some(mishap)) => self.tell(failed(&mishap)),
                Some(None) => self.tell(Event::Cleared),
                None if process.life.seems_killed() => self.tell(failed("was killed")),
                None => self.suspects.push(process),
            }
        }
    }
}
