//! More tasks start and end than the root group's leader can keep up with.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use weir_core::{GroupId, Launch, Levels, Name, Request, RootOp, TaskId};

use super::{Crew, setup};
use crate::night::Night;
use crate::world::{Cost, Server, Setup, Sim};
use crate::{Violation, ms};

#[derive(Clone, Copy, Debug)]
pub enum Storm {
    /// So many tasks on each node end at one moment, and as many start.
    Turnover(usize),
    /// So many tasks a second come for so long, whether or not the earlier ones have been answered.
    Flood(u32, Duration),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Aftermath {
    /// How many tasks were started without a refusal.
    pub tasks: usize,
    /// From the last task's coming to the last answer.
    pub drained: Duration,
    pub elections: u64,
    pub retired: usize,
    /// Messages that were sent round a link, of which none is cut.
    pub detours: u64,
    /// Whether every node had to be sent a change of the roster.
    pub has_roster_changed: bool,
    /// Sent and received by the root group's leader.
    pub leader_bytes: u64,
}

pub fn measure(
    (seed, nodes, cost): (u64, u16, Cost),
    levels: Levels,
    storm: Storm,
) -> Result<Aftermath, Violation> {
    Sim::run(Setup { shards: 4, ..setup(seed, nodes, "") }, async move |sim| {
        sim.world().machines.iter_mut().for_each(|machine| machine.levels = levels);
        let night = Night::idle(sim.clone()).await;
        let (crew, tasks, begins_at) =
            (Crew::default(), Rc::new(Cell::new(0)), sim.now() + ms(2000));
        let (per_node, span) = match storm {
            Storm::Turnover(per_node) => (per_node, Duration::ZERO),
            Storm::Flood(rate, span) => {
                ((span * rate).as_secs() as usize / usize::from(nodes), span)
            }
        };
        for node in night.members().into_iter().flat_map(|it| std::iter::repeat_n(it, per_node)) {
            let (tasks, helpers) = (tasks.clone(), Crew(crew.0.clone()));
            crew.spawn(&night.on(node), async move |server| {
                if let Storm::Turnover(_) = storm {
                    helpers.spawn(&server, async move |server| {
                        let old = server.start_task().await;
                        server.sim.sleep(begins_at - server.sim.now()).await;
                        server.end_task(old).await;
                    });
                }
                server.sim.sleep(begins_at - server.sim.now()).await;
                server.sim.sleep_up_to(span).await;
                let task = server.start_task().await;
                tasks.set(tasks.get() + usize::from(task.is_some()));
                server.end_task(task.filter(|_| !span.is_zero())).await;
            });
        }
        sim.sleep(begins_at - sim.now() - ms(1)).await;
        let leader = night.replicas(GroupId::Root)[0];
        let state = || night.operator().core(|it, _| (it.term(GroupId::Root), it.roster().version));
        let before = state();
        sim.with(|world| {
            (world.setup.cost, world.network.detours) = (cost, 0);
            world.network.traffic.clear();
        });
        crew.join(&night).await;
        let drained = sim.now().saturating_sub(begins_at + span);
        let leader_bytes = sim.world().network.traffic[&leader].bytes;
        sim.sleep(ms(2000)).await;
        let after = state();
        sim.with(|world| Aftermath {
            tasks: tasks.get(),
            drained,
            elections: after.0 - before.0,
            retired: world.ledger.retired.len(),
            detours: world.network.detours,
            has_roster_changed: after.1 != before.1,
            leader_bytes,
        })
    })
}

impl Server {
    pub(super) async fn start_task(&self) -> Option<TaskId> {
        let task = self.core(|core, _| core.new_task())?;
        let id = Name::from(&format!("raw/scan-0123/chunk-{}-{}.vis", task.node, task.serial)[..]);
        let command = vec!["/opt/pipeline/bin/calibrate".into(), id.clone()];
        let launch = Some(Launch::new("calibrate", Some(id), Vec::new(), command, Name::default()));
        let start = RootOp::StartTask { task, step: "calibrate".into(), launch };
        self.call(Request::Root(start)).await.ok().map(|_| task)
    }

    pub(super) async fn end_task(&self, task: Option<TaskId>) {
        if let Some(task) = task {
            let end = RootOp::EndTask { task, succeeded: true, ending: Default::default() };
            // Only a retired node is refused, and those are counted.
            drop(self.call(Request::Root(end)).await);
        }
    }
}
