//! Programs are plain `async` code. They run one at a time, in the order of the event queue.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use weir_core::{Answer, Core, DirId, DirView, Fate, GenId, Incarnation, Now, Request};

use super::{Event, Pid, Setup, World};
use crate::Violation;
use crate::host::{Fs, Host, Writer};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct ProgramId(u64);

type Code = Pin<Box<dyn Future<Output = ()>>>;

pub(super) struct Programs {
    all: BTreeMap<ProgramId, Program>,
    running: (ProgramId, Option<Pid>),
    started: u64,
    /// Those that a lock or a channel has woken.
    woken: (mpsc::Sender<ProgramId>, mpsc::Receiver<ProgramId>),
    /// They are dropped once the world is not borrowed, since their destructors may use it.
    killed: Vec<Program>,
    file_systems: FxHashMap<Pid, Fs>,
    writers: FxHashMap<GenId, Writer>,
}

struct Program {
    /// The process that it dies with.
    owner: Option<Pid>,
    /// It is taken out while it runs.
    code: Option<Code>,
    waker: Waker,
    /// Those of its futures that wait for the world, inside a set that polls only what is woken.
    inner_wakers: Vec<Waker>,
    /// How many of its coming turns are due to `waker`. Those leave the inner wakers alone, or a set that
    /// yields after polling all its futures would never rest.
    alarms: u32,
}

struct Alarm(ProgramId, mpsc::Sender<ProgramId>);

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        // The world may have ended.
        self.1.send(self.0).ok();
    }
}

/// A handle on the world, for the code that directs a run.
#[derive(Clone)]
pub struct Sim(Rc<RefCell<World>>);

/// A handle on one server, for the programs that run on it.
#[derive(Clone)]
pub struct Server {
    pub sim: Sim,
    pub pid: Pid,
}

impl Default for Programs {
    fn default() -> Self {
        let (all, running, started, killed, file_systems, writers) = Default::default();
        Self { all, running, started, woken: mpsc::channel(), killed, file_systems, writers }
    }
}

impl Programs {
    pub fn kill(&mut self, pid: Pid) {
        self.killed
            .extend(self.all.extract_if(.., |_, it| it.owner == Some(pid)).map(|(_, it)| it));
        self.file_systems.remove(&pid);
        self.writers.retain(|id, _| id.home.node() != pid.node);
    }

    pub fn note_roster(&self, pid: Pid, is_retired: bool) {
        self.file_systems.get(&pid).into_iter().for_each(|fs| fs.note_roster(is_retired));
    }

    fn is_empty(&self) -> bool {
        self.all.is_empty() && self.killed.is_empty()
    }

    /// Has `waker` woken whenever the running program is.
    fn enlist(&mut self, waker: &Waker) {
        if let Some(program) =
            self.all.get_mut(&self.running.0).filter(|it| it.waker.data() != waker.data())
        {
            program.inner_wakers.push(waker.clone());
        }
    }
}

impl World {
    pub fn spawn(&mut self, pid: Pid, program: impl AsyncFnOnce(Server) + 'static) {
        let sim = Sim(self.this.upgrade().expect("the world is in use"));
        self.launch(Some(pid), Box::pin(async move { program(Server { sim, pid }).await }));
    }

    fn launch(&mut self, pid: Option<Pid>, code: Code) {
        self.programs.started += 1;
        let id = ProgramId(self.programs.started);
        let waker = Arc::new(Alarm(id, self.programs.woken.0.clone())).into();
        let program =
            Program { owner: pid, code: Some(code), waker, inner_wakers: Vec::new(), alarms: 0 };
        if pid.is_some_and(|pid| self.process(pid).is_none()) {
            return self.programs.killed.push(program);
        }
        self.programs.all.insert(id, program);
        self.schedule(self.now, pid, Event::Wake(id));
    }

    pub fn wake_waiters(&mut self, pid: Pid) {
        let waiters = self.process_mut(pid).map(|process| std::mem::take(&mut process.waiters));
        let mut seen = FxHashSet::default();
        for waiter in waiters.into_iter().flatten().filter(|&it| seen.insert(it)) {
            self.schedule(self.now, Some(pid), Event::Wake(waiter));
        }
    }

    pub fn programs_on(&self, pid: Pid) -> usize {
        self.programs.all.values().filter(|it| it.owner == Some(pid)).count()
    }

    fn schedule_woken(&mut self, except: Option<ProgramId>) {
        // They are sorted, since tokio's `watch` wakes its receivers in a random order.
        for id in BTreeSet::from_iter(self.programs.woken.1.try_iter()) {
            if let Some(program) = self.programs.all.get_mut(&id).filter(|_| Some(id) != except) {
                program.alarms += 1;
                let owner = program.owner;
                self.schedule(self.now, owner, Event::Wake(id));
            }
        }
    }

    /// The files that are being written. Programs name them by their ids.
    pub(crate) fn writers(&mut self) -> &mut FxHashMap<GenId, Writer> {
        &mut self.programs.writers
    }

    /// None while the view, or what `read` asks of it, is being fetched, or the node is not serving.
    pub(crate) fn look<R>(
        &mut self,
        pid: Pid,
        dir: DirId,
        read: impl FnOnce(&DirView) -> R,
    ) -> Option<R> {
        self.serving_as(pid.node)?;
        if self.setup.is_checked {
            self.inspect(pid, dir);
        }
        let now = self.clock(pid.node);
        let core = &mut self.process_mut(pid)?.core;
        let seen = core.look(now, dir, read);
        if core.has_unsent_watches() {
            self.poll_soon(pid);
        }
        seen
    }
}

impl Sim {
    /// Runs a world until `director` ends or a promise is broken.
    pub fn run<T: 'static>(
        setup: Setup,
        director: impl AsyncFnOnce(Sim) -> T + 'static,
    ) -> Result<T, Violation> {
        let sim = Self(Rc::new_cyclic(|this| RefCell::new(World::new(setup, this.clone()))));
        let result = Rc::new(RefCell::new(None));
        let (handle, slot) = (sim.clone(), result.clone());
        sim.spawn(async move { drop(slot.replace(Some(director(handle).await))) });
        let ended = loop {
            drop(sim.with(|world| std::mem::take(&mut world.programs.killed)));
            let mut world = sim.world();
            world.schedule_woken(None);
            if let Some(violation) = world.ledger.violation.take() {
                break Err(violation);
            } else if let Some(result) = result.take() {
                break Ok(result);
            } else if let Some(program) = world.step() {
                drop(world);
                sim.resume(program);
            }
        };
        // Programs hold the world that holds them, and their destructors may start more.
        while !sim.with(|world| std::mem::take(&mut world.programs)).is_empty() {}
        ended
    }

    fn resume(&self, id: ProgramId) -> Option<()> {
        let (mut code, waker) = self.with(|world| {
            let program = world.programs.all.get_mut(&id)?;
            world.programs.running = (id, program.owner);
            let taken = (program.code.take()?, program.waker.clone());
            match program.alarms {
                0 => program.inner_wakers.drain(..).for_each(Waker::wake),
                _ => program.alarms -= 1,
            }
            world.schedule_woken(Some(id));
            Some(taken)
        })?;
        let is_done = code.as_mut().poll(&mut Context::from_waker(&waker)).is_ready();
        let all = &mut self.world().programs.all;
        if is_done {
            all.remove(&id);
        } else {
            all.get_mut(&id)?.code = Some(code);
        }
        Some(())
    }

    pub fn world(&self) -> RefMut<'_, World> {
        self.0.borrow_mut()
    }

    /// Like [`world`](Self::world), with a borrow that cannot be held across a wait.
    pub fn with<T>(&self, work: impl FnOnce(&mut World) -> T) -> T {
        work(&mut self.world())
    }

    pub fn now(&self) -> Duration {
        self.world().now
    }

    pub fn server(&self, pid: Pid) -> Server {
        Server { sim: self.clone(), pid }
    }

    /// Starts a program that belongs to no server.
    pub fn spawn(&self, code: impl Future<Output = ()> + 'static) {
        self.world().launch(None, Box::pin(code));
    }

    pub async fn sleep(&self, span: Duration) {
        let at = self.with(|world| {
            let (id, pid) = world.programs.running;
            world.schedule(world.now + span, pid, Event::Wake(id));
            world.now + span
        });
        poll_fn(|cx| {
            if self.now() >= at {
                return Poll::Ready(());
            }
            self.world().programs.enlist(cx.waker());
            Poll::Pending
        })
        .await;
    }

    pub async fn sleep_up_to(&self, limit: Duration) {
        self.sleep(self.with(|world| world.up_to(limit))).await;
    }
}

impl Server {
    /// Calls the core. It is polled soon after.
    pub fn core<T>(&self, work: impl FnOnce(&mut Core, Now) -> T) -> T {
        let mut world = self.sim.world();
        let now = world.clock(self.pid.node);
        world.poll_soon(self.pid);
        work(&mut world.process_mut(self.pid).expect("programs end with their server").core, now)
    }

    pub(crate) fn read_core<T>(&self, read: impl FnOnce(&Core) -> T) -> T {
        read(&self.sim.0.borrow().process(self.pid).expect("programs end with their server").core)
    }

    /// This server's file calls.
    pub fn fs(&self) -> Fs {
        let new = || Fs::new(Host::new(self.clone()));
        self.sim.world().programs.file_systems.entry(self.pid).or_insert_with(new).clone()
    }

    /// Tries `attempt` now, and again whenever the core has told its shell anything.
    pub async fn until<T>(&self, mut attempt: impl FnMut(&mut World) -> Option<T>) -> T {
        poll_fn(|cx| {
            let mut world = self.sim.world();
            attempt(&mut world).map_or_else(
                || {
                    let (id, _) = world.programs.running;
                    world.programs.enlist(cx.waker());
                    world.process_mut(self.pid).into_iter().for_each(|own| own.waiters.push(id));
                    Poll::Pending
                },
                Poll::Ready,
            )
        })
        .await
    }

    pub async fn serving(&self) -> Incarnation {
        self.until(|world| world.serving_as(self.pid.node)).await
    }

    pub async fn call(&self, request: Request) -> Answer {
        self.submit(request).await
    }

    /// Submits at once.
    pub(crate) fn submit(&self, request: Request) -> impl Future<Output = Answer> + use<> {
        tracing::debug!(t = ?self.sim.now(), node = self.pid.node.0, "asks {request:?}");
        let ticket = self.sim.with(|world| {
            world.setup.is_checked.then(|| (world.ledger.asked(&request), request.clone()))
        });
        let id = self.core(|core, now| core.submit(now, request));
        self.sim.with(|world| world.process_mut(self.pid).map(|own| own.answers.insert(id, None)));
        let own = self.clone();
        async move {
            let answer = own.until(|world| {
                let answers = &mut world.process_mut(own.pid)?.answers;
                answers.get(&id)?.as_ref()?;
                answers.remove(&id)?
            });
            let answer = answer.await;
            if let Some((ticket, request)) = ticket {
                own.sim.world().check_answer(own.pid, ticket, &request, &answer);
            }
            answer
        }
    }

    /// Waits until this node serves and `find` finds something in its view of `dir`.
    pub async fn wait_for<T>(&self, dir: DirId, mut find: impl FnMut(&DirView) -> Option<T>) -> T {
        self.core(|core, now| core.pin(now, dir));
        let found = self.until(|world| world.look(self.pid, dir, &mut find)?).await;
        self.core(|core, _| core.unpin(dir));
        found
    }

    pub async fn look<T>(&self, dir: DirId, mut read: impl FnMut(&DirView) -> T) -> T {
        self.wait_for(dir, |view| Some(read(view))).await
    }

    /// Starts tracking a generation. False if another program here does already.
    pub fn track(&self, dir: DirId, id: GenId) -> bool {
        let is_first = self.sim.with(|world| {
            let own = world.process_mut(self.pid).filter(|own| !own.fates.contains_key(&id));
            own.map(|own| own.fates.insert(id, None)).is_some()
        });
        if is_first {
            self.core(|core, now| core.track(now, dir, id));
        }
        is_first
    }

    pub async fn fate(&self, id: GenId) -> Fate {
        self.until(|world| {
            let fates = &mut world.process_mut(self.pid)?.fates;
            fates.get(&id)?.as_ref()?;
            fates.remove(&id)?
        })
        .await
    }
}
