//! OPEN, in steps, which are repeated if the file changes meanwhile:
//!
//! 1. [`find`] the entry, or wait for there to be one.
//! 2. [`plan`] what the handle is to see, or wait for a commit.
//! 3. Check that the kernel's [`node_id`] suits that, or have it walk the path again.
//! 4. Make the [`handle`].
//! 5. Give the kernel the bytes of a [`small`] file.

mod create;
mod find;
mod handle;
mod node_id;
mod plan;
mod small;

use weir_core::Name;

use self::plan::Plan;
use crate::calls::Call;
use crate::error::{Error, Result};
use crate::place::Place;
use crate::state::ids::{FileNode, Inode, OnStat, Placeholder, SecondWalk, Want};

/// The flags of an `open`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Access(pub i32);

impl Access {
    pub fn reads(self) -> bool {
        self.0 & libc::O_ACCMODE != libc::O_WRONLY
    }

    pub fn may_write(self) -> bool {
        self.0 & libc::O_ACCMODE != libc::O_RDONLY || self.truncates()
    }

    /// `O_RDWR` alone does not make a writer: gfortran asks for it in programs that only read.
    pub fn will_write(self) -> bool {
        !self.reads() || self.truncates()
    }

    pub fn truncates(self) -> bool {
        self.0 & libc::O_TRUNC != 0
    }

    /// The node id to ask for, if nothing is known of the file. One that truncates is never shared:
    /// were the name to change again, it could not fall back on what others have open.
    pub fn want(self) -> Want {
        match (self.truncates(), self.will_write()) {
            (true, _) => Want::Rewrite,
            (_, true) => Want::Write,
            _ => Want::Follow,
        }
    }

    pub fn appends(self) -> bool {
        self.0 & libc::O_APPEND != 0
    }
}

pub(crate) struct Opened {
    pub handle: u64,
    /// Every read and write comes here, past the kernel's page cache.
    pub direct: bool,
    /// What the kernel has cached under this node id is still right.
    pub keep_cache: bool,
    /// Each `close` comes here, and not only the last.
    pub flushes: bool,
}

pub(super) struct Opening<'a> {
    pub call: &'a Call,
    pub access: Access,
    pub node_id: u64,
    /// `None` for a placeholder.
    pub node: Option<&'a FileNode>,
    /// The kernel has already looked the path up again, and will not do so twice.
    pub is_second_walk: bool,
    /// The kernel holds the directory's lock, so this must not wait for a writer.
    pub in_create: bool,
    pub fetched: Option<weir_node::Reader>,
}

impl Call {
    pub async fn open(&self, node_id: u64, access: Access) -> Result<Opened> {
        let opened = self.open_node(node_id, access, false).await?;
        self.fill_cache(node_id, &opened).await;
        Ok(opened)
    }

    pub async fn open_node(&self, node_id: u64, access: Access, in_create: bool) -> Result<Opened> {
        if let Inode::Placeholder(Placeholder { path, stat, .. }) = &*self.fs.inodes.get(node_id)?
            && let &OnStat::Creating { dir, mode } = stat
        {
            drop(self.take_second_walk());
            if !in_create && !access.will_write() {
                return Err(Error::plain(libc::ENOENT));
            }
            let place = Place { dir, name: path.split().1.into(), path: path.clone() };
            if let Some(opened) = self.create_in_open(node_id, place, mode, access).await? {
                return Ok(opened);
            }
        }
        let inode = self.fs.inodes.get(node_id)?;
        let (node, path) = match &*inode {
            Inode::File(node) => (Some(node), node.link.path()),
            Inode::Placeholder(placeholder) => (None, placeholder.path.clone()),
            _ => return Err(Error::plain(libc::EISDIR)),
        };
        let second_walk = self.take_second_walk().filter(|second_walk| second_walk.leads_to(&path));
        let is_second_walk = second_walk.is_some();
        let (path, fetched) = match second_walk {
            Some(second_walk) if *second_walk.path != *SecondWalk::ANYWHERE.as_bytes() => {
                (second_walk.path, second_walk.fetched)
            }
            _ => (path, None),
        };
        let opening =
            Opening { call: self, access, node_id, node, is_second_walk, in_create, fetched };
        opening.run(path).await
    }
}

impl Opening<'_> {
    pub async fn run(mut self, path: Name) -> Result<Opened> {
        let call = self.call;
        if let Some(opened) = self.reopen_unlinked().or_else(|| self.open_fetched(&path)) {
            return Ok(opened);
        }
        let pipeline = call.fs.node.pipeline();
        let rule = pipeline.file_rule(&path);
        if !self.access.will_write() && !self.in_create {
            call.await_retry(&path).await?;
        }
        let mut place = self.place_of(&path).await?;
        loop {
            let Some((found, entry)) = self.find(place.take(), &path, rule).await? else {
                match self.vanished(&path).await? {
                    Some(opened) => return Ok(opened),
                    None => place = self.place_of(&path).await?,
                }
                continue;
            };
            let Some(file) = entry.file() else {
                // A symbolic link may lead to any file, and the kernel's second walk is its last.
                return Err(self.again(&SecondWalk::ANYWHERE.into(), self.access.want()));
            };
            let wanted =
                u16::from(self.access.reads()) << 2 | u16::from(self.access.may_write()) << 1;
            call.permit(entry.meta.mode, wanted)?;
            let link = call.fs.inodes.link(found.clone(), &entry);
            match self.plan(&entry, &file.current, rule).map_err(|why| why.at(&path))? {
                Some(plan) => {
                    if let Some(opened) = self.carry_out(plan, &found, &link, rule).await? {
                        return Ok(opened);
                    }
                }
                None => self.await_commit(&found, &file.current, rule).await?,
            }
            place = Some(found);
        }
    }
}
