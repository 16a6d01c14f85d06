//! Targets that hold in virtual time, where they do not depend on this machine's speed.

use rayon::prelude::*;
use weir_sim::measure::death::{self, Aftermath, Mishap};
use weir_sim::measure::{ROUND_TRIP, directory, scans, size};
use weir_sim::ms;
use weir_sim::night::Night;
use weir_sim::world::{Cost, Sim};

fn after(mishap: Mishap, holds: fn(Aftermath) -> bool) {
    (0..24).into_par_iter().for_each(|seed| {
        let aftermath = death::measure(seed, mishap, 40).unwrap();
        assert!(holds(aftermath), "seed {seed}: {aftermath:?}");
    });
}

#[test]
fn a_crash_reaches_readers_and_frees_writers_within_a_second() {
    after(Mishap::Crash, |it| (ms(1)..ms(1000)).contains(&it.last_error) && it.stall < ms(1000));
}

#[test]
fn silence_reaches_readers_within_the_timeout_and_a_second() {
    after(Mishap::Silence, |it| (ms(6000)..ms(11_000)).contains(&it.last_error));
}

#[test]
fn a_pause_of_two_seconds_fails_nothing() {
    after(Mishap::Pause, |it| it.last_error.is_zero());
}

#[test]
fn watchers_cost_the_owner_nothing() {
    let [few, many] =
        [3, 100].map(|watchers| directory::measure(0, watchers, 320, Cost::default()).unwrap());
    assert!(many.owner.messages < few.owner.messages * 2, "{few:?} {many:?}");
    assert!(many.owner.bytes.max(many.busiest_other.bytes) < few.owner.bytes * 2, "{many:?}");
    assert!(many.lag < ms(1000) && many.firing < ROUND_TRIP * 10 + ms(50), "{many:?}");
    let deaths =
        [many.lag_after_relay_crash, many.lag_after_relay_silence, many.lag_after_owner_crash];
    assert!(deaths.iter().all(|&lag| lag < ms(2000)), "{many:?}");
}

#[test]
fn a_hundred_nodes_lose_their_leader_and_restart() {
    let night = size::night(0, 100, 6, 3200).unwrap();
    assert!(night.idle_median.messages < 20 && night.repair < ms(5000), "{night:?}");
}

#[test]
fn a_scan_meets_no_cold_link_and_a_lost_rack_delays_it_by_three_seconds_at_most() {
    (0..4).into_par_iter().for_each(|seed| {
        // If each node had to connect to a leader, the creates would take half a second.
        let cost = Cost { per_handshake: ms(10), ..Cost::default() };
        let scans = scans::measure(
            (seed, 50, cost),
            (2, scans::SCAN_EVERY),
            ms(20),
            Some(scans::Loss::Rack),
            false,
        )
        .unwrap();
        assert!(scans[1].create < ms(200) && scans[0].end_p99 < ms(50), "{scans:?}");
        assert!((ms(500)..ms(3000)).contains(&(scans[1].firing - scans[0].firing)), "{scans:?}");
    });
}

#[test]
fn gateways_spare_a_leader_the_packets_of_a_scans_end() {
    // Without them it is 160 ms.
    let cost = Cost { per_message: ms(1) / 2, ..Cost::default() };
    let scans = scans::measure((0, 150, cost), (2, ms(20_000)), ms(20), None, false).unwrap();

    assert!(scans.iter().all(|scan| scan.end_median < ms(110)), "{scans:?}");
    assert!(scans.iter().all(|scan| scan.end_p99 < ms(120)), "{scans:?}");
}

/// Ticks and the standby's looks would be 27 by themselves, if every node had them all.
#[test]
fn an_idle_node_has_few_events_a_second() {
    let ended = Sim::run(weir_sim::measure::setup(0, 100, ""), async |sim| {
        let night = Night::new(sim.clone(), 0);
        night.start_all().await;
        night.recover().await;
        sim.sleep(ms(40_000)).await;
        let before = sim.world().events;
        sim.sleep(ms(10_000)).await;
        (sim.world().events - before) / 1000
    });
    let events = ended.unwrap();
    assert!(events < 27, "{events}");
}
