//! Where a generation's bytes meet its record: creating, committing, failing and opening.

use std::ops::Deref;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use weir_core::{
    Answer, Author, Create, DirId, Entry, Failure, Fate, GenId, Generation, Input, Meta, Name,
    Over, PROGRESS_EVERY, Refusal, Request, Shape, ShardOp, State, Sum,
};
use weir_data::{Catalog, Gather, ReadError, Reading, Source, WriteError, Writing};

use crate::names::entry_of;
use crate::shell::Shell;
use crate::{Node, wall_ns};

/// How long a name may stay busy, with a writer that is closing or whose node has just died.
const BUSY_PATIENCE: Duration = Duration::from_secs(1);
/// For this long after a failure, a salvage asks every member what it has.
const CLAIMS_LAST_NS: u64 = 20_000_000_000;

/// A generation that grows on this node. It must be committed or failed: dropping it does neither.
#[derive(Clone)]
pub struct Writer {
    node: Node,
    writing: Writing,
}

/// An open generation. While a clone lives, the catalog's decision reaches its reads.
#[derive(Clone)]
pub struct Reader {
    reading: Reading,
    _tracking: Option<Arc<Tracking>>,
}

/// The readers of one growing generation share this.
pub(crate) struct Tracking {
    shell: Arc<Shell>,
    generation: GenId,
}

/// A create that is not answered yet. If its caller leaves, the file must not grow for ever.
struct Creating {
    writer: Writer,
    answer: Option<oneshot::Receiver<Answer>>,
}

impl Node {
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
    ) -> Result<(Writer, Entry), Refusal> {
        let writer = self.begin(dir, shape, rank).await;
        let (generation, inode) = (writer.id(), None);
        let create = Create { dir, name, generation, shape, meta, over, moved_from, author, inode };
        writer.log_create(create).await.map(|entry| (writer, entry))
    }

    /// Starts a generation in `dir`'s shard. [`Writer::log_create`] or [`Writer::discard`] must follow.
    pub async fn begin(&self, dir: DirId, shape: Shape, rank: u8) -> Writer {
        let generation = self.0.shell.when_serving(|core| core.new_generation(dir)).await;
        Writer { node: self.clone(), writing: self.0.data.create(generation, shape, rank) }
    }

    /// Starts a generation that is deleted from the first: scratch space for its writer alone.
    pub async fn create_deleted(&self, dir: DirId, rank: u8) -> Writer {
        let writer = self.begin(dir, Shape::default(), rank).await;
        writer.discard();
        writer
    }

    /// Has the size logged of a generation that grew here and was failed from outside. Returns once
    /// this node's view shows it, which may be in a later incarnation.
    pub async fn log_reached(&self, generation: GenId, safe_bytes: u64) {
        let reached = ShardOp::Reached { generation, safe_bytes };
        let request = Request::Shard(generation.shard(), reached);
        while self.call(request.clone()).await.is_err() {
            tokio::time::sleep(PROGRESS_EVERY).await;
        }
    }

    /// Opens a generation that was found in `dir`.
    pub fn open(&self, dir: DirId, generation: &Generation) -> Result<Reader, ReadError> {
        self.reader(dir, generation, |source| {
            self.0.data.open(generation.id, generation.shape, source)
        })
    }

    /// Has it sent here, even while it grows, for as long as the handle lives.
    pub(crate) fn gather(
        &self,
        dir: DirId,
        generation: &Generation,
        gather: Gather,
    ) -> Result<Reader, ReadError> {
        self.reader(dir, generation, |source| {
            self.0.data.gather(generation.id, generation.shape, source, gather)
        })
    }

    fn reader(
        &self,
        dir: DirId,
        generation: &Generation,
        open: impl FnOnce(Source) -> Reading,
    ) -> Result<Reader, ReadError> {
        let source = match &generation.state {
            State::Growing => Source::Growing,
            &State::Committed(sum) => {
                Source::Committed { sum, holders: generation.holders.clone() }
            }
            State::Failed(failure) => return Err(ReadError::Failed(failure.clone())),
            State::Freed(_) => return Err(ReadError::Gone),
        };
        let reading = open(source);
        let is_growing = generation.state == State::Growing;
        Ok(Reader { reading, _tracking: is_growing.then(|| self.track(dir, generation.id)) })
    }

    /// Whatever survives of a generation. Its reads end where that does.
    pub fn salvage(&self, generation: &Generation) -> Reading {
        let holders = generation.holders.clone();
        let source = match generation.state {
            State::Committed(sum) => Source::Committed { sum, holders },
            State::Growing => Source::Failed { holders: vec![generation.id.home] },
            // Those who have a part of it claim that a moment after its home is lost.
            State::Failed(ref failure)
                if !holders.contains(&generation.id.home)
                    && wall_ns().abs_diff(failure.at_ns) < CLAIMS_LAST_NS =>
            {
                let others = self.0.shell.candidates();
                Source::Failed { holders: [&holders[..], &others].concat() }
            }
            State::Failed(_) | State::Freed(_) => Source::Failed { holders },
        };
        self.0.data.open(generation.id, generation.shape, source)
    }

    fn track(&self, dir: DirId, generation: GenId) -> Arc<Tracking> {
        let shell = &self.0.shell;
        shell.change(|state, now| {
            state.tracked.get(&generation).and_then(Weak::upgrade).unwrap_or_else(|| {
                let tracking = Arc::new(Tracking { shell: shell.clone(), generation });
                if state.tracked.insert(generation, Arc::downgrade(&tracking)).is_none() {
                    state.core.track(now, dir, generation);
                }
                tracking
            })
        })
    }

    /// Tells the core how far this node's files have grown, and sleeps while none grows.
    pub(crate) async fn report_progress(self) {
        loop {
            self.0.created.notified().await;
            let mut is_growing = true;
            while is_growing {
                tokio::time::sleep(PROGRESS_EVERY).await;
                let growing = self.0.data.growing();
                is_growing = !growing.is_empty();
                self.0.shell.input(Input::Growing(growing));
            }
        }
    }
}

impl Creating {
    async fn finish(&mut self) -> Result<Entry, Refusal> {
        let answer = self.answer.as_mut().ok_or(Refusal::Retired)?.await;
        self.answer = None;
        let (node, generation) = (&self.writer.node.0, self.writer.id());
        let entry = answer.unwrap_or(Err(Refusal::Retired)).and_then(entry_of);
        if let Ok(entry) = &entry {
            node.replacing.note(entry);
            node.shell.holding(generation, None);
            node.created.notify_one();
            self.writer.logged();
        }
        entry
    }
}

impl Drop for Creating {
    fn drop(&mut self) {
        let Some(answer) = self.answer.take() else { return };
        let writer = self.writer.clone();
        self.writer.node.spawn(async move {
            let mut creating = Self { writer, answer: Some(answer) };
            match creating.finish().await {
                // A refusal means that it has been deleted or has failed already.
                Ok(_) => drop(creating.writer.fail("its creation was interrupted".into()).await),
                Err(_) => creating.writer.discard(),
            }
        });
    }
}

impl Writer {
    /// Has its create logged. If that is refused, its bytes are discarded.
    pub async fn log_create(&self, create: Create) -> Result<Entry, Refusal> {
        // A writer that has gone ahead cannot be told to try again.
        let patience = if create.inode.is_some() { BUSY_PATIENCE } else { Duration::ZERO };
        let deadline = Instant::now() + patience;
        let request = Request::Shard(create.dir.shard(), ShardOp::Create(create));
        loop {
            let (_, answer) = self.node.0.shell.submit(request.clone());
            match (Creating { writer: self.clone(), answer: Some(answer) }).finish().await {
                Err(Refusal::Busy { .. }) if Instant::now() < deadline => {
                    tokio::time::sleep(BUSY_PATIENCE / 20).await;
                }
                answer => return answer.inspect_err(|_| self.discard()),
            }
        }
    }

    /// Frees its bytes once it is closed. The log must not know of it.
    pub fn discard(&self) {
        self.node.0.data.discard(self.id());
    }

    /// Returns once the bytes so far are on two members. A node that was cut off meanwhile may hear
    /// from its second before it hears that it has been retired, and its files failed.
    pub async fn sync(&self) -> Result<(), WriteError> {
        loop {
            self.writing.sync().await?;
            self.node.serving().await;
            if self.node.incarnation() != Some(self.id().home) {
                return Err(WriteError::Abandoned);
            }
            match self.second().filter(|&second| self.node.0.shell.is_retired(second)) {
                Some(retired) => self.replace_second(retired),
                None => return Ok(()),
            }
        }
    }

    /// Waits until a second node holds every byte, then has the commit logged.
    ///
    /// [`Refusal::NotFound`] means that the file was deleted. After [`Refusal::Retired`] only the
    /// catalog knows whether it was committed.
    pub async fn commit(&self, mtime_ns: Option<i64>) -> Result<Sum, Refusal> {
        let generation = self.id();
        let mut replaced = self.node.0.replacing.take(generation);
        loop {
            let (sum, second) = match self.seal().await {
                Ok(sealed) => sealed,
                Err(cause) => return Err(self.cannot_seal(cause).await),
            };
            if let Some(old) = replaced.take() {
                self.node.outlast(&old, generation, &[generation.home, second]).await;
            }
            match self.log(ShardOp::Commit { generation, sum, second, mtime_ns }).await {
                Ok(_) => {
                    let holders = vec![generation.home, second];
                    self.node.0.data.settle(generation, Fate::Committed { sum, holders });
                    return Ok(sum);
                }
                Err(Refusal::SecondRetired) => self.replace_second(second),
                Err(refusal) => return Err(refusal),
            }
        }
    }

    /// Has the failure logged. `cause` is a clause such as "its writer was killed by signal 9".
    pub async fn fail(&self, cause: String) -> Result<(), Refusal> {
        let second = self.second();
        self.node.0.replacing.take(self.id());
        self.abandon();
        let failure = Failure { cause, at_ns: wall_ns(), safe_bytes: self.progress().safe_bytes };
        self.log(ShardOp::Fail { generation: self.id(), failure, second }).await.map(drop)
    }

    async fn cannot_seal(&self, cause: WriteError) -> Refusal {
        if matches!(cause, WriteError::Deleted) {
            return Refusal::NotFound;
        }
        if self.node.incarnation() != Some(self.id().home) {
            return Refusal::Retired;
        }
        let cause = format!("it could not be committed: {cause}");
        self.fail(cause.clone()).await.err().unwrap_or(Refusal::Invalid(cause))
    }

    async fn log(&self, op: ShardOp) -> Answer {
        self.node.call(Request::Shard(self.id().shard(), op)).await
    }
}

impl Drop for Tracking {
    fn drop(&mut self) {
        let mut state = self.shell.state.lock();
        if state.tracked.get(&self.generation).is_some_and(|last| std::ptr::eq(last.as_ptr(), self))
        {
            state.tracked.remove(&self.generation);
            state.core.untrack(self.generation);
        }
    }
}

impl Deref for Writer {
    type Target = Writing;

    fn deref(&self) -> &Writing {
        &self.writing
    }
}

impl Deref for Reader {
    type Target = Reading;

    fn deref(&self) -> &Reading {
        &self.reading
    }
}
