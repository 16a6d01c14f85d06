//! Step 3: which node id the handle lives on.
//!
//! The kernel looks a path up again only once, and the name may change after that too. So the second
//! OPEN must succeed on whatever id it is given. An id that nobody uses can stand for the file that
//! has the name by now. One that is in use gives its own file, which had the name during the call.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use weir_core::{Entry, Name, State};
use weir_process::syscall::{self, Syscall};

use super::{Opened, Opening, Plan};
use crate::calls::{Attributes, Call, Found};
use crate::error::{Error, Why};
use crate::place::Place;
use crate::state::handles::{Content, Pace};
use crate::state::ids::{Inode, Role, SecondWalk, Want};
use crate::state::link::NamedFile;
use crate::state::sizes::UNKNOWN_SIZE;

impl Opening<'_> {
    /// Whether a handle on this plan can live on the node id that the kernel has, or which it needs.
    pub fn other_id_for(&self, plan: &Plan, link: &Arc<NamedFile>) -> Option<Want> {
        let (generation, want) = match plan {
            Plan::Join(draft) if self.access.truncates() => (Some(draft.id), Want::Rewrite),
            Plan::Join(draft) => (Some(draft.id), Want::Write),
            Plan::Empty => (None, Want::Rewrite),
            Plan::Unreadable(_) => (None, Want::Write),
            Plan::Read(found, _) if found.state == State::Growing => (Some(found.id), Want::Follow),
            Plan::Read(found, _) if self.access.may_write() => (Some(found.id), Want::Write),
            Plan::Read(found, _) if !self.is_second_walk && self.call.reads_under_lock(link) => {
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
                Some(_) if self.is_second_walk && !matches!(plan, Plan::Read(..)) => true,
                Some(open) => open == generation && !matches!(plan, Plan::Empty),
                // A first id may be shared, and be taken while an empty generation is logged.
                None => self.is_second_walk || matches!(plan, Plan::Join(_)),
            },
        };
        (!suits).then_some(want)
    }

    /// Has the kernel look the path up again, if it still will.
    pub fn again(&mut self, path: &Name, want: Want) -> Error {
        if self.is_second_walk {
            return Why::Gone.at(path);
        }
        self.call.second_walk(SecondWalk { path: path.clone(), want, fetched: self.fetched.take() })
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
        Some(Opened { handle, direct: true, keep_cache: true, flushes: true })
    }

    /// Through `/proc/self/fd`.
    pub fn reopen_unlinked(&self) -> Option<Opened> {
        self.node?.open_file().filter(|file| file.link.unlinked.load(Relaxed))?;
        self.reopen()
    }
}

impl Call {
    /// A new private id, if the caller is about to follow this file.
    pub async fn id_for_follower(&self, place: &Place, entry: &Entry) -> Option<Found> {
        let (process, current) = (self.process(), &entry.file()?.current);
        let is_followable = current.state == State::Growing
            && current.shape.streamed
            && current.shape.declared_bytes.is_none();
        if !is_followable
            || !process.following.is_habit()
            || process.second_walks.lock().iter().any(|(tid, _)| *tid == self.tid)
            || self.fs.draft_of(entry).is_some_and(|draft| draft.is_written_by(process))
        {
            return None;
        }
        let other = libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC | libc::O_PATH;
        let call = syscall::current(self.tid).await;
        if !matches!(call, Syscall::Open { flags, .. } if flags & other == 0) {
            process.following.unlearn();
            return None;
        }
        let link = self.fs.inodes.link(place.clone(), entry);
        let node_id = self.fs.inodes.look_up(None, || Inode::file(link, Role::Private, None));
        process.following.reserve(node_id);
        let attributes = Attributes { size: UNKNOWN_SIZE, ..Attributes::of(entry) };
        Some(Found { node_id, attributes, life: Duration::ZERO })
    }
}
