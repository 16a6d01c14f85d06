//! One directory of growing files, polled from many nodes.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use weir_core::{DirId, GenId, GroupId, NodeId};

use super::{Crew, Load, Longest, loads, peak, setup};
use crate::night::Night;
use crate::world::{Cost, Server, Setup, Sim, Stop};
use crate::{Violation, ms};

const WRITERS: u16 = 20;
const PROGRAMS_PER_WRITER: usize = 8;
const WRITE_EVERY: Duration = ms(50);
const POLL_EVERY: Duration = ms(50);

#[derive(Debug, Default)]
pub struct Polled {
    /// How long the creates took, while all were watching.
    pub creating: Duration,
    /// While every file grows: the load on the directory's leader, and the most on any other.
    pub owner: Load,
    pub busiest_other: Load,
    /// The oldest size that any poll was given, or waited for, while all was well and after each
    /// death. Silence counts from the power cut, so it includes the time to notice.
    pub lag: Duration,
    pub lag_after_relay_crash: Duration,
    pub lag_after_relay_silence: Duration,
    pub lag_after_owner_crash: Duration,
    /// From the last close to the firing on the last watcher.
    pub firing: Duration,
}

type Files = Rc<RefCell<Vec<GenId>>>;

pub fn measure(seed: u64, watchers: u16, files: usize, cost: Cost) -> Result<Polled, Violation> {
    let rules = format!("[[directories]]\npath = \"scan\"\ncommit = {{ files = {files} }}");
    // Five more for the directory's replicas, and two to be killed.
    Sim::run(Setup { cost, ..setup(seed, WRITERS + watchers + 7, &rules) }, async move |sim| {
        let night = Night::idle(sim.clone()).await;
        let dir = night.dir("scan").await;
        let replicas = night.replicas(GroupId::Shard(dir.shard()));
        let mut others = night.members();
        others.retain(|node| !replicas.contains(node));
        let (writers, watchers) = others.split_at(WRITERS.into());
        // Writers have views too. Watchers come first, so that they are the ones that relay.
        watchers.iter().for_each(|&node| night.on(node).core(|core, now| core.pin(now, dir)));
        sim.sleep(ms(100)).await;
        let started = sim.now();
        let growing = start_writing(&night, writers, dir, files).await;
        let creating = sim.now() - started;
        let lag = Longest::default();
        let sample: Vec<GenId> = growing.iter().map(|files| files.borrow()[0]).collect();
        for &node in watchers {
            let (sample, lag) = (sample.clone(), lag.clone());
            Crew::default()
                .spawn(&night.on(node), async move |it| it.poll(dir, &sample, &lag).await);
        }
        sim.sleep(ms(1500)).await;
        lag.take();
        let loads = loads(&sim, sim.sleep(ms(2000))).await;
        let busiest_relay = async || {
            let loads = super::loads(&sim, sim.sleep(ms(600))).await;
            let relays = loads.into_iter().filter(|(node, _)| watchers.contains(node));
            relays.max_by_key(|(_, load)| load.bytes).expect("watchers are left").0
        };
        let mut polled = Polled {
            creating,
            owner: peak(loads.iter().filter(|(node, _)| *node == replicas[0])),
            busiest_other: peak(loads.iter().filter(|(node, _)| *node != replicas[0])),
            lag: lag.take(),
            ..Polled::default()
        };
        let after = async |node, how| {
            sim.world().stop(node, how);
            sim.sleep(ms(4000)).await;
            lag.take()
        };
        polled.lag_after_relay_crash = after(busiest_relay().await, Stop::Crash).await;
        polled.lag_after_relay_silence = after(busiest_relay().await, Stop::PowerCut).await;
        polled.lag_after_owner_crash = after(replicas[0], Stop::Crash).await;
        sim.world().is_closing = true;
        polled.firing = commit_all(&night, writers, watchers, dir, &growing).await;
        polled
    })
}

/// Each file's size is kept equal to the time in microseconds, so a size tells its own age.
async fn start_writing(night: &Night, writers: &[NodeId], dir: DirId, count: usize) -> Vec<Files> {
    let (crew, mut all) = (Crew::default(), Vec::new());
    let programs = writers.len() * PROGRAMS_PER_WRITER;
    for (nth, &node) in writers.iter().cycle().take(programs).enumerate() {
        let files = Files::default();
        all.push(files.clone());
        crew.spawn(&night.on(node), async move |server| {
            for name in (nth..count).step_by(programs) {
                let id = server.create_new(dir, format!("chunk-{name:06}.vis")).await;
                files.borrow_mut().push(id);
            }
        });
    }
    crew.join(night).await;
    for (&node, files) in writers.iter().cycle().zip(all.clone()) {
        crew.spawn(&night.on(node), async move |server| {
            let mut size = 0;
            while !server.sim.with(|world| world.is_closing) {
                let now = server.sim.now().as_micros() as u64;
                let more = now - std::mem::replace(&mut size, now);
                files.borrow().iter().for_each(|&id| _ = server.append(id, more));
                server.sim.sleep(WRITE_EVERY).await;
            }
        });
    }
    all
}

/// Returns how long the last commit took to fire the directory everywhere.
async fn commit_all(
    night: &Night,
    writers: &[NodeId],
    watchers: &[NodeId],
    dir: DirId,
    growing: &[Files],
) -> Duration {
    let (sim, crew, fired_at) = (&night.sim, Crew::default(), Longest::default());
    let last = growing[0].borrow_mut().pop().expect("every program has a file");
    for (&node, files) in writers.iter().cycle().zip(growing) {
        let files = files.take();
        crew.spawn(&night.on(node), async move |server| {
            for id in files {
                server.commit(id).await.expect("a healthy writer commits");
            }
        });
    }
    crew.join(night).await;
    for &node in watchers.iter().filter(|&&node| sim.with(|world| world.pid(node).is_some())) {
        let fired_at = fired_at.clone();
        crew.spawn(&night.on(node), async move |server| {
            server.wait_for(dir, |view| view.info().fired.then_some(())).await;
            fired_at.note(server.sim.now());
        });
    }
    let writer = night.on(writers[0]);
    writer.sync(last).await.expect("a healthy cluster has a second");
    let closed_at = sim.now();
    writer.commit(last).await.expect("a healthy writer commits");
    crew.join(night).await;
    fired_at.take() - closed_at
}

impl Server {
    async fn poll(&self, dir: DirId, sample: &[GenId], lag: &Longest) {
        let mut oldest = Duration::MAX;
        while !self.sim.with(|world| world.is_closing) {
            let sizes =
                self.look(dir, |view| sample.iter().map(|&id| view.progress(id).safe_bytes).min());
            let shown = Duration::from_micros(sizes.await.unwrap_or(0));
            // The last size counts until this one came, which covers a poll that had to wait.
            lag.note(self.sim.now().saturating_sub(std::mem::replace(&mut oldest, shown)));
            self.sim.sleep(POLL_EVERY).await;
        }
    }
}
