//! Ending a generation that grows here: its second copy and its commit, or its failure.

use std::time::Instant;

use weir_core::{Answer, Failure, Fate, GenId, PROGRESS_EVERY, Refusal, Request, ShardOp, Sum};
use weir_data_io::{Catalog, WriteError};

use super::Writer;
use crate::{Node, wall_ns};

impl Writer {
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
        let began = Instant::now();
        loop {
            let (sum, second) = match self.seal().await {
                Ok(sealed) => sealed,
                Err(cause) => return Err(self.cannot_seal(cause).await),
            };
            let sealed = Instant::now();
            if let Some(old) = replaced.take() {
                self.node.outlast(&old, generation, &[generation.home, second]).await;
            }
            match self.log(ShardOp::Commit { generation, sum, second, mtime_ns }).await {
                Ok(_) => {
                    let (second_us, log_us) =
                        ((sealed - began).as_micros(), sealed.elapsed().as_micros());
                    tracing::debug!(shard = generation.shard().0, second_us, log_us, "committed");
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

impl Node {
    /// Has the size logged of a generation that grew here and was failed from outside. Returns once
    /// this node's view shows it, which may be in a later incarnation.
    pub async fn log_reached(&self, generation: GenId, safe_bytes: u64) {
        let reached = ShardOp::Reached { generation, safe_bytes };
        let request = Request::Shard(generation.shard(), reached);
        while self.call(request.clone()).await.is_err() {
            tokio::time::sleep(PROGRESS_EVERY).await;
        }
    }
}
