//! `mkdir`, `mknod` and `symlink`.

use weir_core::{DirId, Entry, Kind, Name, Outcome, Refusal, ShardOp, Topic};

use super::{Access, Found};
use crate::awaiting::{Walk, walk};
use crate::calls::Call;
use crate::error::{Error, Result, Why};
use crate::place::Place;
use crate::state::ids::{Inode, OnStat, ROOT};
use crate::state::new_meta;
use crate::state::waits::Awaited;
use crate::state::write::Hold;

impl Call {
    /// A name's place in a directory that is about to change.
    pub async fn new_place(&self, parent: u64, name: Name) -> Result<Place> {
        let dir = match &*self.reached(parent).await? {
            Inode::Dir(dir) => dir.id,
            Inode::Placeholder(placeholder) if placeholder.stat == OnStat::Exists => {
                self.wait(&name, Awaited::Cluster, self.make_real(&placeholder.path)).await??
            }
            _ => return Err(Error::plain(libc::ENOENT)),
        };
        Ok(self.place_in(dir, name).await?.0)
    }

    /// Makes the directories that `mkdir -p` was told exist.
    async fn make_real(&self, path: &Name) -> Result<DirId> {
        loop {
            match walk(&self.fs.node, path, true).await? {
                Walk::Found(_, Entry { kind: Kind::Dir(dir), .. }) => return Ok(dir),
                Walk::Found(..) => return Err(Error::plain(libc::ENOTDIR)),
                Walk::Missing(place) => {
                    let maker = self.process().task.identity.attempt;
                    match self.fs.node.mkdir(place.dir, place.name, new_meta(0o755), maker).await {
                        Ok(_) | Err(Refusal::Exists) => {}
                        Err(refusal) => return Err(Why::from(refusal).at(path)),
                    }
                }
            }
        }
    }

    pub(super) fn inode_number(&self, node_id: u64) -> u64 {
        self.fs.inodes.get(node_id).ok().and_then(|inode| Some(inode.link()?.inode)).unwrap_or(ROOT)
    }

    /// After `EEXIST` a program goes on to use the name, so this node must have heard of it.
    pub(super) async fn refused(&self, place: &Place, refusal: Refusal) -> Error {
        if refusal == Refusal::Exists {
            drop(self.logged(&place.path, self.fs.node.sync(Topic::Dir(place.dir))).await);
        }
        Why::from(refusal).at(&place.path)
    }

    pub async fn mkdir(&self, parent: u64, name: Name, mode: u16) -> Result<Found> {
        let place = self.new_place(parent, name).await?;
        let entry = self.make_dir(&place, mode).await?;
        Ok(self.found(place, &entry, self.inode_number(parent)))
    }

    pub(super) async fn make_dir(&self, place: &Place, mode: u16) -> Result<Entry> {
        if let Some(entry) = self.make_again(place).await? {
            return self.made(place, &entry).await.map(|()| entry);
        }
        let maker = self.process().task.identity.attempt;
        let made = self.fs.node.mkdir(place.dir, place.name.clone(), new_meta(mode), maker);
        match self.logged(&place.path, made).await? {
            Ok(entry) => self.made(place, &entry).await.map(|()| entry),
            Err(refusal) => Err(self.refused(place, refusal).await),
        }
    }

    /// The kernel carries a pipe's bytes itself.
    pub async fn mkfifo(&self, parent: u64, name: Name, mode: u16) -> Result<Found> {
        let place = self.new_place(parent, name.clone()).await?;
        self.roll_back(&place).await?;
        let pipe = ShardOp::MakePipe { dir: place.dir, name, meta: new_meta(mode) };
        match self.change(&place, pipe).await? {
            Outcome::Entry(entry) => Ok(self.found(place, &entry, ROOT)),
            _ => Err(Error::plain(libc::EIO)),
        }
    }

    /// Of a regular file.
    pub async fn mknod(&self, parent: u64, name: Name, mode: u16) -> Result<Found> {
        let (found, opened) = self.create(parent, name, mode, Access(libc::O_EXCL)).await?;
        self.fs.release(opened.handle);
        Ok(found)
    }

    pub async fn unsupported(&self, parent: u64, name: Name, what: &'static str) -> Error {
        let place = self.new_place(parent, name).await;
        place.map_or_else(|error| error, |place| Why::Unsupported(what).at(&place.path))
    }

    pub async fn symlink(&self, parent: u64, name: Name, target: Name) -> Result<Found> {
        let place = self.new_place(parent, name.clone()).await?;
        self.roll_back(&place).await?;
        let link = ShardOp::Symlink { dir: place.dir, name, meta: new_meta(0o777), target };
        match self.change(&place, link).await? {
            Outcome::Entry(entry) => {
                self.made(&place, &entry).await?;
                Ok(self.found(place, &entry, ROOT))
            }
            _ => Err(Error::plain(libc::EIO)),
        }
    }

    pub fn readlink(&self, node_id: u64) -> Result<Name> {
        match self.fs.inodes.get(node_id)?.link().map(|link| link.last_entry().kind) {
            Some(Kind::Symlink(target)) => Ok(target),
            _ => Err(Error::plain(libc::EINVAL)),
        }
    }

    /// What is at a place. If it grows here, it goes on doing so while the hold lasts.
    pub(super) async fn held_entry(
        &self,
        place: &Place,
        must_be_free: bool,
    ) -> Result<(Option<Entry>, Option<Hold>)> {
        loop {
            let entry = match must_be_free {
                true => self.free_entry(place).await?,
                false => self.settled_entry(place).await?,
            };
            match entry.as_ref().and_then(|entry| self.fs.draft_of(entry)).map(|draft| draft.hold())
            {
                Some(None) => {}
                hold => return Ok((entry, hold.flatten())),
            }
        }
    }
}
