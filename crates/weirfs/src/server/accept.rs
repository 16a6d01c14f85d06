//! What survives of failed files, and the server's end of `weir accept`.
//!
//! What survives of a file is copied under a temporary name, and the entry that commits the copy also
//! moves it to the file's name. So the only bytes that there are stay until two nodes hold them.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::time::timeout;
use weir_core::{Author, Generation, Kind, Name, Over, Refusal, Request, Shape, ShardOp, State};
use weir_node::Writer;

use super::Server;

const HOLDER_LIMIT: Duration = Duration::from_secs(2);
const FILES_AT_ONCE: usize = 16;
const PIECE_BYTES: usize = 256 << 10;
const TEMPORARY: &str = ".weir-accept-";

impl Server {
    pub(super) async fn survivors(&self, failed: &[Generation]) -> Vec<Option<u64>> {
        let each = async |failed| {
            timeout(HOLDER_LIMIT, self.node.salvage(failed).surviving_bytes()).await.ok()?.ok()
        };
        join_all(failed.iter().map(each)).await
    }

    /// Each file's size, or why it is still failed.
    pub(super) async fn accept(&self, paths: Vec<Name>) -> Vec<Result<u64, String>> {
        let each = |path: Name| async move {
            self.accept_one(&path).await.map_err(|error| format!("{error:#}"))
        };
        stream::iter(paths).map(each).buffered(FILES_AT_ONCE).collect().await
    }

    async fn accept_one(&self, path: &Name) -> Result<u64> {
        let (dir, entry) = self.node.resolve(path, true).await?;
        let Kind::File(file) = entry.kind else { bail!("it is not a file") };
        ensure!(matches!(file.current.state, State::Failed(_)), "it has been written again");
        ensure!(
            file.previous.is_none(),
            "that would destroy its last committed version; `weir salvage --restore` puts that back"
        );
        let name = Name::from(format!("{TEMPORARY}{}", file.current.id).as_str());
        let (shape, author) = (Shape::default(), Some(Author::Remains(file.current.id)));
        // It is what lets later steps go on, so it comes first when memory is short.
        let (over, rank) = (Over::Anything, u8::MAX);
        let created =
            self.node.create(dir, name.clone(), shape, entry.meta, over, None, rank, author);
        let (writer, _) = created.await?;
        let copied = self.copy_remains(&file.current, &writer).await;
        if let Err(error) = &copied {
            // Only a node that has been retired is refused, and the next `weir accept` takes the name over.
            drop(writer.fail(error.to_string()).await);
            drop(self.node.call(Request::Shard(dir.shard(), ShardOp::Unlink { dir, name })).await);
        }
        copied
    }

    async fn copy_remains(&self, failed: &Generation, to: &Writer) -> Result<u64> {
        let (from, mut offset) = (self.node.salvage(failed), 0);
        while !failed.holders.is_empty()
            && let piece = from.read_vec(offset, PIECE_BYTES, false).await?
            && !piece.is_empty()
        {
            to.write(offset, &piece).await?;
            offset += piece.len() as u64;
        }
        match to.commit(None).await {
            Err(Refusal::Changed) => bail!("it was deleted or written again meanwhile"),
            committed => Ok(committed?.bytes),
        }
    }
}
