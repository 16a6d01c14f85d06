//! Filling a new generation with an old one's bytes.

use std::sync::atomic::Ordering::Relaxed;

use weir_node::Reading;

use crate::error::Why;
use crate::growing::file::GrowingFile;

const COPY_PIECE_BYTES: usize = 1 << 20;
/// A copy leaves a hole for each block that is like this.
static ZEROS: [u8; 64 << 10] = [0; _];

/// Unless the copy is streamed, a sparse file stays so. With `shares`, the copy takes no memory of
/// its own where it can do without.
pub(crate) async fn copy(
    from: &Reading,
    to: &GrowingFile,
    bytes: u64,
    shares: bool,
) -> std::result::Result<(), Why> {
    let is_streamed = to.writer.shape().streamed;
    for mut offset in (0..bytes).step_by(COPY_PIECE_BYTES) {
        let len = (bytes - offset).min(COPY_PIECE_BYTES as u64) as usize;
        let mut rest = Vec::new();
        for slice in from.read_slices(offset, len).await? {
            let is_hole = !is_streamed
                && slice.chunks(ZEROS.len()).all(|block| *block == ZEROS[..block.len()]);
            if rest.is_empty() && shares && !is_hole && to.writer.share(offset, &slice).is_ok() {
                offset += slice.len() as u64;
            } else {
                // A write that waits for room must not hold memory that could be spilled.
                rest.extend_from_slice(&slice);
            }
        }
        for block in rest.chunks(if is_streamed { len } else { ZEROS.len() }) {
            let end = offset + block.len() as u64;
            match !is_streamed && *block == ZEROS {
                true => to.zeros_end.store(end, Relaxed),
                false => to.writer.write(offset, block).await?,
            }
            offset = end;
        }
    }
    if to.zeros_end.load(Relaxed) > to.len() {
        to.writer.truncate(to.zeros_end.load(Relaxed)).await?;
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
