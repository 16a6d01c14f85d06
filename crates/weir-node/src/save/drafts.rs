//! Copying a file's bytes into its draft.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use weir_core::{Digester, OwedFile};

use crate::Node;
use weir_archive::target::finish_draft;

/// On one node. Small files spend their time in `fsync`, where those that run together share the disk's work.
pub(super) const DRAFTS_AT_ONCE: usize = 16;
const CHUNK_BYTES: usize = 256 << 10;
/// So that no one `fsync` passes for a hang.
const SYNC_EVERY_BYTES: u64 = 256 << 20;
/// A file whose holders are silent for longer is left to a later round.
const READ_WITHIN: Duration = Duration::from_secs(20);

impl Node {
    /// Gives the digest. `wrote` is told how far it has come, and can stop it with an error.
    pub(super) async fn fill_draft(
        &self,
        save_to: &str,
        file: &OwedFile,
        create: impl FnOnce() -> io::Result<File> + Send + 'static,
        wrote: impl Fn(u64) -> io::Result<()>,
    ) -> io::Result<u64> {
        let reader = self.open(file.dir, &file.generation).map_err(io::Error::other)?;
        let draft = Arc::new(self.on_target(save_to, create).await?);
        let (mut offset, end) = (0, file.generation.state.sum().map_or(0, |sum| sum.bytes));
        let mut digester = Digester::default();
        while offset < end {
            let read = timeout(READ_WITHIN, reader.read_vec(offset, CHUNK_BYTES, false)).await;
            let bytes = read.map_err(|_| io::Error::other("its holders are silent"))?;
            let bytes = bytes.map_err(io::Error::other)?;
            if bytes.is_empty() {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let syncs =
                offset / SYNC_EVERY_BYTES != (offset + bytes.len() as u64) / SYNC_EVERY_BYTES;
            offset += bytes.len() as u64;
            let draft = draft.clone();
            let write = move || {
                (&*draft).write_all(&bytes)?;
                digester.add(&bytes);
                if syncs {
                    draft.sync_data()?;
                }
                Ok(digester)
            };
            digester = self.on_target(save_to, write).await?;
            wrote(offset)?;
        }
        let meta = file.meta;
        self.on_target(save_to, move || finish_draft(&draft, meta)).await?;
        Ok(digester.digest())
    }
}
