//! Which node id an `open` ends up on.
//!
//! The kernel looks a path up again only once, and the name may change after that too. So the second
//! OPEN must succeed on whatever id it is given. An id that nobody uses can stand for the file that
//! has the name by now. One that is in use gives its own file, which had the name during the call.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Name, State};

use super::Opened;
use super::opening::{Opening, Plan};
use crate::awaiting::{Walk, walk};
use crate::call::Fs;
use crate::error::{Error, Result, Why};
use crate::handles::{Content, OpenFile, Pace};
use crate::inodes::{Detour, FileNode, Inode, Link, Place, Role, Want};
use crate::os::syscall::{self, Syscall};
use crate::waits::Awaited;

impl Opening<'_> {
    /// Whether a handle on this plan can live on the node id that the kernel has, or which it needs.
    pub fn detour_for(&self, plan: &Plan, link: &Arc<Link>) -> Option<Want> {
        let (generation, want) = match plan {
            Plan::Join(draft) if self.access.truncates() => (Some(draft.id), Want::Rewrite),
            Plan::Join(draft) => (Some(draft.id), Want::Write),
            Plan::Empty => (None, Want::Rewrite),
            Plan::Unreadable(_) => (None, Want::Write),
            Plan::Read(found, _) if found.state == State::Growing => (Some(found.id), Want::Follow),
            Plan::Read(found, _) if self.access.may_write() => (Some(found.id), Want::Write),
            Plan::Read(found, _) if !self.is_retry && self.call.reads_under_lock(link) => {
                (Some(found.id), Want::Follow)
            }
            Plan::Read(found, _) => (Some(found.id), Want::Read),
        };
        let Some(node) = self.node.filter(|node| Arc::ptr_eq(&node.link, link)) else {
            // A name that is replaced over and over must not outrun the one retry.
            return Some(if self.node.is_some() && want == Want::Read {
                Want::Follow
            } else {
                want
            });
        };
        let suits = match (node.role, plan) {
            (Role::Committed(id), _) => want == Want::Read && generation == Some(id),
            (Role::Growing(id), Plan::Read(found, pace)) => {
                let is_sized = found.shape.declared_bytes.is_some() && *pace != Pace::AfterCommit;
                is_sized && found.id == id && want == Want::Follow && !self.access.may_write()
            }
            (Role::Growing(_), _) => false,
            (Role::Private, _) => match node.open_file().map(|file| file.content().generation()) {
                Some(_) if self.is_retry && !matches!(plan, Plan::Read(..)) => true,
                Some(open) => open == generation && !matches!(plan, Plan::Empty),
                // A first id may be shared, and be taken while an empty generation is logged.
                None => self.is_retry || matches!(plan, Plan::Join(_)),
            },
        };
        (!suits).then_some(want)
    }

    /// Has the kernel look the path up again, if it still will.
    pub fn again(&mut self, path: &Name, want: Want) -> Error {
        if self.is_retry {
            return Why::Gone.at(path);
        }
        self.call.detour(Detour { path: path.clone(), want, fetched: self.fetched.take() })
    }

    /// Whether the node id can be given to another file. A second LOOKUP's placeholder is not shared.
    pub fn is_unused(&self) -> bool {
        self.node.is_none_or(|node| node.role == Role::Private && node.open_file().is_none())
    }

    /// One more handle on what is open through the node id.
    pub fn reopen(&self) -> Option<Opened> {
        let node =
            self.node.filter(|node| node.role == Role::Private || !self.access.may_write())?;
        let file = node.open_file().filter(|_| !self.access.truncates())?;
        let hold = match file.content() {
            Content::Draft(draft) if self.access.will_write() => draft.hold(),
            _ => None,
        };
        let handle = self.call.new_handle(file, hold.as_ref(), self.access);
        Some(Opened { handle, direct: true, keep_cache: true })
    }

    /// Through `/proc/self/fd`.
    pub fn reopen_unlinked(&self) -> Option<Opened> {
        self.node?.open_file().filter(|file| file.link.unlinked.load(Relaxed))?;
        self.reopen()
    }

    /// Where the path leads, unless it led to a placeholder. Its file may have been moved since.
    pub async fn place_of(&self, path: &Name) -> Result<Option<Place>> {
        let place = self.node.map(|node| node.link.place());
        if place.as_ref().is_none_or(|place| place.path == *path) {
            return Ok(place);
        }
        let walked = walk(&self.call.fs.node, path, false);
        let (Walk::Found(place, _) | Walk::Missing(place)) =
            self.call.wait(path, Awaited::Cluster, walked).await??;
        Ok(Some(place).filter(|place| place.path == *path))
    }

    /// The name has gone since the kernel looked. `None` if it is back.
    pub async fn vanished(&mut self, path: &Name) -> Result<Option<Opened>> {
        let (call, missing) = (self.call, Error::plain(libc::ENOENT));
        if !self.is_retry {
            return Err(self.again(path, self.access.want()));
        }
        let Some(node) = self.node.filter(|_| self.is_unused()) else {
            return self.reopen().ok_or(missing).map(Some);
        };
        // The kernel leaves `O_CREAT` out of an OPEN.
        match (syscall::current(call.tid).await, self.place_of(path).await?) {
            (Syscall::Open { flags, .. }, Some(place)) if flags & libc::O_CREAT != 0 => {
                let mode = node.link.last_entry().meta.mode;
                call.create_on(self.node_id, &place, mode, self.access).await
            }
            _ => Err(missing),
        }
    }
}

impl FileNode {
    /// What a new handle on node id `id` is to see. The handles on a private id all see the same.
    pub fn attach(&self, fs: &Fs, id: u64, link: &Arc<Link>, content: Content) -> Arc<OpenFile> {
        let mut open = self.open.lock();
        if let Some(file) = open.upgrade().filter(|_| self.role == Role::Private) {
            let mut shared = file.content.write();
            // Only a write from here takes open handles to another generation.
            let is_newer = matches!(content, Content::Draft(_)) && Arc::ptr_eq(&file.link, link);
            if is_newer && shared.generation() != content.generation() {
                *shared = content;
            }
            drop(shared);
            return file;
        }
        let file = OpenFile::new(link.clone(), id, content);
        *open = Arc::downgrade(&file);
        let stands_for = |inode: Arc<Inode>| inode.link().is_some_and(|it| Arc::ptr_eq(it, link));
        if !fs.inodes.get(id).is_ok_and(stands_for) {
            let node = Self::new(link.clone(), Role::Private, None);
            *node.open.lock() = open.clone();
            fs.inodes.replace(id, Inode::File(node));
        }
        file
    }
}
