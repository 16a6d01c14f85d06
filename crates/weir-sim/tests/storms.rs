//! An overload of the root group must not feed itself. Time is virtual, so the figures repeat exactly.

use std::time::Duration;

use weir_core::Levels;
use weir_sim::measure::storm::{self, Aftermath, Storm};
use weir_sim::ms;
use weir_sim::world::Cost;

const NODES: u16 = 50;
/// A tenth of the nodes of a real night, each ten times as slow.
const COST: Cost = Cost {
    per_message: Duration::from_micros(800),
    per_byte: Duration::from_micros(1),
    per_handshake: ms(12),
    core_percent: 0,
};
/// The tasks a second with which the leader keeps up at that cost.
const TOLERABLE: u32 = 200;

fn weather(storm: Storm) -> Aftermath {
    let after = storm::measure((0, NODES, COST), Levels::SPOKEN, storm).unwrap();
    let harm = (after.elections, after.retired, after.detours, after.has_roster_changed);
    assert_eq!(harm, (0, 0, 0, false), "{storm:?}: {after:?}");
    after
}

#[test]
fn all_tasks_end_and_start_at_once_with_no_election_or_detour() {
    assert_eq!(weather(Storm::Turnover(8)).tasks, 8 * usize::from(NODES));
}

#[test]
fn three_times_the_tolerable_load_costs_no_more_for_each_task_and_drains() {
    let span = ms(10_000);
    let [calm, flood] = [1, 3].map(|times| weather(Storm::Flood(TOLERABLE * times, span)));
    assert_eq!([calm.tasks, flood.tasks], [2000, 6000]);
    assert!(calm.drained < span / 5 && flood.drained > span / 2, "no overload: {calm:?} {flood:?}");
    assert!(flood.drained <= span * 2, "{flood:?}");
    assert!(flood.leader_bytes <= calm.leader_bytes * 3, "{calm:?} {flood:?}");
}
