//! One task fills a directory, and asks for its grant as a node of 0.10.0 would. Rivals interfere, and one
//! fault strikes.
//!
//! No rival on another node may get past a grant, and no file that was made may be missing.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use weir_core::{
    Attempt, Author, Create, DirId, GenId, GroupId, Kind, Meta, Name, Over, Refusal, Rename,
    Request, RootOp, ShardOp, State, Topic,
};
use weir_fs::{Host as _, Writing as _};

use crate::night::{Night, Report, SINGLE};
use crate::world::{Server, Sim};
use crate::{Violation, ms};

const ROUNDS: u32 = 4;
const FILES: u32 = 120;
const FILES_PER_GRANT: u32 = 10;
const FILLER: Attempt = Attempt { key: 1, number: 1, step: 1 };

/// What a run has put to the test.
#[derive(Default)]
pub struct Coverage {
    commits: usize,
    pub granted_creates: u64,
    pub rivals_under_a_grant: u64,
}

struct Round {
    sim: Sim,
    path: Name,
    dir: DirId,
    /// The number of the filler's next file.
    next: Cell<u32>,
    made: RefCell<BTreeMap<u32, GenId>>,
    /// The grant that the filler has been given, until it begins to give that back.
    held: Cell<Option<weir_core::DirGrant>>,
    won_by_rivals: RefCell<BTreeSet<u32>>,
    /// Those that a rival has begun to remove.
    removed: RefCell<BTreeSet<u32>>,
    coverage: Rc<RefCell<Coverage>>,
}

pub fn run(seed: u64) -> Result<(Report, Coverage), Violation> {
    Sim::run(super::plan(seed), async |sim| {
        let (night, coverage) = (Night::new(sim.clone(), 0), Rc::<RefCell<Coverage>>::default());
        night.start_all().await;
        night.recover().await;
        for number in 0..ROUNDS {
            let (path, fs) = (Name::from(&format!("d{number}")[..]), night.operator().fs());
            let made = fs.mkdir(DirId::ROOT, path.clone(), Meta::default(), None).await;
            let Ok(Kind::Dir(dir)) = made.map(|it| it.kind) else { continue };
            let (next, made, held, won_by_rivals, removed) = Default::default();
            let (sim, coverage) = (sim.clone(), Rc::clone(&coverage));
            let round =
                Round { sim, path, dir, next, made, held, won_by_rivals, removed, coverage };
            Rc::new(round).play(&night).await;
        }
        let (world, commits) = (sim.world(), coverage.borrow().commits);
        (
            Report { length: world.now, events: world.events, commits, digest: world.digest() },
            coverage.take(),
        )
    })
}

fn name(number: u32) -> Name {
    number.to_string()[..].into()
}

impl Round {
    async fn play(self: Rc<Self>, night: &Night) {
        let pids = self.sim.with(|it| it.pids());
        let any = || pids[self.roll(pids.len() as u32) as usize];
        let (filler, round) = (any(), self.clone());
        self.sim.world().spawn(filler, async move |server| round.fill(server).await);
        for _ in 0..self.roll(4) {
            let (pid, round) = (if self.roll(3) == 0 { filler } else { any() }, self.clone());
            self.sim.world().spawn(pid, async move |server| round.interfere(server).await);
        }
        self.reach(self.roll(FILES)).await;
        let group = GroupId::Shard(self.dir.shard());
        let voters = self.sim.server(filler).read_core(|it| it.roster().replicas[&group].clone());
        let victim = [filler.node, filler.node, voters[0], night.some_member()];
        let fault = SINGLE[self.roll(SINGLE.len() as u32) as usize];
        night.inflict(fault, victim[self.roll(4) as usize]).await;
        night.recover().await;
        let are_over = async || match Rc::strong_count(&self) - 1 {
            0 => Ok(()),
            running => Err(format!("{running} programs run")),
        };
        night.demand("end of the programs", are_over).await;
        night.recover().await;
        self.judge(night).await;
    }

    fn roll(&self, sides: u32) -> u32 {
        self.sim.world().rng.u32(..sides)
    }

    fn broken(&self, detail: String) {
        self.sim.world().ledger.broken("grants", format!("in {}, {detail}", self.path));
    }

    /// Waits until the filler is at this file, or has stopped.
    async fn reach(&self, number: u32) {
        let limit = self.sim.now() + ms(5000);
        while self.next.get() < number && self.sim.now() < limit {
            self.sim.sleep_up_to(ms(2)).await;
        }
    }

    /// Whether the filler's file must still be there.
    fn stands(&self, number: u32) -> bool {
        !self.removed.borrow().contains(&number) && self.has_home(number)
    }

    fn has_home(&self, number: u32) -> bool {
        let home = self.made.borrow().get(&number).map(|id| id.home);
        home.is_some_and(|home| self.sim.world().serving_as(home.node()) == Some(home))
    }

    async fn fill(self: Rc<Self>, server: Server) {
        let (fs, dir) = (server.fs(), self.dir);
        let gaps_us =
            [0..100, 0..1000, 0..20_000, 80_000..99_000, 0..190_000][self.roll(5) as usize].clone();
        let call = async |op| fs.call(Request::Shard(dir.shard(), op)).await;
        fs.look(dir, |_| ()).await;
        let first_home = server.serving().await;
        for number in 0..FILES {
            let mut writer = fs.begin(dir, Default::default(), 0).await;
            // Its lease may lapse here.
            let gap_us =
                self.sim.world().rng.u64(if number < 20 { 0..1000 } else { gaps_us.clone() });
            self.sim.sleep(Duration::from_micros(gap_us)).await;
            let (generation, name) = (writer.id(), name(number));
            let (over, author) = (Over::Nothing, Some(Author::Task(FILLER)));
            if generation.home != first_home {
                return fs.discard(generation);
            }
            let create = Create { author, ..Create::new(dir, name, generation, over) };
            if number % FILES_PER_GRANT == 1
                && call(ShardOp::Grant { dir, number: number.into() }).await.is_ok()
                && let Some(holder) = fs.incarnation()
            {
                self.held.set(Some(weir_core::DirGrant { holder, number: number.into() }));
            }
            let made = writer.log_create(create).await;
            self.coverage.borrow_mut().granted_creates += u64::from(self.held.get().is_some());
            if (made.is_err() || (number + 1) % FILES_PER_GRANT == 0)
                && let Some(grant) = self.held.take()
            {
                call(ShardOp::GiveBack { dir, number: grant.number }).await.ok();
            }
            self.next.set(number + 1);
            if made.is_err() {
                continue;
            }
            self.made.borrow_mut().insert(number, generation);
            if self.won_by_rivals.borrow().contains(&number) && self.stands(number) {
                self.broken(format!("{number} was made after a rival had made it"));
            }
            let (id, round) = (server.keep(writer), self.clone());
            self.sim.world().spawn(server.pid, async move |it| round.finish(it, number, id).await);
        }
    }

    async fn finish(&self, server: Server, number: u32, id: GenId) {
        server.write_at(id, 0..10).await.ok();
        self.sim.sleep_up_to(ms(10)).await;
        match server.commit(id).await {
            Ok(()) => self.coverage.borrow_mut().commits += 1,
            Err(Refusal::Retired) => {}
            Err(Refusal::NotFound) if self.removed.borrow().contains(&number) => {}
            Err(refusal) => self.broken(format!("{number} could not be committed: {refusal}")),
        }
    }

    async fn interfere(&self, server: Server) {
        let (fs, dir, meta) = (server.fs(), self.dir, Meta::default());
        let call = async |dir: DirId, op| fs.call(Request::Shard(dir.shard(), op)).await.map(drop);
        let link = |dir, name| ShardOp::Symlink { dir, name, meta, link: "x".into() };
        let (from_dir, from) = ([dir, DirId::ROOT][self.roll(2) as usize], name(!self.roll(9999)));
        let action = self.roll(11);
        if action < 2 {
            call(from_dir, link(from_dir, from.clone())).await.ok();
        }
        fs.look(dir, |_| ()).await;
        self.reach(10 + self.roll(FILES - 10)).await;
        let is_granted = fs.look(dir, |view| view.info().grant.is_some()).await;
        self.coverage.borrow_mut().rivals_under_a_grant += u64::from(is_granted);
        let next = self.next.get();
        let near = (next + self.roll(6)).saturating_sub(3);
        let held = self.held.get().filter(|grant| grant.holder.node() != server.pid.node);
        let check_recalled = |what: &str| {
            let is_serving = |holder: weir_core::Incarnation| {
                self.sim.world().serving_as(holder.node()) == Some(holder)
            };
            if held == self.held.get() && held.is_some_and(|grant| is_serving(grant.holder)) {
                self.broken(format!("a rival {what} under another node's grant"));
            }
        };
        let won = match action {
            0 | 1 => {
                let (to_dir, to, no_replace) = (dir, name(near), true);
                let (replaces_dir, shape, source) = Default::default();
                let it =
                    Rename { from_dir, from, to_dir, to, no_replace, replaces_dir, shape, source };
                fs.rename(it).await.map(drop)
            }
            2 | 3 => call(dir, link(dir, name(near))).await,
            4 => fs.mkdir(dir, name(near), meta, None).await.map(drop),
            5 => match server.create(dir, name(near), Over::Nothing, None).await {
                Ok(id) => server.fail(id).await,
                Err(refusal) => Err(refusal),
            },
            6 => return self.remove(&server, next.saturating_sub(1)).await,
            7 => {
                self.removed.borrow_mut().extend(0..=FILES + 3);
                if call(dir, ShardOp::Clear { dir }).await.is_ok() {
                    check_recalled("cleared the directory");
                }
                return drop(fs.rmdir(DirId::ROOT, self.path.clone()).await);
            }
            8 => return self.add_rule(&server).await,
            _ => {
                self.look(&server, next).await;
                return check_recalled("had its first look");
            }
        };
        if won.is_ok() {
            check_recalled("took a free name");
            self.won_by_rivals.borrow_mut().insert(near);
            if self.stands(near) {
                self.broken(format!("a rival made {near} after the filler had"));
            }
        }
    }

    /// The rule is met already, but for the files that may not be logged yet.
    async fn add_rule(&self, server: &Server) {
        let rules = format!("[[directories]]\npath = '{}'\ncommit.files = 1", self.path).into();
        match server.call(Request::Root(RootOp::Apply { rules })).await {
            Ok(_) | Err(Refusal::Retired) => {}
            Err(refusal) => self.broken(format!("its rule was refused: {refusal}")),
        }
        let fires_first = server.wait_for(self.dir, |view| match view.info().grant {
            Some(_) => view.info().fired.then_some(true),
            None => Some(false),
        });
        if fires_first.await {
            self.broken("a rule fired under the grant".into());
        }
    }

    async fn remove(&self, server: &Server, number: u32) {
        if self.stands(number) {
            self.removed.borrow_mut().insert(number);
            let unlink = ShardOp::Unlink { dir: self.dir, name: name(number) };
            let answer = server.call(Request::Shard(self.dir.shard(), unlink)).await;
            let is_cleared = self.removed.borrow().contains(&FILES);
            if answer == Err(Refusal::NotFound) && !is_cleared && self.has_home(number) {
                self.broken(format!("{number} was made, and then not found"));
            }
        }
    }

    /// A first look must show the `count` files that had been made by its start.
    async fn look(&self, server: &Server, count: u32) {
        server.fs().sync(Topic::Dir(self.dir)).await;
        let view = server.look(self.dir, weir_core::DirView::snapshot).await;
        if let Some(number) =
            (0..count).find(|&it| self.stands(it) && view.get(&name(it)).is_none())
        {
            self.broken(format!("a first look missed {number}"));
        }
    }

    async fn judge(&self, night: &Night) {
        let look = async || {
            let server = night.operator();
            server.fs().sync(Topic::Dir(self.dir)).await;
            server.look(self.dir, weir_core::DirView::snapshot).await
        };
        // No sync comes first, since that would recall it.
        let is_returned = async || {
            let grant = night.operator().look(self.dir, |view| view.info().grant).await;
            grant.map_or(Ok(()), |grant| Err(format!("{grant:?} stands")))
        };
        night.demand("end of the grant", is_returned).await;
        let view = look().await;
        for (&number, &id) in self.made.borrow().iter() {
            let state = view.get(&name(number)).and_then(|it| Some(it.record(id)?.state.clone()));
            match state {
                None if !self.removed.borrow().contains(&number) => {
                    self.broken(format!("{number} was made, and is missing"));
                }
                Some(State::Growing) => self.broken(format!("{number} still grows")),
                _ => {}
            }
        }
    }
}
