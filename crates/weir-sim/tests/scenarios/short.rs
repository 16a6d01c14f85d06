//! Directories that fire short, while writers straggle and nodes crash.
//!
//! Every node's views are watched throughout, and held against what the writers have asked for.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_core::{DirView, GenId, Mark, Name, Refusal, State, Upkeep};
use weir_sim::world::Server;

use super::*;

const PIPELINE: &str = r#"
[[files]]
path = "raw/*"
keep = { until = "img/{1}", any_version = true }

[[directories]]
path = "cal/*"
writer = "calibrate"
readers = ["image"]
commit = { files = 5, matching = "*" }
at_least = 3
deadline = "4s"
"#;
const FILES: usize = 5;
const AT_LEAST: usize = 3;
/// The deadline, on a clock that runs fast.
const SOONEST: Duration = Duration::from_millis(3600);

/// What is known of one directory.
#[derive(Default)]
struct Scan {
    /// When each commit was first asked for.
    asked: BTreeMap<Name, Duration>,
    confirmed: usize,
    members: Option<BTreeSet<Name>>,
}

impl Scan {
    fn check(&mut self, view: &DirView, now: Duration) {
        let info = view.info();
        if !info.fired {
            assert!(
                !info.is_broken() || info.tally.failed as usize > FILES - AT_LEAST,
                "[patient] {info:?}"
            );
            return;
        }
        let members = view.snapshot_of_members();
        for (name, entry) in members.entries() {
            let is_committed = entry.file().unwrap().current.state.sum().is_some();
            assert!(is_committed && self.asked.contains_key(&name), "[real] {name} is a member");
        }
        let members = BTreeSet::from_iter(members.entries().map(|(name, _)| name));
        assert!(members.len() >= AT_LEAST, "[enough] it has fired with {members:?}");
        assert_eq!(info.short.is_some(), members.len() < FILES, "[marked] {info:?}");
        assert!(!info.is_broken(), "[sound] {info:?}");
        let mut times = Vec::from_iter(self.asked.values());
        times.sort();
        assert!(info.short.is_none() || now >= *times[AT_LEAST - 1] + SOONEST, "[early] {info:?}");
        assert_eq!(self.members.get_or_insert_with(|| members.clone()), &members, "[same]");
    }
}

fn short_scenario(script: impl AsyncFn(&Night) + Copy + Sync + 'static) {
    (0..24).into_par_iter().for_each(|seed| {
        let weather = Weather { latency: ms(1), ..Weather::default() };
        // The nights' checker knows only their own pipeline.
        let setup =
            Setup { nodes: 5, shards: 2, weather, is_checked: false, ..night::plan(seed).0 };
        let ended = Sim::run(setup, async move |sim| {
            let night = Night::new(sim, 0);
            night.start_all().await;
            night.recover().await;
            night.ask(Request::Root(RootOp::Apply { rules: PIPELINE.into() })).await.unwrap();
            night.sim.sleep(ms(3000)).await;
            script(&night).await;
        });
        ended.unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

fn roll(night: &Night, sides: u16) -> u16 {
    night.sim.world().rng.u16(..sides)
}

fn watch(night: &Night, node: NodeId, dir: DirId, scan: Rc<RefCell<Scan>>) {
    let Some(pid) = night.sim.with(|world| world.pid(node)) else { return };
    night.sim.world().spawn(pid, async move |server| {
        let check = |view: &DirView| Some(view.snapshot()).filter(|view| !view.is_ahead());
        loop {
            let view = server.wait_for(dir, check).await;
            scan.borrow_mut().check(&view, server.sim.now());
            server.sim.sleep(ms(100)).await;
        }
    });
}

/// Most are prompt. The others fail, hang, start late or end late, about the time of the deadline.
async fn write(server: Server, (dir, name): (DirId, Name), luck: u16, scan: Rc<RefCell<Scan>>) {
    server.sim.sleep_up_to(ms(if luck == 0 { 12_000 } else { 1000 })).await;
    let created = server.create(dir, name.clone(), Over::Nothing, None).await;
    assert_ne!(created, Err(Refusal::Fired), "[late] {name} was refused");
    let Ok(id) = created else { return };
    server.sim.sleep_up_to(ms(if luck == 1 { 12_000 } else { 1000 })).await;
    match luck {
        2 => drop(server.fail(id).await),
        3 => {}
        _ => {
            scan.borrow_mut().asked.insert(name, server.sim.now());
            let is_confirmed = server.commit(id).await.is_ok();
            scan.borrow_mut().confirmed += usize::from(is_confirmed);
        }
    }
}

#[test]
fn every_node_sees_the_same_real_members_and_none_before_the_deadline() {
    short_scenario(async |night| {
        let mut scans = Vec::<(DirId, Rc<RefCell<Scan>>)>::new();
        for nth in 0..6 {
            let dir = night.operator().make_dirs(&format!("cal/{nth}")).await.unwrap();
            scans.push((dir, Rc::default()));
        }
        for (dir, scan) in &scans {
            for node in night.members() {
                watch(night, node, *dir, scan.clone());
                let (place, luck) = ((*dir, format!("{}", node.0)[..].into()), roll(night, 11));
                let (pid, scan) = (night.sim.with(|it| it.pid(node)).unwrap(), scan.clone());
                night.sim.world().spawn(pid, async move |it| write(it, place, luck, scan).await);
            }
        }
        night.sim.sleep_up_to(ms(8000)).await;
        let victim = NodeId(roll(night, 5));
        stop(night, &[victim], Stop::Crash);
        night.sim.sleep(ms(14_000)).await;
        night.start(victim);
        scans.iter().for_each(|(dir, scan)| watch(night, victim, *dir, scan.clone()));
        night.recover().await;
        let is_overdue = |scan: &Scan| scan.confirmed >= AT_LEAST && scan.members.is_none();
        night
            .demand("firing", async || match scans.iter().find(|it| is_overdue(&it.1.borrow())) {
                Some((dir, _)) => Err(format!("{dir:?} has enough")),
                None => Ok(()),
            })
            .await;
        night.sim.sleep(ms(2000)).await;
    });
}

async fn commit(server: &Server, dir: DirId, name: &str, mark: Option<Mark>) -> GenId {
    let id = server.create(dir, name.into(), Over::Nothing, None).await.unwrap();
    if let Some(mark) = mark {
        server.alter(id.shard(), ShardOp::Incomplete(id, mark)).await.unwrap();
    }
    server.commit(id).await.unwrap();
    id
}

async fn scan_of(server: &Server, path: &str, names: &[&str]) -> DirId {
    let dir = server.make_dirs(path).await.unwrap();
    for name in names {
        commit(server, dir, name, None).await;
    }
    dir
}

async fn seen(server: &Server, dir: DirId) -> DirView {
    server.call(Request::Query(Query::Sync(Topic::Dir(dir)))).await.unwrap();
    server.look(dir, DirView::snapshot).await
}

#[test]
fn a_count_that_falls_back_stops_the_deadline_and_a_proposal_that_is_on_its_way() {
    short_scenario(async |night| {
        let server = night.operator();
        let dir = scan_of(&server, "cal/1", &["a", "b", "c"]).await;
        server.alter(dir.shard(), ShardOp::Unlink { dir, name: "c".into() }).await.unwrap();
        let rules_version = server.core(|core, _| core.roster().rules.version);
        let stale = Upkeep::FireShort { dir, path: "cal/1".into(), rules_version };
        server.alter(dir.shard(), ShardOp::Upkeep(stale)).await.unwrap();
        night.sim.sleep(ms(6000)).await;
        commit(&server, dir, "c", None).await;
        night.sim.sleep(ms(2000)).await;
        assert!(!seen(&server, dir).await.info().fired);
        night.sim.sleep(ms(3000)).await;
        assert!(seen(&server, dir).await.info().fired);
    });
}

#[test]
fn only_an_ending_of_its_own_night_fires_it_before_its_deadline() {
    short_scenario(async |night| {
        let server = night.operator();
        let ask = async |op| drop(server.call(Request::Root(op)).await.unwrap());
        let fail = || RootOp::Finish { step: "calibrate".into(), succeeded: false };
        let has_fired = async |dir| {
            night.sim.sleep(ms(1000)).await;
            seen(&server, dir).await.info().fired
        };
        let last_nights = scan_of(&server, "cal/1", &["a", "b", "c"]).await;
        ask(RootOp::Reset { steps: Vec::new() }).await;
        night.sim.sleep(ms(200)).await;
        let reset_at = server.core(|core, _| core.roster().night_began("calibrate"));
        let make = async |path: &str, made_at| {
            let dir = server.core(|core, _| core.new_dir(DirId::ROOT, path.as_bytes())).unwrap();
            let make =
                ShardOp::MakeDir { dir, path: path.into(), made_at, maker: None, is_held: false };
            server.alter(dir.shard(), make).await.unwrap();
            for name in ["a", "b", "c"] {
                commit(&server, dir, name, None).await;
            }
            dir
        };
        let tonights = make("cal/2", reset_at).await;
        ask(fail()).await;
        assert!(has_fired(tonights).await);
        assert!(!seen(&server, last_nights).await.info().fired);
        assert!(!has_fired(make("cal/3", reset_at + 1).await).await);
    });
}

#[test]
fn it_stays_short_under_any_name_and_its_image_frees_nothing_unopened() {
    short_scenario(async |night| {
        let server = night.operator();
        let dir = scan_of(&server, "cal/1", &["a", "b", "c"]).await;
        let short = server.wait_for(dir, |view| view.info().short.clone()).await;
        commit(&server, dir, "d", None).await;
        commit(&server, dir, "e", None).await;
        for path in ["elsewhere", "cal/2"] {
            let rename = ShardOp::FormerSetPath { dir, path: path.into() };
            server.alter(dir.shard(), rename).await.unwrap();
        }
        let view = seen(&server, dir).await;
        assert_eq!(view.info().short.as_ref(), Some(&short));
        assert!(view.info().fired && !view.info().is_broken());
        assert_eq!(view.snapshot_of_members().entries().count(), 3);
        server.alter(dir.shard(), ShardOp::Unlink { dir, name: "a".into() }).await.unwrap();
        assert!(seen(&server, dir).await.info().is_broken());

        let raw = scan_of(&server, "raw", &["short", "whole"]).await;
        let images = server.make_dirs("img").await.unwrap();
        commit(&server, images, "short", Some(short.mark)).await;
        commit(&server, images, "whole", None).await;
        night.sim.sleep(ms(3000)).await;
        let view = seen(&server, raw).await;
        let is_freed = |name: &[u8]| {
            matches!(view.get(name).unwrap().file().unwrap().current.state, State::Freed(_))
        };
        assert!(is_freed(b"whole") && !is_freed(b"short"));
    });
}
