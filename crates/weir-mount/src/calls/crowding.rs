//! Creates in a directory that several programs are filling at once.
//!
//! The kernel holds a directory's lock through CREATE, so they would wait for the log one at a time.
//! Here CREATE answers `ESTALE`, the second LOOKUP shows a placeholder, and the file is made in its
//! OPEN, which holds no lock. `O_EXCL` cannot go this way: the kernel would take the name to exist.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_core::Topic;

use super::{Access, Opened};
use crate::call::Call;
use crate::error::{Error, Result, Why};
use crate::inodes::{Detour, Inode, Key, Place, Role, Want};
use crate::waits::Awaited;
use crate::write::Origin;

/// Two threads' creates that are this close are taken to be in each other's way.
const CLOSE_TOGETHER: Duration = Duration::from_millis(100);

/// The recent creates in one directory.
#[derive(Default)]
pub(crate) struct Crowd(Mutex<Creates>);

#[derive(Default)]
struct Creates {
    /// Its thread and its time.
    last: Option<(u32, Instant)>,
    crowded_at: Option<Instant>,
}

impl Crowd {
    fn join(&self, tid: u32) -> bool {
        let Creates { last, crowded_at } = &mut *self.0.lock();
        let now = Instant::now();
        if last.replace((tid, now)).is_some_and(|(by, at)| by != tid && now - at < CLOSE_TOGETHER) {
            *crowded_at = Some(now);
        }
        crowded_at.is_some_and(|at| now - at < CLOSE_TOGETHER)
    }
}

impl Call {
    /// Whether this CREATE is better left to an OPEN.
    pub(super) fn is_crowded(&self, parent: u64, access: Access) -> bool {
        let parent = self.fs.inodes.get(parent);
        let is_crowded =
            matches!(parent.as_deref(), Ok(Inode::Dir(dir)) if dir.crowd.join(self.tid));
        is_crowded && access.will_write() && access.0 & libc::O_EXCL == 0
    }

    /// Makes the file, and turns the placeholder's node id into its. `None` if another caller has
    /// made it first: the id then stands for that file, and is to be opened as any other.
    pub(super) async fn create_in_open(
        &self,
        node_id: u64,
        place: Place,
        mode: u16,
        access: Access,
    ) -> Result<Option<Opened>> {
        let inodes = &self.fs.inodes;
        loop {
            if let Some(opened) = self.create_on(node_id, &place, mode, access).await? {
                return Ok(Some(opened));
            }
            let Some(entry) = self.entry_at(&place).await? else { continue };
            entry.file().ok_or_else(|| Error::plain(libc::EISDIR))?;
            let path = place.path.clone();
            inodes.replace(node_id, Inode::file(inodes.link(place, &entry), Role::Private, None));
            drop(self.detour(Detour { path, want: Want::Write, fetched: None }));
            return Ok(None);
        }
    }

    /// Makes a file, and gives it a node id that nobody uses. `None` if the name is taken.
    pub(super) async fn create_on(
        &self,
        node_id: u64,
        place: &Place,
        mode: u16,
        access: Access,
    ) -> Result<Option<Opened>> {
        let hold = match self.start(place, place, Origin::New { mode }).await {
            Err(Error { why: Why::Plain(libc::EEXIST), .. }) => {
                let synced = self.fs.node.sync(Topic::Dir(place.dir));
                return self.wait(&place.path, Awaited::Cluster, synced).await.map(|()| None);
            }
            started => started?,
        };
        let (inodes, draft) = (&self.fs.inodes, hold.draft());
        inodes.replace(node_id, Inode::file(draft.link.clone(), Role::Private, None));
        let opened = self.open_created(node_id, &hold, access)?;
        inodes.rekey(node_id, Key::Draft(draft.id));
        Ok(Some(opened))
    }
}
