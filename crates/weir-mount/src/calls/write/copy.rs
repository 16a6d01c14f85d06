//! Filling a new generation with an old one's bytes.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use weir_core::Holes;
use weir_node::{Node, Reading, Writer};

use crate::error::Why;
use crate::growing::file::GrowingFile;

const COPY_PIECE_BYTES: usize = 1 << 20;
/// A copy leaves a hole for each block that is like this.
static ZEROS: [u8; 64 << 10] = [0; _];

/// For how long a copy may find no room while its directory is locked.
const LOCKED_SECONDS: u32 = 10;

/// Runs a copy for `link` or `rename`. The kernel keeps their directories locked, so that nobody on this
/// node could delete a file there to make room. It is therefore refused if it stalls.
pub(crate) async fn while_locked(
    node: &Node,
    to: &Writer,
    copy: impl Future<Output = Result<(), Why>>,
) -> Result<(), Why> {
    let (mut copy, mut stalled_seconds) = (std::pin::pin!(copy), 0);
    loop {
        let len = to.progress().written_bytes;
        if let Ok(copied) = tokio::time::timeout(Duration::from_secs(1), &mut copy).await {
            return copied;
        }
        let is_stalled =
            len == to.progress().written_bytes && node.stalled_for_room().contains(&to.id());
        stalled_seconds = if is_stalled { stalled_seconds + 1 } else { 0 };
        if stalled_seconds == LOCKED_SECONDS {
            to.stop_waiting_for_room();
        }
    }
}

/// Unless the copy is streamed, a sparse file stays so. With `shares`, the copy takes no memory of
/// its own where it can do without. `zeros_end` is told where the last hole ends. The shortest of the
/// original's holes stays one, however short it is.
pub(crate) async fn copy(
    from: &Reading,
    holes: Holes,
    to: &Writer,
    zeros_end: &AtomicU64,
    bytes: u64,
    shares: bool,
) -> std::result::Result<(), Why> {
    let (is_streamed, hole) = (to.shape().streamed, holes.shortest());
    let (mut offset, mut is_sparse) = (0, false);
    while offset < bytes {
        // Bytes that are at hand never make it wait, and its caller must stay killable.
        tokio::task::yield_now().await;
        if is_sparse {
            let hole_end = from.hole_end(offset).await.min(bytes - 1);
            offset = offset.max(hole_end - hole_end % COPY_PIECE_BYTES as u64);
            zeros_end.store(offset, Relaxed);
        }
        let start = offset;
        let len = (bytes - offset).min(COPY_PIECE_BYTES as u64) as usize;
        let mut rest = Vec::new();
        for slice in from.read_slices(offset, len).await? {
            let end = offset + slice.len() as u64;
            let is_hole = hole.start < end && offset < hole.end
                || !is_streamed && slice.chunks(ZEROS.len()).all(|block| ZEROS.starts_with(block));
            if rest.is_empty() && shares && !is_hole && to.share(offset, &slice).is_ok() {
                offset = end;
            } else {
                // A write that waits for room must not hold memory that could be spilled.
                rest.extend_from_slice(&slice);
            }
        }
        for block in rest.chunks(if is_streamed { len } else { ZEROS.len() }) {
            let is_empty = !is_streamed && *block == ZEROS;
            let edge = |at: u64| at.saturating_sub(offset).min(block.len() as u64) as usize;
            let (from, until) = (edge(hole.start), edge(hole.end));
            let parts =
                [(&block[..from], false), (&block[from..until], true), (&block[until..], false)];
            for (part, is_hole) in parts.into_iter().filter(|part| !part.0.is_empty()) {
                let end = offset + part.len() as u64;
                match is_empty || is_hole && ZEROS.starts_with(part) {
                    true => zeros_end.store(end, Relaxed),
                    false => to.write(offset, part).await?,
                }
                offset = end;
            }
        }
        is_sparse = !is_streamed
            && to.progress().written_bytes <= start
            && zeros_end.load(Relaxed) == offset;
        offset = start + len as u64;
    }
    if zeros_end.load(Relaxed) > to.progress().written_bytes {
        to.truncate(zeros_end.load(Relaxed)).await?;
    }
    Ok(())
}

/// As [`copy`], of all of a file that has grown here.
pub(crate) async fn copy_growing(
    from: &GrowingFile,
    to: &GrowingFile,
) -> std::result::Result<(), Why> {
    for offset in (0..from.len()).step_by(ZEROS.len()) {
        let block = from.writer.read(offset, ZEROS.len()).await?;
        if block != ZEROS {
            to.writer.write(offset, &block).await?;
        }
        tokio::task::consume_budget().await;
    }
    Ok(to.writer.truncate(from.len()).await?)
}
