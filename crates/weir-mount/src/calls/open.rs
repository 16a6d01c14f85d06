//! OPEN and CREATE.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use weir_core::Name;

use super::habits::UNKNOWN_SIZE;
use super::opening::Opening;
use super::{Attributes, Found};
use crate::call::Call;
use crate::error::{Error, Result, Why};
use crate::handles::{Content, Handle, OpenFile};
use crate::inodes::{Detour, Inode, Key, Place, Placeholder, Pretence, Role, Want};
use crate::waits::Awaited;
use crate::write::{Hold, Origin};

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
}

impl Call {
    pub async fn open(&self, node_id: u64, access: Access) -> Result<Opened> {
        self.open_node(node_id, access, false).await
    }

    async fn open_node(&self, node_id: u64, access: Access, in_create: bool) -> Result<Opened> {
        if let Inode::Placeholder(Placeholder { path, stat, .. }) = &*self.fs.inodes.get(node_id)?
            && let &Pretence::Creating { dir, mode } = stat
        {
            drop(self.take_detour());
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
        let detour = self.take_detour().filter(|detour| detour.leads_to(&path));
        let is_retry = detour.is_some();
        let (path, fetched) = match detour {
            Some(detour) if *detour.path != *Detour::ANYWHERE.as_bytes() => {
                (detour.path, detour.fetched)
            }
            _ => (path, None),
        };
        let opening = Opening { call: self, access, node_id, node, is_retry, in_create, fetched };
        opening.run(path).await
    }

    pub async fn create(
        &self,
        parent: u64,
        name: Name,
        mode: u16,
        access: Access,
    ) -> Result<(Found, Opened)> {
        let is_retry = self.take_detour().is_some();
        let place = self.new_place(parent, name).await?;
        if self.is_crowded(parent, access) && !is_retry {
            let want = Want::Create { mode };
            return Err(self.detour(Detour { path: place.path, want, fetched: None }));
        }
        let hold = match self.start(&place, &place, Origin::New { mode }).await {
            // Another node made it after the kernel had looked.
            Err(Error { why: Why::Plain(libc::EEXIST), .. }) if access.0 & libc::O_EXCL == 0 => {
                let synced = self.fs.node.sync(weir_core::Topic::Dir(place.dir));
                self.wait(&place.path, Awaited::Cluster, synced).await?;
                if is_retry {
                    return self.open_instead(place, mode, access).await;
                }
                let want = access.want();
                return Err(self.detour(Detour { path: place.path, want, fetched: None }));
            }
            started => started?,
        };
        let (draft, link) = (hold.draft().clone(), hold.draft().link.clone());
        let attributes = Attributes { size: 0, ..Attributes::of(&link.last_entry()) };
        let make = || Inode::file(link.clone(), Role::Private, None);
        let node_id = self.fs.inodes.look_up(Some(Key::Draft(draft.id)), make);
        let opened = self.open_created(node_id, &hold, access)?;
        Ok((Found { node_id, attributes, life: Duration::ZERO }, opened))
    }

    /// Answers a CREATE with the file that has the name, when the kernel will not look again.
    async fn open_instead(
        &self,
        place: Place,
        mode: u16,
        access: Access,
    ) -> Result<(Found, Opened)> {
        let stat = Pretence::Creating { dir: place.dir, mode };
        let make = || Inode::Placeholder(Placeholder { path: place.path, is_dir: false, stat });
        let node_id = self.fs.inodes.look_up(None, make);
        let opened = Box::pin(self.open_node(node_id, access, true)).await;
        let opened = opened.inspect_err(|_| self.fs.inodes.forget(node_id, 1))?;
        let file = &self.fs.handles.get(opened.handle)?.file;
        let mut attributes = Attributes::of(&file.link.last_entry());
        attributes.size = match file.content() {
            Content::Draft(draft) => draft.size_for_kernel(),
            Content::Reader(reader) => {
                reader.try_size().and_then(|it| it.ok()).unwrap_or(UNKNOWN_SIZE)
            }
            Content::Unreadable(_) => 0,
        };
        Ok((Found { node_id, attributes, life: Duration::ZERO }, opened))
    }

    pub(super) fn open_created(&self, node_id: u64, hold: &Hold, access: Access) -> Result<Opened> {
        let draft = hold.draft().clone();
        let Inode::File(node) = &*self.fs.inodes.get(node_id)? else {
            return Err(Error::plain(libc::ESTALE));
        };
        if !access.may_write() {
            draft.release(&hold.pen(self.process()));
        }
        let file = node.attach(&self.fs, node_id, &hold.draft().link, Content::Draft(draft));
        let handle = self.new_handle(file, Some(hold).filter(|_| access.may_write()), access);
        Ok(Opened { handle, direct: true, keep_cache: false })
    }

    pub fn new_handle(&self, file: Arc<OpenFile>, writes: Option<&Hold>, access: Access) -> u64 {
        let opener = self.process().clone();
        let pen = writes.map_or_else(OnceLock::new, |hold| hold.pen(&opener).into());
        let handle = Arc::new(Handle {
            pen,
            may_read: access.reads(),
            ..Handle::new(file, opener, access.may_write())
        });
        self.note_handle(&handle);
        self.fs.handles.insert(handle)
    }
}
