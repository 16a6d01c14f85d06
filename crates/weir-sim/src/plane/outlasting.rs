//! Making sure of a spare copy's successors, as `weir-data-io`'s gate does.

use weir_core::{GenId, Generation, Input, NodeId, Outcome, Query, Request, State};

use crate::world::{Server, World};

impl Server {
    pub async fn outlast(&self, generation: GenId) {
        let found = self.call(Request::Query(Query::Locate(generation))).await;
        let world = &mut *self.sim.world();
        let is_safe = match found {
            Ok(Outcome::Located(found)) => {
                found.is_none_or(|found| world.is_outlasted(self.pid.node, &found.generation))
            }
            _ => false,
        };
        world.input(self.pid, Input::Outlasted { generation, is_safe });
    }
}

impl World {
    fn is_outlasted(&mut self, node: NodeId, of: &Generation) -> bool {
        let State::Committed(sum) = of.state else { return true };
        if of.stowed.is_some() {
            // The simulated overflow damages nothing.
            return true;
        }
        let mut successors = Vec::from_iter(of.holders.iter().map(|holder| holder.node()));
        successors.retain(|&other| {
            other != node && self.reach(node, other).is_some() && self.has_copy(other, of.id, sum)
        });
        if self.ledger.is_on_disk(of.id, node) {
            successors.iter().for_each(|&other| self.ledger.put_on_disk(of.id, other));
        }
        successors.len() >= 2
    }
}
