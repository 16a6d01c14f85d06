//! Ending a generation that grows here: its second copy and its commit, or its failure.

use std::time::Duration;

use weir_core::{
    Answer, Copies, Failure, Fate, GenId, Generation, MadeFrom, PROGRESS_EVERY, Passage, Refusal,
    Request, Seconds, ShardOp, Stage, Sum,
};
use weir_data_logic::WriteError;

use super::Writer;
use super::until::INPUTS_IN_AN_ENTRY;
use crate::{Fs, Host, Writing};

/// How often a commit that waits for room on a disk tries again.
const DISK_RETRY: Duration = Duration::from_secs(1);
/// A sealed output takes so many inputs along through the root group. Any more go to its shard beforehand.
const SEALED_INPUTS: usize = 16;

impl<H: Host> Writer<H> {
    /// For an `fsync`: its commit is to wait until it is on a disk, if one has room for it.
    pub fn hurry_to_disk(&self) {
        self.writing.hurry_to_disk();
        self.node.0.replacing.note_sync(self.id());
    }

    /// Its commit is to wait until it is on a disk if `original` is, which may be deleted next.
    pub fn stand_in_for(&self, original: &Generation) {
        self.node.0.replacing.add(self.id(), original);
    }

    /// Likewise for a copy of a growing file. If that has been synced or replaces a committed one, this
    /// is synced too.
    pub async fn stand_in_for_growing(&self, original: &Self) -> Result<(), WriteError> {
        match self.node.0.replacing.share(original.id(), self.id()) {
            true => self.sync().await,
            false => Ok(()),
        }
    }

    /// Returns once the bytes so far have all their copies on members. Only its shard knows how many that
    /// is, since another node may have renamed a directory above it.
    pub async fn sync(&self) -> Result<(), WriteError> {
        self.sync_to_members().await?;
        if self.node.pipeline().most_copies() > Copies::default()
            && let [_, None] = self.seconds()
            && let Some(copies @ Copies::Three) = self.logged_copies().await
        {
            self.raise_copies(copies);
            self.sync_to_members().await?;
        }
        Ok(())
    }

    async fn logged_copies(&self) -> Option<Copies> {
        Some(Box::pin(self.node.locate(self.id())).await?.generation.shape.copies)
    }

    /// A node that was cut off meanwhile may hear from its second before it hears that it has been retired,
    /// and its files failed.
    async fn sync_to_members(&self) -> Result<(), WriteError> {
        loop {
            self.writing.sync().await?;
            self.node.serving().await;
            if self.node.incarnation() != Some(self.id().home) {
                return Err(WriteError::Abandoned);
            }
            match self.seconds().into_iter().flatten().find(|&it| self.node.is_retired(it)) {
                Some(retired) => self.replace_second(retired),
                None => return Ok(()),
            }
        }
    }

    /// Waits until the other nodes hold every byte, then has the commit logged.
    ///
    /// [`Refusal::NotFound`] means that the file was deleted. After [`Refusal::Retired`] only the
    /// catalog knows whether it was committed.
    pub async fn commit(&self, mtime_ns: Option<i64>) -> Result<Sum, Refusal> {
        self.commit_made_from(mtime_ns, &[], None).await
    }

    /// The same for one that is to free `inputs`. Unless they are thousands, they share its log entry.
    pub async fn commit_made_from(
        &self,
        mtime_ns: Option<i64>,
        inputs: &[MadeFrom],
        passage: Option<Box<Passage>>,
    ) -> Result<Sum, Refusal> {
        let (carried, rest) = inputs.split_at(inputs.len().min(INPUTS_IN_AN_ENTRY));
        Box::pin(self.node.log_inputs(self.id(), rest)).await?;
        self.seal_and_log(mtime_ns, carried, passage, |_| async {}).await
    }

    /// The same, with a wait for `leave` between the two. That is asked again if the second is replaced.
    pub async fn commit_after<F: Future<Output = ()>>(
        &self,
        mtime_ns: Option<i64>,
        inputs: &[MadeFrom],
        passage: Option<Box<Passage>>,
        leave: impl Fn(weir_core::Sealed) -> F,
    ) -> Result<Sum, Refusal> {
        let (carried, rest) =
            if inputs.len() > SEALED_INPUTS { (&[][..], inputs) } else { (inputs, &[][..]) };
        Box::pin(self.node.log_inputs(self.id(), rest)).await?;
        self.seal_and_log(mtime_ns, carried, passage, leave).await
    }

    async fn seal_and_log<F: Future<Output = ()>>(
        &self,
        mtime_ns: Option<i64>,
        inputs: &[MadeFrom],
        mut passage: Option<Box<Passage>>,
        leave: impl Fn(weir_core::Sealed) -> F,
    ) -> Result<Sum, Refusal> {
        let generation = self.id();
        let duties = self.node.0.replacing.take(generation);
        let (began, mut has_warned) = (self.node.now(), false);
        loop {
            let (sum, seconds) = match self.seal().await {
                Ok(sealed) => sealed,
                Err(cause) => return Err(self.cannot_seal(cause).await),
            };
            let (sealed, Seconds { second, third }) = (self.node.now(), seconds);
            let holders = seconds.with_home(generation.home);
            if !self.node.outlast_all(&duties, generation, &holders).await {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(
                        "generation {generation} replaces one that is on disk, and waits for a disk to take it"
                    );
                }
                self.node.sleep(DISK_RETRY).await;
                if self.node.locate(generation).await.is_none() {
                    return Err(Refusal::NotFound);
                }
                continue;
            }
            let made_from = inputs.to_vec();
            passage.iter_mut().for_each(|it| it.reach(Stage::Copy, self.node.wall_ns()));
            leave(weir_core::Sealed { generation, sum, second, mtime_ns, third, made_from }).await;
            passage.iter_mut().for_each(|it| it.reach(Stage::Success, self.node.wall_ns()));
            let (made_from, passage) = (inputs.to_vec(), passage.clone());
            let commit =
                ShardOp::Commit { generation, sum, second, mtime_ns, made_from, third, passage };
            match self.log(commit).await {
                Ok(_) => {
                    let (second_us, log_us) =
                        ((sealed - began).as_micros(), (self.node.now() - sealed).as_micros());
                    tracing::debug!(shard = generation.shard().0, second_us, log_us, "committed");
                    self.node.settle(generation, Fate::Committed { sum, holders });
                    return Ok(sum);
                }
                Err(Refusal::SecondRetired) => self.replace_second(second),
                Err(Refusal::ThirdNeeded) => match third {
                    Some(retired) => self.replace_second(retired),
                    // New rules ask for it, or another node has renamed its directory.
                    None => self.raise_copies(Copies::Three),
                },
                Err(refusal) => return Err(refusal),
            }
        }
    }

    /// Has the failure logged. `cause` is a clause such as "its writer was killed by signal 9".
    pub async fn fail(&self, cause: String) -> Result<(), Refusal> {
        let [second, third] = self.seconds();
        self.node.spread_remains(self.id());
        self.node.0.replacing.take(self.id());
        self.abandon();
        let failure =
            Failure { cause, at_ns: self.node.wall_ns(), safe_bytes: self.progress().safe_bytes };
        self.log(ShardOp::Fail { generation: self.id(), failure, second, third }).await.map(drop)
    }

    async fn cannot_seal(&self, cause: WriteError) -> Refusal {
        if self.node.incarnation() != Some(self.id().home) {
            return Refusal::Retired;
        }
        if matches!(cause, WriteError::Deleted) {
            return Refusal::NotFound;
        }
        let cause = format!("it could not be committed: {cause}");
        self.fail(cause.clone()).await.err().unwrap_or(Refusal::Invalid(cause))
    }

    async fn log(&self, op: ShardOp) -> Answer {
        self.node.call(Request::Shard(self.id().shard(), op)).await
    }
}

impl<H: Host> Fs<H> {
    /// Has the size logged of a generation that grew here and was failed from outside. Returns once
    /// this node's view shows it, which may be in a later incarnation.
    pub async fn log_reached(&self, generation: GenId, safe_bytes: u64) {
        let reached = ShardOp::Reached { generation, safe_bytes };
        let request = Request::Shard(generation.shard(), reached);
        while self.call(request.clone()).await.is_err() {
            self.sleep(PROGRESS_EVERY).await;
        }
    }
}
