//! How a node learns the cluster's level, and passes it on.

use super::Core;
use crate::group::Group;
use crate::{Effect, GroupId, Level};

impl Core {
    /// The highest level that it knows the cluster to have reached.
    pub fn level(&self) -> Level {
        self.out.level
    }

    /// False if this node does not speak the cluster's level, and so must take nothing in.
    pub(super) fn reach(&mut self, level: Level) -> bool {
        let newest = self.config.host.levels.newest;
        // No cluster rises past a member, so whoever says so is mistaken.
        if level > newest && self.out.now < self.membership.lease_until {
            return false;
        }
        self.out.level = self.out.level.max(level);
        self.out.level <= newest
    }

    /// The last step of a poll. What its own replica has applied may be ahead of its view.
    pub(super) fn stamp(&mut self, mut effects: Vec<Effect>) -> Vec<Effect> {
        let applied = self.groups.get(&GroupId::Root).and_then(Group::roster);
        if !self.reach(applied.map_or(Level::NONE, |roster| roster.level)) {
            effects.clear();
        }
        effects = weir_proto::message::batch::gather(effects);
        for effect in &mut effects {
            if let Effect::Send { message, .. } = effect {
                message.1 = self.out.level;
            }
        }
        if std::mem::replace(&mut self.told_level, self.out.level) != self.out.level {
            effects.insert(0, Effect::Level(self.out.level));
        }
        effects
    }
}
