//! Stores that are made, changed, removed and read at once, through the server's own `weir_fs::stores`.
//!
//! Each version has a file in its top and one in a folder that is named after its task. A writer makes it afresh or in
//! place, and a flagger changes it. Tasks fail, are repeated and restored, and one fault strikes in each round. The
//! promise is that a reader who gets no error has seen all of one version, whose task had exited 0, and that a last
//! writer's version is read in the end. [`lives`](super::lives) has the stores of attempts, and their freeing of inputs.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use weir_core::{
    Author, DirId, DirView, Entry, GenId, Kind, Meta, Name, Over, Refusal, Request, Shape, ShardOp,
    State,
};
use weir_fs::Caller;
use weir_fs::awaiting::{Place, Walk, walk};
use weir_fs::error::{Result, Why};
use weir_fs::inputs::store::{Door, Need, await_open, knock};
use weir_fs::stores::Sealing;
use weir_tasks::{Breed, Duty, Life, Upshot};

use super::round::{Round, Task, strike};
use crate::Violation;
use crate::night::{Night, Report};
use crate::world::{Server, Setup, Sim};

const ROUNDS: u32 = 4;
const RULES: &str = "steps = { w.retry = 'clean', flag.retry = 'clean' }
[[directories]]
path = 'sets/*.ms'
writer = 'w'
readers = ['flag', 'r']
store = true
commit = 'maker'
wait_limit = '30s'";

/// The cluster that a seed stands for.
pub fn plan(seed: u64) -> Setup {
    Setup { rules: RULES.into(), ..super::plan(seed) }
}

/// Its report counts as commits the versions that were read whole.
pub fn run(seed: u64) -> std::result::Result<Report, Violation> {
    Sim::run(plan(seed), async |sim| {
        let (night, mut commits) = (Night::new(sim.clone(), 0), 0);
        night.start_all().await;
        night.recover().await;
        while night.operator().make_dirs("sets").await.is_err() {}
        for number in 0..ROUNDS {
            let (exited_well, seen, is_last) = Default::default();
            let path = Name::from(&*format!("sets/{number}.ms"));
            let set =
                Rc::new(Set { round: Round::new(number, &sim), path, exited_well, seen, is_last });
            set.play(&night).await;
            commits += set.seen.borrow().len();
        }
        sim.with(|it| Report { length: it.now, events: it.events, commits, digest: it.digest() })
    })
}

struct Set {
    round: Rc<Round>,
    path: Name,
    /// By their attempts' numbers, as is the next.
    exited_well: RefCell<BTreeSet<u64>>,
    /// The versions that have been read.
    seen: RefCell<BTreeSet<u64>>,
    /// No command fails any more.
    is_last: Cell<bool>,
}

impl Set {
    fn start(self: &Rc<Self>, sim: &Sim, step: &'static str) {
        let (set, reader) = (self.clone(), sim.world().rng.u32(1..));
        self.round.start(sim, async move |server: Server, round| {
            let name = if step == "r" { reader } else { 0 };
            Task::run(server, round, (step, name), async |task| match step {
                "r" => set.read(task).await.is_ok(),
                _ => set.live(task).await,
            })
            .await;
        });
    }

    async fn play(self: &Rc<Self>, night: &Night) {
        let (sim, span) = (&night.sim, self.round.span(&night.sim));
        let work = async || {
            for step in ["w", "flag", "w", "flag", "flag"] {
                self.start(sim, step);
                for _ in 0..3 {
                    self.start(sim, "r");
                    sim.sleep_up_to(4 * span).await;
                }
            }
        };
        work().await;
        let lifted = strike(night);
        work().await;
        lifted.await;
        night.recover().await;
        let is_quiet =
            async || (Rc::strong_count(self) == 1).then_some(()).ok_or("some run".into());
        night.demand("end of the tasks", is_quiet).await;
        self.is_last.set(true);
        let before = self.exited_well.borrow().last().copied();
        let is_read = async || {
            if self.seen.borrow().last().copied() > before {
                return Ok(());
            }
            if Rc::strong_count(self) == 1 {
                let is_written = self.exited_well.borrow().last().copied() > before;
                self.start(sim, if is_written { "r" } else { "w" });
            }
            Err(format!("no last version of {} has been read", self.path))
        };
        night.demand("last version", is_read).await;
        night.recover().await;
    }

    /// A writer's or a flagger's duties, up to the logging of its end.
    async fn live(&self, task: &Task) -> bool {
        let (fs, by, mut files) = (&task.fs, task.attempt, Vec::new());
        let mut life = Life::new(Breed::Named);
        while let Some(duty) = life.duty().filter(|&it| it != Duty::Log) {
            task.rest().await;
            let is_done = match duty {
                Duty::Restore => task.earlier.restore(fs, &task.step, &task.stores).await.is_ok(),
                Duty::Run => {
                    self.change(task, &mut files).await.is_ok()
                        && (self.is_last.get() || task.roll(4) > 0)
                }
                Duty::SealStores => {
                    self.exited_well.borrow_mut().insert(by.number);
                    let sealing =
                        Sealing { is_attempt: false, mark: None, made_from: &|_| Vec::new() };
                    task.stores.seal(fs, by, sealing).await.is_ok()
                }
                Duty::EndFiles => {
                    let mut is_well = life.is_well();
                    for &id in &files {
                        task.rest().await;
                        is_well = is_well && task.server.commit(id).await.is_ok();
                        if !is_well {
                            task.server.fail(id).await.ok();
                        }
                    }
                    is_well
                }
                Duty::Undo => {
                    weir_fs::in_name_of(None, task.stores.end(fs, by, Some("exited 1"))).await;
                    true
                }
                _ => true,
            };
            life.advance(if is_done { Upshot::Done } else { Upshot::Failed });
        }
        life.is_well()
    }

    async fn place(&self, task: &Task) -> Result<(Place, Option<DirId>)> {
        Ok(match walk(&task.fs, &self.path, true).await? {
            Walk::Found(place, Entry { kind: Kind::Dir(top), .. }) => (place, Some(top)),
            Walk::Found(place, _) | Walk::Missing(place) => (place, None),
        })
    }

    async fn change(&self, task: &Task, files: &mut Vec<GenId>) -> Result<()> {
        let (fs, by, at) = (&task.fs, Some(task.attempt), &self.path);
        let refused = |refusal: Refusal| Why::from(refusal).at(at);
        if *task.step == *"flag" {
            self.enter(task).await?;
        }
        let (place, mut top) = self.place(task).await?;
        let afresh = *task.step == *"w" && (self.is_last.get() || task.roll(2) == 0);
        if let Some(old) = top {
            task.stores.will_change(fs, by, old, afresh).await.map_err(|why| why.at(at))?;
            self.empty(task, old, afresh).await.map_err(refused)?;
            if afresh {
                fs.rmdir(place.dir, place.name.clone()).await.map_err(refused)?;
                top = None;
            }
        }
        let mkdir =
            async |place: &Place| match task.stores.mkdir(fs, by, place, Meta::default()).await {
                Some(Ok(Entry { kind: Kind::Dir(dir), .. })) => Ok(dir),
                made => Err(refused(made.and_then(|it| it.err()).unwrap_or(Refusal::Changed))),
            };
        let top = match top {
            Some(top) => top,
            None => mkdir(&place).await?,
        };
        let name = Name::from(&*task.attempt.number.to_string());
        let folder = mkdir(&Place { dir: top, path: at.join(&name), name }).await?;
        for dir in [top, folder] {
            task.rest().await;
            let (shape, meta, author) = (Shape::default(), Meta::default(), by.map(Author::Task));
            let create =
                fs.create(dir, "table".into(), shape, meta, Over::Anything, None, 0, author);
            let id = task.server.keep(create.await.map_err(refused)?.0);
            files.push(id);
            task.server.write_at(id, 0..100).await.ok();
        }
        Ok(())
    }

    /// Removes the folders of a store, and with `all` its file too.
    async fn empty(&self, task: &Task, top: DirId, all: bool) -> std::result::Result<(), Refusal> {
        let (fs, mut names) = (&task.fs, Vec::new());
        fs.walk(top, |found| names.push(found)).await;
        for found in names.into_iter().rev() {
            let (dir, name) = (found.dir, Name::from(found.path.split().1));
            task.rest().await;
            match found.entry.kind {
                Kind::Dir(_) => fs.rmdir(dir, name).await?,
                _ if dir == top && !all => {}
                _ => {
                    drop(fs.call(Request::Shard(dir.shard(), ShardOp::Unlink { dir, name })).await?)
                }
            }
        }
        Ok(())
    }

    /// As a listed reader's first call does.
    async fn enter(&self, task: &Task) -> Result<DirId> {
        loop {
            if let (_, Some(top)) = self.place(task).await?
                && matches!(knock(task, top, &self.path, Need::Names).await?, Door::Open)
            {
                return Ok(top);
            }
            await_open(task, &self.path).await?;
        }
    }

    async fn read(&self, task: &Task) -> Result<()> {
        let (top, at) = (self.enter(task).await?, &self.path);
        let list = async |dir| {
            task.rest().await;
            let names = |view: &DirView| view.info().exists.then(|| Vec::from_iter(view.entries()));
            task.look(dir, at, names).await?.ok_or_else(|| Why::StoreChanged.at(at))
        };
        let mut names = list(top).await?;
        for (_, entry) in names.clone() {
            if let Kind::Dir(dir) = entry.kind {
                names.extend(list(dir).await?);
            }
        }
        let maker = |(name, entry): &(Name, Entry)| match entry.member() {
            Some(file) => file
                .signature
                .filter(|_| matches!(file.state, State::Committed(_)))
                .map(|it| it.number),
            None => name.to_string().parse().ok(),
        };
        match Vec::from_iter(names.iter().map(maker))[..] {
            [Some(one), two, three]
                if [two, three] == [Some(one); 2] && self.exited_well.borrow().contains(&one) =>
            {
                self.seen.borrow_mut().insert(one);
            }
            ref makers => {
                task.broken("stores", format!("a reader of {at} has seen the work of {makers:?}"))
            }
        }
        Ok(())
    }
}
