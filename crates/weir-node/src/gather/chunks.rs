//! Reading ahead among a store's numbered chunks, as zarr names them: `17`, or `3.0.17`.
//!
//! The longer a task has opened them in order, the further ahead they are asked for. So a task that reads only a
//! slab of an array brings little beyond it.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use tokio::sync::OwnedSemaphorePermit;
use weir_core::{DirId, DirView, GenId, Generation, Name, State};

use super::Gatherer;

const MOST_AHEAD: usize = 64;
const MOST_BYTES_AHEAD: u64 = 32 << 20;
/// A chunk that has been passed over is kept for so many more, since threads open them out of turn.
const MOST_BEHIND: usize = 16;
/// How many folders a task may be reading in turn.
const MOST_RUNS: usize = 16;

pub(super) type Runs = FxHashMap<DirId, Run>;

#[derive(Default)]
pub(super) struct Run {
    /// The chunks that are expected next, in order.
    expected: VecDeque<Chunk>,
    /// How many have been opened as expected.
    hits: usize,
}

struct Chunk {
    name: Name,
    bytes: u64,
    /// If it has been put into the plan.
    planned: Option<(GenId, OwnedSemaphorePermit)>,
}

/// The names that may follow `name`: its last number is raised, or else an earlier one, and those after it are 0.
fn successors(name: &[u8]) -> Vec<Name> {
    let numbers = str::from_utf8(name).ok().map(|it| it.split('.').map(str::parse::<u32>));
    let numbers: Vec<u32> =
        numbers.and_then(|it| it.collect::<Result<_, _>>().ok()).unwrap_or_default();
    let raise = |raised: usize| {
        let next = numbers.iter().enumerate().map(|(at, &number)| match at.cmp(&raised) {
            std::cmp::Ordering::Less => number.to_string(),
            std::cmp::Ordering::Equal => (u64::from(number) + 1).to_string(),
            std::cmp::Ordering::Greater => "0".into(),
        });
        Name::from(&*Vec::from_iter(next).join("."))
    };
    (0..numbers.len()).rev().map(raise).collect()
}

/// The committed chunk that comes after `name`, with its size.
fn next_chunk(view: &DirView, name: &Name) -> Option<(Name, Generation, u64)> {
    successors(name).into_iter().find_map(|name| {
        let file = view.get(&name)?.file()?.current.clone();
        let State::Committed(sum) = file.state else { return None };
        Some((name, file, sum.bytes))
    })
}

impl Gatherer {
    /// The task has opened the file at `path`, in `dir`.
    pub(super) fn read_on(&self, dir: DirId, path: &Name) {
        let (node, name) = (&self.0.node, Name::from(path.split().1));
        if !name.first().is_some_and(u8::is_ascii_digit)
            || !node.pipeline().is_inside_store(path)
            || self.0.state.lock().has_declared
        {
            return;
        }
        let mut run = self.0.state.lock().runs.remove(&dir).unwrap_or_default();
        let (mut passed, mut ahead) = run.pass(&name);
        let mut bytes_ahead: u64 = run.expected.iter().rev().take(ahead).map(|it| it.bytes).sum();
        let mut last = run.expected.back().filter(|_| ahead > 0).map_or(name, |it| it.name.clone());
        while ahead <= run.hits.min(MOST_AHEAD)
            && bytes_ahead < MOST_BYTES_AHEAD
            && let Some((name, file, bytes)) =
                node.try_look(dir, |view| next_chunk(view, &last)).flatten()
        {
            let planned =
                (run.hits > 0).then(|| self.plan_chunk(dir, &name, file, bytes)).flatten();
            run.expected.push_back(Chunk { name: name.clone(), bytes, planned });
            (last, ahead, bytes_ahead) = (name, ahead + 1, bytes_ahead + bytes);
        }
        let is_running = run.hits > 0;
        let mut state = self.0.state.lock();
        if state.runs.len() >= MOST_RUNS {
            passed.extend(state.runs.drain().flat_map(|(_, run)| run.expected));
        }
        // Another thread's open may have begun a run meanwhile.
        passed.extend(state.runs.insert(dir, run).into_iter().flat_map(|run| run.expected));
        let planned = passed.iter().filter_map(|it| it.planned.as_ref());
        let holds = Vec::from_iter(planned.filter_map(|(id, _)| state.plan.withdraw(*id)));
        drop((state, holds));
        if is_running {
            self.keep_asking();
        }
    }

    fn plan_chunk(
        &self,
        dir: DirId,
        name: &Name,
        file: Generation,
        bytes: u64,
    ) -> Option<(GenId, OwnedSemaphorePermit)> {
        let (node, id) = (&self.0.node, file.id);
        let is_here = node.incarnation().is_some_and(|me| file.holders.contains(&me));
        (!is_here && bytes <= MOST_BYTES_AHEAD).then_some(())?;
        let place = node.0.gathering.room.try_remember()?;
        let plan = &mut self.0.state.lock().plan;
        let turn = plan.next_turn();
        plan.add((turn, name.clone()), dir, file.clone(), Self::WHOLE, false);
        plan.committed(file, bytes);
        Some((id, place))
    }
}

impl Run {
    /// Follows the opening of `name`. Gives the chunks that are expected no longer, and counts those after it.
    fn pass(&mut self, name: &Name) -> (Vec<Chunk>, usize) {
        let Some(at) = self.expected.iter().position(|it| it.name == *name) else {
            return (std::mem::take(self).expected.into(), 0);
        };
        self.hits += 1;
        self.expected.remove(at);
        let ahead = self.expected.len() - at;
        (self.expected.drain(..at.saturating_sub(MOST_BEHIND)).collect(), ahead)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_number_is_raised_first() {
        assert_eq!(successors(b"9"), ["10".into()]);
        assert_eq!(successors(b"3.0.17"), ["3.0.18", "3.1.0", "4.0.0"].map(Name::from));
        assert_eq!(successors(b"3.partial"), []);
    }
}
