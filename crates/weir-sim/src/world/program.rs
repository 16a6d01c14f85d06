//! Programs are plain `async` code. They run one at a time, in the order of the event queue.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use weir_core::{Answer, Core, DirId, DirView, Fate, GenId, Incarnation, Now, Request};

use super::{Event, Pid, Setup, World};
use crate::Violation;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ProgramId(u64);

type Code = Pin<Box<dyn Future<Output = ()>>>;

#[derive(Default)]
pub(super) struct Programs {
    /// Each with the process that it dies with. The running one's code is taken out.
    all: BTreeMap<ProgramId, (Option<Pid>, Option<Code>)>,
    running: (ProgramId, Option<Pid>),
    started: u64,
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

impl Programs {
    pub fn kill(&mut self, pid: Pid) {
        self.all.retain(|_, (owner, _)| *owner != Some(pid));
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
        self.programs.all.insert(id, (pid, Some(code)));
        self.schedule(self.now, pid, Event::Wake(id));
    }

    pub fn wake_waiters(&mut self, pid: Pid) {
        let waiters = self.process_mut(pid).map(|process| std::mem::take(&mut process.waiters));
        for waiter in waiters.into_iter().flatten() {
            self.schedule(self.now, Some(pid), Event::Wake(waiter));
        }
    }

    pub fn programs_on(&self, pid: Pid) -> usize {
        self.programs.all.values().filter(|(owner, _)| *owner == Some(pid)).count()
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
            let mut world = sim.world();
            if let Some(violation) = world.ledger.violation.take() {
                break Err(violation);
            } else if let Some(result) = result.take() {
                break Ok(result);
            } else if let Some(program) = world.step() {
                drop(world);
                sim.resume(program);
            }
        };
        // Programs hold the world that holds them.
        sim.world().programs.all.clear();
        ended
    }

    fn resume(&self, id: ProgramId) -> Option<()> {
        let mut code = {
            let programs = &mut self.world().programs;
            let (pid, code) = programs.all.get_mut(&id)?;
            programs.running = (id, *pid);
            code.take()?
        };
        let is_done = code.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready();
        let all = &mut self.world().programs.all;
        if is_done {
            all.remove(&id);
        } else {
            all.get_mut(&id)?.1 = Some(code);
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
        poll_fn(|_| if self.now() >= at { Poll::Ready(()) } else { Poll::Pending }).await;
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

    /// Tries `attempt` now, and again whenever the core has told its shell anything.
    pub async fn until<T>(&self, mut attempt: impl FnMut(&mut World) -> Option<T>) -> T {
        poll_fn(|_| {
            let mut world = self.sim.world();
            attempt(&mut world).map_or_else(
                || {
                    let (id, _) = world.programs.running;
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
        tracing::debug!(t = ?self.sim.now(), node = self.pid.node.0, "asks {request:?}");
        let ticket = self.sim.with(|world| {
            world.setup.is_checked.then(|| (world.ledger.asked(&request), request.clone()))
        });
        let id = self.core(|core, now| core.submit(now, request));
        self.sim.with(|world| world.process_mut(self.pid).map(|own| own.answers.insert(id, None)));
        let answer = self.until(|world| {
            let answers = &mut world.process_mut(self.pid)?.answers;
            answers.get(&id)?.as_ref()?;
            answers.remove(&id)?
        });
        let answer = answer.await;
        if let Some((ticket, request)) = ticket {
            self.sim.world().check_answer(self.pid, ticket, &request, &answer);
        }
        answer
    }

    /// Waits until this node serves and `find` finds something in its view of `dir`.
    pub async fn wait_for<T>(&self, dir: DirId, mut find: impl FnMut(&DirView) -> Option<T>) -> T {
        self.core(|core, now| core.pin(now, dir));
        let found = self.until(|world| {
            world.serving_as(self.pid.node)?;
            if world.setup.is_checked {
                world.inspect(self.pid, dir);
            }
            let now = world.clock(self.pid.node);
            find(world.process_mut(self.pid)?.core.directory(now, dir)?)
        });
        let found = found.await;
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
