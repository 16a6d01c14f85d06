//! What readers and other writers go through when one node dies or pauses.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use weir_core::{DirId, Fate, GenId, GroupId, NodeId};

use super::{Crew, Longest, setup};
use crate::night::Night;
use crate::world::{Server, Sim, Stop};
use crate::{Violation, ms};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    Crash,
    Silence,
    /// For two seconds.
    Pause,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Aftermath {
    /// From the mishap to the last reader's error. Zero if none had one.
    pub last_error: Duration,
    /// The longest that any other node took to create and commit a file.
    pub stall: Duration,
}

/// One node has `files` open, every other follows them all and writes its own, and then the mishap
/// strikes the first. With an even seed, that node leads the root group.
pub fn measure(seed: u64, mishap: Mishap, files: usize) -> Result<Aftermath, Violation> {
    let nodes = [3, 5, 8][(seed / 2 % 3) as usize];
    Sim::run(setup(seed, nodes, ""), async move |sim| {
        let night = Night::idle(sim.clone()).await;
        let mut dirs = Vec::new();
        for nth in 0..8 {
            dirs.push(night.dir(&format!("dir{nth}")).await);
        }
        let victim = match seed % 2 {
            0 => night.replicas(GroupId::Root)[0],
            _ => NodeId(sim.world().rng.u16(..nodes)),
        };
        let open = open_files(&night, victim, &dirs, files).await;
        let (readers, writers) = (Crew::default(), Crew::default());
        let (failed_at, stall) = (Longest::default(), Longest::default());
        for node in night.members().into_iter().filter(|&node| node != victim) {
            let (open, failed_at) = (open.clone(), failed_at.clone());
            readers.spawn(&night.on(node), async move |it| it.follow(&open, &failed_at).await);
            for &dir in &dirs {
                let stall = stall.clone();
                writers.spawn(&night.on(node), async move |it| it.write_on(dir, &stall).await);
            }
        }
        sim.sleep(ms(1000)).await;
        sim.sleep_up_to(ms(1000)).await;
        let struck_at = sim.now();
        strike(&night, victim, mishap, open).await;
        readers.join(&night).await;
        sim.sleep(ms(1500)).await;
        sim.world().is_closing = true;
        writers.join(&night).await;
        Aftermath { last_error: failed_at.take().saturating_sub(struck_at), stall: stall.take() }
    })
}

type Open = Rc<[(DirId, GenId)]>;

async fn open_files(night: &Night, home: NodeId, dirs: &[DirId], files: usize) -> Open {
    let (crew, open) = (Crew::default(), Rc::new(RefCell::new(Vec::new())));
    for (nth, &dir) in dirs.iter().enumerate() {
        let (open, names) = (open.clone(), (nth..files).step_by(dirs.len()));
        crew.spawn(&night.on(home), async move |server| {
            for name in names {
                let id = server.create_new(dir, format!("open{name}")).await;
                open.borrow_mut().push((dir, id));
            }
        });
    }
    crew.join(night).await;
    open.take().into()
}

async fn strike(night: &Night, victim: NodeId, mishap: Mishap, open: Open) {
    let sim = &night.sim;
    match mishap {
        Mishap::Crash => sim.world().stop(victim, Stop::Crash),
        Mishap::Silence => sim.world().stop(victim, Stop::PowerCut),
        Mishap::Pause => {
            sim.world().pause(victim);
            sim.sleep(ms(2000)).await;
            sim.world().resume(victim);
            sim.sleep(sim.with(|world| world.setup.timeout)).await;
            Crew::default().spawn(&night.on(victim), async move |server| {
                for &(_, id) in open.iter() {
                    server.commit(id).await.expect("a pause fails nothing");
                }
            });
        }
    }
}

impl Server {
    async fn follow(&self, files: &[(DirId, GenId)], failed_at: &Longest) {
        for &(dir, id) in files {
            self.look(dir, |_| ()).await;
            self.track(dir, id);
        }
        for &(_, id) in files {
            if !matches!(self.fate(id).await, Fate::Committed { .. }) {
                failed_at.note(self.sim.now());
            }
        }
    }

    async fn write_on(&self, dir: DirId, stall: &Longest) {
        for nth in (0..).take_while(|_| !self.sim.with(|world| world.is_closing)) {
            let started = self.sim.now();
            self.write_new(dir, format!("{}-{nth}", self.pid.node.0)).await;
            stall.note(self.sim.now() - started);
            self.sim.sleep_up_to(ms(400)).await;
        }
    }
}
