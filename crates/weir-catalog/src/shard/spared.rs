//! The outputs that an attempt of `weir work` has removed, and that an earlier task had committed.
//!
//! Their inputs may have been freed, which shows only once the command looks for them. So each is *spared*: it stays
//! among the files without a name, with that attempt as its entry's `maker`, until it is put back or let go.

use super::Shard;
use super::names::check_kind;
use super::unsaved::former_path;
use crate::{Attempt, DirId, Entry, GenId, Name, Refusal};
use weir_proto::output::Output;

/// The most in one answer.
const PAGE: usize = 1024;

impl Shard {
    /// See [`LeftoverOp::Spare`](crate::LeftoverOp::Spare).
    pub(super) fn spare(
        &mut self,
        (dir, name): (DirId, &Name),
        by: Attempt,
        is_by_writer: bool,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        let entry = self.entry(dir, name)?;
        check_kind(&entry, None)?;
        if entry.file().is_some() {
            self.put(dir, name, Some(Entry { maker: Some(by.into()), ..entry }), output);
        }
        self.remove(dir, name, is_by_writer, output);
        Ok(())
    }

    pub(super) fn let_go(&mut self, id: GenId, output: &mut Output) {
        if let Some((dir, name, entry)) = self.place(id).filter(|it| it.0 == self.nameless()) {
            self.put(dir, &name, Some(Entry { maker: None, ..entry }), output);
            self.drop_if_settled(&name, output);
        }
    }

    /// See [`Query::Spared`](crate::Query::Spared).
    pub fn spared(&self, by: Option<Attempt>, after: Option<GenId>) -> Vec<(GenId, Name, Attempt)> {
        let nameless = self.dirs.get(&self.nameless()).map(|dir| dir.entries.whole());
        let found = nameless.into_iter().flat_map(|it| it.iter()).filter_map(|(name, entry)| {
            let id = entry.file()?.current.id;
            let maker =
                *entry.maker.filter(|it| by.is_none_or(|by| **it == by) && Some(id) > after)?;
            Some((id, former_path(&name, id)?, maker))
        });
        let mut found = Vec::from_iter(found);
        found.sort_unstable_by_key(|&(id, ..)| id);
        found.truncate(PAGE);
        found
    }
}
