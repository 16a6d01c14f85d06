//! Files move to a shared disk while they are read, renamed and deleted, and nodes crash.
//!
//! Every node moves and sweeps at once, and may take seconds between any two steps, as if paused.

use std::collections::BTreeSet;

use weir_core::{
    Finding, GenId, Generation, OverflowAnswer, OverflowOp, OverflowQuery, Rename, Stowed, Sum,
};
use weir_sim::Violation;
use weir_sim::world::Server;

use super::*;

const FILES: usize = 40;

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    ListsBeforeTheSync,
    SweepsWhatWasRenamed,
}

/// The committed files that nobody has asked to delete.
type Needed = Rc<RefCell<BTreeMap<GenId, Sum>>>;

fn require(sim: &Sim, holds: bool, promise: &'static str, id: GenId) {
    if !holds {
        sim.world().ledger.broken(promise, id.to_string());
    }
}

fn any_of<T>(server: &Server, mut all: Vec<T>) -> Option<T> {
    server.sim.world().rng.shuffle(&mut all);
    all.pop()
}

async fn locate(server: &Server, id: GenId) -> Option<Generation> {
    match server.call(Request::Query(Query::Locate(id))).await {
        Ok(Outcome::Located(found)) => Some(found?.generation),
        _ => None,
    }
}

async fn list(server: &Server, generation: GenId, copy: Stowed) {
    let sum = Some(server.sim.with(|world| world.written[&generation].sum()));
    let op = OverflowOp::Stow { generation, copy, sum, matched: Vec::new() };
    drop(server.alter(generation.shard(), ShardOp::Overflow(op)).await);
}

async fn move_one(server: &Server, bug: Option<Bug>) -> Option<()> {
    let by = server.serving().await;
    let held = server.sim.with(|it| it.machine(by.node()).copies.keys().copied().collect());
    let id = any_of(server, held)?;
    let (sum, number) = (locate(server, id).await?.state.sum()?, server.sim.world().rng.u64(..));
    let copy =
        Stowed { folder: 1, by, number, bytes: sum.bytes, recency: u64::MAX, is_damaged: false };
    if bug == Some(Bug::ListsBeforeTheSync) {
        list(server, id, copy).await;
    }
    server.sim.sleep_up_to(ms(1500)).await;
    server.sim.world().ledger.overflow.insert((id, copy));
    server.sim.sleep_up_to(ms(3000)).await;
    list(server, id, copy).await;
    Some(())
}

async fn sweep_one(server: Server, (id, copy): (GenId, Stowed), bug: Option<Bug>) {
    let mut finding = Finding::Elsewhere(id.shard());
    while let Finding::Elsewhere(shard) = finding {
        let judge = Query::Overflow(shard, OverflowQuery::Judge(vec![(id, copy)]));
        let answer = server.call(Request::Query(judge)).await;
        let Ok(Outcome::Overflow(OverflowAnswer::Findings(findings))) = answer else { return };
        finding = match findings[0] {
            Finding::Elsewhere(_) if bug == Some(Bug::SweepsWhatWasRenamed) => Finding::Unwanted,
            finding => finding,
        };
    }
    server.sim.sleep_up_to(ms(8000)).await;
    match finding {
        Finding::Unwanted => _ = server.sim.world().ledger.overflow.remove(&(id, copy)),
        Finding::Orphaned => list(&server, id, copy).await,
        Finding::Wanted | Finding::Elsewhere(_) => {}
    }
}

/// The file may move between the look and the open, and while it is open.
async fn read_one(server: &Server, needed: &Needed) -> Option<()> {
    let id = any_of(server, needed.borrow().keys().copied().collect())?;
    let found = locate(server, id).await?;
    let is_there = |copy: &Stowed| server.sim.world().ledger.overflow.contains(&(id, *copy));
    let is_deleted = || !needed.borrow().contains_key(&id);
    require(
        &server.sim,
        found.rare.stowed.as_deref().is_none_or(is_there) || is_deleted(),
        "synced",
        id,
    );
    server.sim.sleep_up_to(ms(500)).await;
    let mut reading = server.open(&found, None);
    server.sim.sleep_up_to(ms(500)).await;
    let read = reading.read_on(0, 300_001, false).await;
    reading.close();
    require(&server.sim, read.is_ok() || is_deleted(), "readable", id);
    Some(())
}

fn set_to_work(night: &Night, node: NodeId, needed: Needed, bug: Option<Bug>) {
    let mut world = night.sim.world();
    let pid = world.pid(node).unwrap();
    world.spawn(pid, async move |server| {
        loop {
            server.sim.sleep_up_to(ms(4000)).await;
            move_one(&server, bug).await;
        }
    });
    world.spawn(pid, async move |server| {
        loop {
            server.sim.sleep_up_to(ms(6000)).await;
            for file in server.sim.with(|world| world.ledger.overflow.clone()) {
                server.sim.world().spawn(pid, async move |it| sweep_one(it, file, bug).await);
            }
        }
    });
    world.spawn(pid, async move |server| {
        loop {
            server.sim.sleep(ms(100)).await;
            read_one(&server, &needed).await;
        }
    });
}

/// Some are renamed between shards, and some deleted.
async fn live(server: Server, nth: usize, dirs: Vec<DirId>, needed: Needed) {
    server.sim.sleep_up_to(ms(30_000)).await;
    let (mut dir, mut name) = (dirs[nth % dirs.len()], weir_core::Name::from(&*nth.to_string()));
    let Ok(id) = server.create(dir, name.clone(), Over::Nothing, None).await else { return };
    let written = server.write_at(id, 0..[3, 700_000][nth % 2]).await;
    if written.is_err() || server.commit(id).await.is_err() {
        return;
    }
    needed.borrow_mut().insert(id, server.sim.with(|world| world.written[&id].sum()));
    for _ in 0..nth % 3 {
        server.sim.sleep_up_to(ms(5000)).await;
        let to_dir = any_of(&server, dirs.clone()).unwrap();
        // The checker would take a file's return to a name for a view that has gone back.
        let to = weir_core::Name::from(&*format!("{name}+"));
        let (from_dir, from) = (dir, name);
        (dir, name) = (to_dir, to.clone());
        let rename = Rename::new((from_dir, from), (to_dir, to));
        drop(server.alter(from_dir.shard(), ShardOp::Rename(rename)).await);
    }
    if nth.is_multiple_of(5) {
        server.sim.sleep_up_to(ms(10_000)).await;
        needed.borrow_mut().remove(&id);
        drop(server.alter(dir.shard(), ShardOp::Unlink { dir, name }).await);
    }
}

async fn watch_copies(sim: Sim, needed: Needed) {
    loop {
        for (&id, &sum) in needed.borrow().iter() {
            let is_kept = sim.with(|world| {
                world.nodes().any(|node| world.has_copy(node, id, sum))
                    || world.ledger.is_in_overflow(id)
            });
            require(&sim, is_kept, "kept", id);
        }
        sim.sleep(ms(20)).await;
    }
}

/// Says how many files the overflow has in the end.
fn run(seed: u64, bug: Option<Bug>) -> Result<usize, Violation> {
    let weather = Weather { latency: ms(1), ..Weather::default() };
    let setup = Setup { nodes: 5, shards: 3, weather, ..night::plan(seed).0 };
    Sim::run(setup, async move |sim| {
        let (night, needed, mut dirs) = (Night::new(sim.clone(), 0), Needed::default(), Vec::new());
        night.start_all().await;
        night.recover().await;
        for nth in 0..6 {
            let (server, path) = (night.operator(), weir_core::Name::from(&*format!("plain{nth}")));
            let dir = server.core(|core, _| core.new_dir(DirId::ROOT, &path)).unwrap();
            // Two in each shard.
            let dir = DirId { serial: dir.serial & !0xffff | (nth % 3), ..dir };
            let make = ShardOp::MakeDir { dir, path, made_at: 0, maker: None, is_held: false };
            server.alter(dir.shard(), make).await.unwrap();
            dirs.push(dir);
        }
        sim.spawn(watch_copies(sim.clone(), needed.clone()));
        night.members().into_iter().for_each(|node| set_to_work(&night, node, needed.clone(), bug));
        for (nth, node) in (0..FILES).zip(night.members().into_iter().cycle()) {
            let (pid, dirs, needed) =
                (sim.world().pid(node).unwrap(), dirs.clone(), needed.clone());
            sim.world().spawn(pid, async move |server| live(server, nth, dirs, needed).await);
        }
        for _ in 0..3 {
            sim.sleep(ms(10_000)).await;
            let victim = NodeId(sim.world().rng.u16(..5));
            stop(&night, &[victim], Stop::Crash);
            sim.sleep_up_to(ms(5000)).await;
            night.start(victim);
            set_to_work(&night, victim, needed.clone(), bug);
            night.recover().await;
        }
        let is_tidy = async || {
            let stowed = Vec::from_iter(sim.world().ledger.overflow.iter().map(|file| file.0));
            let held = |node| sim.with(|world| Vec::from_iter(world.machine(node).copies.clone()));
            let held =
                BTreeSet::from_iter(night.members().into_iter().flat_map(held).map(|it| it.0));
            let needed = needed.borrow();
            let is_tidy = needed.keys().eq(&stowed) && !needed.keys().any(|id| held.contains(id));
            is_tidy.then_some(()).ok_or(format!("{stowed:?} and {held:?} for {needed:?}"))
        };
        night.demand("single copy of each file", is_tidy).await;
        sim.with(|world| world.ledger.overflow.len())
    })
}

#[test]
fn no_file_is_lost_or_unreadable_on_its_way_and_nothing_else_stays() {
    let run = |seed| run(seed, None).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    assert!((0..24).into_par_iter().map(run).sum::<usize>() > 24 * FILES / 3);
}

#[test]
fn planted_bugs_are_caught() {
    for bug in [Bug::ListsBeforeTheSync, Bug::SweepsWhatWasRenamed] {
        let broken = run(0, Some(bug)).unwrap_err();
        assert!(["copies", "kept", "synced", "readable"].contains(&broken.promise), "{broken}");
    }
}
