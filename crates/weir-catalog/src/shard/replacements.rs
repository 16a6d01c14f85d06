//! A directory's rename onto an empty one, which may be in a third shard. An `rmdir` takes the same steps,
//! with the removal of the name as its second.
//!
//! 1. The empty directory's shard logs a *replacement*. Whatever would change that directory waits.
//! 2. The rename is logged, or refused.
//! 3. The directory is dropped, or thawed.
//!
//! If the renamer is retired before the last step, that shard's leader takes it. The source's shard tells it
//! when the rename can no longer happen, and the target's whether it has.

use weir_proto::shard_types::Replacement;

use super::Shard;
use crate::{Answer, DirId, Incarnation, Kind, Outcome, Refusal};
use weir_proto::output::Output;

impl Shard {
    pub(super) fn begin_replacing(
        &mut self,
        replacement: Replacement,
        version: u64,
    ) -> Result<(), Refusal> {
        self.check_thawed(replacement.dir)?;
        if !self.dir(replacement.dir)?.entries.is_empty() {
            return Err(Refusal::NotEmpty);
        }
        self.replacements.insert(replacement.dir, (replacement, version));
        Ok(())
    }

    pub(super) fn end_replacing(
        &mut self,
        dir: DirId,
        by: Incarnation,
        is_replaced: bool,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        if self.replacements.get(&dir).is_none_or(|(open, _)| open.by != by) {
            return Ok(());
        }
        self.replacements.remove(&dir);
        if is_replaced { self.drop_dir(dir, output) } else { Ok(()) }
    }

    /// For a shard that may have forgotten how they ended. An empty directory is the lesser loss, beside files
    /// that are made where no name leads.
    pub(super) fn force_replacements(&mut self, output: &mut Output) {
        for dir in std::mem::take(&mut self.replacements).into_keys() {
            drop(self.drop_dir(dir, output));
        }
    }

    /// The core repeats a request that gets this refusal.
    pub(super) fn check_thawed(&self, dir: DirId) -> Result<(), Refusal> {
        if self.replacements.contains_key(&dir) { Err(Refusal::Leaving) } else { Ok(()) }
    }

    /// Who is replacing the directory that this lock pins. The pin outlasts that node's retirement.
    pub(super) fn replacer(&self, pin: u64) -> Option<Incarnation> {
        self.replacements.values().find(|(open, _)| open.pin == pin).map(|(open, _)| open.by)
    }

    /// Asked of the source's shard, which sends it on to the target's.
    pub fn is_replaced(&self, replacement: &Replacement) -> Answer {
        let Replacement { dir, by, from, to, .. } = replacement;
        if self.id == from.0.shard() && (!self.is_retired(*by) || self.is_leaving(from.0, &from.1))
        {
            return Err(Refusal::Busy { home: *by });
        } else if self.id != to.0.shard() {
            return Err(Refusal::Elsewhere(to.0.shard()));
        }
        let is_named = self.entry(to.0, &to.1).is_ok_and(|entry| entry.kind == Kind::Dir(*dir));
        Ok(Outcome::Replaced(!is_named))
    }
}
