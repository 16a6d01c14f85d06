//! The calls that programs have made, and the search for an order in which the reference gives their answers.

use std::time::Duration;

use rustc_hash::FxHashSet;
use weir_core::{Attempt, Refusal};

use super::tree::{Call, Tree};

#[derive(Clone, Debug)]
pub struct Record {
    pub call: Call,
    pub by: Option<Attempt>,
    pub began: Duration,
    /// It has taken effect by then, if ever.
    pub ended: Duration,
    /// With none, its node was lost first, and it may or may not have happened.
    pub answer: Option<Result<(), Refusal>>,
}

/// Checks that the calls are linearizable. Otherwise it lists them, and marks those that the longest
/// order leaves out.
pub fn check(start: Tree, records: &[Record]) -> Result<(), String> {
    let first = (Vec::from_iter(0..records.len()), start);
    let (mut least_left, mut pending, mut seen) =
        (first.0.clone(), vec![first], FxHashSet::default());
    while let Some((left, tree)) = pending.pop() {
        let Some(first_end) = left.iter().map(|&nth| records[nth].ended).min() else {
            return Ok(());
        };
        for &nth in left.iter().rev().filter(|&&nth| records[nth].began <= first_end) {
            let Record { call, answer, .. } = &records[nth];
            let never = answer.is_none().then(|| tree.clone());
            for next in
                never.into_iter().chain(tree.after(call, answer.as_ref().unwrap_or(&Ok(()))))
            {
                let state = (Vec::from_iter(left.iter().copied().filter(|&it| it != nth)), next);
                pending.extend(seen.insert(state.clone()).then_some(state));
            }
        }
        least_left = std::cmp::min_by_key(least_left, left, Vec::len);
    }
    let stuck = least_left.iter().map(|&nth| records[nth].ended.max(records[nth].began)).min();
    let line = |(nth, Record { call, by, began, ended, answer }): (usize, &Record)| {
        let (mark, by) =
            (if least_left.contains(&nth) { '*' } else { ' ' }, by.map_or(0, |it| it.number));
        format!("\n {mark} {began:.5?} to {ended:.5?}, attempt {by}: {call:?} gave {answer:?}")
    };
    let lines = records.iter().enumerate().filter(|(_, it)| Some(it.began) <= stuck).map(line);
    Err(format!("no order of these calls gives their answers:{}", String::from_iter(lines)))
}

#[cfg(test)]
mod tests {
    use super::super::tree::Item;
    use super::*;
    use crate::ms;

    /// Whether a `mkdir` from 10 to 20 ms and a lookup at `at_ms` can both be right.
    fn fits(answer: Option<Result<(), Refusal>>, at_ms: u64, is_found: bool) -> bool {
        let record = |call, began, ended, answer| Record {
            call,
            by: None,
            began: ms(began),
            ended: ms(ended),
            answer,
        };
        let made = record(Call::Make((0, "a"), Item::Dir(1)), 10, 20, answer);
        let found = Call::Found((0, "a"), is_found.then_some(Item::Dir(1)));
        check(Tree::of_empty_dirs([0]), &[made, record(found, at_ms, at_ms, Some(Ok(())))]).is_ok()
    }

    #[test]
    fn a_call_takes_effect_between_its_start_and_its_answer() {
        let verdicts = |is_found| [5, 15, 25].map(|at_ms| fits(Some(Ok(())), at_ms, is_found));
        assert_eq!(verdicts(true), [false, true, true]);
        assert_eq!(verdicts(false), [true, true, false]);
    }

    #[test]
    fn a_call_with_no_answer_may_have_happened_and_a_refusal_needs_a_reason() {
        assert!(fits(None, 25, true) && fits(None, 25, false));
        assert!(!fits(Some(Err(Refusal::Exists)), 25, false));
    }
}
