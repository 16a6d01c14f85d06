//! Follows the generations that readers have open until each has committed or failed.
//! Only this gives a reader its end-of-file, or its error.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::client::{Asker, Client};
use crate::{DirId, Effect, Entry, Fate, GenId, Generation, Located, Query, Request, State};
use weir_proto::outbox::Outbox;

/// How often it checks that each tracked generation is still in the view that it watches.
const CHECK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct OpenFiles {
    tracked: BTreeMap<GenId, DirId>,
    /// Those that their view does not show as growing, so that their shard must be asked.
    unseen: BTreeSet<GenId>,
    checked_at: Duration,
}

impl OpenFiles {
    pub fn track(&mut self, dir: DirId, id: GenId, is_shown: bool) {
        self.tracked.insert(id, dir);
        if !is_shown {
            self.unseen.insert(id);
        }
    }

    pub fn untrack(&mut self, id: GenId) {
        self.tracked.remove(&id);
    }

    /// Looks at an entry that has been logged.
    pub fn saw(&mut self, entry: Option<&Entry>, out: &mut Outbox) {
        for generation in entry.into_iter().flat_map(Entry::generations) {
            if self.tracked.contains_key(&generation.id) {
                self.settle(generation.id, fate(generation), out);
            }
        }
    }

    pub fn lost_sight_of(&mut self, ids: &[GenId]) {
        self.unseen.extend(ids.iter().filter(|id| self.tracked.contains_key(id)));
    }

    /// Returns the directory to watch, if it is still growing.
    pub fn located(
        &mut self,
        id: GenId,
        located: Option<Located>,
        out: &mut Outbox,
    ) -> Option<DirId> {
        self.settle(
            id,
            located.as_ref().map_or(Some(Fate::Gone), |located| fate(&located.generation)),
            out,
        );
        let dir = self.tracked.get_mut(&id)?;
        *dir = located?.dir;
        Some(*dir)
    }

    pub fn settle(&mut self, generation: GenId, fate: Option<Fate>, out: &mut Outbox) {
        if let Some(fate) = fate
            && self.tracked.remove(&generation).is_some()
        {
            out.emit(Effect::Settled { generation, fate });
        }
    }

    /// Returns the directories whose views are still needed.
    pub fn tick(
        &mut self,
        is_shown: impl Fn(DirId, GenId) -> bool,
        out: &Outbox,
    ) -> BTreeSet<DirId> {
        if !out.every(CHECK_EVERY, &mut self.checked_at) {
            return BTreeSet::new();
        }
        self.unseen.extend(
            self.tracked.iter().filter(|&(&id, &dir)| !is_shown(dir, id)).map(|(&id, _)| id),
        );
        self.tracked.values().copied().collect()
    }

    pub fn advance(&mut self, client: &mut Client) {
        for id in
            std::mem::take(&mut self.unseen).into_iter().filter(|id| self.tracked.contains_key(id))
        {
            client.ask_unless_asking(Asker::Locate(id), Request::Query(Query::Fate(id)));
        }
    }
}

fn fate(generation: &Generation) -> Option<Fate> {
    match &generation.state {
        State::Growing => None,
        State::Failed(failure) => Some(Fate::Failed(failure.clone())),
        State::Committed(sum) | State::Freed(sum) => {
            Some(Fate::Committed { sum: *sum, holders: generation.holders.clone() })
        }
    }
}
