//! A leader that is slow, and not silent.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use weir_core::{DirId, GroupId, NodeId, Query, Request, ShardId, Topic};
use weir_sim::ms;
use weir_sim::night::Night;
use weir_sim::world::Stop;

use crate::{replicas, scenario, stop};

const SHARD: GroupId = GroupId::Shard(ShardId(0));

/// The longest that `node` waits for a logged change or a read, over `span`.
async fn longest_call(night: &Night, node: NodeId, span: Duration) -> Duration {
    let (longest, end) = (Rc::new(Cell::new(Duration::ZERO)), night.sim.now() + span);
    let (noted, pid) = (longest.clone(), night.sim.with(|it| it.pid(node)).unwrap());
    night.sim.world().spawn(pid, async move |caller| {
        let change = Request::Shard(
            ShardId(0),
            weir_core::ShardOp::ForgetForwards { generations: Vec::new(), up_to: 0 },
        );
        while caller.sim.now() < end {
            for request in [change.clone(), Request::Query(Query::Sync(Topic::Dir(DirId::ROOT)))] {
                let began = caller.sim.now();
                caller.call(request).await.unwrap();
                noted.set(noted.get().max(caller.sim.now() - began));
            }
            caller.sim.sleep(ms(20)).await;
        }
    });
    while Rc::strong_count(&longest) > 1 {
        night.sim.sleep(ms(5)).await;
    }
    longest.get()
}

/// The leader, and a node that is no voter.
fn leader_and_client(night: &Night) -> (NodeId, NodeId) {
    let voters = replicas(night, SHARD);
    (voters[0], night.members().into_iter().find(|it| !voters.contains(it)).unwrap())
}

#[test]
fn nobody_waits_for_a_leaders_slow_disk() {
    scenario(7, 0, async |night| {
        let (leader, client) = leader_and_client(night);
        night.sim.world().machine_mut(leader).sync_limit = ms(500);
        let longest = longest_call(night, client, ms(3000)).await;
        assert!(longest < ms(100), "{longest:?}");
        night.sim.world().machine_mut(leader).sync_limit = ms(2);
    });
}

#[test]
fn a_leader_that_dies_ahead_of_its_disk_is_not_taken_for_an_old_copy() {
    scenario(3, 1, async |night| {
        let voters = replicas(night, SHARD);
        let until = night.sim.now() + ms(1500);
        night.sim.world().machine_mut(voters[0]).disk.hang_until(until);
        assert!(longest_call(night, voters[1], ms(600)).await < ms(100));
        night.sim.world().ledger.may_lose = true;
        stop(night, &voters, Stop::PowerCut);
        voters[..2].iter().for_each(|&node| night.start(node));
        night.sim.sleep(ms(40_000)).await;
        longest_call(night, voters[1], ms(100)).await;
        night.start(voters[2]);
    });
}

#[test]
fn a_paused_leader_that_keeps_a_request_waiting_is_soon_replaced() {
    scenario(7, 0, async |night| {
        let (leader, client) = leader_and_client(night);
        longest_call(night, client, ms(100)).await;
        night.sim.world().pause(leader);
        let longest = longest_call(night, client, ms(1000)).await;
        assert!(longest < ms(300), "{longest:?}");
        night.sim.world().resume(leader);
    });
}

#[test]
fn a_large_cluster_soon_finds_the_successor_of_a_paused_leader() {
    scenario(34, 0, async |night| {
        let voters = replicas(night, SHARD);
        let longest = async |span| {
            let clients = night.members().into_iter().filter(|it| !voters.contains(it));
            join_all(clients.map(|it| longest_call(night, it, span)))
                .await
                .into_iter()
                .max()
                .unwrap()
        };
        longest(ms(100)).await;
        night.sim.world().pause(voters[0]);
        let longest = longest(ms(1000)).await;
        assert!(longest < ms(250), "{longest:?}");
        night.sim.world().resume(voters[0]);
    });
}

#[test]
fn nodes_that_wait_to_see_a_new_directory_soon_pass_a_paused_relay_over() {
    scenario(13, 0, async |night| {
        let server = |node| night.sim.server(night.sim.with(|it| it.pid(node)).unwrap());
        let leaders = [SHARD, GroupId::Root].map(|group| replicas(night, group)[0]);
        let raw = server(leaders[0]).make_dirs("raw").await.unwrap();
        let sync =
            async |&node| server(node).call(Request::Query(Query::Sync(Topic::Dir(raw)))).await;
        server(leaders[0]).make_dirs("raw/1").await.unwrap();
        // The first to look feeds its neighbours.
        let watchers =
            Vec::from_iter(night.members().into_iter().filter(|it| !leaders.contains(it)));
        for node in &watchers {
            sync(node).await.unwrap();
        }
        night.sim.sleep_up_to(ms(1000)).await;
        night.sim.world().pause(watchers[0]);
        server(leaders[0]).make_dirs("raw/2").await.unwrap();
        let began = night.sim.now();
        join_all(watchers[1..].iter().map(sync)).await;
        let longest = night.sim.now() - began;
        assert!(longest < ms(250), "{longest:?}");
        night.sim.world().resume(watchers[0]);
    });
}

#[test]
fn a_leader_behind_a_slow_link_is_replaced_and_a_load_that_follows_it_is_not_passed_on() {
    scenario(7, 0, async |night| {
        let (leader, client) = leader_and_client(night);
        longest_call(night, client, ms(100)).await;
        night.sim.world().network.lags.insert(leader, ms(150));
        let longest = longest_call(night, client, ms(4000)).await;
        assert!(longest < ms(300), "{longest:?}");
        let heir = replicas(night, SHARD)[0];
        assert_ne!(heir, leader);
        night.sim.world().network.lags = [(heir, ms(150))].into();
        longest_call(night, client, ms(15_000)).await;
        assert_eq!(replicas(night, SHARD)[0], heir);
        night.sim.world().network.lags.clear();
    });
}

#[test]
fn a_leader_stays_if_it_only_has_much_work_or_all_are_slow() {
    scenario(7, 1, async |night| {
        let (leader, client) = leader_and_client(night);
        night.sim.world().hold_up(leader);
        night.sim.sleep(ms(1000)).await;
        night.sim.world().resume(leader);
        let lags = night.members().into_iter().map(|node| (node, ms(40))).collect();
        night.sim.world().network.lags = lags;
        assert!(longest_call(night, client, ms(5000)).await > ms(300));
        assert_eq!(replicas(night, SHARD)[0], leader);
        night.sim.world().network.lags.clear();
    });
}
