//! The simulated machines, and the one queue of events that moves them all.

mod disk;
mod duties;
mod levels;
mod machine;
mod meter;
mod network;
mod program;

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::hash::{Hash, Hasher};
use std::rc::Weak;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use rustix::time::{ClockId, clock_gettime};
use weir_core::{Core, Effect, FetchJob, GenId, Input, NodeId, StandbyEffect};

pub use self::disk::Disk;
pub use self::machine::{Machine, Pid, Process, Stop};
pub use self::meter::Meter;
pub use self::network::{Network, Traffic, Weather};
use self::program::{ProgramId, Programs};
pub use self::program::{Server, Sim};
use crate::check::Ledger;
use crate::plane::Content;

/// What a simulated cluster is started with.
#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    pub nodes: u16,
    pub shards: u16,
    pub timeout: Duration,
    pub rules: Arc<str>,
    pub weather: Weather,
    pub cost: Cost,
    /// Whether every request and view is checked. Runs at scale are too large for that.
    pub is_checked: bool,
    /// Whether the cores check their own state even without that.
    pub checks_invariants: bool,
}

/// How long sending or receiving keeps a server's one processor busy. It counts only where messages
/// travel as bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    /// Messages that leave for one node at one moment share this.
    pub per_message: Duration,
    /// At each end of a new connection, which then takes three more round trips.
    pub per_handshake: Duration,
    pub per_byte: Duration,
    /// The core's own work, with encoding and decoding, takes this share of the processor time that it takes
    /// in the simulator. Unless it is 0, a seed no longer repeats a run exactly.
    pub core_percent: u32,
}

impl Cost {
    /// Does some of the core's own work, and says how long that takes.
    fn time<T>(self, work: impl FnOnce() -> T) -> (T, Duration) {
        let now = || match self.core_percent {
            0 => Duration::ZERO,
            _ => clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default(),
        };
        // The first two readings tell what a reading costs.
        let (before, began, done) = (now(), now(), work());
        (done, (now() - began).saturating_sub(began - before) * self.core_percent / 100)
    }
}

/// What can happen to one process. A paused one meets these when it resumes.
#[derive(Debug)]
enum Event {
    Poll,
    Input(Input),
    /// A message, and how long it takes to receive.
    Arrival(Input, Duration),
    /// Its processor has become free.
    Idle,
    /// Its disk has synced the oldest batch.
    Synced,
    Dial(NodeId),
    /// Its standby is due to wake.
    Standby,
    Wake(ProgramId),
    Work(Work),
}

struct Work(Box<dyn FnOnce(&mut World)>);

impl std::fmt::Debug for Work {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Work")
    }
}

pub struct World {
    pub setup: Setup,
    pub now: Duration,
    pub rng: Rng,
    pub machines: Vec<Machine>,
    pub network: Network,
    pub ledger: Ledger,
    pub meter: Meter,
    /// What each file's writer has written.
    pub written: BTreeMap<GenId, Content>,
    /// Tells the workload to finish what it is doing.
    pub is_closing: bool,
    /// How many events have happened, and a hash of them all.
    pub events: u64,
    digest: rustc_hash::FxHasher,
    /// Times, tie-breakers and places in `waiting`.
    queue: BinaryHeap<Reverse<(Duration, u64, usize)>>,
    waiting: Vec<Option<(Option<Pid>, Event)>>,
    vacant: Vec<usize>,
    scheduled: u64,
    programs: Programs,
    this: Weak<RefCell<World>>,
}

impl World {
    fn new(setup: Setup, this: Weak<RefCell<World>>) -> Self {
        let mut rng = Rng::with_seed(setup.seed);
        Self {
            now: Duration::ZERO,
            machines: (0..setup.nodes).map(|_| Machine::new(&mut rng)).collect(),
            network: Network::new(setup.weather),
            ledger: Ledger::new(setup.timeout, &setup.rules),
            meter: Meter::default(),
            written: BTreeMap::new(),
            is_closing: false,
            events: 0,
            digest: rustc_hash::FxHasher::default(),
            queue: BinaryHeap::new(),
            waiting: Vec::new(),
            vacant: Vec::new(),
            scheduled: 0,
            programs: Programs::default(),
            this,
            rng,
            setup,
        }
    }

    pub fn digest(&self) -> u64 {
        self.digest.finish()
    }

    /// A random span of at most `limit`.
    pub fn up_to(&mut self, limit: Duration) -> Duration {
        limit.mul_f64(self.rng.f64())
    }

    pub fn chance(&mut self, share: f64) -> bool {
        share > 0.0 && self.rng.f64() < share
    }

    fn schedule(&mut self, at: Duration, pid: Option<Pid>, event: Event) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.waiting.push(None);
            self.waiting.len() - 1
        });
        self.waiting[place] = Some((pid, event));
        self.scheduled += 1;
        self.queue.push(Reverse((at.max(self.now), self.scheduled, place)));
    }

    /// Does `work` after a while: as part of a process if there is one, so not while that is paused.
    pub fn later(
        &mut self,
        pid: Option<Pid>,
        wait: Duration,
        work: impl FnOnce(&mut Self) + 'static,
    ) {
        self.schedule(self.now + wait, pid, Event::Work(Work(Box::new(work))));
    }

    /// Handles the next event, unless it wakes a program, which is then returned.
    fn step(&mut self) -> Option<ProgramId> {
        let Some(Reverse((at, _, place))) = self.queue.pop() else {
            self.ledger.broken("progress", "nothing is left to happen".into());
            return None;
        };
        let (pid, mut event) = self.waiting[place].take()?;
        self.vacant.push(place);
        (self.now, self.ledger.now) = (at, at);
        self.events += 1;
        (at, pid).hash(&mut self.digest);
        if let Some(pid) = pid
            && let Some(backlog) = &mut self.process_mut(pid)?.backlog
        {
            backlog.push(event);
            return None;
        }
        if let Some(pid) = pid {
            event = self.stand_by(pid, event)?;
            event = self.take_turn(pid, event)?;
        }
        match (pid, event) {
            (_, Event::Wake(program)) => return Some(program),
            (_, Event::Work(Work(work))) => work(self),
            (Some(pid), Event::Poll) => {
                if self.process(pid)?.poll_at <= at {
                    self.poll(pid);
                }
            }
            (Some(pid), Event::Input(input)) => self.input(pid, input),
            (Some(pid), Event::Arrival(input, cost)) => {
                self.occupy(pid, cost);
                self.input(pid, input);
            }
            (Some(pid), Event::Synced) => {
                let batch = self.machine_mut(pid.node).disk.sync_oldest()?;
                self.input(pid, Input::Persisted { batch });
            }
            (Some(pid), Event::Dial(node)) => self.dial(pid, node),
            (None, _) | (_, Event::Idle | Event::Standby) => {}
        }
        None
    }

    /// Handles what is the standby's. Returns any other event, unless the core is held up.
    fn stand_by(&mut self, pid: Pid, event: Event) -> Option<Event> {
        let now = self.clock(pid.node).steady;
        let process = self.process_mut(pid)?;
        let effects = match event {
            Event::Standby => {
                let (effects, wake_at) = process.core.standby().wake(now);
                self.schedule(self.now + (wake_at - now), Some(pid), Event::Standby);
                effects
            }
            Event::Arrival(Input::Message { from, message }, _) if message.is_for_standby() => {
                process.core.standby().handle(now, from, message)
            }
            event => {
                let Some(held) = &mut process.held else { return Some(event) };
                held.push(event);
                return None;
            }
        };
        for effect in effects {
            match effect {
                StandbyEffect::Send { to, message } => self.send(pid, to, message),
                StandbyEffect::Tell(input) => {
                    self.schedule(self.now, Some(pid), Event::Input(input))
                }
                StandbyEffect::Renewed => {}
            }
        }
        None
    }

    /// Queues an event behind those that a busy process has not got to, and returns one that is due.
    fn take_turn(&mut self, pid: Pid, event: Event) -> Option<Event> {
        let now = self.now;
        let process = self.process_mut(pid)?;
        let is_free = process.busy_until <= now;
        let due = match event {
            Event::Idle => process.queued.pop_front_if(|_| is_free),
            event if is_free && process.queued.is_empty() => return Some(event),
            event => {
                process.queued.push_back(event);
                if process.queued.len() > 1 {
                    return None;
                }
                None
            }
        };
        if !process.queued.is_empty() {
            let at = process.busy_until;
            self.schedule(at, Some(pid), Event::Idle);
        }
        due
    }

    /// Keeps a process busy for `span` more, and returns when that ends.
    fn occupy(&mut self, pid: Pid, span: Duration) -> Duration {
        let now = self.now;
        self.process_mut(pid).map_or(now, |process| {
            process.busy_until = process.busy_until.max(now) + span;
            process.busy_until
        })
    }

    pub fn input(&mut self, pid: Pid, input: Input) {
        let span = self.span(pid);
        tracing::trace!("{input:?}");
        let now = self.clock(pid.node);
        let Some(()) = self.run_core(pid, |core| core.handle(now, input)) else { return };
        drop(span);
        // As in the server, inputs that come together may share a poll.
        let has_more = self.process(pid).is_some_and(|process| !process.queued.is_empty());
        if self.rng.u8(..4) == 0 || has_more { self.poll_soon(pid) } else { self.poll(pid) }
    }

    /// The process is busy for as long as that takes.
    fn run_core<T>(&mut self, pid: Pid, work: impl FnOnce(&mut Core) -> T) -> Option<T> {
        let process = self.machines[usize::from(pid.node.0)].process.as_mut();
        let core = &mut process.filter(|process| process.pid == pid)?.core;
        let (done, took) = self.setup.cost.time(|| self.meter.run(pid.node, || work(core)));
        self.occupy(pid, took);
        Some(done)
    }

    fn span(&self, pid: Pid) -> tracing::span::EnteredSpan {
        tracing::debug_span!("at", t = ?self.now, node = pid.node.0).entered()
    }

    pub fn poll_soon(&mut self, pid: Pid) {
        self.poll_by(pid, self.now + Duration::from_micros(10));
    }

    fn poll_by(&mut self, pid: Pid, at: Duration) {
        if let Some(process) = self.process_mut(pid).filter(|process| at < process.poll_at) {
            process.poll_at = at;
            self.schedule(at, Some(pid), Event::Poll);
        }
    }

    fn poll(&mut self, pid: Pid) {
        let (_span, now, time) = (self.span(pid), self.clock(pid.node), self.now);
        let Some(process) = self.process_mut(pid) else { return };
        if process.poll_at <= time {
            process.poll_at = Duration::MAX;
        }
        let poll = |core: &mut Core| (core.poll(now), core.deadline());
        let Some((effects, deadline)) = self.run_core(pid, poll) else { return };
        let rest = deadline.saturating_sub(now.steady);
        self.poll_by(pid, time + rest + Duration::from_micros(1));
        for effect in effects {
            self.perform(pid, effect);
        }
    }

    fn perform(&mut self, pid: Pid, effect: Effect) -> Option<()> {
        if !matches!(effect, Effect::Send { .. } | Effect::Persist { .. } | Effect::Bookmarks(_)) {
            tracing::debug!("{effect:?}");
            self.wake_waiters(pid);
        }
        match effect {
            Effect::Send { to, message } => self.send(pid, to, message),
            Effect::Persist { batch, writes } => {
                let latency = self.up_to(self.machine(pid.node).sync_limit);
                let now = self.now;
                let at = self.machine_mut(pid.node).disk.write(batch, writes, now + latency);
                self.schedule(at, Some(pid), Event::Synced);
            }
            Effect::Level(level) => self.reach_level(pid, level),
            Effect::Bookmarks(bookmarks) => self.machine_mut(pid.node).bookmarks = bookmarks,
            Effect::Answer { request, answer } => {
                match self.process_mut(pid)?.answers.get_mut(&request) {
                    Some(slot @ None) => *slot = Some(answer),
                    _ => self.ledger.broken("once", format!("{request:?} was answered unasked")),
                }
            }
            Effect::NameChanged { .. } | Effect::Wanted(_) | Effect::SpreadRemains(_) => {}
            Effect::DirChanged { dir, .. } if self.setup.is_checked => self.inspect(pid, dir),
            Effect::DirChanged { .. } => {}
            Effect::RosterChanged => {
                if self.setup.is_checked {
                    self.check_roster(pid);
                }
                self.roster_changed(pid);
                self.programs.note_roster(pid, false);
            }
            Effect::Retired => {
                self.retired(pid);
                self.programs.note_roster(pid, true);
                self.ledger.retired.insert(pid.node);
            }
            Effect::Settled { generation, fate } => {
                if self.setup.is_checked {
                    self.check_fate(generation, &fate);
                }
                self.update(pid, generation, |file, _| file.settle(fate.clone()));
                match self.process_mut(pid)?.fates.get_mut(&generation) {
                    Some(slot @ None) => *slot = Some(fate),
                    _ => self.ledger.broken("fate", format!("{generation} was settled untracked")),
                }
            }
            Effect::Discard(generation) => {
                self.update(pid, generation, |file, cx| file.discard(cx))?
            }
            // A simulated power cut is not judged by what was made from a freed file.
            Effect::Protect(number, _) => self.spawn(pid, async move |server| {
                server.sim.world().input(server.pid, weir_core::Input::Protected(number))
            }),
            Effect::Outlast(generation) => {
                self.spawn(pid, async move |server| server.outlast(generation).await)
            }
            Effect::Fetch(FetchJob { generation, sum, from, .. }) => {
                self.update(pid, generation, |file, cx| file.repair(cx, sum, from));
            }
            // Its checks know nothing of remains, so the new holder is listed with none.
            Effect::FetchRemains(job) => {
                self.spawn(pid, async move |server| {
                    server.sim.world().input(pid, Input::HoldingRemains(job.generation));
                });
            }
            Effect::Save => self.spawn(pid, async move |server| server.save().await),
            Effect::MendTrails(shard) => {
                self.spawn(pid, async move |server| server.fs().mend_trails(shard))
            }
            Effect::FinishMove { dir, name } => {
                self.spawn(pid, async move |server| server.fs().adopt_move(dir, name))
            }
        }
        Some(())
    }
}
