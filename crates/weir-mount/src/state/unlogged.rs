//! The files and directories that this node's writers have made, and that the log does not have yet.
//!
//! They are in no view. A call that would meet one waits here until it is logged or refused.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::SetOnce;
use weir_core::{DirId, Name};
use weir_node::{Changes, Node};

/// Beyond this many, writers wait for the log again.
const MOST_NAMES: usize = 4096;
/// Once the log has been late, nobody gives it another chance for this long.
const HURRY_FOR: Duration = Duration::from_secs(1);
const VIEWS_KEPT: usize = 64;
/// This many creates, each this soon after the last, are a series of small files.
const SERIES: (u32, Duration) = (16, Duration::from_millis(20));

#[derive(Default)]
pub(crate) struct Unlogged(Mutex<State>);

#[derive(Default)]
struct State {
    names: HashMap<Name, Arc<Pending>>,
    late_at: Option<Instant>,
    /// How many creates have come close together, and when the last did.
    series: Option<(u32, Instant)>,
    kept: VecDeque<(DirId, Changes)>,
}

pub(crate) struct Pending {
    pub is_dir: bool,
    task: u64,
    ended: SetOnce<()>,
}

impl Pending {
    pub fn has_ended(&self) -> bool {
        self.ended.initialized()
    }

    /// Returns once the log has it, or its task has failed for the refusal.
    pub async fn ended(&self) {
        self.ended.wait().await;
    }
}

impl Unlogged {
    /// [`Unlogged::remove`] must follow.
    pub fn add(&self, path: &Name, is_dir: bool, task: u64) -> Arc<Pending> {
        let pending = Arc::new(Pending { is_dir, task, ended: SetOnce::new() });
        self.0.lock().names.insert(path.clone(), pending.clone());
        pending
    }

    pub fn remove(&self, path: &Name, pending: &Arc<Pending>) {
        let names = &mut self.0.lock().names;
        if names.get(path).is_some_and(|known| Arc::ptr_eq(known, pending)) {
            names.remove(path);
        }
        let _ = pending.ended.set(());
    }

    pub fn get(&self, path: &Name) -> Option<Arc<Pending>> {
        self.0.lock().names.get(path).cloned()
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().names.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.0.lock().names.len() < MOST_NAMES
    }

    /// Waits for all that a task has made so far.
    pub async fn logged_for(&self, task: u64) {
        let own: Vec<_> =
            self.0.lock().names.values().filter(|it| it.task == task).cloned().collect();
        for pending in own {
            pending.ended().await;
        }
    }

    pub fn note_late(&self) {
        self.0.lock().late_at = Some(Instant::now());
    }

    pub fn is_hurried(&self) -> bool {
        self.0.lock().late_at.is_some_and(|at| at.elapsed() < HURRY_FOR)
    }

    /// Counts a create, and says whether it is one of a quick series.
    pub fn is_in_series(&self) -> bool {
        let (series, (least, gap)) = (&mut self.0.lock().series, SERIES);
        let count = series.filter(|(_, at)| at.elapsed() < gap).map_or(0, |(count, _)| count);
        series.insert((least.min(count + 1), Instant::now())).0 == least
    }

    /// Keeps the view of a directory in which writers find theirs. It would otherwise be dropped
    /// between two scans, and could not be loaded while its leader is in trouble.
    pub fn keep_view(&self, node: &Node, dir: DirId) {
        if self.0.lock().kept.iter().any(|(kept, _)| *kept == dir) {
            return;
        }
        let view = node.keep_view(dir);
        let _oldest = {
            let kept = &mut self.0.lock().kept;
            kept.push_back((dir, view));
            (kept.len() > VIEWS_KEPT).then(|| kept.pop_front())
        };
    }
}
