//! `chmod`, `chown`, `utimes` and the way into `truncate`.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Meta, MetaChange, Outcome, ShardOp};

use super::attributes::Attributes;
use crate::calls::Call;
use crate::error::{Error, Result, Why};
use crate::state::handles::Content;
use crate::state::ids::{FileNode, Inode};
use crate::state::link::NamedFile;
use crate::state::now_ns;
use crate::state::sizes::UNKNOWN_SIZE;
use crate::state::waits::Awaited;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Changes {
    pub size: Option<u64>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub meta: MetaChange,
    pub drops_set_ids: bool,
}

impl Call {
    pub async fn setattr(
        &self,
        node_id: u64,
        handle: Option<u64>,
        changes: Changes,
    ) -> Result<Attributes> {
        let inode = self.reached(node_id).await?;
        let (uid, gid) = self.fs.owner;
        let is_given_away = changes.uid.unwrap_or(uid) != uid || changes.gid.unwrap_or(gid) != gid;
        // root's `tar x` and `cp -p` would otherwise fail on every file.
        if is_given_away && self.uid != 0 {
            let path = inode.link().map(|link| link.path()).unwrap_or_default();
            return Err(Why::Unsupported("owners other than the mount's").at(&path));
        }
        if let Inode::File(node) = &*inode
            && changes.drops_set_ids
        {
            self.drop_set_ids(&node.link).await?;
        }
        let mut meta = changes.meta;
        let mut resized = None;
        if let Some(size) = changes.size {
            resized = Some(self.truncate(node_id, handle, size).await?);
            meta.mtime_ns = None;
        }
        if meta.mode.is_some() || meta.atime_ns.is_some() || meta.mtime_ns.is_some() {
            match (&*inode, inode.link()) {
                (_, Some(link)) => self.set_meta(link, meta).await?,
                (Inode::Dir(_), None) => apply(&mut self.fs.root_meta.lock(), meta),
                _ => return Err(Error::plain(libc::ENOENT)),
            }
        }
        // The kernel takes the size in this answer as it does any other, but nobody is to wait.
        match (&*inode, resized) {
            (Inode::File(node), Some(size)) => {
                Ok(Attributes { size, ..self.stat_link(&node.link).await? })
            }
            (Inode::File(node), None) => {
                let attributes = self.stat_link(&node.link).await?;
                Ok(Attributes { size: node.size_without_waiting(self), ..attributes })
            }
            _ => self.getattr(node_id, false).await,
        }
    }

    /// A file that an ordinary user changes stops being set-user-ID. The kernel leaves this to a
    /// server that spares it a question before every write.
    pub async fn drop_set_ids(&self, link: &NamedFile) -> Result<()> {
        let mode = link.last_entry().meta.mode;
        // Without the group's `x`, its bit does not mean set-group-ID.
        let kept = mode & !if mode & 0o010 == 0 { 0o4000 } else { 0o6000 };
        if kept == mode {
            return Ok(());
        }
        let change =
            MetaChange { mode: Some(kept), atime_ns: None, mtime_ns: None, ctime_ns: now_ns() };
        self.set_meta(link, change).await
    }

    async fn set_meta(&self, link: &NamedFile, change: MetaChange) -> Result<()> {
        self.await_logged(&link.path()).await?;
        let place = link.place();
        let mut entry = link.last_entry();
        // A commit sets the time of the last write, so it must not overtake this.
        let mut hold = None;
        if let (Some(draft), Some(mtime_ns)) = (self.fs.draft_of(&entry), change.mtime_ns) {
            hold = draft.hold();
            self.drain(&draft).await?;
            match hold {
                Some(_) => draft.mtime_ns.store(mtime_ns, Relaxed),
                None => drop(self.wait(&place.path, Awaited::Cluster, draft.catch_up()).await?),
            }
        }
        if link.unlinked.load(Relaxed) {
            apply(&mut entry.meta, change);
        } else if self.entry_of(link).await?.is_none() {
            return Err(Why::Stale("another node has moved or removed it").at(&place.path));
        } else {
            let set = ShardOp::SetMeta { dir: place.dir, name: place.name.clone(), change };
            if let Outcome::Entry(changed) = self.change(&place, set).await? {
                entry = changed;
            }
        }
        link.saw(&entry);
        drop(hold);
        Ok(())
    }
}

impl FileNode {
    /// A size that the kernel may cut reads off at.
    fn size_without_waiting(&self, call: &Call) -> u64 {
        match (self.final_size, self.open_file().map(|file| file.content())) {
            (Some(size), _) => size,
            (_, Some(Content::Draft(draft))) => draft.size_for_kernel(),
            (_, Some(Content::Reader(reader))) => match reader.try_size() {
                Some(Ok(size)) => size,
                _ => {
                    reader.misstate(call.tid);
                    UNKNOWN_SIZE
                }
            },
            _ => {
                let entry = self.link.last_entry();
                call.fs
                    .draft_of(&entry)
                    .map_or(Attributes::of(&entry).size, |draft| draft.size_for_kernel())
            }
        }
    }
}

fn apply(meta: &mut Meta, change: MetaChange) {
    meta.mode = change.mode.unwrap_or(meta.mode);
    meta.atime_ns = change.atime_ns.unwrap_or(meta.atime_ns);
    meta.mtime_ns = change.mtime_ns.unwrap_or(meta.mtime_ns);
    meta.ctime_ns = now_ns();
}
