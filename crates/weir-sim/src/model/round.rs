//! What the programs of one round share, and how each runs as a task.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::sync::Mutex;
use weir_core::{
    Attempt, DirId, GenId, Incarnation, Launch, Meta, Name, Outcome, Refusal, Request, RootOp,
    TaskId,
};
use weir_fs::Host as _;

use super::history::Record;
use super::tree::Tag;
use crate::host::Fs;
use crate::world::Server;

#[derive(Default)]
pub struct Round {
    pub number: u32,
    /// The longest rest between two calls.
    pub pace: Duration,
    last_tag: Cell<Tag>,
    /// Every directory that was made, as if some program still stood in it.
    pub dirs: RefCell<Vec<(Tag, DirId)>>,
    /// Those whose creates were answered, which are all that can have committed.
    pub generations: RefCell<BTreeMap<GenId, Tag>>,
    pub records: RefCell<Vec<Record>>,
    /// When each attempt was told that its earlier ones change nothing more.
    pub admitted: RefCell<Vec<(Attempt, Duration)>>,
    /// Who has the round's lock, and whether it is shared.
    pub holders: RefCell<Vec<(Tag, Incarnation, bool)>>,
    /// Held by a node's task while it writes or renames. A growing file that its own node renames
    /// another over goes on behind that, which the reference knows only in part.
    pub turns: RefCell<BTreeMap<Incarnation, Arc<Mutex<()>>>>,
    /// The job's files whose commits have begun.
    pub finished: RefCell<Vec<&'static str>>,
}

/// One attempt. The mount's part in its start and end is not in `weir-fs`, so this stands in for it.
pub struct Task {
    pub round: Rc<Round>,
    pub server: Server,
    pub fs: Fs,
    pub id: TaskId,
    pub attempt: Attempt,
}

impl Round {
    pub fn new(number: u32, pace: Duration) -> Rc<Self> {
        Rc::new(Self { number, pace, ..Self::default() })
    }

    /// The tag travels as an access time, which nothing else sets.
    pub fn new_tag(&self) -> (Tag, Meta) {
        self.last_tag.update(|tag| tag + 1);
        (self.last_tag.get(), Meta { atime_ns: self.last_tag.get(), ..Meta::default() })
    }
}

impl Task {
    /// Runs `program` as `weir run --task` would. Gives the attempt if it has succeeded.
    pub async fn run(
        server: Server,
        round: Rc<Round>,
        (step, name): (&str, u32),
        program: impl AsyncFnOnce(&Self) -> bool,
    ) -> Option<Attempt> {
        let fs = server.fs();
        let id = fs.when_serving(weir_core::Core::new_task).await;
        let name = Some(format!("{}-{name}", round.number).as_str().into());
        let launch = Some(Launch::new(step, name, Vec::new(), Vec::new(), Name::default()));
        let run = async {
            let start = RootOp::StartTask { task: id, step: step.into(), launch };
            let Ok(Outcome::Started(started)) = fs.call(Request::Root(start)).await else {
                return None;
            };
            let task = Self { round, server, fs: fs.clone(), id, attempt: started.attempt };
            let succeeded = tokio::select! {
                biased;
                _ = fs.fence_of(id) => false,
                () = fs.await_fenced(&started.earlier) => {
                    task.round.admitted.borrow_mut().push((task.attempt, fs.now()));
                    program(&task).await && !task.is_fenced()
                }
            };
            let end = |succeeded| {
                Request::Root(RootOp::EndTask { task: id, succeeded, ending: Default::default() })
            };
            let ended = fs.call(end(succeeded)).await;
            if let Err(Refusal::Invalid(_)) = ended {
                fs.call(end(false)).await.ok();
            }
            (succeeded && ended.is_ok()).then_some(task.attempt)
        };
        tokio::select! {
            biased;
            () = fs.retired(id.node) => None,
            success = run => success,
        }
    }

    pub fn is_fenced(&self) -> bool {
        self.fs.fence_of(self.id).now_or_never().is_some()
    }

    pub async fn rest(&self) {
        self.server.sim.sleep_up_to(self.round.pace).await;
    }

    pub fn roll(&self, sides: usize) -> usize {
        self.server.sim.world().rng.usize(..sides)
    }

    pub fn broken(&self, promise: &'static str, detail: String) {
        self.server.sim.world().ledger.broken(promise, detail);
    }
}
