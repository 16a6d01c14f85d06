//! What the programs of one round share, and how each runs as a task.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::sync::Mutex;
use weir_core::{
    Attempt, DirId, GenId, Incarnation, Launch, Meta, Name, Refusal, Request, RootOp, TaskId,
};
use weir_fs::{Earlier, Host as _, Identity};

use super::history::Record;
use super::tree::Tag;
use crate::host::Fs;
use crate::ms;
use crate::night::{Night, SINGLE};
use crate::world::{Server, Sim};

/// The step whose tasks are run with `--wait-for-retries`.
pub const PATIENT: &str = "patient";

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
    /// When each attempt's start was answered.
    pub started: RefCell<Vec<(Attempt, Duration)>>,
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

/// One attempt. The mount's part in its end is not in `weir-fs`, so this stands in for it.
pub struct Task {
    pub round: Rc<Round>,
    pub server: Server,
    pub fs: Fs,
    pub id: TaskId,
    pub attempt: Attempt,
    pub step: Arc<str>,
    pub identity: Identity,
    pub earlier: Earlier,
    pub stores: weir_fs::stores::Stores,
    /// The directories whose views it has brought up to date.
    pub synced: RefCell<BTreeSet<DirId>>,
    pub is_incomplete: Cell<bool>,
}

impl Round {
    pub fn new(number: u32, sim: &Sim) -> Rc<Self> {
        let pace = ms([1, 20, 400][sim.world().rng.usize(..3)]);
        Rc::new(Self { number, pace, ..Self::default() })
    }

    /// Starts a program on any server that runs.
    pub fn start(
        self: &Rc<Self>,
        sim: &Sim,
        program: impl AsyncFnOnce(Server, Rc<Self>) + 'static,
    ) {
        let (world, round) = (&mut *sim.world(), self.clone());
        let pids = world.pids();
        if let Some(pid) = world.rng.choice(pids) {
            world.spawn(pid, async move |server| program(server, round).await);
        }
    }

    /// From when on a repeat may have fenced `attempt`.
    pub fn replaced_at(&self, attempt: Attempt) -> Option<Duration> {
        self.started.borrow().iter().find(|(repeat, _)| attempt.precedes(*repeat)).map(|it| it.1)
    }

    /// About how long a few calls take.
    pub fn span(&self, sim: &Sim) -> Duration {
        self.pace * 4 + sim.world().setup.weather.latency * 20 + ms(20)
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
        let (fs, step) = (server.fs(), Arc::<str>::from(step));
        let name = Some(format!("{}-{name}", round.number).as_str().into());
        let mut launch = Launch::new(&step, name, Vec::new(), Vec::new(), Name::default());
        launch.waits_for_retries = *step == *PATIENT;
        let (id, started) = fs.start_task(&step, &launch).await.ok()?;
        round.started.borrow_mut().push((started.attempt, fs.now()));
        let task = Self {
            round,
            server,
            fs: fs.clone(),
            id,
            attempt: started.attempt,
            step,
            identity: Identity::of(id, started.clone(), &launch),
            earlier: Earlier::of(&started),
            synced: RefCell::default(),
            is_incomplete: Cell::default(),
            stores: Default::default(),
        };
        let run = async {
            let succeeded = tokio::select! {
                biased;
                _ = fs.fence_of(id) => false,
                Ok(()) = fs.await_earlier(&started) => {
                    task.round.admitted.borrow_mut().push((task.attempt, fs.now()));
                    weir_fs::in_name_of(Some(id), program(&task)).await && !task.is_fenced()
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

    /// Whether the refusal is for its own loss or fence.
    pub fn may_get(&self, refusal: &Refusal) -> bool {
        let is_replaced = self.round.replaced_at(self.attempt).is_some();
        match refusal {
            Refusal::Fenced | Refusal::AlreadyFailed(_) | Refusal::NotFound => is_replaced,
            refusal => *refusal == Refusal::Retired,
        }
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

/// Begins one fault. The future ends when that has been lifted.
pub fn strike(night: &Night) -> impl Future<Output = ()> {
    let (sim, own, striking) = (&night.sim, night.clone(), Rc::new(()));
    let (fault, victim) =
        (SINGLE[sim.with(|it| it.rng.usize(..SINGLE.len()))], night.some_member());
    let has_struck = Rc::downgrade(&striking);
    sim.spawn(async move {
        own.inflict(fault, victim).await;
        drop(striking);
    });
    async move {
        while has_struck.strong_count() > 0 {
            sim.sleep(ms(100)).await;
        }
    }
}
