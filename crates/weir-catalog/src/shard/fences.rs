//! Fencing an attempt whose node does not answer. Its repeat tells every shard, which fails the attempt's
//! growing files and refuses its changes from then on.

use std::collections::BTreeMap;
use std::sync::Arc;
use weir_proto::shard_types::Fence;

use serde::{Deserialize, Serialize};

use super::{Shard, places};
use crate::{
    Attempt, Author, Failure, GenId, Generation, Incarnation, Refusal, ShardOp, State, TaskId,
};
use weir_proto::output::Output;

/// Each with its repeat, and a version of the roster that has it among the fenced.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Fences(BTreeMap<TaskId, (Attempt, u64)>);

impl Shard {
    /// Refuses a fenced attempt's change.
    pub(super) fn admit(
        &self,
        sender: Option<Incarnation>,
        op: ShardOp,
    ) -> Result<ShardOp, Refusal> {
        let is_fenced = |author: Attempt| {
            let mut all = self.fences.0.iter();
            all.any(|(task, &(repeat, _))| Some(task.node) == sender && author.precedes(repeat))
        };
        match op {
            ShardOp::For(task, _) if self.fences.0.contains_key(&task) => Err(Refusal::Fenced),
            ShardOp::For(_, op) => Ok(*op),
            ShardOp::Create(crate::Create { author: Some(Author::Task(author)), .. })
                if is_fenced(author) =>
            {
                Err(Refusal::Fenced)
            }
            op => Ok(op),
        }
    }

    pub(super) fn fence(&mut self, fence: &Fence, output: &mut Output) -> Result<(), Refusal> {
        let home = fence.task.node;
        // A task leaves the roster's list once all its changes are answered, or with its node.
        if self.following.floors() >= fence.floors {
            self.fences.0.retain(|task, it| it.1 >= fence.version || fence.fenced.contains(task));
        }
        self.fences.0.insert(fence.task, (fence.repeat, fence.version));
        self.fail_bringers(|_, task, node| node == home && task.precedes(fence.repeat));
        let (own, others): (Vec<_>, Vec<_>) =
            self.growing_at(home).into_iter().partition(|it| fence.covers(it));
        let cause = format!("its task {}", fence.cause);
        self.fail_authors(output, |_, task, node| {
            (node == home && task.precedes(fence.repeat)).then(|| cause.clone())
        });
        let failure = Arc::new(Failure { cause, at_ns: output.at_ns, safe_bytes: 0 });
        for file in own {
            self.edit(file.id, output, |it| it.state = State::Failed(failure.clone()));
        }
        // A shell may have opened it for the task.
        let may_be_its = |it: &Generation| !matches!(it.author, Some(Author::Task(_)));
        let is_busy = self.has_lock_of(fence.task, fence.is_worked)
            || self.has_met_transfer
            || self.transfers.open().any(|it| it.sender == home)
            || !fence.is_worked && others.iter().any(may_be_its);
        if is_busy { Err(Refusal::Busy { home }) } else { Ok(()) }
    }

    /// See [`Query::Retired`](crate::Query::Retired).
    pub fn check_retired(&self, home: Incarnation) -> Result<(), Refusal> {
        let mut senders = self.transfers.open().map(|it| it.sender);
        match self.is_retired(home) && !senders.any(|it| self.is_retired(it)) {
            true => Ok(()),
            false => Err(Refusal::Busy { home }),
        }
    }

    fn growing_at(&self, home: Incarnation) -> Vec<Generation> {
        let first = places::key(GenId { home, serial: 0 });
        let ids = self.places.ids_from(&first).take_while(|id| id.home == home);
        let files =
            ids.filter_map(|id| self.place(id)?.2.generations().find(|it| it.id == id).cloned());
        files.filter(|it| it.state == State::Growing).collect()
    }

    pub(super) fn forget_retired_fences(&mut self) {
        let mut fences = std::mem::take(&mut self.fences);
        fences.0.retain(|task, _| !self.is_retired(task.node));
        self.fences = fences;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Answer, Create, DirId, LockSpan, NodeId, Over, ShardId, Sum};
    use crate::{Attempt, Author, GenId, Incarnation, Refusal, Roster, ShardOp, TaskId};

    const OLD: TaskId = TaskId { node: Incarnation::new(NodeId(0), 2), serial: 1 };
    const OTHER: TaskId = TaskId { serial: 2, ..OLD };
    const FIRST: Attempt = Attempt { key: 7, number: 10, step: 1 };
    const REPEAT: Attempt = Attempt { number: 11, ..FIRST };
    const PEER: Attempt = Attempt { key: 8, ..FIRST };

    struct Bench(Shard, u64);

    impl Bench {
        fn new() -> Self {
            Self(Shard::new(ShardId(0)), 1)
        }

        fn ask(&mut self, op: ShardOp) -> Answer {
            self.1 += 1;
            self.0.apply(Some(OLD.node), op, &mut Output { version: self.1, ..Output::default() })
        }

        fn create(&mut self, name: &str, author: Option<Attempt>) -> Result<GenId, Refusal> {
            let id = GenId { home: OLD.node, serial: self.1 << 16 };
            let create = Create::new(DirId::ROOT, name.into(), id, Over::Anything);
            self.ask(ShardOp::Create(Create { author: author.map(Author::Task), ..create }))?;
            Ok(id)
        }

        fn commit(&mut self, generation: GenId) -> Answer {
            let (second, third) = (Incarnation::new(NodeId(1), 3), None);
            let (sum, mtime_ns, made_from) = (Sum { bytes: 0, crc: 0 }, None, Vec::new());
            self.ask(ShardOp::Commit {
                generation,
                sum,
                second,
                mtime_ns,
                made_from,
                third,
                passage: None,
            })
        }

        fn fence(&mut self, task: TaskId) -> Answer {
            let mut roster = Roster::default();
            roster.version = self.1;
            roster.fenced.insert(task, "was replaced".into());
            self.ask(ShardOp::Fence(Fence::of(task, REPEAT, &roster).unwrap().into()))
        }
    }

    fn unlink(name: &str, task: TaskId) -> ShardOp {
        ShardOp::Unlink { dir: DirId::ROOT, name: name.into() }.made_by(task)
    }

    #[test]
    fn a_fence_stops_one_attempt_and_no_other_task_of_its_node() {
        let mut bench = Bench::new();
        let [own, peers] = [("own", FIRST), ("peers", PEER)]
            .map(|(name, author)| bench.create(name, Some(author)).unwrap());
        bench.fence(OLD).unwrap();
        assert!(matches!(bench.commit(own), Err(Refusal::AlreadyFailed(_))));
        assert_eq!(bench.create("late", Some(FIRST)), Err(Refusal::Fenced));
        assert_eq!(bench.ask(unlink("own", OLD)), Err(Refusal::Fenced));
        bench.commit(peers).unwrap();
        bench.create("again", Some(REPEAT)).unwrap();
        bench.ask(unlink("peers", OTHER)).unwrap();
    }

    #[test]
    fn a_lock_or_a_file_that_a_shell_may_have_opened_needs_the_nodes_word() {
        let (mut bench, busy) = (Bench::new(), Err(Refusal::Busy { home: OLD.node }));
        let span = LockSpan { inode: 1 << 16, is_flock: true, first: 0, last: 0, is_shared: false };
        bench.ask(ShardOp::Lock { id: 1, span }).unwrap();
        assert_eq!(bench.fence(OLD), busy);
        bench.ask(ShardOp::Unlock { inode: span.inode, id: 1 }).unwrap();
        let log = bench.create("log", None).unwrap();
        assert_eq!(bench.fence(OLD), busy);
        bench.commit(log).unwrap();
        let guess = LockSpan { first: LockSpan::FIRST_OF_GUESSES, last: u64::MAX, ..span };
        bench.ask(ShardOp::Lock { id: 2, span: guess }).unwrap();
        bench.fence(OLD).unwrap();
    }

    #[test]
    fn it_waits_for_its_own_tasks_locks_and_for_those_that_a_shell_may_have_handed_on() {
        let waits = |inode, taker, is_worked| {
            let (mut bench, id) = (Bench::new(), LockSpan::id(u64::MAX, taker));
            let span = LockSpan { inode, is_flock: true, first: 0, last: 0, is_shared: false };
            bench.ask(ShardOp::Lock { id, span }).unwrap();
            bench.0.has_lock_of(OLD, is_worked)
        };
        for (inode, is_files) in [(0, false), (LockSpan::OF_DIRECTORY, false), (1 << 16, true)] {
            assert!(waits(inode, Some(OLD), true) && waits(inode, Some(OLD), false));
            for other in [None, Some(OTHER)] {
                assert_eq!([true, false].map(|it| waits(inode, other, it)), [false, is_files]);
            }
        }
    }

    #[test]
    fn a_fence_is_forgotten_once_a_later_roster_lacks_it() {
        let mut bench = Bench::new();
        bench.fence(OLD).unwrap();
        bench.fence(OTHER).unwrap();
        assert_eq!(Vec::from_iter(bench.0.fences.0.keys()), [&OTHER]);
    }
}
