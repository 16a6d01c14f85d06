//! What survives of failed files, and the server's end of `weir accept`.
//!
//! What survives of a file is copied under a temporary name, and the entry that commits the copy also
//! moves it to the file's name. So the only bytes that there are stay until two nodes hold them.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::time::timeout;
use weir_core::{
    Author, DirId, Generation, Kind, Name, Over, Refusal, Request, Shape, ShardOp, State,
};
use weir_node::{Node, Reading, Writer};

use super::Server;
use crate::admin::DRAFT;

const HOLDER_LIMIT: Duration = Duration::from_secs(2);
const FILES_AT_ONCE: usize = 16;
const PIECE_BYTES: usize = 256 << 10;

impl Server {
    pub(super) async fn survivors(&self, failed: &[Generation]) -> Vec<Option<u64>> {
        let each = async |failed| {
            timeout(HOLDER_LIMIT, self.node.salvage(failed).surviving_bytes()).await.ok()?.ok()
        };
        join_all(failed.iter().map(each)).await
    }

    /// See [`Ask::Accept`](crate::admin::Ask::Accept).
    pub(super) async fn accept(&self, paths: Vec<Name>, force: bool) -> Vec<Result<u64, String>> {
        let each = |path: Name| async move {
            let accepted = match self.accept_one(&path, force).await {
                // Its holder may have released it in the middle of the copy.
                Err(_) if self.is_in_overflow(&path).await => self.accept_one(&path, force).await,
                accepted => accepted,
            };
            accepted.map_err(|error| format!("{error:#}"))
        };
        stream::iter(paths).map(each).buffered(FILES_AT_ONCE).collect().await
    }

    async fn is_in_overflow(&self, path: &Name) -> bool {
        let Ok((_, entry)) = self.node.resolve(path, true).await else { return false };
        entry.file().is_some_and(|file| file.current.rare.stowed.is_some())
    }

    async fn accept_one(&self, path: &Name, force: bool) -> Result<u64> {
        let (dir, entry) = self.node.resolve(path, true).await?;
        let keeps_other_versions = entry.keeps_other_versions();
        let file = match entry.kind {
            Kind::File(file) => file,
            Kind::Dir(dir) => {
                let stores = self.accept_stores(path).await?;
                return Ok(stores + self.accept_folders(dir).await?);
            }
            Kind::Symlink(_) | Kind::Pipe => bail!("it is not a file"),
        };
        ensure!(matches!(file.current.state, State::Failed(_)), "it has been written again");
        ensure!(
            file.previous.is_none(),
            "that would destroy its last committed version; `weir salvage --restore` puts that back"
        );
        ensure!(
            !keeps_other_versions,
            "that would destroy a version that it has replaced, which a task may still be writing; see `weir why`"
        );
        let from = self.node.salvage(&file.current);
        let survivor = from.survivor().await?;
        ensure!(
            survivor.is_certain || force,
            "a node that may have more of it is silent, or cannot read its copy; try again, or add --force"
        );
        let name = Name::from(format!("{DRAFT}{}", file.current.id).as_str());
        let shape = Shape { copies: file.current.shape.copies, ..Shape::default() };
        let author = Some(Author::Remains(file.current.id));
        // It is what lets later steps go on, so it comes first when memory is short.
        let (over, rank) = (Over::Anything, u8::MAX);
        let created =
            self.node.create(dir, name.clone(), shape, entry.meta, over, None, rank, author);
        let (writer, _) = created.await?;
        if survivor.is_on_disk {
            writer.stand_in_for(&file.current);
        }
        let mut draft = Draft { node: self.node.clone(), dir, name, writer: Some(writer.clone()) };
        let copied = async {
            // Nobody could read it while it was failed, so no output so far was made from it.
            self.node.date_name(writer.id(), Some(path), async { Vec::new() }).await?;
            copy_remains(&from, survivor.bytes, &writer).await
        };
        let copied = copied.await;
        match &copied {
            Ok(_) => draft.writer = None,
            Err(error) => draft.remove(error.to_string()).await,
        }
        copied
    }
}

/// A copy under its temporary name. If the command leaves, it must not grow for ever.
struct Draft {
    node: Node,
    dir: DirId,
    name: Name,
    writer: Option<Writer>,
}

impl Draft {
    fn remove(&mut self, cause: String) -> impl Future<Output = ()> + use<> {
        let (node, dir, name, writer) =
            (self.node.clone(), self.dir, self.name.clone(), self.writer.take());
        async move {
            let Some(writer) = writer else { return };
            // These are refused if it has been committed. If this node has been retired, the next
            // `weir accept` takes the name over.
            drop(writer.fail(cause).await);
            let undo = ShardOp::Undo { dir, name, failed: writer.id() };
            drop(node.call(Request::Shard(dir.shard(), undo)).await);
        }
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let removal = self.remove("`weir accept` was interrupted".into());
        self.node.runtime().spawn(removal);
    }
}

/// Holes stay holes.
async fn copy_remains(from: &Reading, bytes: u64, to: &Writer) -> Result<u64> {
    let mut offset = 0;
    while offset < bytes {
        offset = from.hole_end(offset).await.min(bytes);
        let piece = from.read_vec(offset, PIECE_BYTES, false).await?;
        ensure!(!piece.is_empty() || offset >= bytes, "its holder has lost a part of it");
        to.write(offset, &piece).await?;
        offset += piece.len() as u64;
    }
    to.truncate(offset).await?;
    match to.commit(None).await {
        Err(Refusal::Changed) => bail!("it was deleted or written again meanwhile"),
        committed => Ok(committed?.bytes),
    }
}
