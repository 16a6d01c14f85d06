//! The saver: the one node that changes `save_to` folders, which is the leader of one shard.
//!
//! It works on each folder in rounds of its own, so one that fails or hangs delays no other. `round`
//! asks the shards what they owe, `order` and `versions` decide what may be done now, and `target`
//! does it behind the `fence`. Large files' bytes are copied by their holders, on `commission`.

mod commission;
mod doubts;
mod drafts;
mod proof;
mod round;

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

pub use self::doubts::Doubt;
use self::round::Saver;
use crate::Node;
pub(crate) use weir_archive::site::{BEGAN_NS, mount_point_of};
pub use weir_archive::site::{check_is_mounted, check_is_not_bare};

/// The shards call each tick while they owe anything. A node that is not called for this long has
/// nothing to do, or no longer leads.
const CALLED_WITHIN: Duration = Duration::from_secs(1);
/// How long a folder rests after a round in which all failed.
const REST: Duration = Duration::from_millis(200);
/// A call to a folder that takes longer is reported.
const ANSWERS_WITHIN: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct Saves {
    calls: watch::Sender<()>,
    commissions: commission::Commissions,
    /// The folders that are being worked on, each with what is wrong with it.
    targets: Mutex<BTreeMap<String, Option<String>>>,
}

impl Saves {
    pub fn problems(&self) -> Vec<String> {
        self.targets.lock().values().flatten().cloned().collect()
    }

    fn note(&self, save_to: &str, problem: Option<String>) {
        if let Some(noted) = self.targets.lock().get_mut(save_to) {
            if let (None, Some(problem)) = (&noted, &problem) {
                tracing::error!("{problem}; it is kept, and will be tried again");
            }
            *noted = problem;
        }
    }
}

impl Node {
    /// Some shard owes something, and this node is the saver.
    pub(crate) fn save(&self) {
        let saves = &self.0.saves;
        saves.calls.send_replace(());
        for save_to in self.pipeline().targets() {
            let mut targets = saves.targets.lock();
            if !targets.contains_key(save_to) {
                targets.insert(save_to.to_owned(), None);
                self.spawn(self.clone().serve_target(save_to.to_owned()));
            }
        }
    }

    async fn serve_target(self, save_to: String) {
        let given_up = async {
            let mut changes = self.roster_changes();
            while self.pipeline().targets().contains(&save_to[..])
                && changes.changed().await.is_ok()
            {}
        };
        tokio::select! {
            () = given_up => {}
            () = self.run_rounds(&save_to) => {}
        }
        self.0.saves.targets.lock().remove(&save_to);
    }

    async fn run_rounds(&self, save_to: &str) {
        let mut calls = self.0.saves.calls.subscribe();
        let mut saver = Saver::new(self.clone(), save_to);
        let mut called_at = tokio::time::Instant::now();
        loop {
            let report = saver.round().await;
            let has_failed = report.problem.is_some();
            self.0.saves.note(save_to, report.problem);
            if has_failed && !report.has_advanced {
                sleep(REST).await;
            }
            let goes_on = report.has_advanced && called_at.elapsed() < CALLED_WITHIN;
            match timeout(if goes_on { Duration::ZERO } else { CALLED_WITHIN }, calls.changed())
                .await
            {
                Ok(_) => called_at = tokio::time::Instant::now(),
                Err(_) if goes_on => {}
                Err(_) => return,
            }
        }
    }

    /// Runs work that touches the folder `save_to`, which may hang.
    async fn on_target<T: Send + 'static>(
        &self,
        save_to: &str,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let mut work = pin!(tokio::task::spawn_blocking(work));
        if let Ok(done) = timeout(ANSWERS_WITHIN, &mut work).await {
            return done?;
        }
        let problem = format!("cannot save to {save_to:?}: it has not answered for a long time");
        self.0.saves.note(save_to, Some(problem));
        let done = work.await;
        self.0.saves.note(save_to, None);
        done?
    }
}
