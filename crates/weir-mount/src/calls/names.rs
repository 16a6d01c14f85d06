//! `mkdir`, `rmdir`, `unlink`, `symlink` and `rename`.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::{
    DirId, Entry, Generation, Kind, Name, Outcome, Refusal, Rename, Shape, ShardOp, Topic,
};
use weir_rules::FileCommit;

use super::{Access, Found};
use crate::awaiting::{Walk, are_committed, walk};
use crate::call::{Call, new_meta};
use crate::error::{Error, Result, Why};
use crate::inodes::{Inode, Place, Pretence, ROOT};
use crate::waits::Awaited;
use crate::write::{Hold, Origin, Terms, committed_bytes};

impl Call {
    /// A name's place in a directory that is about to change.
    pub async fn new_place(&self, parent: u64, name: Name) -> Result<Place> {
        let dir = match &*self.reached(parent).await? {
            Inode::Dir(dir) => dir.id,
            Inode::Placeholder(placeholder) if placeholder.stat == Pretence::Exists => {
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
                    match self.fs.node.mkdir(place.dir, place.name, new_meta(0o755)).await {
                        Ok(_) | Err(Refusal::Exists) => {}
                        Err(refusal) => return Err(Why::from(refusal).at(path)),
                    }
                }
            }
        }
    }

    fn inode_number(&self, node_id: u64) -> u64 {
        self.fs.inodes.get(node_id).ok().and_then(|inode| Some(inode.link()?.inode)).unwrap_or(ROOT)
    }

    /// After `EEXIST` a program goes on to use the name, so this node must have heard of it.
    async fn refused(&self, place: &Place, refusal: Refusal) -> Error {
        if refusal == Refusal::Exists {
            drop(self.logged(&place.path, self.fs.node.sync(Topic::Dir(place.dir))).await);
        }
        Why::from(refusal).at(&place.path)
    }

    pub async fn mkdir(&self, parent: u64, name: Name, mode: u16) -> Result<Found> {
        let place = self.new_place(parent, name).await?;
        let made = self.fs.node.mkdir(place.dir, place.name.clone(), new_meta(mode));
        match self.logged(&place.path, made).await? {
            Ok(entry) => Ok(self.found(place, &entry, self.inode_number(parent))),
            Err(refusal) => Err(self.refused(&place, refusal).await),
        }
    }

    /// Only of regular files.
    pub async fn mknod(&self, parent: u64, name: Name, mode: Option<u16>) -> Result<Found> {
        let Some(mode) = mode else {
            return Err(self.unsupported(parent, name, "pipes, sockets or devices").await);
        };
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
        let link = ShardOp::Symlink { dir: place.dir, name, meta: new_meta(0o777), target };
        match self.change(&place, link).await? {
            Outcome::Entry(entry) => Ok(self.found(place, &entry, ROOT)),
            _ => Err(Error::plain(libc::EIO)),
        }
    }

    pub fn readlink(&self, node_id: u64) -> Result<Name> {
        match self.fs.inodes.get(node_id)?.link().map(|link| link.last_entry().kind) {
            Some(Kind::Symlink(target)) => Ok(target),
            _ => Err(Error::plain(libc::EINVAL)),
        }
    }

    pub async fn rmdir(&self, parent: u64, name: Name) -> Result<()> {
        let place = self.new_place(parent, name).await?;
        let entry = self.entry_at(&place).await?;
        let removed = self.fs.node.rmdir(place.dir, place.name.clone());
        let removed = self.logged(&place.path, removed).await?;
        removed.map_err(|refusal| Why::from(refusal).at(&place.path))?;
        self.removed(&place, entry.as_ref());
        Ok(())
    }

    pub async fn unlink(&self, parent: u64, name: Name) -> Result<()> {
        let place = self.new_place(parent, name.clone()).await?;
        // Readers that have it open are owed the commit of a file that was closed before this.
        let (entry, _hold) = self.held_entry(&place, false).await?;
        self.change(&place, ShardOp::Unlink { dir: place.dir, name }).await?;
        self.removed(&place, entry.as_ref());
        Ok(())
    }

    /// What is open of it lives on as scratch space, until it is closed.
    fn removed(&self, place: &Place, entry: Option<&Entry>) {
        let Some(entry) = entry else { return };
        self.fs.inodes.link(place.clone(), entry).unlinked.store(true, Relaxed);
        if let Some(draft) = self.fs.draft_of(entry) {
            draft.delete();
        }
    }

    /// What is at a place. If it grows here, it goes on doing so while the hold lasts.
    async fn held_entry(
        &self,
        place: &Place,
        must_be_free: bool,
    ) -> Result<(Option<Entry>, Option<Hold>)> {
        loop {
            let entry = match must_be_free {
                true => self.writable_entry(place).await?,
                false => self.settled_entry(place).await?,
            };
            match entry.as_ref().and_then(|entry| self.fs.draft_of(entry)).map(|draft| draft.hold())
            {
                Some(None) => {}
                hold => return Ok((entry, hold.flatten())),
            }
        }
    }

    pub async fn rename(&self, from: (u64, Name), to: (u64, Name), no_replace: bool) -> Result<()> {
        let from = self.new_place(from.0, from.1).await?;
        let to = self.new_place(to.0, to.1).await?;
        if from.dir.shard() != to.dir.shard() {
            return Err(Why::from(Refusal::CrossShard).at(&to.path));
        }
        let (entry, hold) = self.held_entry(&from, true).await?;
        let entry = entry.ok_or_else(|| Error::plain(libc::ENOENT))?;
        let (replaced, replaced_hold) = self.held_entry(&to, !no_replace).await?;
        let mut terms = self.terms(&to.path);
        let current = entry.file().map(|file| &file.current);
        if let Some(of) = current.filter(|_| hold.is_none())
            && self.must_grow_again(of, &from, &terms).await
        {
            if replaced_hold.is_some() && !no_replace {
                self.change(&to, ShardOp::Unlink { dir: to.dir, name: to.name.clone() }).await?;
            }
            let origin = Origin::Moved { of, entry: &entry, no_replace };
            self.start(&to, &from, origin).await?.enlist(self.process());
        } else {
            self.move_entry(&from, &to, no_replace, hold.as_ref(), &mut terms).await?;
            self.fs.inodes.link(to.clone(), &entry);
        }
        self.removed(&to, replaced.as_ref().filter(|replaced| replaced.inode != entry.inode));
        if let Kind::Dir(_) = entry.kind {
            self.follow_directory(&from.path, &to.path);
            // Other nodes' kernels may remember the old name.
            tokio::time::sleep(crate::shortcuts::LONGEST_LIFE).await;
        }
        Ok(())
    }

    async fn move_entry(
        &self,
        from: &Place,
        to: &Place,
        no_replace: bool,
        hold: Option<&Hold>,
        terms: &mut Terms,
    ) -> Result<()> {
        let draft = hold.map(Hold::draft);
        let old_shape = draft.map(|draft| draft.writer.shape());
        if let Some(Shape { streamed: true, declared_bytes: told @ Some(_) }) = old_shape
            && told != terms.shape.declared_bytes
        {
            return Err(Why::Unsupported("way to take back a size that readers have been told")
                .at(&to.path));
        }
        if let Some(draft) = draft {
            self.drain(draft).await?;
            terms.shape.streamed &= draft.zeros_end.load(Relaxed) == 0;
            draft.writer.reshape(terms.shape).map_err(|error| Why::from(error).at(&to.path))?;
            terms.shape = draft.writer.shape();
        }
        let rename = Rename {
            from_dir: from.dir,
            from: from.name.clone(),
            to_dir: to.dir,
            to: to.name.clone(),
            no_replace,
            replaces_dir: None,
            shape: draft.map(|_| terms.shape),
        };
        let renamed =
            self.logged(&to.path, self.fs.node.rename(rename)).await.inspect_err(|_| {
                // Nobody will learn which name's rule it is to meet.
                draft.inspect(|draft| draft.fail("a process was killed while it renamed it"));
            })?;
        match (draft.zip(old_shape), &renamed) {
            (Some((draft, _)), Ok(_)) => draft.set_terms(terms.clone()),
            (Some((draft, shape)), Err(_)) => drop(draft.writer.reshape(shape)),
            (None, _) => {}
        }
        match renamed {
            Ok(_) => Ok(()),
            Err(refusal) => Err(self.refused(to, refusal).await),
        }
    }

    /// Whether a committed file has yet to meet the rule of the name that it is being given.
    async fn must_grow_again(&self, file: &Generation, from: &Place, terms: &Terms) -> bool {
        let Ok(bytes) = committed_bytes(file) else { return false };
        let old = self.terms(&from.path);
        match terms.commit {
            _ if terms.is_unruled => false,
            FileCommit::Close | FileCommit::Closes(1) => false,
            FileCommit::Bytes(wanted) => bytes != wanted,
            FileCommit::Closes(_) | FileCommit::Exit => {
                old.is_unruled || old.commit != terms.commit
            }
            FileCommit::After(_) => !are_committed(&self.fs.node, &terms.prerequisites).await,
        }
    }

    /// Files that grow below a renamed directory are judged by their new paths' rules. Their shapes
    /// are in the log and stay, so one whose declared size would change keeps its rule.
    fn follow_directory(&self, from: &Name, to: &Name) {
        let drafts: Vec<_> = self.fs.drafts.iter().map(|draft| draft.clone()).collect();
        for draft in drafts {
            let place = draft.link.place();
            let Some(below) = place.path.strip_prefix(&*from.join(b"")) else { continue };
            let path = to.join(below);
            let terms = self.terms(&path);
            let shape = draft.writer.shape();
            if !draft.link.unlinked.load(Relaxed)
                && shape.declared_bytes == terms.shape.declared_bytes
            {
                draft.set_terms(Terms { shape, ..terms });
            }
            draft.link.moved(Place { path, ..place });
        }
    }
}
