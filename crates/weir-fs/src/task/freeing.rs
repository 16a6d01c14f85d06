//! Telling the shards what a task has read through.

use std::sync::Arc;

use weir_core::{GenId, Outcome, Refusal, Request, RootOp, ShardOp, TaskId};

use crate::{Fs, Host};

const MARKED_AT_ONCE: usize = 4096;

impl<H: Host> Fs<H> {
    /// Frees, for the part of its [`reader`](weir_core::Launch::reader), what `task` has read through. Its success
    /// must be in the log: a task that counts as failed is run again, and needs its inputs.
    ///
    /// Only a retired node is refused, and the root's leader then does the rest.
    pub async fn mark_read(&self, task: TaskId, reader: &Arc<str>, read: Vec<GenId>) {
        if !read.is_empty() && self.tell_shards(task, reader, read).await.is_ok() {
            let marked = Request::Root(RootOp::Marked { task, shard: None, moved: Vec::new() });
            let node = self.clone();
            self.spawn(async move { drop(node.call(marked).await) });
        }
    }

    /// Follows those that renames have taken to other shards.
    async fn tell_shards(
        &self,
        task: TaskId,
        reader: &Arc<str>,
        read: Vec<GenId>,
    ) -> Result<(), Refusal> {
        let mut pending = Vec::from_iter(read.into_iter().map(|id| (id, id.shard())));
        while !pending.is_empty() {
            let mut all = std::mem::take(&mut pending);
            all.sort_unstable_by_key(|&(_, shard)| shard);
            let of_shards = all.chunk_by(|one, other| one.1 == other.1);
            for batch in Vec::from_iter(of_shards.flat_map(|files| files.chunks(MARKED_AT_ONCE))) {
                // Once the root's leader has taken over, a repeat may have set these aside again.
                self.incarnation().filter(|&it| it == task.node).ok_or(Refusal::Retired)?;
                let generations = batch.iter().map(|&(id, _)| id).collect();
                let mark = ShardOp::MarkRead { generations, step: reader.clone() };
                if let Outcome::Elsewhere(moved) =
                    self.call(Request::Shard(batch[0].1, mark)).await?
                {
                    pending.extend(moved);
                }
            }
        }
        Ok(())
    }
}
