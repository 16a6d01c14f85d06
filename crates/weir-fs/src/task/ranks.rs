//! What a task and the branches of its ranks wait for from each other.

use weir_core::{
    Answer, Harvest, Milestone, Outcome, Query, QueueQuery, RankOp, Refusal, Request, RootOp,
    TaskId,
};

use crate::{Fs, Host};

impl<H: Host> Fs<H> {
    /// Logs a new branch of `head` on this node.
    pub async fn start_branch(&self, head: TaskId) -> Result<TaskId, Refusal> {
        let branch = self.when_serving(weir_core::Core::new_task).await.for_branch();
        self.tell_ranks(head, RankOp::Join(branch)).await.map(|_| branch)
    }

    /// For a head whose command has exited 0. Returns once every branch has sealed its outputs.
    pub async fn close_ranks(&self, head: TaskId) -> Result<Harvest, Refusal> {
        self.tell_ranks(head, RankOp::Close).await?;
        match self.await_ranks(head, head, Milestone::Sealed).await? {
            Outcome::Harvest(harvest) => Ok(*harvest),
            _ => Err(Refusal::Invalid("could not have its ranks counted".into())),
        }
    }

    /// Returns once the success of `head` is logged, and the branch's sealed outputs are to commit.
    pub async fn seal_branch(&self, head: TaskId, branch: TaskId, harvest: Harvest) -> Answer {
        self.tell_ranks(head, RankOp::Seal(branch, harvest.into())).await?;
        self.await_ranks(head, branch, Milestone::Succeeded).await
    }

    /// See [`QueueQuery::Ranks`].
    pub async fn await_ranks(&self, head: TaskId, asker: TaskId, awaited: Milestone) -> Answer {
        let ask = Request::Query(Query::Queue(QueueQuery::Ranks { head, asker, awaited }));
        loop {
            let answer = tokio::select! {
                biased;
                () = self.retired(asker.node) => Err(Refusal::Retired),
                answer = self.call(ask.clone()) => answer,
            };
            if answer != Err(Refusal::Changed) {
                return answer;
            }
        }
    }

    async fn tell_ranks(&self, head: TaskId, op: RankOp) -> Answer {
        self.call(Request::Root(RootOp::Ranks(head, op))).await
    }
}
