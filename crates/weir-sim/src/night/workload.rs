//! What programs do during a simulated night.

use std::time::Duration;

use weir_core::{
    Attempt, DirId, Entry, GenId, Kind, Launch, Meta, MetaChange, Name, Over, Query, Refusal,
    Rename, Request, RootOp, Shape, ShardOp, Sum, Topic, digest,
};
use weir_tasks::{Event, FileFacts, Growth, Phase, Start, Terms};

use crate::check::{PIPELINE, with_three_copies};
use crate::ms;
use crate::world::Server;

/// A scan's directories are written for this long, and then the next scan's.
const SCAN_LENGTH: Duration = Duration::from_secs(6);

/// How many names each directory has to fight over.
const NAMES: u32 = 5;

/// Refusals are part of the workload. The checker judges them.
type Tried = Result<(), Refusal>;

/// Ends a task that has one file open, in one of several ways, and judges the file as a mount would.
fn commits(luck: u32) -> bool {
    let terms = Terms::of(&Default::default(), b"", Some(&"ingest".into()));
    let mut growth = Growth::new(terms, Start::Empty);
    let ending = match luck {
        0 => [Event::Failed("its writer was killed".into()), Event::TaskEnded(None)],
        1 => [Event::Released, Event::TaskEnded(Some("exited with status 1".into()))],
        2 => [Event::Doubted, Event::TaskEnded(Some("was killed".into()))],
        _ => [Event::Released, Event::TaskEnded(None)],
    };
    let start = [Event::TaskJoined { is_in_run: true }, Event::Opened, Event::LetGo];
    start.into_iter().chain(ending).for_each(|event| growth.handle(event, FileFacts::default()));
    *growth.phase() == Phase::Decided(Ok(()))
}

impl Server {
    pub async fn work(&self) {
        while !self.sim.with(|world| world.is_closing) {
            self.serving().await;
            let _: Tried = match self.roll(36) {
                0..10 => self.write_somewhere().await,
                10..17 => self.read_somewhere().await,
                17..21 => self.poll_somewhere().await,
                21..24 => self.write_then_rename().await,
                24..27 => self.meddle().await,
                27..29 => self.work_alone().await,
                29..31 => self.run_task().await,
                31..33 => self.write_then_delete().await,
                33..35 => self.carry_around().await,
                _ => self.operate().await,
            };
            self.sim.sleep_up_to(ms(500)).await;
        }
    }

    pub(super) fn roll(&self, sides: u32) -> u32 {
        self.sim.world().rng.u32(..sides)
    }

    fn some_name(&self) -> Name {
        format!("{}.vis", self.roll(NAMES))[..].into()
    }

    fn own_name(&self) -> Name {
        format!("{:x}.tmp", self.sim.world().rng.u64(..))[..].into()
    }

    async fn some_dir(&self) -> Result<DirId, Refusal> {
        let area = ["raw", "raw", "mid", "cal", "end", "any"][self.roll(6) as usize];
        let scan = self.sim.now().as_secs() / SCAN_LENGTH.as_secs();
        let scan = if self.roll(8) == 0 { scan.saturating_sub(1) } else { scan };
        self.make_dirs(&format!("{area}/{scan}")).await
    }

    pub async fn make_dirs(&self, path: &str) -> Result<DirId, Refusal> {
        let (mut dir, mut so_far) = (DirId::ROOT, Name::default());
        for name in path.split('/').map(Name::from) {
            so_far = so_far.join(&name);
            dir = match self.look(dir, |view| view.get(&name).map(|it| it.kind)).await {
                Some(Kind::Dir(child)) => child,
                _ => self.make_dir(dir, name, so_far.clone()).await?,
            };
        }
        Ok(dir)
    }

    async fn make_dir(&self, dir: DirId, name: Name, path: Name) -> Result<DirId, Refusal> {
        // The step that fills `end` makes every other one of its directories itself.
        let is_steps = path.starts_with(b"end/") && path.last().is_some_and(|digit| digit % 2 == 0);
        let maker =
            is_steps.then(|| Attempt { key: 0, number: 1, step: digest(0, [&b"ingest"[..]]) });
        match self.fs().mkdir(dir, name, Meta::default(), maker).await?.kind {
            Kind::Dir(child) => Ok(child),
            _ => Err(Refusal::NotDir),
        }
    }

    async fn write_somewhere(&self) -> Tried {
        let (dir, name) = (self.some_dir().await?, self.some_name());
        let old = self.look(dir, |view| Some(view.get(&name)?.file()?.current.id)).await;
        let over = match (self.roll(4), old) {
            (0, _) => Over::Anything,
            (1, Some(old)) => Over::Generation(old),
            _ => Over::Nothing,
        };
        // Other programs start with two, as if the rule were newer than their files.
        let path = self.sim.with(|world| world.ledger.path(dir)).join(&name);
        let copies = self
            .sim
            .with(|it| Some(it.process(self.pid)?.core.roster().rules.pipeline.copies(&path)));
        let shape = Shape {
            flaws: Default::default(),
            streamed: self.roll(2) == 0,
            declared_bytes: None,
            copies: copies.unwrap_or_default(),
        };
        let id = self.create_as(shape, dir, name, over, None).await?;
        // A task is killed just as it closes the file, so a failure and a commit race.
        if self.roll(16) == 0 {
            self.sim.world().spawn(self.pid, async move |server| {
                // It is sent as the second confirms, or a moment later.
                server.sync(id).await.ok();
                server.sim.sleep_up_to(ms(1)).await;
                server.fail(id).await.ok();
            });
            return self.commit(id).await;
        }
        self.write(id).await
    }

    /// Grows a file for a while, then commits or fails it.
    async fn write(&self, id: GenId) -> Tried {
        for _ in 0..self.roll(5) {
            self.scribble(id).await;
            self.sim.sleep_up_to(ms(500)).await;
        }
        let luck = self.roll(24);
        if !commits(luck) {
            return self.fail(id).await;
        }
        // A shell that names its own node as the second must be refused.
        if luck == 3 {
            let sum = Sum { bytes: 0, crc: 0 };
            let op = ShardOp::Commit {
                generation: id,
                sum,
                second: id.home,
                third: None,
                mtime_ns: None,
                made_from: Vec::new(),
                passage: None,
            };
            self.alter(id.shard(), op).await.ok();
        }
        self.commit(id).await
    }

    async fn write_then_rename(&self) -> Tried {
        let (dir, from, to) = (self.some_dir().await?, self.own_name(), self.some_name());
        let from_dir = if self.roll(2) == 0 { self.some_dir().await? } else { dir };
        let id = self.create(from_dir, from.clone(), Over::Nothing, None).await?;
        if self.roll(3) == 0 {
            self.write_at(id, 0..100).await.ok();
            self.sim.sleep_up_to(ms(600)).await;
            self.rename(from_dir, from, dir, to).await.ok();
            return self.write(id).await;
        }
        self.write(id).await?;
        if self.roll(3) == 0 {
            let again = self.create(dir, to, Over::Anything, Some(id)).await?;
            return self.write(again).await;
        }
        self.rename(from_dir, from, dir, to).await.map(drop)
    }

    /// Deletes a file under `save_to` just after its commit.
    async fn write_then_delete(&self) -> Tried {
        let dir = self.make_dirs(&format!("mid/{}", self.own_name())).await?;
        let name = Name::from(&format!("{}.vis", self.own_name())[..]);
        let id = self.create(dir, name.clone(), Over::Nothing, None).await?;
        self.write(id).await?;
        let op =
            if self.roll(2) == 0 { ShardOp::Clear { dir } } else { ShardOp::Unlink { dir, name } };
        self.alter(dir.shard(), op).await.map(drop)
    }

    /// Moves a folder from one parent to another, and so from shard to shard.
    async fn carry_around(&self) -> Tried {
        let top = async || self.make_dirs(&format!("top{}", self.roll(4))).await;
        let (mut parent, mut name) = (top().await?, self.own_name());
        let path = self.look(parent, |view| view.info().path.join(&name)).await;
        let folder = self.make_dir(parent, name.clone(), path.clone()).await?;
        self.make_dir(folder, "inner".into(), path.join(b"inner")).await?;
        for _ in 0..3 {
            let (to_dir, to) = (top().await?, self.own_name());
            self.rename(parent, name, to_dir, to.clone()).await?;
            (parent, name) = (to_dir, to);
        }
        Ok(())
    }

    pub async fn rename(
        &self,
        from_dir: DirId,
        from: Name,
        to_dir: DirId,
        to: Name,
    ) -> Result<Entry, Refusal> {
        let rename = Rename::new((from_dir, from), (to_dir, to));
        self.fs().rename(rename).await
    }

    async fn read_somewhere(&self) -> Tried {
        let dir = self.some_dir().await?;
        if self.roll(2) == 0 {
            self.call(Request::Query(Query::Sync(Topic::Dir(dir)))).await?;
        }
        let files = self.look(dir, |view| {
            let files = view.entries().filter_map(|(_, entry)| entry.file().cloned());
            files.map(|file| file.current).collect::<Vec<_>>()
        });
        let files = files.await;
        let Some(generation) = self.sim.with(|world| world.rng.choice(files)) else {
            return Ok(());
        };
        let id = generation.id;
        self.sim.sleep_up_to(ms(20)).await;
        if !self.read_some(dir, &generation).await {
            return Ok(());
        }
        self.call(Request::Query(Query::Locate(id))).await?;
        for step in ["calibrate", "flag"].into_iter().filter(|_| self.roll(3) > 0) {
            let read = ShardOp::MarkRead { generations: vec![id], step: step.into() };
            self.alter(id.shard(), read).await?;
        }
        Ok(())
    }

    async fn poll_somewhere(&self) -> Tried {
        let dir = self.some_dir().await?;
        for _ in 0..self.roll(8) {
            self.look(dir, |_| ()).await;
            self.sim.sleep_up_to(ms(200)).await;
        }
        self.call(Request::Query(Query::Sync(Topic::Dir(dir)))).await.map(drop)
    }

    /// Does something to a name that others may be writing or reading.
    async fn meddle(&self) -> Tried {
        let (dir, name, other) = (self.some_dir().await?, self.some_name(), self.some_name());
        let is_unruled = self.look(dir, |view| view.info().path.starts_with(b"any/")).await;
        let op = match self.roll(4) {
            // Only upwards, so that no file comes back to a name and hides a view that went back.
            _ if is_unruled && name < other => {
                return self.rename(dir, name, dir, other).await.map(drop);
            }
            0 | 1 => ShardOp::Unlink { dir, name },
            2 => ShardOp::Restore { dir, name },
            _ => ShardOp::SetMeta { dir, name, change: MetaChange::default() },
        };
        self.alter(dir.shard(), op).await.map(drop)
    }

    /// Uses names that nobody else does, so every answer is known beforehand.
    async fn work_alone(&self) -> Tried {
        let (top, name) = (self.make_dirs("own").await?, self.own_name());
        let (me, path) = (self.serving().await, Name::from("own").join(&name));
        let outcome = self.use_own_dir(top, name, path).await;
        let is_excused = self.sim.with(|world| world.serving_as(self.pid.node) != Some(me));
        if let Some(refusal) = outcome.err().filter(|it| *it != Refusal::Retired && !is_excused) {
            self.sim.world().ledger.forgot("once", format!("a lone program was told: {refusal}"));
        }
        Ok(())
    }

    async fn use_own_dir(&self, top: DirId, name: Name, path: Name) -> Tried {
        let dir = self.make_dir(top, name.clone(), path).await?;
        let (first, last, link) = (self.own_name(), self.own_name(), self.own_name());
        let id = self.create(dir, first.clone(), Over::Nothing, None).await?;
        self.write_at(id, 0..100).await.ok();
        self.sim.sleep_up_to(ms(500)).await;
        let (old_name, name) = (name, self.own_name());
        self.rename(top, old_name, top, name.clone()).await.ok();
        let renamed = self.rename(dir, first.clone(), top, last.clone()).await;
        self.write(id).await?;
        renamed?;
        let shows = |entry: Option<Entry>| entry.is_some_and(|it| it.generation(id).is_some());
        if self.look(dir, |view| shows(view.get(&first))).await
            || !self.look(top, |view| shows(view.get(&last))).await
        {
            return Err(Refusal::Invalid("its own rename does not show".into()));
        }
        // Now and then a long target, so that logs are trimmed and replaced by snapshots.
        let length = if self.sim.world().setup.seed % 16 == 5 { 600_000 } else { 8 };
        let (meta, target) = (Meta::default(), vec![b'x'; length][..].into());
        self.alter(dir.shard(), ShardOp::Symlink { dir, name: link.clone(), meta, link: target })
            .await?;
        self.alter(dir.shard(), ShardOp::Unlink { dir, name: link }).await?;
        self.alter(top.shard(), ShardOp::Unlink { dir: top, name: last }).await?;
        self.fs().rmdir(top, name).await
    }

    async fn run_task(&self) -> Tried {
        let task = self.core(|core, _| core.new_task()).ok_or(Refusal::Retired)?;
        let id = Some(format!("{task:?}").as_str().into());
        let launch = Some(Launch::new("ingest", id, Vec::new(), Vec::new(), Name::default()));
        self.call(Request::Root(RootOp::StartTask { task, step: "ingest".into(), launch })).await?;
        self.sim.sleep_up_to(ms(1500)).await;
        let (succeeded, ending) = (self.roll(4) > 0, Default::default());
        self.call(Request::Root(RootOp::EndTask { task, succeeded, ending })).await?;
        self.call(Request::Query(Query::Steps)).await.map(drop)
    }

    /// What an operator does while the night runs.
    async fn operate(&self) -> Tried {
        let request = match self.roll(12) {
            0 if self.sim.with(|world| world.ledger.has_thirds) => {
                Request::Root(RootOp::Apply { rules: with_three_copies().into() })
            }
            0 => Request::Root(RootOp::Apply { rules: PIPELINE.into() }),
            1 => Request::Root(RootOp::Finish {
                step: "ingest".into(),
                succeeded: self.roll(3) == 0,
            }),
            _ => {
                let scan = self.sim.now().as_secs() / SCAN_LENGTH.as_secs();
                let dir = self.make_dirs(&format!("raw/{scan}")).await?;
                Request::Shard(
                    dir.shard(),
                    ShardOp::Expect { dir, files: u64::from(2 + self.roll(3)) },
                )
            }
        };
        self.call(request).await.map(drop)
    }
}
