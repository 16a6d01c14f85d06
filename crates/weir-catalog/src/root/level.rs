//! When the cluster's level rises.

use super::Root;
use crate::{Level, Standing};
use weir_proto::change::Change;
use weir_proto::night::{ALL_STEPS, Dusk};
use weir_proto::output::Output;

impl Root {
    /// Comes after every change of members. One that is down counts, since it may come back as it was.
    pub(super) fn raise_level(&mut self, output: &mut Output) {
        let members = self.roster.members.values().filter(|it| it.standing != Standing::Removed);
        let levels = members.map(|it| it.host.levels);
        // Such a member talks to no older node, so those can only come back with a new release.
        let floor = levels.clone().map(|it| it.oldest).max().filter(|&it| it == Level::DIRECT);
        if let Some(level) = levels.map(|it| it.newest).min().max(floor)
            && level > self.roster.level
            && !self.roster.founders.is_empty()
        {
            self.change(Change::Level(level), output);
            if self.roster.dusk(None).is_none() {
                self.date_night(
                    ALL_STEPS,
                    Dusk { at_ns: output.at_ns, is_first: false, is_latest: true },
                    output,
                );
            }
        }
    }
}
