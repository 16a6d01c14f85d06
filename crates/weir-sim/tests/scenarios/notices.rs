//! A partial view is the log at one version, whatever is lost on its way. And it costs its node little.

use std::cell::Cell;

use weir_core::{DirView, Meta, Name, Refusal};
use weir_sim::measure::{self, scans};
use weir_sim::world::{Cost, Server, Traffic};

use super::*;

const PIPELINE: &str =
    r#"directories = [{ path = "scan", commit = { files = 12, matching = "*.vis" } }]"#;
const MEMBERS: usize = 12;
/// One file is renamed among these all the time.
const TOKENS: [&str; 3] = ["t0", "t1", "t2"];

fn name(text: impl AsRef<str>) -> Name {
    text.as_ref().into()
}

fn on(night: &Night, node: NodeId) -> Server {
    night.sim.server(night.sim.with(|world| world.pid(node)).unwrap())
}

async fn write(server: &Server, dir: DirId, name: Name) {
    let id = server.create(dir, name, Over::Nothing, None).await.unwrap();
    server.commit(id).await.unwrap();
}

/// The versions of the tokens that it shows.
fn tokens(view: &DirView) -> Vec<u64> {
    Vec::from_iter(TOKENS.iter().filter_map(|it| Some(view.get(it.as_bytes())?.version)))
}

#[derive(Default)]
struct Shared {
    /// The token's version by the last rename that has been answered.
    renamed_at: Cell<u64>,
    partial_looks: Cell<u64>,
    /// The nodes that have had their listing.
    listed: RefCell<BTreeMap<NodeId, bool>>,
}

async fn follow(server: Server, dir: DirId, shared: Rc<Shared>) {
    let (roll, mut last) = (|sides| server.sim.world().rng.u32(..sides), 0);
    server.look(dir, DirView::will_list).await;
    loop {
        server.sim.sleep_up_to(ms(100)).await;
        let answered = shared.renamed_at.get();
        if roll(8) == 0 && server.call(Request::Query(Query::Sync(Topic::Dir(dir)))).await.is_ok() {
            last = last.max(answered);
        }
        // So the part grows, and some nodes come to take the whole directory.
        let other = name(format!("{}.vis", roll(3 + u32::from(server.pid.node.0 % 4) * 20)));
        let look = |view: &DirView| {
            view.get(&other);
            let listing = view.info().fired.then(|| view.snapshot_of_members());
            (tokens(view), listing, view.known_names().is_some())
        };
        let (seen, listing, is_partial) = server.look(dir, look).await;
        assert!(seen.len() == 1 && seen[0] >= last, "{:?} saw {seen:?} after {last}", server.pid);
        last = seen[0];
        shared.partial_looks.update(|count| count + u64::from(is_partial));
        if let Some(listing) = listing {
            let names = Vec::from_iter(listing.entries().map(|(name, _)| name.to_string()));
            assert_eq!(names.len(), MEMBERS + 1, "{names:?}");
            shared.listed.borrow_mut().insert(server.pid.node, is_partial);
        }
    }
}

async fn rename_among_faults(night: &Night) {
    let nodes = night.members();
    let (writer, roll) =
        (on(night, nodes[nodes.len() - 1]), |sides| night.sim.world().rng.usize(..sides));
    let (dir, shared) = (writer.make_dirs("scan").await.unwrap(), Rc::new(Shared::default()));
    write(&writer, dir, name(TOKENS[0])).await;
    let start = |node| {
        let shared = shared.clone();
        spawn(night, node, async move |it| follow(it, dir, shared).await);
    };
    nodes.iter().for_each(|&node| start(node));
    let weather = night.sim.world().network.weather;
    night.sim.world().network.weather =
        Weather { lost: 0.01, repeated: 0.02, late: 0.03, late_by: ms(60), ..weather };
    let mut at = 0;
    for round in 0..MEMBERS + 3 {
        let leader = writer.core(|core, _| core.roster().replicas[&GroupId::Shard(ShardId(0))][0]);
        let victim = if roll(2) == 0 { leader } else { nodes[roll(nodes.len())] };
        let deaf = nodes[roll(nodes.len() - 1)];
        let fault = if victim == writer.pid.node { 9 } else { roll(5) };
        match fault {
            0 => night.sim.world().pause(victim),
            1 => night.sim.world().network.cut(leader, deaf),
            2 if round % 5 == 0 => night.sim.world().stop(victim, Stop::Crash),
            _ => {}
        }
        for _ in 0..4 {
            let to = (at + 1 + roll(2)) % TOKENS.len();
            let rename = Rename::new((dir, TOKENS[at]), (dir, TOKENS[to]));
            let renamed = writer.call(Request::Shard(dir.shard(), ShardOp::Rename(rename))).await;
            let Ok(Outcome::Entry(entry)) = renamed else { panic!("{renamed:?}") };
            (at, _) = (to, shared.renamed_at.replace(entry.version));
            night.sim.sleep_up_to(ms(300)).await;
        }
        night.sim.world().resume(victim);
        night.sim.world().heal_cuts();
        if night.sim.with(|world| world.pid(victim)).is_none() {
            night.start(victim);
            start(victim);
        }
        if round < MEMBERS {
            write(&writer, dir, name(format!("{round}.vis"))).await;
        }
    }
    night.sim.sleep(ms(5000)).await;
    assert_eq!(shared.listed.borrow().len(), nodes.len());
    assert!(shared.partial_looks.get() > 50 * nodes.len() as u64);
    assert!(shared.listed.borrow().values().any(|&is_partial| is_partial));
}

fn spawn(night: &Night, node: NodeId, program: impl AsyncFnOnce(Server) + 'static) {
    let pid = on(night, node).pid;
    night.sim.world().spawn(pid, program);
}

fn healthy(seed: u64, nodes: u16, script: impl AsyncFnOnce(&Night) + 'static) {
    let setup =
        Setup { shards: 1, checks_invariants: true, ..measure::setup(seed, nodes, PIPELINE) };
    let ended = Sim::run(setup, async move |sim| {
        let night = Night::new(sim, 0);
        night.start_all().await;
        night.recover().await;
        script(&night).await;
    });
    ended.unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
}

/// The larger clusters have gateways.
#[test]
fn a_part_shows_a_rename_whole_and_never_goes_back_and_its_listing_is_complete() {
    (0..40).into_par_iter().for_each(|seed| {
        healthy(seed, if seed % 5 == 0 { 70 } else { 12 }, rename_among_faults);
    });
}

#[test]
fn those_who_lose_the_race_for_a_ruled_directory_log_nothing() {
    healthy(0, 70, async |night| {
        let version = async |text| {
            let made =
                night.operator().fs().mkdir(DirId::ROOT, name(text), Meta::default(), None).await;
            made.unwrap().version
        };
        let (before, answers) = (version("before").await, Rc::new(RefCell::new(Vec::new())));
        for (node, answers) in night.members().into_iter().zip(std::iter::repeat(answers.clone())) {
            spawn(night, node, async move |it| {
                let made = it.fs().mkdir(DirId::ROOT, name("scan"), Meta::default(), None).await;
                assert!(it.look(DirId::ROOT, |view| view.get(b"scan")).await.is_some());
                answers.borrow_mut().push(made.map(drop));
            });
        }
        night.sim.sleep(ms(200)).await;
        let lost = answers.borrow().iter().filter(|it| **it == Err(Refusal::Exists)).count();
        assert_eq!((answers.borrow().len(), lost), (70, 69));
        // Each of the two directories takes two changes.
        assert_eq!(version("after").await - before, 4);
    });
}

fn scan(nodes: u16) -> scans::Scan {
    scans::measure((0, nodes, Cost::default()), (1, ms(20_000)), ms(20), None, false).unwrap()[0]
}

/// With whole views it grows as the scan does.
#[test]
fn a_scan_of_four_times_the_nodes_costs_each_less_than_half_as_much_again() {
    let [small, large] = [40, 160].map(scan);
    assert!(large.bytes * 2 < small.bytes * 3, "{small:?} {large:?}");
}

/// What the last node sends and receives while `look_up` runs there, in a scan of 30 files.
fn traffic_of(look_up: impl AsyncFnOnce(&Server, DirId, Vec<Name>) + 'static) -> Traffic {
    let traffic = Rc::new(Cell::new(Traffic::default()));
    let noted = traffic.clone();
    healthy(0, 12, async move |night| {
        let (writer, reader) = (night.operator(), on(night, NodeId(11)));
        let dir = writer.make_dirs("scan").await.unwrap();
        let names = Vec::from_iter((0..30).map(|nth| name(format!("{nth:0200}"))));
        for name in &names {
            write(&writer, dir, name.clone()).await;
        }
        reader.look(dir, |_| ()).await;
        assert!(
            !reader.core(|core, _| core
                .roster()
                .replicas
                .values()
                .flatten()
                .any(|&it| it == NodeId(11)))
        );
        night.sim.world().network.traffic.clear();
        look_up(&reader, dir, names).await;
        noted.set(night.sim.world().network.traffic[&NodeId(11)]);
    });
    traffic.get()
}

#[test]
fn a_new_name_brings_no_entry_of_the_others_again() {
    let traffic = traffic_of(async |reader, dir, names| {
        for name in names {
            assert!(reader.look(dir, |view| view.get(&name)).await.is_some());
        }
    });
    // Its requests repeat their names, which takes 95 kB. The answers took as much again.
    assert!(traffic.bytes < 120_000, "{traffic:?}");
}

#[test]
fn names_that_are_wanted_within_a_round_trip_share_a_request() {
    let traffic = traffic_of(async |reader, dir, names| {
        for name in &names {
            reader.core(|core, now| core.will_look_up(now, dir, name));
            reader.sim.sleep(measure::ROUND_TRIP / 50).await;
        }
        assert!(
            reader.look(dir, |view| names.iter().filter_map(|it| view.get(it)).count() == 30).await
        );
    });
    assert!(traffic.messages <= 8, "{traffic:?}");
}
