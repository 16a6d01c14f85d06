//! Faults that once broke the core, and that random nights meet only rarely.

#[path = "scenarios/disks.rs"]
mod disks;
#[path = "scenarios/levels.rs"]
mod levels;
#[path = "scenarios/nameless.rs"]
mod nameless;
#[path = "scenarios/notices.rs"]
mod notices;
#[path = "scenarios/overflow.rs"]
mod overflow;
#[path = "scenarios/short.rs"]
mod short;
#[path = "scenarios/slow.rs"]
mod slow;
#[path = "scenarios/three_copies.rs"]
mod three_copies;
#[path = "scenarios/until.rs"]
mod until;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use rayon::prelude::*;
use weir_core::{
    Core, DirId, Ending, GroupId, Launch, NodeId, Outcome, Over, Query, Rename, Request, RootOp,
    ShardId, ShardOp, Topic,
};
use weir_sim::ms;
use weir_sim::night::{self, Fault, Night};
use weir_sim::world::{Disk, Setup, Sim, Stop, Weather};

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

fn replicas(night: &Night, group: GroupId) -> Vec<NodeId> {
    night.operator().core(|core, _| core.roster().replicas[&group].clone())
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
fn a_root_group_with_no_replica_left_is_formed_again_and_repeats_no_id() {
    scenario(8, 1, async |night| {
        night.sim.world().ledger.may_forget = true;
        wipe(night, &replicas(night, GroupId::Root));
        night.start_all().await;
    });
}

/// A first replica that was never taken cannot be told from a wiped one.
#[test]
fn a_founder_that_dies_before_it_has_its_replica_does_not_make_one_wipe_a_majority() {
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

/// The one log that is left holds the removal of a replica, but may not say that it was committed.
#[test]
fn a_removed_replica_outlasts_the_doubt_about_its_removal() {
    scenario(3, 0, async |night| {
        let replicas = replicas(night, GroupId::Shard(ShardId(0)));
        let [leader, follower, restarted] = replicas[..] else { panic!("{replicas:?}") };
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
        writer.commit(file).await.ok();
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
        let hosting =
            [replicas(night, GroupId::Root), replicas(night, GroupId::Shard(ShardId(0)))].concat();
        stop(night, &night.members(), Stop::Clean);
        night
            .members()
            .into_iter()
            .filter(|it| !hosting.contains(it))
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
        let [leader, lagging, current] = replicas(night, GroupId::Shard(ShardId(0)))[..] else {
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
        let voters = replicas(night, GroupId::Shard(ShardId(0)));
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

#[test]
fn what_a_task_read_is_freed_though_its_node_dies_as_its_success_is_logged() {
    (0..8).into_par_iter().for_each(|seed| {
        let rules = "files = [{ path = 'a', readers = ['r'], keep = 'until-read' }]";
        let ended = Sim::run(weir_sim::measure::setup(seed, 4, rules), async move |sim| {
            let night = Night::new(sim.clone(), 0);
            night.start_all().await;
            night.recover().await;
            let (writer, node) = (night.operator(), NodeId(seed as u16 % 3 + 1));
            let file = writer.create(DirId::ROOT, "a".into(), Over::Nothing, None).await.unwrap();
            writer.commit(file).await.unwrap();
            let task = sim.server(sim.with(|it| it.pid(node)).unwrap()).core(|it, _| it.new_task());
            let (task, ending) = (task.unwrap(), Ending { read: vec![file], ..Ending::default() });
            let start = RootOp::StartTask { task, step: "r".into(), launch: None };
            for op in [start, RootOp::EndTask { task, succeeded: true, ending }] {
                night.ask(Request::Root(op)).await.unwrap();
            }
            night.destroy(node, Stop::Crash);
            sim.sleep(ms(2000)).await;
            night.ask(Request::Query(Query::Stats(ShardId(0)))).await
        });
        let Ok(Ok(Outcome::Stats(stats))) = ended else { panic!("seed {seed}: {ended:?}") };
        assert_eq!(stats.files.freed, 1, "seed {seed}");
    });
}

#[test]
fn a_restore_returns_what_a_failed_file_brought_along_to_its_old_name() {
    scenario(3, 0, async |night| {
        let (server, dir) = (night.operator(), DirId::ROOT);
        let create =
            async |name: &str| server.create(dir, name.into(), Over::Anything, None).await.unwrap();
        let shown = async |name: &[u8]| {
            server.call(Request::Query(Query::Sync(Topic::Dir(dir)))).await.unwrap();
            server.look(dir, |view| Some(view.get(name)?.file()?.current.id)).await
        };
        let (a, b) = (create("a").await, create("b").await);
        for file in [a, b] {
            server.commit(file).await.unwrap();
        }
        assert_eq!(shown(b"a").await, Some(a));
        server.fail(create("a").await).await.unwrap();
        let rename = Rename::new((dir, "a"), (dir, "b"));
        server.alter(dir.shard(), ShardOp::Rename(rename)).await.unwrap();
        assert_eq!(shown(b"a").await, None);
        server.alter(dir.shard(), ShardOp::Restore { dir, name: "b".into() }).await.unwrap();
        assert_eq!([shown(b"a").await, shown(b"b").await], [Some(a), Some(b)]);
    });
}

#[test]
fn whoever_syncs_after_a_files_new_name_was_seen_does_not_see_its_old_one() {
    (0..8).into_par_iter().for_each(|seed| {
        let ended = Sim::run(weir_sim::measure::setup(seed, 8, ""), async move |sim| {
            let night = Night::new(sim.clone(), 0);
            night.start_all().await;
            night.recover().await;
            let (watcher, from_dir) = (night.operator(), DirId::ROOT);
            let mut to_dir = from_dir;
            while to_dir.shard() == from_dir.shard() {
                let name = format!("d{}", sim.now().as_micros());
                to_dir = watcher.make_dirs(&name).await.unwrap();
            }
            let file = watcher.create(from_dir, "a".into(), Over::Nothing, None).await.unwrap();
            watcher.commit(file).await.unwrap();
            watcher.look(to_dir, |_| ()).await;
            let rename = Rename::new((from_dir, "a"), (to_dir, "b"));
            let renamer = sim.with(|world| world.pid(NodeId(7))).unwrap();
            sim.world().spawn(renamer, async move |it| {
                drop(it.alter(from_dir.shard(), ShardOp::Rename(rename)).await)
            });
            // The renamer is never told that the file has arrived.
            let target = replicas(&night, GroupId::Shard(to_dir.shard()))[0];
            sim.world().network.cut(target, renamer.node);
            watcher.wait_for(to_dir, |view| view.get(b"b")).await;
            watcher.call(Request::Query(Query::Sync(Topic::Dir(from_dir)))).await.unwrap();
            watcher.look(from_dir, |view| view.get(b"a")).await
        });
        assert_eq!(ended, Ok(None), "seed {seed}");
    });
}

/// Six nodes come back with racks, in which each group's voters are crowded.
async fn name_racks(night: &Night, racks: &str) {
    stop(night, &night.members(), Stop::Clean);
    for (machine, rack) in night.sim.world().machines.iter_mut().zip(racks.chars()) {
        machine.rack = Some(rack.into());
    }
    night.start_all().await;
}

#[test]
fn voters_move_to_racks_of_their_own_whatever_befalls_a_leader_meanwhile() {
    use Fault::*;
    for fault in [Crash, PowerCut, Wipe, Pause, Isolate, Deafen, Mute, ResetLinks, SlowDisk] {
        scenario(6, 1, async move |night| {
            let leader = replicas(night, GroupId::Shard(ShardId(0)))[0];
            name_racks(night, "aaaabc").await;
            night.sim.sleep_up_to(ms(2500)).await;
            night.inflict(fault, leader).await;
            night.recover().await;
            night.sim.sleep(ms(2000)).await;
            for group in [GroupId::Root, GroupId::Shard(ShardId(0))] {
                let replicas = replicas(night, group);
                assert!(
                    replicas.len() == 3 && [4, 5].iter().all(|&it| replicas.contains(&NodeId(it)))
                );
            }
        });
    }
}

#[test]
fn a_node_that_is_cut_from_the_leaders_goes_round_and_says_so() {
    scenario(7, 0, async |night| {
        let leaders = [GroupId::Root, GroupId::Shard(ShardId(0))].map(|it| replicas(night, it)[0]);
        let node = night.members().into_iter().rfind(|it| !leaders.contains(it)).unwrap();
        let server = night.sim.server(night.sim.with(|world| world.pid(node)).unwrap());
        let done = night.sim.with(|world| {
            for leader in leaders {
                world.network.cut(leader, node);
                if world.setup.seed % 2 == 0 {
                    world.network.cut(node, leader);
                }
            }
            world.now + ms(4000)
        });
        night.sim.world().spawn(server.pid, async |writer| {
            let file = writer.create(DirId::ROOT, "a".into(), Over::Nothing, None).await.unwrap();
            writer.commit(file).await.unwrap();
        });
        night.sim.sleep(done - night.sim.now()).await;
        let shows = |core: &mut Core, now| core.directory(now, DirId::ROOT)?.get(b"a");
        assert!(server.core(shows).is_some());
        night.sim.sleep(ms(20_000)).await;
        assert!(night.sim.world().ledger.retired.is_empty());
        let cut = || server.core(|core, _| core.cut_links());
        assert!(leaders.iter().all(|leader| cut().contains(leader)));
        night.sim.world().heal_cuts();
        night.sim.sleep(ms(2000)).await;
        assert_eq!(cut(), []);
    });
}

#[test]
fn a_cluster_that_has_just_moved_its_voters_apart_can_lose_a_rack() {
    scenario(6, 0, async |night| {
        name_racks(night, "aaabbc").await;
        night.recover().await;
        (0..3).for_each(|node| night.destroy(NodeId(node), Stop::Crash));
    });
}

#[test]
fn cores_that_are_held_up_keep_their_leases_and_their_leaders() {
    let groups = [GroupId::Root, GroupId::Shard(ShardId(0))];
    scenario(7, 0, async move |night| {
        let leaders = groups.map(|it| replicas(night, it)[0]);
        let (members, timeout) = (night.members(), night.sim.world().setup.timeout);
        let others = members.iter().copied().filter(|it| !leaders.contains(it));
        for held in [leaders.to_vec(), others.collect(), members.clone()] {
            held.iter().for_each(|&node| night.sim.world().hold_up(node));
            let end = night.sim.now() + timeout * 2;
            while night.sim.now() < end {
                night.sim.sleep(ms(50)).await;
                assert!(members.iter().all(|&node| night.sim.world().serving_as(node).is_some()));
            }
            held.iter().for_each(|&node| night.sim.world().resume(node));
            night.sim.sleep(ms(3000)).await;
            assert_eq!(groups.map(|it| replicas(night, it)[0]), leaders);
        }
        let world = night.sim.world();
        assert!(world.ledger.retired.is_empty());
        for pid in world.pids() {
            assert!(world.process(pid).unwrap().core.standby().longest_wait() < ms(150));
        }
    });
}

#[test]
fn a_core_that_is_stuck_for_good_is_retired() {
    scenario(5, 1, async |night| {
        let (leader, timeout) =
            (replicas(night, GroupId::Root)[0], night.sim.world().setup.timeout);
        night.sim.world().hold_up(leader);
        night.sim.sleep(timeout * 4 + ms(4000)).await;
        assert_eq!(night.sim.world().serving_as(leader), None);
        night.sim.world().resume(leader);
        night.sim.sleep(ms(3000)).await;
        assert!(night.sim.world().ledger.retired.contains(&leader));
    });
}

#[test]
fn a_leader_that_limps_hands_over_and_one_that_pauses_once_does_not() {
    pause_once_then_limp(0, 600, false);
    pause_once_then_limp(0, 600, true);
    // A longer pause with requests waiting has the leader replaced, as `slow` tests.
    pause_once_then_limp(1, 110, false);
}

fn pause_once_then_limp(workers: usize, once_ms: u64, works_from_then: bool) {
    scenario(5, workers, async move |night| {
        let group = GroupId::Shard(ShardId(0));
        let leader = replicas(night, group)[0];
        let limp = async |period_ms: u64, periods: u64| {
            for _ in 0..periods {
                night.sim.world().pause(leader);
                night.sim.sleep(ms(period_ms * 9 / 10)).await;
                night.sim.world().resume(leader);
                night.sim.sleep(ms(period_ms / 10)).await;
            }
            night.sim.sleep(ms(2000)).await;
        };
        limp(once_ms, 1).await;
        assert_eq!(replicas(night, group)[0], leader);
        for node in night.members().into_iter().filter(|_| works_from_then) {
            let pid = night.sim.with(|world| world.pid(node)).unwrap();
            night.sim.world().spawn(pid, async |server| server.work().await);
        }
        let period_ms = [100, 200, 400][night.sim.world().setup.seed as usize % 3];
        // The first pause counts towards the limp, so the two last as long together in each case.
        limp(period_ms, (4600 - once_ms) / period_ms).await;
        let seed = night.sim.world().setup.seed;
        assert_ne!(replicas(night, group)[0], leader, "seed {seed}, {workers} workers");
    });
}

#[test]
fn a_leader_that_limps_and_is_too_busy_to_hand_over_is_replaced() {
    scenario(5, 1, async |night| {
        let group = GroupId::Shard(ShardId(0));
        let leader = replicas(night, group)[0];
        for _ in 0..35 {
            night.sim.world().pause(leader);
            night.sim.sleep(ms(180)).await;
            night.sim.world().resume(leader);
            night.sim.world().hold_up(leader);
            night.sim.sleep(ms(20)).await;
        }
        let other = night.members().into_iter().find(|&node| node != leader).unwrap();
        let other = night.sim.server(night.sim.with(|it| it.pid(other)).unwrap());
        assert_ne!(other.core(|core, _| core.roster().replicas[&group][0]), leader);
        night.sim.world().resume(leader);
    });
}

#[test]
fn a_gateway_that_fails_delays_its_neighbours_once_and_briefly() {
    use Fault::*;
    let weather = Weather { latency: ms(1), ..Weather::default() };
    [Crash, PowerCut, Pause, Limp, Deafen, Mute].into_par_iter().for_each(|fault| {
        let timeout = ms(10_000);
        let setup = Setup { nodes: 70, shards: 1, timeout, weather, ..night::plan(0).0 };
        let ended = Sim::run(setup, async move |sim| {
            let night = Night::new(sim.clone(), 0);
            night.start_all().await;
            night.recover().await;
            let voters = [GroupId::Root, GroupId::Shard(ShardId(0))].map(|it| replicas(&night, it));
            let mut outsiders = (16..32).map(NodeId).filter(|it| !voters.concat().contains(it));
            let (gateway, neighbour) = (outsiders.next().unwrap(), outsiders.next().unwrap());
            let neighbour = sim.server(sim.with(|it| it.pid(neighbour)).unwrap());
            let slow = Rc::new(RefCell::new(Vec::new()));
            let noted = slow.clone();
            sim.world().spawn(neighbour.pid, async move |writer| {
                for number in 0..100 {
                    let (began, name) = (writer.sim.now(), number.to_string()[..].into());
                    writer.create(DirId::ROOT, name, Over::Nothing, None).await.unwrap();
                    let took = writer.sim.now() - began;
                    noted.borrow_mut().extend((took > ms(100)).then_some(took));
                    writer.sim.sleep(ms(50)).await;
                }
            });
            sim.sleep(ms(500)).await;
            match fault {
                Crash => sim.world().stop(gateway, Stop::Crash),
                PowerCut => sim.world().stop(gateway, Stop::PowerCut),
                Deafen => sim.world().network.cut(neighbour.pid.node, gateway),
                Mute => sim.world().network.cut(gateway, neighbour.pid.node),
                _ => sim.world().pause(gateway),
            }
            while Rc::strong_count(&slow) > 1 {
                sim.sleep(ms(360)).await;
                if fault == Limp {
                    sim.world().resume(gateway);
                    sim.sleep(ms(40)).await;
                    sim.world().pause(gateway);
                }
            }
            slow.take()
        });
        let slow = ended.unwrap();
        assert!(slow.len() == usize::from(fault != Crash), "{fault:?}: {slow:?}");
        assert!(slow.iter().all(|&took| took < ms(300)), "{fault:?}: {slow:?}");
    });
}

#[test]
fn a_cluster_with_gateways_keeps_every_promise_through_faults() {
    (0..6).into_par_iter().for_each(|seed| {
        let setup = Setup { nodes: 66, shards: 2, ..night::plan(seed).0 };
        let ended = Sim::run(setup, async move |sim| {
            let night = Night::new(sim, 1);
            night.start_all().await;
            night.recover().await;
            for (fault, first) in [(Fault::Pause, 16), (Fault::Crash, 32), (Fault::Isolate, 0)] {
                let voters = night.operator().core(|core, _| core.roster().replicas.clone());
                let has_no_replica = |node: &NodeId| voters.values().all(|it| !it.contains(node));
                night.inflict(fault, (first..).map(NodeId).find(has_no_replica).unwrap()).await;
                night.recover().await;
            }
            night.finish().await
        });
        ended.unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

#[test]
fn room_is_left_for_a_snapshot_of_the_failed_tasks_and_no_name_is_refused_for_it() {
    const RECORDS_BYTES: usize = 250 * 4000;
    let setup = Setup { nodes: 3, shards: 1, weather: Weather::default(), ..night::plan(0).0 };
    let ended = Sim::run(setup, async move |sim| {
        let night = Night::new(sim.clone(), 0);
        night.start_all().await;
        night.recover().await;
        for key in 0..250 {
            let task = night.operator().core(|it, _| it.new_task()).unwrap();
            let command = vec![[b'x'; 4000][..].into()];
            let launch = Some(Launch { key, command, ..Launch::default() });
            let start = RootOp::StartTask { task, step: "r".into(), launch };
            for op in [start, RootOp::EndTask { task, succeeded: false, ending: Ending::default() }]
            {
                night.ask(Request::Root(op)).await.unwrap();
            }
        }
        sim.sleep(ms(1000)).await;
        night.operator().core(|it, _| it.footprint())
    });
    let footprint = ended.unwrap_or_else(|broken| panic!("{broken}"));
    assert!(footprint.burst_bytes >= 3 * RECORDS_BYTES, "{footprint:?}");
    assert!(footprint.bytes() < 2 * RECORDS_BYTES, "{footprint:?}");
}
