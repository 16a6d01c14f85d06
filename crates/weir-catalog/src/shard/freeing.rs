//! Dropping a committed file's bytes by its `keep` rule, later most of its record, and its name
//! when the catalog would otherwise refuse new ones.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::index::Judged;
use super::{Dir, Shard};
use crate::{DirId, Entry, GenId, Generation, Kind, MadeFrom, Outcome, State};
use weir_proto::keep::{step_of, suspended};
use weir_proto::output::Output;
use weir_proto::shard_types::Since;

/// A shard forgets no names while they take less than this.
const KEPT_NAME_BYTES: usize = 64 << 10;

impl Shard {
    pub(super) fn mark_read(
        &mut self,
        generations: &[GenId],
        step: &Arc<str>,
        output: &mut Output,
    ) {
        for &id in generations {
            // Another reader may be changing a store meanwhile.
            let is_kept = |entry: &Entry, it: &Generation| match it.state {
                State::Committed(_) => true,
                State::Growing | State::Failed(_) => entry.store.is_some(),
                State::Freed(_) => false,
            };
            if self.place(id).is_some_and(|(.., entry)| {
                entry
                    .record(id)
                    .is_some_and(|it| is_kept(&entry, it) && !it.is_read_by(step_of(step)))
            }) {
                self.edit(id, output, |generation| generation.read_by.push(step.clone()));
            }
        }
    }

    /// See [`ShardStats::without_result`](crate::ShardStats::without_result).
    pub(super) fn read_without_result(&self) -> BTreeSet<GenId> {
        let rules =
            self.rules.pipeline.files.iter().filter(|it| it.keep == weir_rules::Keep::UntilRead);
        let readers = BTreeSet::from_iter(rules.flat_map(|rule| &rule.readers));
        let of_reader = |step: &String| {
            let mut all = self.index.read_by(&crate::without_result(step));
            all.retain(|&id| {
                let file = self.generation(id);
                file.is_some_and(|it| {
                    matches!(it.state, State::Committed(_)) && !it.is_read_by(step)
                })
            });
            all
        };
        readers.into_iter().flat_map(of_reader).collect()
    }

    /// See [`ShardOp::Unread`](crate::ShardOp::Unread).
    pub(super) fn unread(
        &mut self,
        reader: Arc<str>,
        stands: bool,
        output: &mut Output,
    ) -> Outcome {
        let aside = suspended(&reader);
        let (old, new) = if stands { (&aside, &reader) } else { (&reader, &aside) };
        for id in self.index.read_by(old) {
            self.edit(id, output, |generation| {
                generation.read_by.retain(|it| it != old && it != new);
                generation.read_by.push(new.clone());
            });
        }
        Outcome::Numbers(vec![self.index.read_by(&aside).len() as u64])
    }

    pub(super) fn made_from(&mut self, id: GenId, inputs: Vec<MadeFrom>, output: &mut Output) {
        let most = if self.following.is(Since::AllInputsAreKept) {
            usize::MAX
        } else {
            inputs.len().max(16)
        };
        self.edit(id, output, |Generation { made_from, .. }| {
            let new = BTreeSet::from_iter(&inputs);
            made_from.retain(|it| !new.contains(it));
            made_from.splice(..0, inputs);
            made_from.truncate(most);
        });
    }

    pub(super) fn free_awaited(&mut self, generations: &[GenId], output: &mut Output) {
        for &id in generations {
            let Some((dir, name, mut entry)) = self.place(id) else { continue };
            let Ok(parent) = self.dir(dir) else { continue };
            let judged = Judged::new(&self.rules.pipeline, &self.following, &parent.info, &name);
            if entry.store().is_some_and(|whole| judged.awaited_by(whole).is_some()) {
                self.free_store(&entry, output);
            } else if let Kind::File(file) = &mut entry.kind
                && file.current.id == id
                && !self.is_leaving(dir, &name)
                && judged.awaited_by(&file.current).is_some()
            {
                free(&mut file.current, output);
                self.replace(dir, &name, Some(entry), output);
            }
        }
    }

    pub(super) fn condense(&mut self, generations: &[GenId], output: &mut Output) {
        for &id in generations {
            if let Some((dir, name, entry)) = self.place(id)
                && let is_uncopied = entry.uncopied().is_some()
                && self.follows_freed_copies()
                && let Some(condensed) = entry.condensed(dir, &name, is_uncopied)
            {
                self.replace(dir, &name, Some(condensed), output);
            }
        }
    }

    /// A name that was forgotten and written again would count twice towards a rule that has not fired.
    fn may_forget(&self, dir: &Dir) -> bool {
        dir.entries.condensed_bytes() > 0
            && (dir.info.fired || self.rules.pipeline.dir_rule(&dir.info.path).is_none())
            && self.transfers.open_count() == 0
    }

    /// The directories that have been quiet the longest, up to a quarter of all that may be forgotten.
    pub(super) fn to_forget(&self) -> Option<Vec<DirId>> {
        let mut dirs = Vec::from_iter(self.dirs.iter().filter(|(_, dir)| self.may_forget(dir)));
        dirs.sort_by_key(|(_, dir)| dir.version);
        let all_bytes: usize = dirs.iter().map(|(_, dir)| dir.entries.condensed_bytes()).sum();
        let mut bytes = 0;
        let oldest = dirs.into_iter().take_while(|(_, dir)| {
            let is_wanted = bytes < all_bytes / 4;
            bytes += dir.entries.condensed_bytes();
            is_wanted
        });
        (all_bytes > KEPT_NAME_BYTES).then(|| oldest.map(|(&id, _)| id).collect())
    }

    pub(super) fn forget_names(&mut self, id: DirId, output: &mut Output) {
        let may_forget = self.dirs.get(&id).is_some_and(|dir| self.may_forget(dir));
        let Some(dir) = self.dirs.get_mut(&id).filter(|_| may_forget) else { return };
        let (count, names) = dir.entries.condensed();
        let rule = self.rules.pipeline.dir_rule(&dir.info.path);
        let counted = rule.map_or(0, |rule| {
            names.filter(|name| self.rules.pipeline.counts(rule, &dir.info.path, name)).count()
        });
        *dir.info.forgotten.get_or_insert(0) += counted as u64;
        dir.info.removed_at = output.version;
        self.index.forget_condensed(count);
        self.content_bytes -= dir.content_bytes();
        dir.entries.forget_condensed(!dir.info.fired || rule.is_none());
        self.content_bytes += dir.content_bytes();
        if dir.entries.is_empty() {
            self.splits.remove(id);
        }
        self.publish_whole(id, output.changes.len(), output);
        self.touched.push(id);
    }
}

/// Drops a committed generation's bytes, and keeps its name.
pub(super) fn free(generation: &mut Generation, output: &mut Output) {
    if let State::Committed(sum) = generation.state {
        generation.state = State::Freed(sum);
        (generation.read_by, generation.rare.stowed) = (Vec::new(), None);
        output.releases.extend(
            std::mem::take(&mut generation.holders)
                .into_iter()
                .map(|holder| (holder.node(), generation.id)),
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Create, Following, Incarnation, Mark, NodeId, Over, ShardId, ShardOp, Sum, Upkeep,
    };

    const HOME: Incarnation = Incarnation::new(NodeId(0), 2);
    const FILE: GenId = GenId { home: HOME, serial: 1 << 16 };

    fn follow(edition: u8) -> ShardOp {
        let rules = "files = [{ path = 'f', readers = ['r'], keep = 'until-read' }]".into();
        let (version, edition) = (edition.into(), edition.into());
        let following =
            Following { version, edition, rules_version: 1, rules, ..Default::default() };
        ShardOp::Upkeep(Upkeep::Follow(following.into()))
    }

    /// How many names are then to be condensed.
    fn due_after(shard: &mut Shard, op: ShardOp) -> usize {
        shard.apply(Some(HOME), op, &mut Output::default()).unwrap();
        shard.index.lately_freed.len()
    }

    /// A shard of edition 6, in which `f` was marked and has been freed.
    fn with_freed_file() -> Shard {
        let (mut shard, generation) = (Shard::new(ShardId(0)), FILE);
        let (sum, (third, mtime_ns, made_from)) = (Sum { bytes: 0, crc: 0 }, Default::default());
        let second = Incarnation::new(NodeId(1), 2);
        for op in [
            follow(6),
            ShardOp::Create(Create::new(DirId::ROOT, "f".into(), generation, Over::Nothing)),
            ShardOp::Incomplete(generation, Mark::of("short")),
            ShardOp::Commit { generation, sum, second, third, mtime_ns, made_from, passage: None },
            ShardOp::MarkRead { generations: vec![generation], step: "r".into() },
        ] {
            assert_eq!(due_after(&mut shard, op), 0);
        }
        shard
    }

    #[test]
    fn a_freed_file_is_condensed_with_its_mark_once_every_replica_would_keep_that() {
        let shard = &mut with_freed_file();
        assert_eq!(due_after(shard, follow(7)), 1);
        assert_eq!(due_after(shard, ShardOp::Upkeep(Upkeep::Condense(vec![FILE]))), 0);
        let entry = shard.entry(DirId::ROOT, b"f").unwrap();
        assert!(entry.is_condensed());
        assert_eq!(entry.file().unwrap().current.rare.incomplete, Some(Mark::of("short")));
    }

    /// journal/bugs/freed-incomplete-files-fill-the-catalog.md
    #[test]
    #[should_panic = "it is never forgotten"]
    fn so_is_one_that_was_accepted() {
        let shard = &mut with_freed_file();
        assert_eq!(due_after(shard, follow(7)), 1);
        let accept = |it: &mut Generation| it.author = Some(crate::Author::CopiedRemains);
        shard.edit(FILE, &mut Output::default(), accept);
        assert_eq!(shard.index.lately_freed.len(), 1, "it is never forgotten");
    }
}
