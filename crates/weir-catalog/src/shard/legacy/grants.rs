//! Granting a directory to the one node that fills it, and keeping all else away from its free names.
//!
//! Only its holder's word or retirement ends a grant. Only nodes of 0.10.0 asked for one, so this replays
//! that release's logs.

use serde::{Deserialize, Serialize};

use crate::shard::Shard;
use crate::{DirGrant, DirId, Incarnation, Name, NodeId, Refusal, Rename, ShardOp};

/// The nodes that have made files in a directory.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::shard) enum Creators {
    #[default]
    Nobody,
    One(NodeId),
    Several,
}

impl Shard {
    pub fn grant_of(&self, dir: DirId) -> Option<DirGrant> {
        self.dirs.get(&dir)?.info.grant
    }

    /// A silent holder would stall the other writers of a shared directory, and delay a rule's firing.
    pub(in crate::shard) fn grant(
        &mut self,
        id: DirId,
        holder: Incarnation,
        number: u64,
    ) -> Result<(), Refusal> {
        self.check_thawed(id)?;
        let dir = self.dir(id)?;
        let is_ruled = dir.info.fired || self.rules.pipeline.dir_rule(&dir.info.path).is_some();
        if is_ruled || dir.info.grant.is_some() || dir.creators != Creators::One(holder.node()) {
            return Err(Refusal::Changed);
        }
        self.set_grant(id, Some(DirGrant { holder, number }));
        Ok(())
    }

    pub(in crate::shard) fn end_grant(&mut self, dir: DirId, holder: Incarnation, number: u64) {
        if self.grant_of(dir) == Some(DirGrant { holder, number }) {
            self.set_grant(dir, None);
        }
    }

    /// The files that were not logged are lost with their node.
    pub(in crate::shard) fn revoke_retired_grants(&mut self) {
        let is_lost =
            |dir: &DirId| self.grant_of(*dir).is_some_and(|it| self.is_retired(it.holder));
        for dir in Vec::from_iter(self.dirs.keys().copied().filter(is_lost)) {
            self.set_grant(dir, None);
        }
    }

    fn set_grant(&mut self, id: DirId, grant: Option<DirGrant>) {
        self.dirs.entry(id).and_modify(|dir| dir.info.grant = grant);
        self.touched.push(id);
    }

    pub(in crate::shard) fn note_creator(&mut self, dir: DirId, node: NodeId) {
        self.dirs.entry(dir).and_modify(|dir| {
            let is_alone = [Creators::Nobody, Creators::One(node)].contains(&dir.creators);
            dir.creators = if is_alone { Creators::One(node) } else { Creators::Several };
        });
    }

    /// Refuses an `op` that a file which is not logged yet could affect, or be affected by.
    pub(in crate::shard) fn check_grants(
        &self,
        sender: Option<Incarnation>,
        op: &ShardOp,
    ) -> Result<(), Refusal> {
        // A holder keeps clear of its own requests. But others may finish a move between directories.
        let exempt = match op {
            ShardOp::DropDir { dir } | ShardOp::Clear { dir } | ShardOp::SetPath { dir, .. } => {
                return self.check_ungranted(*dir);
            }
            ShardOp::BeginReplacing(replacement) => return self.check_ungranted(replacement.dir),
            ShardOp::Unlink { dir, name }
            | ShardOp::Retract { dir, name }
            | ShardOp::SetMeta { dir, name, .. } => return self.check_known(*dir, name, sender),
            ShardOp::Rename(Rename { from_dir, from, to_dir, .. }) => {
                self.check_known(*from_dir, from, sender)?;
                sender.filter(|_| from_dir == to_dir)
            }
            ShardOp::Create(create) => sender.filter(|_| create.moved_from.is_none()),
            _ => sender,
        };
        op.new_name().map_or(Ok(()), |(dir, name)| self.check_known(dir, name, exempt))
    }

    /// Refuses a name that looks free, and that a holder other than `exempt` may have used.
    pub(in crate::shard) fn check_known(
        &self,
        dir: DirId,
        name: &Name,
        exempt: Option<Incarnation>,
    ) -> Result<(), Refusal> {
        match self.grant_of(dir) {
            Some(grant) if Some(grant.holder) != exempt && self.entry(dir, name).is_err() => {
                Err(Refusal::Granted(dir))
            }
            _ => Ok(()),
        }
    }

    fn check_ungranted(&self, dir: DirId) -> Result<(), Refusal> {
        self.grant_of(dir).map_or(Ok(()), |_| Err(Refusal::Granted(dir)))
    }
}
