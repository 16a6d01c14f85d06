//! The files and directories that this node's writers have made, and that the log does not have yet.
//!
//! They are in no view. A call that would meet one waits here until it is logged or refused.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};
use weir_core::{Create, DirId, Name, Over};
use weir_node::awaiting::Place;
use weir_node::{Changes, Node};

use crate::files::named::NamedFile;

/// Beyond this many, writers wait for the log again.
const MOST_NAMES: usize = 4096;
/// Once the log has been late, nobody gives it another chance for this long.
const HURRY_FOR: Duration = Duration::from_secs(1);
/// Less than it takes to start a task elsewhere that looks for the file.
const KEPT_BACK_FOR: Duration = Duration::from_millis(3);
/// For a task that has been renaming its files, whose first names nobody looks for.
const RENAMED_WITHIN: Duration = Duration::from_millis(50);
const VIEWS_KEPT: usize = 64;
/// This many creates, each this soon after the last, are a series of small files.
const SERIES: (u32, Duration) = (16, Duration::from_millis(20));

#[derive(Default)]
pub(crate) struct Unlogged(Mutex<State>);

#[derive(Default)]
struct State {
    names: HashMap<Name, Arc<Pending>>,
    /// The latest whose create was kept back.
    last_kept_back: Option<Arc<Pending>>,
    /// The last task that has renamed a file within a directory since its last create.
    renamer: Option<u64>,
    late_at: Option<Instant>,
    /// How many creates have come close together, and when the last did.
    series: Option<(u32, Instant)>,
    kept: VecDeque<(DirId, Changes)>,
}

pub(crate) struct Pending {
    pub is_dir: bool,
    task: u64,
    path: Mutex<Name>,
    /// A create that has not been sent yet, and its file.
    kept_back: Mutex<Option<(Create, Arc<NamedFile>)>>,
    wanted: SetOnce<()>,
    renamed: SetOnce<()>,
    sent: SetOnce<()>,
    ended: SetOnce<()>,
}

impl Pending {
    pub fn path(&self) -> Name {
        self.path.lock().clone()
    }

    /// Returns once the log has it, or its task has failed for the refusal.
    pub async fn ended(&self) {
        let _ = self.wanted.set(());
        self.ended.wait().await;
    }

    /// Has a create that is kept back sent, and returns once it is.
    pub async fn sent(&self) {
        let _ = self.wanted.set(());
        self.sent.wait().await;
    }

    /// Returns when a create that is kept back is to be sent.
    pub async fn is_due(&self, expects_rename: bool) {
        let in_its_time = async {
            sleep(KEPT_BACK_FOR).await;
            if expects_rename {
                drop(timeout(RENAMED_WITHIN, self.renamed.wait()).await);
            }
        };
        tokio::select! {
            _ = self.wanted.wait() => {}
            () = in_its_time => {}
        }
    }

    pub fn kept_back_file(&self, task: u64) -> Option<Arc<NamedFile>> {
        Some(self.kept_back.lock().as_ref().filter(|_| self.task == task)?.1.clone())
    }

    /// [`Pending::note_sent`] must follow.
    pub fn take_create(&self) -> Create {
        self.kept_back.lock().take().expect("only its sender takes it").0
    }

    pub fn note_sent(&self) {
        let _ = self.sent.set(());
    }
}

impl Unlogged {
    /// [`Unlogged::remove`] must follow.
    pub fn add(&self, path: &Name, is_dir: bool, task: u64) -> Arc<Pending> {
        let (kept_back, wanted, renamed, sent, ended) = Default::default();
        let pending = Pending {
            is_dir,
            task,
            path: path.clone().into(),
            kept_back,
            wanted,
            renamed,
            sent,
            ended,
        };
        let pending = Arc::new(pending);
        self.0.lock().names.insert(path.clone(), pending.clone());
        pending
    }

    pub fn remove(&self, pending: &Arc<Pending>) {
        let (names, path) = (&mut self.0.lock().names, pending.path());
        if names.get(&path).is_some_and(|known| Arc::ptr_eq(known, pending)) {
            names.remove(&path);
        }
        let _ = pending.ended.set(());
    }

    /// Returns the one that must be sent before it.
    pub fn keep_back(
        &self,
        pending: &Arc<Pending>,
        create: Create,
        named: Arc<NamedFile>,
    ) -> Option<Arc<Pending>> {
        *pending.kept_back.lock() = Some((create, named));
        self.0.lock().last_kept_back.replace(pending.clone())
    }

    /// Changes the name that will be logged. `None` if it is too late, or the name is taken here.
    pub fn rename(&self, pending: &Arc<Pending>, to: Place, over: Over) -> Option<()> {
        let (names, mut kept_back) = (&mut self.0.lock().names, pending.kept_back.lock());
        let (create, named) = kept_back.as_mut().filter(|_| !names.contains_key(&to.path))?;
        names.remove(&std::mem::replace(&mut *pending.path.lock(), to.path.clone()));
        names.insert(to.path.clone(), pending.clone());
        (create.name, create.over) = (to.name.clone(), over);
        named.moved(to);
        let _ = pending.renamed.set(());
        Some(())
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

    pub fn note_rename(&self, task: u64) {
        self.0.lock().renamer = Some(task);
    }

    /// Asked at each create, so it is whether the task renamed its last file.
    pub fn has_just_renamed(&self, task: u64) -> bool {
        self.0.lock().renamer.take_if(|renamer| *renamer == task).is_some()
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
