//! The data plane, modelled. A copy is only its sum, but it is wherever real bytes would be.

use std::time::Duration;

use weir_core::{
    Answer, Create, DirId, ERRANDS_SHARD, Failure, GenId, Incarnation, Input, Meta, Name, NodeId,
    Outcome, Over, PROGRESS_EVERY, Progress, Query, Refusal, Request, Shape, ShardId, ShardOp, Sum,
};

use crate::ms;
use crate::world::{Pid, Server, World};

/// How long a home waits for a second that does not answer, before it tries another.
const SECOND_LIMIT: Duration = ms(100);

/// The share of commits that are held up after the second has confirmed, so that it can die first.
const HELD_UP: f64 = 0.12;

impl World {
    pub fn store_copy(&mut self, node: NodeId, id: GenId, sum: Option<Sum>) {
        self.machine_mut(node).copies.insert(id, sum);
        if sum.is_some() {
            self.ledger.copied(id, node);
        }
    }

    /// Loses a copy by a fault.
    pub fn destroy_copy(&mut self, node: NodeId, id: GenId) {
        if self.machine_mut(node).copies.remove(&id).flatten().is_some() {
            self.ledger.destroyed(id, node);
        }
    }

    pub fn discard(&mut self, pid: Pid, id: GenId) {
        let was_growing = self.process_mut(pid).and_then(|own| own.growing.remove(&id)).is_some();
        let is_whole = self.machine_mut(pid.node).copies.remove(&id).flatten().is_some();
        let is_healthy = was_growing && self.serving_as(pid.node) == Some(id.home);
        self.ledger.discarded(id, pid.node, is_whole, is_healthy);
    }

    pub fn has_copy(&self, node: NodeId, id: GenId, sum: Sum) -> bool {
        self.machine(node).copies.get(&id) == Some(&Some(sum))
    }

    fn hold(&mut self, pid: Pid, generation: GenId, sum: Option<Sum>) {
        self.store_copy(pid.node, generation, sum);
        self.input(pid, Input::Holding { generation, sum });
    }

    /// Gives a member a copy, if it can be reached and has room.
    fn push(&mut self, home: NodeId, to: Incarnation, id: GenId, sum: Option<Sum>) -> Option<()> {
        let pid = self.reach(home, to.node()).filter(|it| it.core.incarnation() == Some(to))?.pid;
        (!self.machine(pid.node).is_full).then(|| self.hold(pid, id, sum))
    }

    fn choose_second(&mut self, pid: Pid) -> Option<Incarnation> {
        let core = &self.process(pid)?.core;
        let others =
            core.racks().second_holders(pid.node, &Vec::from_iter(core.roster().staying()));
        self.rng.choice(others)
    }
}

impl Server {
    pub async fn alter(&self, shard: ShardId, op: ShardOp) -> Answer {
        self.call(Request::Shard(shard, op)).await
    }

    pub async fn create(
        &self,
        dir: DirId,
        name: Name,
        over: Over,
        moved_from: Option<GenId>,
    ) -> Result<GenId, Refusal> {
        self.serving().await;
        let generation = self.core(|core, _| core.new_generation(dir)).ok_or(Refusal::Retired)?;
        let (shape, meta) = (Shape { streamed: true, declared_bytes: None }, Meta::default());
        let create = Create {
            dir,
            name,
            generation,
            shape,
            meta,
            over,
            moved_from,
            author: None,
            inode: None,
        };
        self.alter(dir.shard(), ShardOp::Create(create)).await?;
        self.sim.with(|world| {
            world.hold(self.pid, generation, None);
            let own = world.process_mut(self.pid)?;
            own.growing.insert(generation, Progress::default());
            world.wake_waiters(self.pid);
            Some(())
        });
        Ok(generation)
    }

    pub fn append(&self, id: GenId, bytes: u64) -> Option<u64> {
        let mut world = self.sim.world();
        let progress = world.process_mut(self.pid)?.growing.get_mut(&id)?;
        let size = progress.safe_bytes + bytes;
        *progress = Progress { safe_bytes: size, written_bytes: size };
        world.ledger.wrote(id, size);
        Some(size)
    }

    /// Starts streaming a growing file to a second, which may later be given up.
    pub fn start_second(&self, id: GenId) -> Option<Incarnation> {
        let mut world = self.sim.world();
        let second = world.choose_second(self.pid)?;
        world.push(self.pid.node, second, id, None).map(|()| second)
    }

    /// Seals a file, has a second confirm it, and has the commit logged.
    pub async fn commit(&self, id: GenId, mut second: Option<Incarnation>) -> Result<(), Refusal> {
        let sum = Sum { bytes: self.append(id, 0).unwrap_or(0), crc: id.serial as u32 };
        let mut is_sealed = false;
        let result = loop {
            if self.core(|core, _| core.incarnation()) != Some(id.home) {
                break Err(Refusal::Retired);
            } else if self.append(id, 0).is_none() {
                break Err(Refusal::NotFound);
            } else if !std::mem::replace(&mut is_sealed, true) {
                self.sim.world().hold(self.pid, id, Some(sum));
            }
            let Some(second) = self.confirm(id, sum, second.take()).await else { continue };
            let commit = ShardOp::Commit { generation: id, sum, second, mtime_ns: None };
            match self.alter(id.shard(), commit).await {
                Err(Refusal::SecondRetired) => {}
                answer => break answer.map(drop),
            }
        };
        self.stop_growing(id);
        result
    }

    async fn confirm(&self, id: GenId, sum: Sum, to: Option<Incarnation>) -> Option<Incarnation> {
        let (latency, second) = self.sim.with(|world| {
            let second = to.or_else(|| world.choose_second(self.pid));
            let pushed =
                second.filter(|&to| world.push(self.pid.node, to, id, Some(sum)).is_some());
            (world.latency() * 2, pushed)
        });
        self.sim.sleep(if second.is_some() { latency } else { SECOND_LIMIT }).await;
        if self.sim.with(|world| world.setup.is_checked && world.chance(HELD_UP)) {
            self.sim.sleep_up_to(ms(4000)).await;
        }
        second
    }

    pub async fn fail(&self, id: GenId, second: Option<Incarnation>) -> Result<(), Refusal> {
        let safe_bytes = self.append(id, 0).unwrap_or(0);
        self.stop_growing(id);
        let failure = Failure { cause: "its writer was killed".into(), at_ns: 0, safe_bytes };
        self.alter(id.shard(), ShardOp::Fail { generation: id, failure, second }).await.map(drop)
    }

    fn stop_growing(&self, id: GenId) {
        self.sim.world().process_mut(self.pid).and_then(|own| own.growing.remove(&id));
    }

    pub async fn fetch(&self, id: GenId, sum: Sum, from: Vec<Incarnation>) {
        self.sim.sleep_up_to(ms(60)).await;
        let (mut world, me) = (self.sim.world(), self.pid.node);
        let serves = |holder: &Incarnation| {
            world.reach(me, holder.node()).is_some() && world.has_copy(holder.node(), id, sum)
        };
        if from.iter().any(serves) && !world.machine(me).is_full {
            world.hold(self.pid, id, Some(sum));
        } else {
            world.input(self.pid, Input::FetchFailed(id));
        }
    }

    pub async fn save(&self, generation: GenId, sum: Sum, path: Name) {
        self.sim.sleep_up_to(ms(200)).await;
        if self.sim.with(|world| world.has_copy(self.pid.node, generation, sum)) {
            // If this is refused, the save is asked for again.
            self.alter(generation.shard(), ShardOp::MarkSaved { generation, path }).await.ok();
        }
    }

    pub async fn run_errands(&self) {
        if let Ok(Outcome::Errands(next)) = self.call(Request::Query(Query::Errands)).await {
            let done = ShardOp::ErrandsDone(next.into_iter().map(|(id, _)| id).collect());
            self.alter(ERRANDS_SHARD, done).await.ok();
        }
    }

    pub async fn report_progress(&self) {
        loop {
            self.until(|world| world.process(self.pid)?.growing.first_key_value().map(drop)).await;
            self.sim.sleep(PROGRESS_EVERY).await;
            let mut world = self.sim.world();
            let growing = world.process(self.pid).into_iter().flat_map(|own| &own.growing);
            let growing = growing.map(|(&id, &progress)| (id, progress)).collect();
            world.input(self.pid, Input::Growing(growing));
        }
    }
}
