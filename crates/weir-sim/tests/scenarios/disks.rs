//! Disks that are old or hung, together with other faults.

use weir_core::Obstacle;

use super::*;

const SHARD: GroupId = GroupId::Shard(ShardId(0));

pub(super) fn back_up(night: &Night, node: NodeId) -> Disk {
    let mut image = night.sim.world().machine(node).disk.clone();
    image.crash(&mut night.sim.world().rng);
    image
}

fn restore(night: &Night, node: NodeId, image: Disk) {
    stop(night, &[node], Stop::Crash);
    night.sim.world().ledger.may_lose = true;
    night.sim.world().swap_disk(node, image, BTreeMap::new());
}

fn obstacles(night: &Night, node: NodeId) -> Vec<Obstacle> {
    let server = night.sim.server(night.sim.with(|world| world.pid(node)).unwrap());
    server.core(|core, _| core.obstacles()).into_iter().map(|(_, obstacle)| obstacle).collect()
}

/// The three nodes, in an order that the seed chooses.
fn shuffled(night: &Night) -> [NodeId; 3] {
    let mut nodes = [0, 1, 2].map(NodeId);
    night.sim.world().rng.shuffle(&mut nodes);
    nodes
}

/// The checker demands throughout that the catalog forgets nothing.
#[test]
fn an_old_disk_and_a_node_that_lags_wait_for_the_third_however_long() {
    scenario(3, 2, async |night| {
        let [old, lagging, current] = shuffled(night);
        let image = back_up(night, old);
        stop(night, &[lagging], Stop::Crash);
        night.sim.sleep(ms(3000)).await;
        stop(night, &[current], Stop::PowerCut);
        restore(night, old, image);
        [old, lagging].into_iter().for_each(|node| night.start(node));
        night.sim.sleep(ms(40_000)).await;
        assert!(obstacles(night, old).contains(&Obstacle::Silent(vec![current])));
        night.start(current);
    });
}

/// What a restored node's bookmark says.
#[derive(PartialEq)]
enum Bookmark {
    HasTheCommit,
    /// It is later than the backup, and has missed the commit too.
    Trails,
    /// It was not written between the backup and the node's end.
    MatchesTheBackup,
}

/// A restored node and one that lags start without the third. The first has missed a commit by its disk.
async fn restore_a_disk_that_has_missed_a_commit(night: &Night, bookmark: Bookmark) {
    let [old, lagging, current] = shuffled(night);
    let server = night.sim.server(night.sim.with(|world| world.pid(current)).unwrap());
    let make = async |name: &str| {
        // The file is in the root directory, and its task in the root group.
        let task = RootOp::Finish { step: name.into(), succeeded: false };
        server.call(Request::Root(task)).await.ok();
        server.create(DirId::ROOT, name.into(), Over::Nothing, None).await.unwrap()
    };
    let image = back_up(night, old);
    if bookmark == Bookmark::Trails {
        server.commit(make("early").await).await.unwrap();
        night.sim.sleep(ms(1000)).await;
    }
    let bookmarks = night.sim.with(|world| world.machine(old).bookmarks.clone());
    stop(night, &[lagging], Stop::Crash);
    server.commit(make("late").await).await.unwrap();
    if bookmark == Bookmark::HasTheCommit {
        night.sim.sleep(ms(1000)).await;
    }
    stop(night, &[current], Stop::PowerCut);
    restore(night, old, image);
    if bookmark != Bookmark::HasTheCommit {
        night.sim.world().machine_mut(old).bookmarks = bookmarks;
    }
    [old, lagging].into_iter().for_each(|node| night.start(node));
    night.sim.sleep(ms(40_000)).await;
    assert!(night.sim.world().serving_as(lagging).is_none(), "it serves without a commit");
    assert!(obstacles(night, old).contains(&Obstacle::Silent(vec![current])));
    night.start(current);
}

#[test]
fn a_disk_that_is_known_to_be_old_does_not_trust_a_bookmark_that_may_trail() {
    scenario(3, 0, async |night| {
        restore_a_disk_that_has_missed_a_commit(night, Bookmark::Trails).await
    });
}

#[test]
fn a_restored_disk_waits_once_its_bookmark_has_the_commit() {
    scenario(3, 0, async |night| {
        restore_a_disk_that_has_missed_a_commit(night, Bookmark::HasTheCommit).await
    });
}

/// The open bug `backup-with-its-bookmarks-undoes-commits`.
#[test]
#[should_panic = "it serves without a commit"]
fn a_restored_disk_waits_though_its_bookmark_matches_the_backup() {
    scenario(3, 0, async |night| {
        restore_a_disk_that_has_missed_a_commit(night, Bookmark::MatchesTheBackup).await
    });
}

#[test]
fn two_old_disks_follow_a_running_node_though_their_bookmarks_are_as_old() {
    scenario(3, 2, async |night| {
        let [one, other, _] = shuffled(night);
        let bookmarks = |node| night.sim.with(|world| world.machine(node).bookmarks.clone());
        let images = [one, other].map(|node| (node, back_up(night, node), bookmarks(node)));
        night.sim.sleep(ms(3000)).await;
        night.sim.world().is_closing = true;
        night.sim.sleep(ms(3000)).await;
        for (node, image, bookmarks) in images {
            restore(night, node, image);
            night.sim.world().machine_mut(node).bookmarks = bookmarks;
        }
        night.start_all().await;
    });
}

#[test]
fn a_node_that_was_cut_off_does_not_go_on_alone_without_the_operator() {
    scenario(3, 2, async |night| {
        let [heir, one, other] = shuffled(night);
        [one, other].into_iter().for_each(|node| night.sim.world().network.cut(node, heir));
        night.sim.sleep(ms(6000)).await;
        wipe(night, &[one, other]);
        night.sim.world().heal_cuts();
        night.start_all().await;
        night.sim.sleep(ms(30_000)).await;
        assert!(obstacles(night, heir).contains(&Obstacle::MayLackCommits));
        night.sim.world().ledger.may_forget = true;
    });
}

#[test]
fn wiped_founders_do_not_found_another_cluster_while_the_rest_are_away() {
    scenario(7, 1, async |night| {
        let founders = night.sim.world().founders_first()[..5].to_vec();
        stop(night, &night.members(), Stop::Clean);
        wipe(night, &founders);
        founders.iter().for_each(|&node| night.start(node));
        night.sim.sleep(ms(30_000)).await;
        assert!(founders.iter().all(|&node| night.sim.world().serving_as(node).is_none()));
        night.sim.world().ledger.may_forget = true;
        night.start_all().await;
    });
}

#[test]
fn one_wipe_beside_a_founder_that_never_took_its_replica_needs_no_operator() {
    from_the_start(3, 0, async |night| {
        let [first, wiped, outsider] = night.sim.world().founders_first()[..] else { panic!() };
        night.members().into_iter().for_each(|node| night.start(node));
        while night.sim.with(|world| world.machine(first).disk.unsynced_bytes() == 0) {
            night.sim.sleep(ms(1) / 100).await;
        }
        stop(night, &[outsider], Stop::Crash);
        night.sim.sleep(ms(5000)).await;
        wipe(night, &[wiped]);
        if night.sim.world().rng.bool() {
            stop(night, &[first], Stop::PowerCut);
        }
        night.start_all().await;
    });
}

#[test]
fn a_hung_disk_stops_nothing_takes_on_nothing_and_does_not_count() {
    scenario(3, 4, async |night| {
        let node = replicas(night, SHARD)[night.sim.with(|world| world.setup.seed) as usize % 2];
        let until = night.sim.now() + ms(30_000);
        night.sim.world().machine_mut(node).disk.hang_until(until);
        night.sim.sleep(ms(10_000)).await;
        let look = || {
            let world = night.sim.world();
            (world.machine(node).disk.unsynced_bytes(), world.ledger.commits())
        };
        let (queued, commits) = look();
        night.sim.sleep(ms(15_000)).await;
        assert!(look().0 < queued + 1000 && look().1 > commits, "{queued} {commits} {:?}", look());
        let stats = night.ask(Request::Query(Query::Stats(ShardId(0)))).await;
        assert!(matches!(&stats, Ok(Outcome::Stats(stats)) if !stats.settled), "{stats:?}");
    });
}

#[test]
fn nights_that_once_failed_keep_every_promise() {
    [77_000_002, 77_021_725, 77_016_089, 93_010_670, 93_013_613].into_par_iter().for_each(|seed| {
        night::run(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

/// Renames `a` to `b` in another shard, and has the first shard forget that, and `a` too unless it
/// `is_known`. Returns how many holders each name has, after a user who `tidies` has deleted `a`.
fn forget_a_rename(seed: u64, is_known: bool, tidies: bool) -> [Option<usize>; 2] {
    let setup = Setup { is_checked: true, ..weir_sim::measure::setup(seed, 3, "") };
    let ended = Sim::run(setup, async move |sim| {
        let night = Night::new(sim.clone(), 0);
        night.start_all().await;
        night.recover().await;
        let (writer, from_dir) = (night.operator(), DirId::ROOT);
        let mut to_dir = from_dir;
        while to_dir.shard() == from_dir.shard() {
            to_dir = writer.make_dirs(&format!("d{}", sim.now().as_micros())).await.unwrap();
        }
        let log = || back_up(&night, NodeId(0)).logs.remove(&SHARD).unwrap();
        sim.sleep(ms(500)).await;
        let before = log();
        // The node that keeps its disk has a copy.
        let file = writer.create(from_dir, "a".into(), Over::Nothing, None).await.unwrap();
        writer.commit(file).await.unwrap();
        sim.sleep(ms(500)).await;
        let old = if is_known { log() } else { before };
        rename(&night, (from_dir, "a"), (to_dir, "b")).await;
        start_with(&night, old).await;
        if tidies {
            // It is asked for before the shard has a leader, and so comes before the mending.
            let unlink = ShardOp::Unlink { dir: from_dir, name: "a".into() };
            let (operator, shard) = (night.operator(), from_dir.shard());
            let unlink = async {
                loop {
                    match operator.alter(shard, unlink.clone()).await {
                        Err(weir_core::Refusal::Retired) => sim.sleep(ms(1)).await,
                        answer => break answer,
                    }
                }
            };
            let recover = night.clone();
            sim.spawn(async move { recover.recover().await });
            unlink.await.unwrap();
        }
        night.recover().await;
        sim.sleep(ms(30_000)).await;
        let (reader, mut holders) = (night.operator(), [None; 2]);
        for (count, (dir, name)) in holders.iter_mut().zip([(from_dir, b"a"), (to_dir, b"b")]) {
            let entry = reader.look(dir, |view| view.get(name)).await;
            *count = entry.and_then(|entry| Some(entry.file()?.current.holders.len()));
        }
        holders
    });
    ended.unwrap()
}

#[test]
fn a_file_keeps_its_bytes_though_the_shard_that_it_left_has_forgotten_it() {
    (0..8).into_par_iter().for_each(|seed| {
        assert_eq!(forget_a_rename(seed, false, false), [None, Some(2)], "seed {seed}");
        assert_eq!(forget_a_rename(seed, true, true), [None, Some(2)], "seed {seed}");
    });
}

#[test]
fn a_rename_that_half_of_the_catalog_has_lost_leaves_one_name() {
    (0..8).into_par_iter().for_each(|seed| {
        assert_eq!(forget_a_rename(seed, true, false), [None, Some(2)], "seed {seed}");
    });
}

/// What a second version of a file does, before or after a rename that is then lost.
#[derive(Clone, Copy, Debug)]
enum Rewrite {
    CommitsAfter,
    FailsBefore,
    BeginsAfter,
    /// It fails before, and a third version fails after.
    FailsTwice,
}

/// Both shards are formed again. Returns how many holders each name's last committed version has.
fn forget_a_rewritten_files_rename(seed: u64, rewrite: Rewrite) -> [Option<usize>; 2] {
    let setup = Setup { is_checked: true, ..weir_sim::measure::setup(seed, 3, "") };
    let ended = Sim::run(setup, async move |sim| {
        let night = Night::new(sim.clone(), 0);
        night.start_all().await;
        night.recover().await;
        let (from, to) = ((DirId::ROOT, "a"), (dir_in(&night, ShardId(1)).await, "b"));
        let writer = night.operator();
        let create = async |(dir, name): (DirId, &str)| {
            writer.create(dir, name.into(), Over::Anything, None).await.unwrap()
        };
        writer.commit(create(from).await).await.unwrap();
        let second = match rewrite {
            Rewrite::BeginsAfter => None,
            _ => Some(create(from).await),
        };
        if let (Rewrite::FailsBefore | Rewrite::FailsTwice, Some(second)) = (rewrite, second) {
            writer.fail(second).await.unwrap();
        }
        sim.sleep(ms(500)).await;
        let old = back_up(&night, NodeId(0)).logs.remove(&SHARD).unwrap();
        rename(&night, from, to).await;
        match (rewrite, second) {
            (Rewrite::CommitsAfter, Some(second)) => writer.commit(second).await.unwrap(),
            (Rewrite::BeginsAfter, _) => drop(create(to).await),
            (Rewrite::FailsTwice, _) => writer.fail(create(to).await).await.unwrap(),
            _ => {}
        }
        sim.sleep(ms(500)).await;
        go_back_to(&night, old).await;
        sim.sleep(ms(30_000)).await;
        let mut holders = [None; 2];
        for (count, (dir, name)) in holders.iter_mut().zip([from, to]) {
            let entry = night.operator().look(dir, |view| view.get(name.as_bytes())).await;
            let is_committed = |it: &&weir_core::Generation| it.state.sum().is_some();
            *count = entry.map(|it| it.generations().find(is_committed).unwrap().holders.len());
        }
        holders
    });
    ended.unwrap()
}

#[test]
fn so_it_does_to_a_file_that_is_being_written_again() {
    use Rewrite::*;
    let ended = [CommitsAfter, FailsBefore, BeginsAfter].map(|rewrite| {
        let names =
            (0..4).into_par_iter().map(|seed| forget_a_rewritten_files_rename(seed, rewrite));
        names.collect::<Vec<_>>()
    });
    assert_eq!(ended, [[[None, Some(2)]; 4]; 3]);
}

/// journal/bugs/failed-file-keeps-two-names-after-an-accepted-loss.md
#[test]
#[should_panic = "it has two names"]
fn so_it_does_to_one_that_has_failed_under_each_name() {
    let names = forget_a_rewritten_files_rename(0, Rewrite::FailsTwice);
    assert!(names.contains(&None), "it has two names: {names:?}");
}

#[test]
fn so_it_does_to_a_folder() {
    (0..8).into_par_iter().for_each(|seed| {
        let setup = Setup { is_checked: true, ..weir_sim::measure::setup(seed, 3, "") };
        let ended = Sim::run(setup, async move |sim| {
            let night = Night::new(sim.clone(), 0);
            night.start_all().await;
            night.recover().await;
            let to_dir = dir_in(&night, ShardId(1)).await;
            night.operator().make_dirs("a").await.unwrap();
            sim.sleep(ms(500)).await;
            let old = back_up(&night, NodeId(0)).logs.remove(&SHARD).unwrap();
            rename(&night, (DirId::ROOT, "a"), (to_dir, "b")).await;
            go_back_to(&night, old).await;
            sim.sleep(ms(10_000)).await;
            let has =
                async |dir, name| night.operator().look(dir, |view| view.get(name).is_some()).await;
            [has(DirId::ROOT, b"a").await, has(to_dir, b"b").await]
        });
        assert_eq!(ended.unwrap(), [false, true], "seed {seed}");
    });
}

#[test]
fn a_file_keeps_a_name_though_the_shard_that_it_went_to_has_forgotten_it() {
    let setup = Setup { is_checked: true, ..weir_sim::measure::setup(0, 3, "") };
    let ended = Sim::run(setup, async move |sim| {
        let night = Night::new(sim.clone(), 0);
        night.start_all().await;
        night.recover().await;
        let from_dir = dir_in(&night, ShardId(1)).await;
        let file = night.operator().create(from_dir, "a".into(), Over::Nothing, None).await;
        night.operator().commit(file.unwrap()).await.unwrap();
        sim.sleep(ms(500)).await;
        let old = back_up(&night, NodeId(0)).logs.remove(&SHARD).unwrap();
        rename(&night, (from_dir, "a"), (DirId::ROOT, "b")).await;
        go_back_to(&night, old).await;
        sim.sleep(ms(30_000)).await;
        let has = async |dir, name| night.operator().look(dir, |it| it.get(name).is_some()).await;
        [has(from_dir, b"a").await, has(DirId::ROOT, b"b").await]
    });
    assert!(ended.unwrap().contains(&true), "it has no name");
}

pub(super) async fn dir_in(night: &Night, shard: ShardId) -> DirId {
    let mut dir = DirId::ROOT;
    while dir.shard() != shard {
        let name = format!("d{}", night.sim.now().as_micros());
        dir = night.operator().make_dirs(&name).await.unwrap();
    }
    dir
}

/// Two of three nodes are wiped, and the first has only this log of the first shard.
async fn go_back_to(night: &Night, log: Vec<Vec<u8>>) {
    start_with(night, log).await;
    night.recover().await;
}

async fn start_with(night: &Night, log: Vec<Vec<u8>>) {
    stop(night, &[NodeId(0)], Stop::Clean);
    wipe(night, &[NodeId(1), NodeId(2)]);
    night.sim.world().machine_mut(NodeId(0)).disk.logs.insert(SHARD, log);
    night.sim.world().ledger.may_forget = true;
    night.start_all().await;
}

pub(super) async fn rename(
    night: &Night,
    (from_dir, from): (DirId, &str),
    (to_dir, to): (DirId, &str),
) {
    let rename = Rename::new((from_dir, from), (to_dir, to));
    night.operator().alter(from_dir.shard(), ShardOp::Rename(rename)).await.unwrap();
    night.sim.sleep(ms(500)).await;
}

#[test]
fn a_file_keeps_its_bytes_though_a_shard_that_it_passed_through_has_forgotten_it() {
    let setup = Setup { is_checked: true, shards: 3, ..weir_sim::measure::setup(0, 9, "") };
    let ended = Sim::run(setup, async move |sim| {
        let night = Night::new(sim.clone(), 0);
        night.start_all().await;
        night.recover().await;
        let mut dirs = [DirId::ROOT; 3];
        for (shard, dir) in (0..).map(ShardId).zip(&mut dirs) {
            *dir = dir_in(&night, shard).await;
        }
        let file = night.operator().create(dirs[0], "a".into(), Over::Nothing, None).await.unwrap();
        night.operator().commit(file).await.unwrap();
        rename(&night, (dirs[0], "a"), (dirs[1], "b")).await;
        rename(&night, (dirs[1], "b"), (dirs[2], "c")).await;
        sim.world().ledger.may_forget = true;
        // The second start ends what the holders remember of their search.
        for loses_a_shard in [true, false] {
            stop(&night, &night.members(), Stop::Clean);
            for node in night.members().into_iter().filter(|_| loses_a_shard) {
                sim.world().machine_mut(node).disk.logs.remove(&GroupId::Shard(ShardId(1)));
            }
            night.start_all().await;
            night.recover().await;
            sim.sleep(ms(60_000)).await;
        }
        let entry = night.operator().look(dirs[2], |view| view.get(b"c")).await.unwrap();
        entry.file().unwrap().current.holders.len()
    });
    assert!(ended.unwrap() == 2, "its copies are gone");
}

/// Each of two shards then has a forward to the other.
#[test]
fn holders_do_not_chase_a_file_whose_return_was_forgotten() {
    (0..4).into_par_iter().for_each(|seed| {
        let setup = Setup { is_checked: true, ..weir_sim::measure::setup(seed, 3, "") };
        let ended = Sim::run(setup, async move |sim| {
            let night = Night::new(sim.clone(), 0);
            night.start_all().await;
            night.recover().await;
            let (writer, home) = (night.operator(), DirId::ROOT);
            let mut away = home;
            while away.shard() == home.shard() {
                away = writer.make_dirs(&format!("d{}", sim.now().as_micros())).await.unwrap();
            }
            let file = writer.create(home, "a".into(), Over::Nothing, None).await.unwrap();
            writer.commit(file).await.unwrap();
            let mut logs = Vec::new();
            for (from, to) in [((home, "a"), (away, "b")), ((away, "b"), (home, "c"))] {
                rename(&night, from, to).await;
                logs.extend(back_up(&night, NodeId(0)).logs.remove(&SHARD));
            }
            let events_in_5_s = async || {
                let before = sim.world().events;
                sim.sleep(ms(5000)).await;
                sim.world().events - before
            };
            let idle = events_in_5_s().await;
            stop(&night, &[NodeId(0)], Stop::Clean);
            wipe(&night, &[NodeId(1), NodeId(2)]);
            sim.world().machine_mut(NodeId(0)).disk.logs.insert(SHARD, logs.remove(0));
            sim.world().ledger.may_forget = true;
            night.start_all().await;
            night.recover().await;
            sim.sleep(ms(10_000)).await;
            (idle, events_in_5_s().await)
        });
        let (idle, after) = ended.unwrap();
        assert!(after < idle * 3, "seed {seed}: {after} events, against {idle} before");
    });
}

/// No disk is old, though each may have lost what it had not synced.
#[test]
fn two_of_three_start_by_themselves_after_a_power_cut_on_slow_disks() {
    scenario(3, 6, async |night| {
        night.sim.world().ledger.may_lose = true;
        let [slow, other, absent] = shuffled(night);
        night.sim.world().machine_mut(slow).sync_limit = ms(1500);
        night.sim.sleep(ms(3000)).await;
        stop(night, &night.members(), Stop::PowerCut);
        night.sim.world().machine_mut(slow).sync_limit = ms(5);
        [slow, other].into_iter().for_each(|node| night.start(node));
        night.sim.sleep(ms(30_000)).await;
        assert_eq!([slow, other].map(|node| obstacles(night, node)), [[], []]);
        assert!(night.sim.world().serving_as(slow).is_some());
        night.start(absent);
    });
}

#[test]
fn a_node_without_a_replica_learns_the_founding_round_a_cut_link() {
    scenario(7, 0, async |night| {
        let voters = replicas(night, GroupId::Root);
        let node = night.members().into_iter().rfind(|it| !voters.contains(it)).unwrap();
        wipe(night, &[node]);
        night.sim.world().network.cut(voters[0], node);
        night.sim.world().network.cut(node, voters[0]);
        night.start(node);
        night.sim.sleep(ms(20_000)).await;
        assert!(night.sim.world().serving_as(node).is_some());
        night.sim.world().heal_cuts();
    });
}

/// Stops, backups, restores, wipes and cuts, in any order.
async fn mix_up_disks(night: &Night) {
    let nodes = night.members();
    let mut images = BTreeMap::from_iter(nodes.iter().map(|&it| (it, back_up(night, it))));
    let draw = |below: usize| night.sim.world().rng.usize(..below);
    for _ in 0..4 + draw(12) {
        let node = nodes[draw(nodes.len())];
        let has_log = |it: &NodeId| !night.sim.world().machine(*it).disk.logs.is_empty();
        let founders = night.sim.world().founders_first();
        let can_go = founders.iter().take(5).filter(|it| **it != node).any(has_log);
        let how = [Stop::Clean, Stop::Crash, Stop::PowerCut][draw(3)];
        match draw(10) {
            0 => _ = images.insert(node, back_up(night, node)),
            1..=3 if can_go => {
                stop(night, &[node], how);
                restore(night, node, images[&node].clone());
            }
            4 if can_go => {
                stop(night, &[node], how);
                wipe(night, &[node]);
            }
            5 => stop(night, &[node], how),
            6 if draw(2) == 0 => stop(night, &nodes, how),
            7 => night.inflict(Fault::Partition, node).await,
            8 => night.start_all().await,
            _ => nodes.iter().filter(|_| draw(2) == 0).for_each(|&it| night.start(it)),
        }
        night.sim.sleep_up_to(ms([500, 3000, 15_000][draw(3)])).await;
    }
}

#[test]
fn old_and_empty_disks_in_any_mix_undo_nothing_unless_the_operator_is_asked() {
    (0..60).into_par_iter().for_each(|seed| {
        let weather = Weather { latency: ms(1), ..Weather::default() };
        let nodes = [3, 3, 4, 5, 7][seed as usize % 5];
        let ended = Sim::run(Setup { nodes, weather, ..night::plan(seed).0 }, async move |sim| {
            let night = Night::new(sim, 1);
            night.start_all().await;
            night.recover().await;
            night.sim.world().ledger.may_lose = true;
            mix_up_disks(&night).await;
            night.start_all().await;
            night.sim.spawn(accept_if_asked(night.clone()));
            night.finish().await
        });
        // A group that goes on by itself from one log fails its growing files.
        let is_allowed =
            |detail: &str| detail.ends_with("failed while its writer was being served");
        if let Some(broken) = ended.err().filter(|broken| !is_allowed(&broken.detail)) {
            panic!("seed {seed}: {broken}");
        }
    });
}

async fn accept_if_asked(night: Night) {
    let asks = |&node: &NodeId| obstacles(&night, node).contains(&Obstacle::MayLackCommits);
    while !night.members().iter().any(asks) {
        night.sim.sleep(ms(500)).await;
    }
    night.sim.world().ledger.may_forget = true;
}
