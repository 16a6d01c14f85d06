//! The directories whose files are being put on tasks' shelves, and what takes them off again.
//!
//! A shelf says only "nothing has changed since". So any change to a file's entry withdraws the file, and
//! any to its directory, or to a name on the way there, ends the session. A view that has lapsed may have
//! missed either, so all files are then withdrawn, and the way is checked before any comes back.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use weir_core::{DirId, DirInfo, Effect, Entry, Mark, Name};
use weir_node::{Observer, Reader};
use weir_preload::board::digest;
use weir_preload::shelf::Session;

use crate::files::shelved::{Shelf, Shelved};
use crate::processes::process::Process;

/// Of one directory. With its own few, the holder's descriptors stay within the kernel's default limit.
pub(crate) const MOST_FILES: usize = 4000;

#[derive(Default)]
pub(crate) struct Shelves(pub RwLock<Vec<Arc<Supply>>>);

/// One session of one task's shelf.
pub(crate) struct Supply {
    /// The process that has listed the directory. The handles count as its.
    pub lister: Arc<Process>,
    pub session: Session,
    pub dir: DirId,
    pub path: Name,
    /// The holder's process id, or 0.
    pub holder: AtomicU32,
    pub state: Mutex<State>,
    pub stirred: Notify,
    /// Cancelled once the holder has no descriptor left.
    pub gone: CancellationToken,
}

#[derive(Default)]
pub(crate) struct State {
    /// How the directory stood when the task's wait for it ended. Nothing can be taken before that.
    pub listed: Option<Standing>,
    pub way: Vec<(DirId, Name)>,
    /// A view has been loaded afresh since the way was checked. Nothing is ordered meanwhile.
    pub is_in_doubt: bool,
    /// The names to look at again. `None` until there is a holder.
    pub changed: Option<BTreeSet<Name>>,
    /// What the holder is opening now.
    pub orders: HashMap<Name, Order>,
    /// The inodes and files that it may have open, by their tags.
    pub held: HashMap<u64, (u64, Arc<Shelved>)>,
}

impl State {
    fn is_on_way(&self, dir: DirId, name: Option<&Name>) -> bool {
        self.way.iter().any(|step| step.0 == dir && name.is_none_or(|it| *it == step.1))
    }
}

#[derive(Clone)]
pub(crate) struct Order {
    pub file: Arc<Shelved>,
    pub entry: Entry,
    pub reading: Reader,
    pub has_handle: bool,
}

/// What an `open` learns from its directory: whether to mark its task, and whether to forget its views.
#[derive(PartialEq)]
pub(crate) struct Standing(Option<Mark>, u64);

impl Standing {
    /// `None` unless it has fired, and is at `path`.
    pub fn of(info: &DirInfo, path: &Name) -> Option<Self> {
        let mark = || info.short.as_ref().map(|short| short.mark.clone());
        (info.exists && info.fired && info.path == *path).then(|| Self(mark(), info.crossed_at))
    }
}

impl Supply {
    pub fn shelf(&self) -> &Shelf {
        &self.lister.task.views.shelf
    }

    pub fn is_on(&self) -> bool {
        self.shelf().lock().is_in(self.session)
    }

    pub fn end(&self) {
        let mut shelf = self.shelf().lock();
        if shelf.is_in(self.session) {
            shelf.end();
        }
        self.stirred.notify_one();
    }
}

impl Shelves {
    pub fn find(&self, suits: impl Fn(&Supply) -> bool) -> Option<Arc<Supply>> {
        self.0.read().iter().find(|it| suits(it)).cloned()
    }

    pub fn is_held(&self, dir: Option<DirId>) -> bool {
        self.find(|it| it.holder.load(SeqCst) != 0 && dir.is_none_or(|dir| dir == it.dir)).is_some()
    }

    /// Whether there is a holder, and the caller is neither one nor of a task that has a session.
    pub fn come_before<'a>(&self, caller: impl FnOnce() -> &'a Arc<Process>) -> bool {
        self.is_held(None) && {
            let Process { pid, task, .. } = &**caller();
            self.find(|it| it.lister.task.key == task.key || it.holder.load(SeqCst) == *pid)
                .is_none()
        }
    }

    /// Ends those that `suit`, and waits until their holders have closed everything.
    pub async fn recall(&self, suits: impl Fn(&Supply) -> bool) {
        let found = Vec::from_iter(self.0.read().iter().filter(|it| suits(it)).cloned());
        found.iter().for_each(|supply| supply.end());
        for supply in found.iter().filter(|it| it.holder.load(SeqCst) != 0) {
            supply.gone.cancelled().await;
        }
    }
}

impl Observer for Shelves {
    /// A busy node is nearly always behind, so a shelf goes by what is [pending](Self::pending).
    fn behind(&self, is_behind: bool) {
        if !is_behind {
            self.0.read().iter().for_each(|supply| supply.shelf().lock().set_behind(false));
        }
    }

    fn pending(&self, effect: &Effect) {
        let (dir, name, has_entries) = match effect {
            Effect::NameChanged { dir, name } => (*dir, Some(name), true),
            Effect::DirChanged { dir, wholly } => (*dir, None, *wholly),
            _ => return,
        };
        for supply in self.0.read().iter() {
            if supply.dir == dir || has_entries && supply.state.lock().is_on_way(dir, name) {
                supply.shelf().lock().set_behind(true);
            }
        }
    }

    fn changed(&self, dir: DirId, name: Option<&Name>) {
        for supply in self.0.read().iter() {
            let mut state = supply.state.lock();
            match name {
                Some(name) if supply.dir == dir => {
                    let Some(changed) = &mut state.changed else { continue };
                    supply.shelf().lock().withdraw(digest(&[&supply.path.join(name)]));
                    changed.extend((changed.len() < MOST_FILES).then(|| name.clone()));
                    supply.stirred.notify_one();
                }
                None if supply.dir == dir || state.is_on_way(dir, None) => {
                    supply.shelf().lock().withdraw_if(|_| true);
                    state.is_in_doubt = true;
                    supply.stirred.notify_one();
                }
                _ if state.is_on_way(dir, name) => supply.end(),
                _ => {}
            }
        }
    }

    fn follows(&self, dir: DirId) -> bool {
        self.find(|it| it.dir == dir).is_some()
    }

    fn stands(&self, dir: DirId, info: Option<&DirInfo>) {
        for supply in self.0.read().iter().filter(|it| it.dir == dir) {
            let listed = &supply.state.lock().listed;
            if listed.is_some() && *listed != info.and_then(|it| Standing::of(it, &supply.path)) {
                supply.end();
            }
        }
    }
}
