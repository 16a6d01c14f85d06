//! The types of a shard's `spared`, as requests name them.

use crate::Attempt;
use crate::Generation;
use crate::State;

impl Generation {
    /// Whether a task that began before `later` has committed it. An empty file has nothing to lose, and may be a flag.
    pub fn is_result_before(&self, later: Attempt) -> bool {
        matches!(self.state, State::Committed(sum) if sum.bytes > 0)
            && self.signature.is_some_and(|it| it.number < later.number)
    }
}
