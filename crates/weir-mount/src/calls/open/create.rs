//! CREATE.
//!
//! The kernel holds a directory's lock through it, so programs that fill one directory would wait for
//! the log one at a time. There CREATE answers `ESTALE`, the second LOOKUP shows a placeholder, and the
//! file is made in its OPEN, which holds no lock. `O_EXCL` cannot go this way: the kernel would take the
//! name to exist.

use std::time::Duration;

use weir_core::{Name, Topic};

use super::{Access, Opened};
use crate::calls::start::Origin;
use crate::calls::{Attributes, Call, Found};
use crate::error::{Error, Result, Why};
use crate::place::Place;
use crate::state::handles::Content;
use crate::state::ids::{Inode, Key, OnStat, Placeholder, Role, SecondWalk, Want};
use crate::state::sizes::UNKNOWN_SIZE;
use crate::state::waits::Awaited;
use crate::state::write::Hold;

impl Call {
    pub async fn create(
        &self,
        parent: u64,
        name: Name,
        mode: u16,
        access: Access,
    ) -> Result<(Found, Opened)> {
        let is_second_walk = self.take_second_walk().is_some();
        let ahead = match is_second_walk {
            false => self.start_ahead(parent, &name, mode, access).await.transpose(),
            true => None,
        };
        let started = match ahead {
            Some(started) => started,
            None => {
                let place = self.new_place(parent, name.clone()).await?;
                match self.start_small(&place, mode, access).await? {
                    Some(hold) => Ok(hold),
                    None if self.is_crowded(parent, access) && !is_second_walk => {
                        let (path, want) = (place.path, Want::Create { mode });
                        return Err(self.second_walk(SecondWalk { path, want, fetched: None }));
                    }
                    None => self.start(&place, &place, Origin::New { mode }).await,
                }
            }
        };
        let hold = match started {
            // Another node made it after the kernel had looked.
            Err(Error { why: Why::Plain(libc::EEXIST), .. }) if access.0 & libc::O_EXCL == 0 => {
                let place = self.new_place(parent, name).await?;
                let synced = self.fs.node.sync(weir_core::Topic::Dir(place.dir));
                self.wait(&place.path, Awaited::Cluster, synced).await?;
                if is_second_walk {
                    return self.open_instead(place, mode, access).await;
                }
                let want = access.want();
                return Err(self.second_walk(SecondWalk { path: place.path, want, fetched: None }));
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
    pub async fn open_instead(
        &self,
        place: Place,
        mode: u16,
        access: Access,
    ) -> Result<(Found, Opened)> {
        let stat = OnStat::Creating { dir: place.dir, mode };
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

    pub fn open_created(&self, node_id: u64, hold: &Hold, access: Access) -> Result<Opened> {
        let draft = hold.draft().clone();
        let Inode::File(node) = &*self.fs.inodes.get(node_id)? else {
            return Err(Error::plain(libc::ESTALE));
        };
        if !access.may_write() {
            draft.release(&hold.write_handle(self.process()));
        }
        let file = node.attach(&self.fs, node_id, &hold.draft().link, Content::Draft(draft));
        let handle = self.new_handle(file, Some(hold).filter(|_| access.may_write()), access);
        Ok(Opened { handle, direct: true, keep_cache: false, flushes: true })
    }

    /// Whether this CREATE is better left to an OPEN.
    pub fn is_crowded(&self, parent: u64, access: Access) -> bool {
        let parent = self.fs.inodes.get(parent);
        let is_crowded =
            matches!(parent.as_deref(), Ok(Inode::Dir(dir)) if dir.crowd.join(self.tid));
        is_crowded && access.will_write() && access.0 & libc::O_EXCL == 0
    }

    /// Makes the file, and turns the placeholder's node id into its. `None` if another caller has
    /// made it first: the id then stands for that file, and is to be opened as any other.
    pub async fn create_in_open(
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
            drop(self.second_walk(SecondWalk { path, want: Want::Write, fetched: None }));
            return Ok(None);
        }
    }

    /// Makes a file, and gives it a node id that nobody uses. `None` if the name is taken.
    pub async fn create_on(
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
