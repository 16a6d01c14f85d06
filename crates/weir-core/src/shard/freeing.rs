//! Dropping a committed file's bytes by its `keep` rule, and later most of its record.

use std::sync::Arc;

use super::Shard;
use super::index::Judged;
use crate::output::Output;
use crate::{GenId, Generation, Kind, State};

impl Shard {
    pub(super) fn mark_read(
        &mut self,
        generations: &[GenId],
        step: &Arc<str>,
        output: &mut Output,
    ) {
        for &id in generations {
            if self.generation(id).is_some_and(|generation| {
                matches!(generation.state, State::Committed(_))
                    && !generation.read_by.contains(step)
            }) {
                self.edit(id, output, |generation| generation.read_by.push(step.clone()));
            }
        }
    }

    pub(super) fn free_awaited(&mut self, generations: &[GenId], output: &mut Output) {
        for &id in generations {
            let Some((dir, name, mut entry)) = self.place(id) else { continue };
            let Ok(parent) = self.dir(dir) else { continue };
            let judged = Judged::new(&self.rules.pipeline, &self.following, &parent.info, &name);
            if let Kind::File(file) = &mut entry.kind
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
                && let Some(condensed) = entry.condensed(dir, &name)
            {
                self.replace(dir, &name, Some(condensed), output);
            }
        }
    }
}

/// Drops a committed generation's bytes, and keeps its name.
pub(super) fn free(generation: &mut Generation, output: &mut Output) {
    if let State::Committed(sum) = generation.state {
        generation.state = State::Freed(sum);
        generation.read_by = Vec::new();
        output.releases.extend(
            std::mem::take(&mut generation.holders)
                .into_iter()
                .map(|holder| (holder.node(), generation.id)),
        );
    }
}
