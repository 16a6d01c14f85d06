//! The writers that a task's listings need not wait for, and what it must show at its end for that.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use weir_core::{DirId, DirView, Entry, Name};
use weir_node::awaiting::writer_of;
use weir_rules::Pipeline;
use weir_tasks::{Excuse, POLLED_FOR, Pass};

/// Long enough for the other folders of one glob. The writer may then be at work again.
const EXCUSED_FOR: Duration = Duration::from_secs(1);
const MOST_FOLDERS: usize = 256;

#[derive(Default)]
pub(crate) struct Listed {
    /// By the writers' numbers, each with when it was last given.
    pub excuses: watch::Sender<BTreeMap<u64, (Excuse, Instant)>>,
    owed: Mutex<Vec<Owed>>,
    /// When it last made a name that it owed.
    paid_at: Mutex<Option<Instant>>,
    awaited: Mutex<HashMap<DirId, Awaited>>,
}

/// A name for which a writer was polling when a listing went on without it.
pub(crate) struct Owed {
    pub name: Name,
    /// See [`Excuse::Polls`].
    pub readers: Vec<u64>,
    pub dir: DirId,
    pub listed: DirView,
}

/// A folder that gained inputs while the task waited to list it. So no script has put the task behind
/// that folder's writers, and it counts on weir to know their last.
pub(crate) struct Awaited {
    pub path: Name,
    before: DirView,
    pub listed: DirView,
    /// Whether it has opened a name that was there before, and one that was not.
    has_opened: [bool; 2],
}

impl Owed {
    /// An input of `step` that has come to the folder since its listing, and not from one of the readers.
    pub fn late_input(&self, view: &DirView, pipeline: &Pipeline, step: &str) -> Option<Name> {
        let is_others =
            |entry: &Entry| writer_of(entry).is_none_or(|it| !self.readers.contains(&it));
        let new =
            view.entries().filter(|(name, it)| self.listed.get(name).is_none() && is_others(it));
        let mut paths = new.map(|(name, _)| view.info().path.join(&name));
        paths.find(|path| pipeline.awaits_name(step, path) || pipeline.awaits_below(step, path))
    }

    /// Completes "it …".
    pub fn mishap(&self, late: &Name) -> String {
        format!(
            "listed its inputs before {late} came, since their writer was polling for {}",
            self.name
        )
    }
}

impl Listed {
    pub fn allow(&self, pass: &Pass) {
        // Its writer has yet to see the name, and cannot have polled for long enough since.
        let is_stale = self.paid_at.lock().is_some_and(|at| at.elapsed() < POLLED_FOR / 2);
        if !is_stale || !matches!(pass.excuse, Excuse::Polls { .. }) {
            let each = pass.writers.iter().map(|&it| (it, (pass.excuse.clone(), Instant::now())));
            self.excuses.send_modify(|all| all.extend(each));
        }
    }

    pub fn excuse(&self, writer: u64) -> Option<Excuse> {
        let (excuse, given) = self.excuses.borrow().get(&writer)?.clone();
        (given.elapsed() < EXCUSED_FOR).then_some(excuse)
    }

    pub fn owes(&self, owed: Owed) {
        let mut all = self.owed.lock();
        all.retain(|it| (&it.name, it.dir) != (&owed.name, owed.dir));
        all.push(owed);
    }

    /// Returns what it owes no longer, since it is about to make `path`.
    pub fn will_add(&self, path: &Name) -> Vec<Owed> {
        let paid = Vec::from_iter(self.owed.lock().extract_if(.., |it| it.name == *path));
        if !paid.is_empty() {
            *self.paid_at.lock() = Some(Instant::now());
            self.excuses.send_modify(BTreeMap::clear);
        }
        paid
    }

    pub fn take_owed(&self) -> Vec<Owed> {
        std::mem::take(&mut self.owed.lock())
    }

    /// Follows each listing of a folder whose writer has no `tasks`.
    pub fn listed(&self, dir: DirId, path: &Name, before: DirView, listed: DirView) {
        let mut awaited = self.awaited.lock();
        if let Some(known) = awaited.get_mut(&dir) {
            known.listed = listed;
        } else if awaited.len() < MOST_FOLDERS
            && listed.entries().any(|(name, _)| before.get(&name).is_none())
        {
            awaited.insert(
                dir,
                Awaited { path: path.clone(), before, listed, has_opened: [false; 2] },
            );
        }
    }

    pub fn opens(&self, path: impl FnOnce() -> Name) {
        let mut awaited = self.awaited.lock();
        let Some(path) = (!awaited.is_empty()).then(path) else { return };
        for folder in awaited.values_mut() {
            let below = path.strip_prefix(&*folder.path.join(b""));
            if let Some(name) = below.and_then(|below| below.split(|&byte| byte == b'/').next()) {
                folder.has_opened[usize::from(folder.before.get(name).is_none())] = true;
            }
        }
    }

    /// Leaves out the folders where it has picked only from what was there already, as by a scan's number.
    pub fn take_awaited(&self) -> Vec<(DirId, Awaited)> {
        let all = std::mem::take(&mut *self.awaited.lock()).into_iter();
        all.filter(|(_, folder)| folder.has_opened != [true, false]).collect()
    }
}
