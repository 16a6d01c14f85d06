//! Random nights, and the simulator's own honesty.

use rayon::prelude::*;
use weir_core::{GroupId, ShardId};
use weir_sim::night::{self, Fault, Night};
use weir_sim::world::{Setup, Sim, Stop, Weather};

#[test]
fn five_hundred_nights_keep_every_promise() {
    let run = |seed| night::run(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    let commits: usize = (0..500).into_par_iter().map(|seed| run(seed).commits).sum();
    assert!(commits > 10_000, "only {commits} files were committed");
}

#[test]
fn two_nodes_lost_at_once_take_no_file_with_three_copies_in_a_hundred_nights() {
    assert!(commits_with_three_copies((0..200).step_by(2)) > 2000);
}

#[test]
fn nights_with_three_copies_keep_every_promise_in_the_usual_climates() {
    assert!(commits_with_three_copies((1..100).step_by(2)) > 1000);
}

fn commits_with_three_copies(seeds: impl Iterator<Item = u64> + Send) -> usize {
    let run = |seed| night::three_copies::run(seed).map_err(|it| format!("seed {seed}: {it}"));
    seeds.par_bridge().map(|seed| run(seed).unwrap().commits).sum()
}

#[test]
fn a_seed_replays_its_night() {
    for seed in 0..10 {
        assert_eq!(night::run(seed), night::run(seed));
        assert_ne!(night::run(seed), night::run(seed + 1));
    }
}

/// Here the checker is not told that two disks are wiped at once, so it must object.
#[test]
fn a_seed_replays_its_failure() {
    let run = |seed| {
        Sim::run(night::plan(seed).0, async |sim| {
            let night = Night::new(sim.clone(), 2);
            night.start_all().await;
            sim.sleep(weir_sim::ms(8000)).await;
            for node in night.members().into_iter().skip(1) {
                let night = night.clone();
                sim.spawn(async move { night.inflict(Fault::Wipe, node).await });
            }
            sim.sleep(weir_sim::ms(100)).await;
            night.finish().await
        })
    };
    for seed in 0..5 {
        assert_eq!(run(seed).unwrap_err(), run(seed).unwrap_err());
    }
}

#[test]
fn garbled_messages_and_logs_cause_no_panic() {
    (0..200).into_par_iter().for_each(weir_sim::fuzz::at_random);
}

/// journal/bugs/storm-leaves-the-root-waiting.md
#[test]
fn a_root_that_most_founders_have_no_log_of_goes_on_whole_once_the_operator_lets_it() {
    for seed in [99_008_041, 99_015_596] {
        night::run(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    }
}

/// journal/bugs/early-power-cut-leaves-a-shard-waiting.md
#[test]
#[should_panic = "no recovery"]
fn a_shard_recovers_by_itself_from_a_power_cut_just_after_its_founding() {
    let setup = Setup { nodes: 5, shards: 1, weather: Weather::default(), ..night::plan(0).0 };
    let ended = Sim::run(setup, async |sim| {
        let (night, shard) = (Night::new(sim.clone(), 0), GroupId::Shard(ShardId(0)));
        night.start_all().await;
        night.recover().await;
        night.members().into_iter().for_each(|node| sim.world().stop(node, Stop::PowerCut));
        // No name has been made yet, and most voters had synced none of the shard's log.
        for &node in &night.members()[2..] {
            sim.world().machine_mut(node).disk.logs.remove(&shard);
        }
        night.start_all().await;
        night.finish().await
    });
    ended.unwrap_or_else(|broken| panic!("{broken}"));
}
