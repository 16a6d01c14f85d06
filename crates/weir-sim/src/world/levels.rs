//! What a server's shell does about levels, and the promise that no node meets one above its own.

use weir_core::{Input, Level, Message};

use super::{Event, Pid, Stop, World};

impl World {
    /// Carries out [`weir_core::Effect::Level`].
    pub(super) fn reach_level(&mut self, pid: Pid, level: Level) {
        let machine = self.machine_mut(pid.node);
        if level <= machine.levels.newest {
            machine.disk.level = level;
            return;
        }
        self.later(Some(pid), Default::default(), move |world| world.stop(pid.node, Stop::Clean));
    }

    /// Whether the sender's shell refuses to talk to the receiver, which then learns why.
    pub(super) fn is_left_behind(&mut self, from: Pid, to: Pid, message: &Message) -> bool {
        let (reached, newest) =
            (self.machine(from.node).disk.level, self.machine(to.node).levels.newest);
        if reached > newest && self.serving_as(to.node).is_some() {
            self.ledger.broken("levels", format!("{reached} has left the member {to:?} behind"));
        } else if reached > newest && self.network.is_open(from.node, to.node) {
            self.schedule(self.now, Some(to), Event::Input(Input::Level(reached)));
        } else if reached <= newest && message.level() > newest {
            self.ledger.broken("levels", format!("{to:?} speaks {newest}, and got {message:?}"));
        }
        reached > newest
    }
}
