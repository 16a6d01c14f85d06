//! `link`.
//!
//! A generation has one name, by whose rule it commits and is kept. So the new name gets a copy, its
//! *twin*. While both exist neither can be changed in place, since the other would not show it.

use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::{join_all, try_join};
use weir_core::{Entry, GenId, Kind, Name, Outcome, Query, Request, ShardOp};

use super::Found;
use crate::calls::Call;
use crate::calls::start::Origin;
use crate::error::{Error, Result, Why};
use crate::place::Place;
use crate::state::ids::ROOT;
use crate::state::sizes::committed_bytes;
use crate::state::waits::Awaited;

const COPY_PIECE_BYTES: usize = 1 << 20;
/// The most other names that a file can have.
const MAX_TWINS: usize = 63;

impl Call {
    pub async fn link(&self, node_id: u64, parent: u64, name: Name) -> Result<Found> {
        let source = self.fs.inodes.get(node_id)?.link().cloned();
        let source = source.ok_or_else(|| Error::plain(libc::ENOENT))?;
        let from = source.place();
        let (entry, held) = self.held_entry(&from, true).await?;
        let entry = entry.filter(|entry| entry.inode == source.inode);
        let entry = entry.ok_or_else(|| Error::plain(libc::ENOENT))?;
        let original = match &entry.kind {
            Kind::File(file) => &file.current,
            Kind::Symlink(target) => return self.symlink(parent, name, target.clone()).await,
            _ => return Err(Error::plain(libc::EPERM)),
        };
        if original.twins.len() >= MAX_TWINS {
            return Err(Error::plain(libc::EMLINK));
        }
        let to = self.new_place(parent, name).await?;
        let (mode, draft) = (entry.meta.mode, held.as_ref().map(|held| held.draft()));
        let origin = match draft {
            Some(draft) if draft.is_open() || !draft.is_written_by(self.process()) => {
                let what =
                    "hard link to a file that is open for writing, or that another task writes";
                return Err(Why::Unsupported(what).at(&from.path));
            }
            Some(_) => Origin::New { mode },
            None => {
                let bytes = committed_bytes(original).map_err(|why| why.at(&from.path))?;
                Origin::Linked { of: original, bytes, mode }
            }
        };
        let hold = self.start(&to, &from, origin).await?;
        let (twin, write_handle) = (hold.draft(), hold.write_handle(self.process()));
        let filled = async {
            if let Some(draft) = draft {
                for offset in (0..draft.len()).step_by(COPY_PIECE_BYTES) {
                    let piece = draft.writer.read(offset, COPY_PIECE_BYTES).await?;
                    twin.writer.write(offset, &piece).await?;
                }
            }
            let others = original.twins.iter().chain([&original.id]);
            let links = others.map(|&other| {
                try_join(self.twin(other, twin.id, true), self.twin(twin.id, other, true))
            });
            join_all(links).await.into_iter().try_for_each(|linked| linked.map(drop))
        };
        let filled = self.wait(&to.path, Awaited::Copy, filled).await;
        let filled = filled.and_then(|filled| filled.map_err(|why| why.at(&to.path)));
        if let Err(error) = &filled {
            twin.fail(&format!("it could not be linked: {}", error.why));
        }
        let mtime_ns = draft.map_or(entry.meta.mtime_ns, |draft| draft.mtime_ns.load(Relaxed));
        twin.mtime_ns.store(mtime_ns, Relaxed);
        twin.release(&write_handle);
        filled?;
        let entry = self.entry_at(&to).await?.ok_or_else(|| Error::plain(libc::ENOENT))?;
        Ok(self.found(to, &entry, ROOT))
    }

    /// Tells the twins of a file that has lost its name.
    pub(super) async fn untwin(&self, place: &Place, entry: &Entry) {
        let Some(gone) = entry.file().map(|file| &file.current) else { return };
        if !gone.twins.is_empty() {
            let each = gone.twins.iter().map(|&twin| self.twin(twin, gone.id, false));
            // A twin that is not told finds out when it is written.
            drop(self.logged(&place.path, join_all(each)).await);
        }
    }

    /// Refuses a change in place of a file that has another name.
    pub async fn check_single(&self, place: &Place, entry: &Entry) -> Result<()> {
        for &twin in entry.file().iter().flat_map(|file| &file.current.twins) {
            let located = self.fs.node.call(Request::Query(Query::Locate(twin)));
            let located = self.wait(&place.path, Awaited::Cluster, located).await?;
            let is_gone =
                |found: &Option<weir_core::Located>| found.as_ref().is_none_or(|it| !it.is_current);
            if !matches!(&located, Ok(Outcome::Located(found)) if is_gone(found)) {
                return Err(Why::Linked.at(&place.path));
            }
        }
        Ok(())
    }

    async fn twin(
        &self,
        generation: GenId,
        twin: GenId,
        is_linked: bool,
    ) -> std::result::Result<(), Why> {
        let op = ShardOp::Twin { generation, twin, is_linked };
        self.fs.node.call(Request::Shard(generation.shard(), op)).await?;
        Ok(())
    }
}
