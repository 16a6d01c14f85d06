//! Copying one generation to the overflow, from wherever its bytes are, and having it listed.

use weir_core::{GenId, Generation, Incarnation, OverflowOp, Request, ShardOp, State, Stowed, Sum};
use weir_data_io::Reading;
use weir_store::{Draft, PIECE_BYTES};

use crate::Node;
use weir_archive::random::random;

const PIECE: u64 = PIECE_BYTES as u64;

impl Node {
    /// None if that cannot be done now. Its holders then keep it.
    pub(super) async fn stow(&self, folder: u32, generation: &Generation) -> Option<()> {
        let (id, reading) = (generation.id, self.salvage(generation));
        let (bytes, recency, matched) = match generation.state {
            State::Committed(sum) => (sum.bytes, u64::MAX, Vec::new()),
            State::Failed(_) => {
                let best = reading.survivor().await.ok()?;
                // A node's copy is chosen over one that is as good only if that is damaged.
                let listed = generation.rare.stowed.as_ref().map(|it| it.worth());
                if best.node.is_some()
                    && listed >= Some((best.recency, best.bytes))
                    && best.bytes > 0
                {
                    return None;
                }
                (best.bytes, best.recency, best.matched)
            }
            State::Growing | State::Freed(_) => return None,
        };
        let copy = Stowed {
            folder,
            by: self.incarnation()?,
            number: random(),
            bytes,
            recency,
            is_damaged: false,
        };
        if let Some(listed) =
            generation.rare.stowed.as_deref().filter(|it| it.worth() >= copy.worth())
        {
            return self.list_stowed(id, *listed, generation.state.sum(), matched).await;
        }
        let mut draft = self.0.store.overflow().draft(id, copy).await.ok()?;
        fill(&mut draft, &reading, bytes).await?;
        drop(reading);
        let sum = draft.sum();
        if generation.state.sum().is_some_and(|committed| committed != sum) {
            tracing::error!(
                "generation {id} was read with a wrong checksum, and stays where it is"
            );
            return None;
        }
        draft.finish().await.ok()?;
        self.list_stowed(id, copy, Some(sum), matched).await
    }

    pub(super) async fn list_stowed(
        &self,
        generation: GenId,
        copy: Stowed,
        sum: Option<Sum>,
        matched: Vec<Incarnation>,
    ) -> Option<()> {
        let op = ShardOp::Overflow(OverflowOp::Stow { generation, copy, sum, matched });
        self.call(Request::Shard(generation.shard(), op)).await.ok().map(drop)
    }
}

/// Pieces of nothing but zeros become holes.
async fn fill(draft: &mut Draft, from: &Reading, bytes: u64) -> Option<()> {
    let mut offset = 0;
    while offset < bytes {
        let len = (bytes - offset).min(PIECE);
        let piece = from.read_vec(offset, len as usize, false).await.ok();
        let piece = piece.filter(|piece| piece.len() as u64 == len)?;
        if piece.iter().any(|&byte| byte != 0) {
            draft.write(offset, piece).await.ok()?;
            offset += len;
        } else {
            offset = (from.hole_end(offset).await / PIECE * PIECE).max(offset + len);
        }
    }
    Some(())
}
