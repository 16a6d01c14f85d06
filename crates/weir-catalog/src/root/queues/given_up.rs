//! The matches that no attempt will read, so that no `keep` rule will free them.

use super::queue::{Queue, Stage};
use crate::root::Root;
use crate::{InputState, Name};

/// The most paths in one answer.
const PAGE: usize = 256;

impl Queue {
    fn given_up_paths(&self) -> impl Iterator<Item = &Name> {
        let is_hopeless = |input: &Name| self.blocked[input].0 == InputState::Hopeless;
        let has_any = self.spent > 0 || self.blocked.keys().any(is_hopeless);
        let open = self.open.values().take_while(move |_| has_any);
        let given_up = open.filter(move |found| match &found.stage {
            Stage::Spent => true,
            Stage::Blocked(input) => is_hopeless(input),
            Stage::Waiting | Stage::Claimed => false,
        });
        given_up.map(|found| &found.seen.path)
    }
}

impl Root {
    /// See [`Query::GivenUp`](crate::Query::GivenUp).
    pub fn given_up_paths(&self, after: &Name) -> Vec<Name> {
        let paths = self.queues.0.values().flat_map(Queue::given_up_paths);
        itertools::Itertools::k_smallest(paths.filter(|path| *path > after), PAGE)
            .cloned()
            .collect()
    }
}
