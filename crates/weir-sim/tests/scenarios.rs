//! Faults that once broke the core, and that random nights meet only rarely.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use rayon::prelude::*;
use weir_core::{DirId, GroupId, NodeId, Outcome, Over, Query, Request, ShardId};
use weir_sim::ms;
use weir_sim::night::{self, Fault, Night};
use weir_sim::world::{Disk, Server, Setup, Sim, Stop, Weather};

/// Runs `script` on a healthy, working cluster under many seeds, then demands that it comes to rest.
fn scenario(nodes: u16, workers: usize, script: impl AsyncFn(&Night) + Copy + Sync + 'static) {
    from_the_start(nodes, workers, async move |night| {
        night.start_all().await;
        night.recover().await;
        night.sim.sleep(ms(3000)).await;
        script(night).await;
    });
}

/// The same before any node has been started.
fn from_the_start(
    nodes: u16,
    workers: usize,
    script: impl AsyncFn(&Night) + Copy + Sync + 'static,
) {
    (0..24).into_par_iter().for_each(|seed| {
        let weather = Weather { latency: ms(1), ..Weather::default() };
        let setup = Setup { nodes, shards: 1, weather, ..night::plan(seed).0 };
        let ended = Sim::run(setup, async move |sim| {
            let night = Night::new(sim, workers);
            script(&night).await;
            night.finish().await
        });
        ended.unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

fn seats(night: &Night, group: GroupId) -> Vec<NodeId> {
    night.operator().core(|core, _| core.roster().seats[&group].clone())
}

fn stop(night: &Night, nodes: &[NodeId], how: Stop) {
    nodes.iter().for_each(|&node| night.sim.world().stop(node, how));
}

fn wipe(night: &Night, nodes: &[NodeId]) {
    stop(night, nodes, Stop::Crash);
    let mut world = night.sim.world();
    world.ledger.may_lose = true;
    nodes.iter().for_each(|&node| world.swap_disk(node, Disk::default(), BTreeMap::new()));
}

#[test]
fn two_wiped_nodes_of_three_recover_what_the_third_has() {
    scenario(3, 2, async |night| {
        night.sim.world().ledger.may_forget = true;
        wipe(night, &[NodeId(0), NodeId(1)]);
        night.start_all().await;
        night.recover().await;
        let stats = night.ask(Request::Query(Query::Stats(ShardId(0)))).await;
        let Ok(Outcome::Stats(stats)) = stats else { panic!("{stats:?}") };
        assert!(
            stats.reformed_ns.is_some() && stats.files.committed > stats.files.lost,
            "{stats:?}"
        );
    });
}

#[test]
fn a_root_group_with_no_seat_left_is_formed_again_and_repeats_no_id() {
    scenario(8, 1, async |night| {
        night.sim.world().ledger.may_forget = true;
        wipe(night, &seats(night, GroupId::Root));
        night.start_all().await;
    });
}

/// A first seat that was never taken cannot be told from a wiped one.
#[test]
fn a_founder_that_dies_before_it_is_seated_does_not_make_one_wipe_a_majority() {
    from_the_start(3, 4, async |night| {
        (0..3).for_each(|node| night.start(NodeId(node)));
        while night.operator().core(|core, _| core.roster().members.len()) < 3 {
            night.sim.sleep(ms(1) / 10).await;
        }
        night.sim.world().pause(NodeId(2));
        night.sim.sleep(ms(1000)).await;
        wipe(night, &[NodeId(1)]);
        stop(night, &[NodeId(2)], Stop::Crash);
        night.start_all().await;
    });
}

/// The one log that is left holds the removal of a seat, but may not say that it was committed.
#[test]
fn a_removed_seat_outlasts_the_doubt_about_its_removal() {
    scenario(3, 0, async |night| {
        let seats = seats(night, GroupId::Shard(ShardId(0)));
        let [leader, follower, restarted] = seats[..] else { panic!("{seats:?}") };
        stop(night, &[restarted], Stop::Crash);
        night.start(restarted);
        let removal_is_due = night.sim.now() + ms(400);
        let writer = night.sim.server(night.sim.with(|world| world.pid(restarted)).unwrap());
        let file = writer.create(DirId::ROOT, "a".into(), Over::Nothing, None).await.unwrap();
        night.sim.sleep(removal_is_due.saturating_sub(night.sim.now())).await;
        night.sim.sleep_up_to(ms(300)).await;
        stop(night, &[follower], Stop::PowerCut);
        night.sim.sleep(ms(5000)).await;
        wipe(night, &[leader]);
        night.start_all().await;
        night.recover().await;
        // A writer that has lost its own membership meanwhile may be refused.
        writer.commit(file, None).await.ok();
    });
}

/// The checker still demands that the catalog forgets nothing.
#[test]
fn a_group_is_not_formed_again_while_a_node_is_only_away() {
    scenario(3, 2, async |night| {
        night.sim.world().pause(NodeId(2));
        night.sim.sleep(ms(1000)).await;
        stop(night, &[NodeId(0)], Stop::PowerCut);
        wipe(night, &[NodeId(1)]);
        night.sim.world().resume(NodeId(2));
        night.start(NodeId(1));
        night.sim.sleep(ms(30_000)).await;
        night.start(NodeId(0));
    });
}

#[test]
fn a_cluster_of_mostly_empty_nodes_is_not_founded_twice() {
    scenario(24, 0, async |night| {
        let founders: Vec<NodeId> = (0..5).map(NodeId).collect();
        for &node in &founders {
            wipe(night, &[node]);
            night.sim.sleep(ms(2000)).await;
        }
        night.start_all().await;
        night.recover().await;
        let seated =
            [seats(night, GroupId::Root), seats(night, GroupId::Shard(ShardId(0)))].concat();
        stop(night, &night.members(), Stop::Clean);
        night
            .members()
            .into_iter()
            .filter(|it| !seated.contains(it))
            .for_each(|it| night.start(it));
        night.sim.sleep(ms(12_000)).await;
        night.start_all().await;
    });
}

#[test]
fn a_late_join_does_not_retire_the_next_process() {
    scenario(4, 0, async |night| {
        night.sim.world().network.weather.late_by = ms(1500);
        for _ in 0..20 {
            for (late, life) in [(0.5, 30), (0.0, 1500)] {
                night.sim.world().network.weather.late = late;
                stop(night, &[NodeId(3)], Stop::Crash);
                night.start(NodeId(3));
                night.sim.sleep(ms(life)).await;
            }
        }
    });
}

#[test]
fn a_spare_copy_outlasts_an_outage_that_takes_both_holders() {
    scenario(5, 2, async |night| {
        night.sim.world().is_closing = true;
        stop(night, &[NodeId(0)], Stop::Clean);
        night.sim.sleep(ms(3000)).await;
        night.start(NodeId(0));
        night.recover().await;
        stop(night, &[NodeId(1), NodeId(2), NodeId(3)], Stop::PowerCut);
        night.sim.world().ledger.may_lose = true;
        night.sim.sleep(ms(40_000)).await;
        night.start(NodeId(1));
        night.sim.sleep(ms(15_000)).await;
        night.start_all().await;
    });
}

#[test]
fn a_leader_with_an_old_disk_does_not_elect_a_voter_that_lags() {
    scenario(3, 4, async |night| {
        let [leader, lagging, current] = seats(night, GroupId::Shard(ShardId(0)))[..] else {
            panic!()
        };
        let mut image = night.sim.world().machine(leader).disk.clone();
        image.crash(&mut night.sim.world().rng);
        night.sim.world().network.cut(leader, lagging);
        night.sim.sleep(ms(900)).await;
        stop(night, &[leader], Stop::PowerCut);
        night.sim.world().ledger.may_lose = true;
        night.sim.world().swap_disk(leader, image, BTreeMap::new());
        night.sim.world().heal_cuts();
        night.start(leader);
        // With an odd seed, the other two cannot hold their election for a while.
        if night.sim.with(|world| world.setup.seed % 2 == 1) {
            night.sim.world().network.cut(current, lagging);
            night.sim.sleep(ms(5000)).await;
            night.sim.world().heal_cuts();
        }
    });
}

#[test]
fn slow_disks_keep_what_they_acknowledged_through_a_power_cut() {
    scenario(3, 6, async |night| {
        night.sim.world().ledger.may_lose = true;
        let voters = seats(night, GroupId::Shard(ShardId(0)));
        voters[1..]
            .iter()
            .for_each(|&node| night.sim.world().machine_mut(node).sync_limit = ms(400));
        night.sim.sleep(ms(3000)).await;
        stop(night, &night.members(), Stop::PowerCut);
        voters[1..].iter().for_each(|&node| night.start(node));
        night.sim.sleep(ms(8000)).await;
        night.start(voters[0]);
    });
}

#[test]
fn a_cluster_that_calls_itself_healthy_can_lose_another_node() {
    scenario(4, 1, async |night| {
        wipe(night, &[NodeId(1)]);
        night.start(NodeId(1));
        night.sim.sleep(ms(30)).await;
        night.recover().await;
        night.destroy(NodeId(0), Stop::PowerCut);
    });
}

#[test]
fn a_roll_call_reaches_a_node_that_the_heir_has_never_heard_of() {
    scenario(3, 1, async |night| {
        night.sim.world().ledger.may_forget = true;
        night.sim.world().pause(NodeId(0));
        night.sim.world().network.cut(NodeId(1), NodeId(0));
        night.sim.world().network.cut(NodeId(2), NodeId(0));
        night.sim.sleep(ms(3000)).await;
        night.inflict(Fault::AddNode, NodeId(0)).await;
        night.sim.world().network.cut(NodeId(3), NodeId(0));
        night.sim.sleep(ms(3000)).await;
        night.sim.world().pause(NodeId(3));
        wipe(night, &[NodeId(1), NodeId(2)]);
        night.sim.world().heal_cuts();
        night.sim.world().resume(NodeId(0));
        night.start_all().await;
        night.sim.sleep(ms(20_000)).await;
        let is_waiting = night.sim.with(|world| world.serving_as(NodeId(0)).is_none());
        assert!(is_waiting, "it went on without the node that has the latest log");
        night.sim.world().resume(NodeId(3));
    });
}

/// Has a follower of the one shard make files as fast as it can. Gives the leader and that node
/// once it is about to earn the lead.
async fn start_a_run(night: &Night) -> [NodeId; 2] {
    let seats = seats(night, GroupId::Shard(ShardId(0)));
    let pid = night.sim.with(|world| world.pid(seats[1])).unwrap();
    let made = Rc::new(Cell::new(0));
    let counted = made.clone();
    night.sim.world().spawn(pid, async move |writer| {
        let mut files = Vec::new();
        for nth in 1..=200 {
            let name = nth.to_string()[..].into();
            files.extend(writer.create(DirId::ROOT, name, Over::Nothing, None).await);
            counted.set(nth);
        }
        for file in files {
            let commit = async move |writer: Server| drop(writer.commit(file, None).await);
            writer.sim.world().spawn(pid, commit);
        }
    });
    while made.get() < 128 {
        night.sim.sleep(ms(1)).await;
    }
    [seats[0], seats[1]]
}

#[test]
fn a_shards_lead_goes_to_its_busy_writer_whatever_befalls_either_node() {
    scenario(3, 0, async |night| {
        let [_, writer] = start_a_run(night).await;
        night.sim.sleep(ms(3000)).await;
        assert_eq!(seats(night, GroupId::Shard(ShardId(0)))[0], writer);
    });
    use Fault::*;
    for fault in [Crash, PowerCut, Wipe, Pause, Isolate, Deafen, Mute, ResetLinks, SlowDisk] {
        for victim in 0..2 {
            scenario(3, 0, async move |night| {
                let nodes = start_a_run(night).await;
                night.sim.sleep_up_to(ms(150)).await;
                night.inflict(fault, nodes[victim]).await;
            });
        }
    }
}
