//! A lock that passes on from a dead node.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use rayon::prelude::*;
use weir_core::{LockSpan, Query, Refusal, Request};
use weir_sim::ms;
use weir_sim::night::{self, Night};
use weir_sim::world::{Setup, Sim, Stop, Weather};

const SPAN: LockSpan =
    LockSpan { inode: 1 << 16, is_flock: true, first: 0, last: 0, is_shared: false };

/// How many shards would still take the dead holder's requests when the next holder has the lock.
fn shards_behind(seed: u64) -> usize {
    let weather = Weather { latency: ms(1), late: 0.1, late_by: ms(200), ..Weather::default() };
    let setup = Setup { nodes: 7, shards: 4, weather, ..night::plan(seed).0 };
    let behind = Sim::run(setup, async move |sim| {
        let night = Night::new(sim.clone(), 0);
        night.start_all().await;
        night.recover().await;
        let pids = sim.with(|world| world.pids());
        let (dying, heir) = (pids[seed as usize % 7], sim.server(pids[(seed as usize + 1) % 7]));
        let holder = Rc::new(Cell::new(None));
        let told = holder.clone();
        sim.world().spawn(dying, async move |server| {
            let _lock = server.fs().lock(SPAN, Duration::MAX).await;
            told.set(Some(server.serving().await));
            std::future::pending().await
        });
        while holder.get().is_none() {
            sim.sleep(ms(10)).await;
        }
        sim.world().stop(dying.node, Stop::Crash);
        let _lock = heir.fs().lock(SPAN, Duration::MAX).await;
        let shards = heir.core(|core, _| Vec::from_iter(core.roster().shards()));
        let ask = |shard| heir.call(Request::Query(Query::Retired(shard, holder.get().unwrap())));
        let answers = join_all(shards.into_iter().map(ask)).await;
        answers.iter().filter(|answer| matches!(answer, Err(Refusal::Busy { .. }))).count()
    });
    behind.unwrap_or_else(|broken| panic!("seed {seed}: {broken}"))
}

#[test]
fn every_shard_refuses_a_dead_node_before_its_lock_passes_on() {
    (0..48).into_par_iter().for_each(|seed| assert_eq!(shards_behind(seed), 0, "seed {seed}"));
}
