//! Starting a generation, having its name logged, and reporting how far it has grown.

use std::sync::Arc;

use tokio::sync::oneshot;
use weir_core::{
    Answer, Author, Create, DirId, Entry, GenId, Meta, Name, Over, Refusal, Request, Shape, ShardOp,
};

use super::Writer;
use crate::fences::signed;
use crate::names::entry_of;
use crate::{Fs, Host, Writing};

/// A create that is not answered yet. If its caller leaves, the file must not grow for ever.
struct Creating<H: Host> {
    writer: Writer<H>,
    answer: Option<oneshot::Receiver<Answer>>,
}

impl<H: Host> Fs<H> {
    /// Starts a generation, and returns once that is logged. `rank` is its step's place in the
    /// pipeline, which decides who gets memory when it is short.
    #[expect(clippy::too_many_arguments, reason = "they are the fields of `Create`")]
    pub async fn create(
        &self,
        dir: DirId,
        name: Name,
        shape: Shape,
        meta: Meta,
        over: Over,
        moved_from: Option<GenId>,
        rank: u8,
        author: Option<Author>,
    ) -> Result<(Writer<H>, Entry), Refusal> {
        if let Some(source) = moved_from {
            self.copy_for_regrowth(source, dir, &name).await?;
        }
        let mut writer = self.begin(dir, shape, rank).await;
        let (generation, (inode, basis)) = (writer.id(), Default::default());
        let create =
            Create { dir, name, generation, shape, meta, over, moved_from, author, inode, basis };
        writer.log_create(create).await.map(|entry| (writer, entry))
    }

    /// Starts a generation in `dir`'s shard. [`Writer::log_create`] must follow, unless it is discarded.
    pub async fn begin(&self, dir: DirId, shape: Shape, rank: u8) -> Writer<H> {
        let generation = self.when_serving(|core| core.new_generation(dir)).await;
        let writing = self.start_writing(generation, shape, rank);
        Writer { node: self.clone(), writing, start_bytes: None }
    }

    /// Starts a generation that is deleted from the first: scratch space for its writer alone.
    pub async fn create_deleted(&self, dir: DirId, rank: u8) -> Writer<H> {
        let writer = self.begin(dir, Shape::default(), rank).await;
        writer.discard();
        writer
    }
}

impl<H: Host> Writer<H> {
    /// Has its create logged. If that is refused, its bytes are discarded.
    pub async fn log_create(&mut self, create: Create) -> Result<Entry, Refusal> {
        self.start_bytes = (create.basis.bytes > 0).then(|| Arc::new(create.basis.bytes.into()));
        let request = signed(Request::Shard(create.dir.shard(), ShardOp::Create(create)));
        let mut creating =
            Creating { writer: self.clone(), answer: Some(self.node.submit(request)) };
        creating.finish().await.inspect_err(|_| self.discard())
    }

    fn has_been_logged(&self) {
        self.node.has_started(self.id());
        self.logged();
    }

    /// Frees its bytes once it is closed. The log must not know of it.
    pub fn discard(&self) {
        self.node.discard(self.id());
    }
}

impl<H: Host> Creating<H> {
    async fn finish(&mut self) -> Result<Entry, Refusal> {
        let answer = self.answer.as_mut().ok_or(Refusal::Retired)?.await;
        self.answer = None;
        let entry = answer.unwrap_or(Err(Refusal::Retired)).and_then(entry_of);
        if let Ok(entry) = &entry {
            self.writer.node.0.replacing.note(entry);
            self.writer.has_been_logged();
        }
        entry
    }
}

impl<H: Host> Drop for Creating<H> {
    fn drop(&mut self) {
        let Some(answer) = self.answer.take() else { return };
        let writer = self.writer.clone();
        self.writer.node.spawn(self.writer.node.0.abandoned.count(async move {
            let mut creating = Self { writer, answer: Some(answer) };
            match creating.finish().await {
                // A refusal means that it has been deleted or has failed already.
                Ok(_) => drop(creating.writer.fail("its creation was interrupted".into()).await),
                Err(_) => creating.writer.discard(),
            }
        }));
    }
}
