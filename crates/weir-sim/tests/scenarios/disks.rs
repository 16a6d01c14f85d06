//! Disks that are old or hung, together with other faults.

use weir_core::Obstacle;

use super::*;

const SHARD: GroupId = GroupId::Shard(ShardId(0));

fn back_up(night: &Night, node: NodeId) -> Disk {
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
fn a_hung_disk_stops_nothing_takes_on_nothing_and_does_not_count() {
    scenario(3, 4, async |night| {
        let node = seats(night, SHARD)[night.sim.with(|world| world.setup.seed) as usize % 2];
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
    [77_000_002, 77_021_725, 77_016_089].into_par_iter().for_each(|seed| {
        night::run(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

/// The source's shard forgets a rename that the target's remembers. This bug is open.
#[test]
#[should_panic = "it has both names"]
fn a_rename_that_half_of_the_catalog_has_lost_leaves_one_name() {
    (0..8).into_par_iter().for_each(|seed| {
        let ended = Sim::run(
            Setup { is_checked: true, ..weir_sim::measure::setup(seed, 3, "") },
            async move |sim| {
                let night = Night::new(sim.clone(), 0);
                night.start_all().await;
                night.recover().await;
                let (writer, from_dir) = (night.operator(), DirId::ROOT);
                let mut to_dir = from_dir;
                while to_dir.shard() == from_dir.shard() {
                    to_dir =
                        writer.make_dirs(&format!("d{}", sim.now().as_micros())).await.unwrap();
                }
                let file = writer.create(from_dir, "a".into(), Over::Nothing, None).await.unwrap();
                writer.commit(file).await.unwrap();
                sim.sleep(ms(500)).await;
                let old = back_up(&night, NodeId(0)).logs.remove(&SHARD).unwrap();
                let (from, to) = ("a".into(), "b".into());
                let (no_replace, replaces_dir, shape) = (false, None, None);
                let rename = Rename { from_dir, from, to_dir, to, no_replace, replaces_dir, shape };
                writer.alter(from_dir.shard(), ShardOp::Rename(rename)).await.unwrap();
                sim.sleep(ms(500)).await;
                stop(&night, &[NodeId(0)], Stop::Clean);
                wipe(&night, &[NodeId(1), NodeId(2)]);
                sim.world().machine_mut(NodeId(0)).disk.logs.insert(SHARD, old);
                sim.world().ledger.may_forget = true;
                night.start_all().await;
                night.recover().await;
                sim.sleep(ms(20_000)).await;
                let reader = night.operator();
                let old = reader.look(from_dir, |view| view.get(b"a")).await;
                let new = reader.look(to_dir, |view| view.get(b"b")).await;
                (old.is_some(), new.is_some())
            },
        );
        let (has_old, has_new) = ended.unwrap();
        assert!(has_old != has_new, "seed {seed}: it has both names or none");
    });
}
