//! The types of a shard's `node_death`, as requests name them.

use super::Since;
use super::edition_at;
use crate::Following;
use crate::Roster;
use crate::Standing;
use weir_rules::Copies;
use weir_rules::Pipeline;

impl Following {
    pub fn copies(&self, pipeline: &Pipeline, path: &[u8]) -> Copies {
        match self.is(Since::StoresHaveCopies) {
            true => pipeline.copies(path),
            false => pipeline.file_rule(path).map_or(Copies::default(), |rule| rule.copies),
        }
    }

    /// As [`Roster::floors`].
    pub fn floors(&self) -> u64 {
        self.floors.values().fold(0, |sum, (_, floor)| floor.0.wrapping_add(sum))
    }

    pub fn of(roster: &Roster, version: u64, at_ns: i64) -> Self {
        let draining =
            roster.members.values().filter(|member| member.standing == Standing::Draining);
        Self {
            version,
            floors: roster
                .members
                .iter()
                .map(|(&node, member)| (node, (member.host.name.clone(), member.floor())))
                .collect(),
            draining: draining.map(|member| member.incarnation).collect(),
            rules_version: roster.rules.version,
            rules: roster.rules.text.clone(),
            at_ns,
            edition: edition_at(roster.level),
            racks: roster.racks(),
            sealed: roster.sealed.values().flatten().cloned().collect(),
        }
    }
}
