//! Step 3: which FUSE inode the handle lives on.
//!
//! The kernel looks a path up again only once, and the name may change after that too. So the second
//! OPEN must succeed on whatever id it is given. An id that nobody uses can stand for the file that
//! has the name by now. One that is in use gives its own file, which had the name during the call.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Name, State};
use weir_fs::open::Pace;
use weir_rules::{FileRule, Keep};

use crate::calls::caller::sharing;
use crate::calls::open::handle;
use crate::calls::open::opening::{Opened, Opening};
use crate::calls::open::plan::Plan;
use crate::error::{Error, Why};
use crate::files::named::NamedFile;
use crate::growing::file::GrowingFile;
use crate::handles::handle::Content;
use crate::ids::inode::Role;
use crate::processes::second_walk::{SecondWalk, Want};

impl Opening<'_> {
    /// Whether a handle on this plan can live on the FUSE inode that the kernel has, or which it needs.
    pub fn other_id_for(&self, plan: &Plan, named: &Arc<NamedFile>) -> Option<Want> {
        let only_appends = self.access.appends() && !self.access.reads();
        let writes = if only_appends { Want::Append } else { Want::Write };
        let (generation, want) = match plan {
            Plan::Join(growing) if self.access.truncates() => (Some(growing.id), Want::Rewrite),
            Plan::Join(growing) if self.needs_true_size(growing) => (None, Want::Follow),
            Plan::Join(growing) => (Some(growing.id), writes),
            Plan::Empty => (None, Want::Rewrite),
            Plan::Unreadable(_) if self.access.may_write() => (None, Want::Write),
            // On the writers' id, another task's lock would take it along to their next generation.
            Plan::Unreadable(_) => (None, Want::Follow),
            Plan::Read(found, _) if found.state == State::Growing => (Some(found.id), Want::Follow),
            Plan::Read(found, _) if self.access.may_write() => (Some(found.id), writes),
            Plan::Read(found, _)
                if !self.is_second_walk
                    && (sharing::reads_under_lock(self.call, named)
                        || sharing::reads_beside_mapping(self.call, named, found.id)
                        || self.counts_pages(named)) =>
            {
                (Some(found.id), Want::Follow)
            }
            Plan::Read(found, _) => (Some(found.id), Want::Read),
        };
        let Some(node) = self.node.filter(|node| Arc::ptr_eq(&node.named, named)) else {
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
                // The kernel looks nothing up for `/dev/stdin`, and the size that it has is right.
                // What is still open through it is shared instead, and so outlasts its name.
                let is_whole = self.is_second_walk
                    && node.open_file().is_none()
                    && found.state.sum().is_some_and(|sum| Some(sum.bytes) == node.final_size);
                (is_sized && want == Want::Follow || is_whole)
                    && found.id == id
                    && !self.access.may_write()
            }
            (Role::Growing(_), _) => false,
            _ if want == Want::Append
                && let Some(id) = sharing::appenders_id(self.call, named)
                && (id == self.fuse_ino || !self.is_second_walk) =>
            {
                id == self.fuse_ino
            }
            (_, Plan::Join(_)) if want == Want::Follow && !self.is_second_walk => false,
            (Role::Private, _) if node.is_for_readers && !self.is_second_walk => {
                matches!(plan, Plan::Read(found, _) if found.state != State::Growing)
                    && !self.access.may_write()
                    && node.open_file().is_none_or(|file| file.content().generation() == generation)
            }
            (Role::Private, _) => match node.open_file().map(|file| file.content().generation()) {
                Some(_) if self.is_second_walk && !matches!(plan, Plan::Read(..)) => true,
                // That is the writers' id, and would take a reader along to their next generation.
                Some(_) if !self.is_second_walk && matches!(plan, Plan::Read(..)) => false,
                Some(open) => open == generation && !matches!(plan, Plan::Empty),
                // A first id may be shared, and be taken while an empty generation is logged.
                None => self.is_second_walk || matches!(plan, Plan::Join(_)),
            },
        };
        (!suits).then_some(want)
    }

    /// Whether it must not have the writers' id, to which a ring has given a false size. The kernel pads
    /// the last page with zeros, and a write can keep it from learning where the file ends.
    fn needs_true_size(&self, growing: &GrowingFile) -> bool {
        !self.access.may_write() && growing.ring_slot.has_misled.load(Relaxed)
    }

    /// Whether `until-read` must go by the pages that the kernel asks for, so that they cannot be shared
    /// with another task. Before Linux 6.6 a file can be mapped only if its reads pass through them.
    fn counts_pages(&self, named: &NamedFile) -> bool {
        let counts = |rule: &FileRule| rule.keep == Keep::UntilRead && self.is_listed(Some(rule));
        !self.call.fs.maps_direct_files.load(Relaxed)
            && self.call.fs.node.pipeline().file_rule(&named.path()).is_some_and(counts)
    }

    /// Has the kernel look the path up again, if it still will.
    pub fn again(&mut self, path: &Name, want: Want) -> Error {
        if self.is_second_walk {
            return Why::Gone.at(path);
        }
        self.call.second_walk(SecondWalk { path: path.clone(), want, fetched: self.fetched.take() })
    }

    /// Whether the FUSE inode can be given to another file. A second LOOKUP's placeholder is not shared.
    pub fn is_unused(&self) -> bool {
        self.node.is_none_or(|node| node.role == Role::Private && node.open_file().is_none())
    }

    /// One more handle on what is open through the FUSE inode.
    pub fn reopen(&self) -> Option<Opened> {
        let node =
            self.node.filter(|node| node.role == Role::Private || !self.access.may_write())?;
        let file = node.open_file().filter(|_| !self.access.truncates())?;
        let hold = match file.content() {
            Content::Growing(growing) if self.access.will_write() => growing.hold(),
            _ => None,
        };
        let handle = handle::new_handle(self.call, file, hold.as_ref(), self.access);
        Some(Opened { handle, direct: true, keep_cache: true, flushes: true })
    }

    /// Through `/proc/self/fd`.
    pub fn reopen_unlinked(&self) -> Option<Opened> {
        self.node?.open_file().filter(|file| file.named.unlinked.load(Relaxed))?;
        self.reopen()
    }
}
