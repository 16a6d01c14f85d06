//! Firing a directory short, which fixes its members for ever, and marking incomplete files.

use std::collections::BTreeSet;

use super::{Dir, Shard};
use crate::{DirId, GenId, Mark, Name, Shortfall, State, Tally, digest};
use weir_proto::output::Output;

/// How many files that were left out a mark names.
const MOST_NAMED: usize = 100;

/// The digests of the names that a directory had when it fired short, but for those that were left out.
pub(super) type Members = BTreeSet<u64>;

impl Dir {
    /// Whether it has fired short, and without this name.
    pub(super) fn fired_without(&self, name: &[u8]) -> bool {
        self.info.short.is_some() && !self.members.contains(&digest(0, [name]))
    }
}

impl Shard {
    /// See [`Upkeep::FireShort`](crate::Upkeep::FireShort).
    pub(super) fn fire_short(&mut self, id: DirId, path: &Name, output: &mut Output) {
        let is_due = |dir: &&Dir| dir.info.path == *path && dir.info.has_quorum();
        let Some(dir) = self.dirs.get(&id).filter(is_due) else { return };
        let rule = self.rules.pipeline.dir_rule(path);
        let Some((rule, quorum)) = rule.zip(dir.info.quorum) else { return };
        let (mut members, mut left_out) = (Members::new(), Vec::new());
        let is_diagnostic = |name: &Name| self.rules.pipeline.is_diagnostic(&path.join(name));
        for (name, entry) in dir.entries.iter().filter(|(name, _)| !is_diagnostic(name)) {
            if self.is_leaving(id, &name) {
                // It may yet stay or go. The leader asks again.
                return;
            }
            match entry.member().filter(|_| rule.counts(&name)).map(|member| &member.state) {
                Some(State::Growing) => left_out.push((name, "still being written")),
                Some(State::Failed(_)) => left_out.push((name, "failed")),
                _ => drop(members.insert(digest(0, [&name[..]]))),
            }
        }
        let mark = describe(path, dir.info.tally, quorum.wanted, &left_out);
        let short = Shortfall { members: dir.info.tally.committed, mark };
        if let Some(dir) = self.dirs.get_mut(&id) {
            self.content_bytes -= dir.content_bytes();
            (dir.info.fired, dir.info.short, dir.members) = (true, Some(short), members);
            self.content_bytes += dir.content_bytes();
        }
        for (name, _) in left_out {
            self.put(id, &name, self.entry(id, &name).ok(), output);
        }
        self.touched.push(id);
    }

    /// Follows new rules. A file that came while its short directory had no rule has yet to be left out.
    pub(super) fn leave_out_latecomers(&mut self, output: &mut Output) {
        let mut late = Vec::new();
        for (&id, dir) in self.dirs.iter().filter(|(_, dir)| dir.info.short.is_some()) {
            let Some(rule) = self.rules.pipeline.dir_rule(&dir.info.path) else { continue };
            let files = dir.entries.whole().iter().filter(|(name, entry)| {
                entry.member().is_some()
                    && !entry.is_left_out()
                    && self.rules.pipeline.counts(rule, &dir.info.path, name)
                    && dir.fired_without(name)
            });
            late.extend(files.map(|(name, _)| (id, name)));
        }
        for (id, name) in late {
            self.put(id, &name, self.entry(id, &name).ok(), output);
        }
    }

    /// See [`ShardOp::Incomplete`](crate::ShardOp::Incomplete).
    pub(super) fn mark_incomplete(&mut self, id: GenId, mark: &Mark, output: &mut Output) {
        let Some(mut marked) = self.generation(id) else { return };
        if marked.state.sum().is_none() && Mark::add(&mut marked.rare.incomplete, mark) {
            self.edit(id, output, |generation| *generation = marked);
        }
    }

    /// The mark of a generation that has lost its name lately.
    pub(super) fn departed_mark(&self, id: GenId) -> Option<Mark> {
        self.departed_marks.iter().find(|it| it.0 == id).map(|it| it.1.clone())
    }
}

fn describe(path: &Name, tally: Tally, wanted: u64, left_out: &[(Name, &str)]) -> Mark {
    let mut line = format!("{path:?} fired with {} of {wanted} files", tally.committed);
    if let absent @ 1.. = wanted.saturating_sub(tally.committed + left_out.len() as u64) {
        line += &format!("; {absent} had not come");
    }
    for (name, why) in left_out.iter().take(MOST_NAMED) {
        line += &format!("; {name:?}: {why}");
    }
    if let more @ 1.. = left_out.len().saturating_sub(MOST_NAMED) {
        line += &format!("; {more} more were left out");
    }
    Mark::of(&line)
}
