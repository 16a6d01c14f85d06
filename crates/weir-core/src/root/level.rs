//! When the cluster's level rises.

use super::Root;
use crate::Standing;
use crate::change::Change;
use crate::night::{ALL_STEPS, Dusk};
use crate::output::Output;

impl Root {
    /// Comes after every change of members. One that is down counts, since it may come back as it was.
    pub(super) fn raise_level(&mut self, output: &mut Output) {
        let members = self.roster.members.values().filter(|it| it.standing != Standing::Removed);
        if let Some(level) = members.map(|it| it.host.levels.newest).min()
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
