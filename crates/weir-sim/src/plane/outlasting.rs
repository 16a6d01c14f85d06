//! Takes a spare copy through the servers' own gate.

use weir_core::{GenId, Generation, Input, NodeId, Outcome, Query, Request};
use weir_data_logic::gate::{Gate, Shown, Successors};

use crate::world::{Pid, Server, World};

impl Server {
    pub async fn outlast(&self, generation: GenId) {
        let found = self.call(Request::Query(Query::Locate(generation))).await;
        let world = &mut *self.sim.world();
        let is_safe = match found {
            Ok(Outcome::Located(found)) => {
                found.is_none_or(|found| world.is_outlasted(self.pid, &found.generation))
            }
            _ => false,
        };
        world.input(self.pid, Input::Outlasted { generation, is_safe });
    }
}

impl World {
    /// The simulator keeps no bytes of failed files.
    fn shown(&self, node: NodeId, id: GenId) -> Option<Shown> {
        let sum = *self.machine(node).copies.get(&id)?;
        let extent_bytes = sum.map_or(0, |sum| sum.bytes);
        Some(Shown { sum, recency: 0, extent_bytes, is_on_disk: self.ledger.is_on_disk(id, node) })
    }

    fn is_outlasted(&mut self, pid: Pid, of: &Generation) -> bool {
        let Some(plane) = self.plane(pid) else { return false };
        let Some(ours) = self.shown(pid.node, of.id) else { return true };
        let gate = match Gate::of(of, ours) {
            Gate::Open => return true,
            Gate::Overflow(_) => return self.ledger.is_in_overflow(of.id),
            Gate::Release => {
                return plane.awake.borrow().get(&of.id).is_none_or(|it| !it.file.is_counted_on());
            }
            Gate::Successors(gate) => gate,
        };
        let staying = self.process(pid).map(|own| Vec::from_iter(own.core.roster().staying()));
        let mut successors =
            Successors::candidates(of, Some(pid.node), &staying.unwrap_or_default());
        successors.retain(|other| {
            self.reach(pid.node, other.node()).is_some()
                && self.shown(other.node(), of.id).is_some_and(|theirs| gate.is_as_good(theirs))
        });
        let is_safe = gate.are_enough(successors.len());
        if is_safe && gate.need_a_disk() {
            successors.iter().for_each(|other| self.ledger.put_on_disk(of.id, other.node()));
        }
        is_safe
    }
}
