//! Tests of bugs that are still open. Each is named like its file in `journal/bugs/`.
//!
//! Such a test forces its order of events, and passes only on the very answer that its bug gives.
//! A right answer fails it, so that a fix is noticed, and so does any other fault.

use std::fmt::Debug;
use std::time::Duration;

use crate::{Finished, poll};

/// What a test should find, and what it finds while its bug is open.
pub struct Answers<T> {
    pub right: T,
    pub wrong: T,
}

/// Asserts that `found` is the wrong answer of the bug `name`.
#[track_caller]
pub fn known_bug<T: PartialEq + Debug>(name: &str, found: T, answers: Answers<T>) {
    assert_ne!(
        found, answers.right,
        "the bug {name} did not show: if it is fixed, unmark its test"
    );
    assert_eq!(found, answers.wrong, "this is wrong, and it is not the known bug {name}");
}

/// Asserts that weir and a plain folder, in that order, both give `answer` where the limit `name` says so.
#[track_caller]
pub fn shared_limit<T: PartialEq + Debug>(name: &str, [found, plain]: [T; 2], answer: T) {
    assert_eq!(plain, answer, "a plain folder does not share the limit {name}");
    assert_eq!(found, answer, "weir does not do what a plain folder does in {name}");
}

/// Asserts that a program that should succeed has failed with `error`, for the bug `name`.
#[track_caller]
pub fn known_error(name: &str, finished: &Finished, error: &str) {
    let found = match finished.status.success() {
        true => Ok(()),
        false if finished.stderr.contains(error) => Err(error),
        false => Err(finished.stderr.as_str()),
    };
    known_bug(name, found, Answers { right: Ok(()), wrong: Err(error) });
}

/// Asserts that the bug `name` keeps something from happening for five seconds, so a slow machine can only hide its fix.
/// The fix puts [`wait_until`](crate::wait_until) in the place of this.
#[track_caller]
pub fn known_hang(name: &str, mut has_happened: impl FnMut() -> bool) {
    let found = poll(Duration::from_secs(5), || has_happened().then_some(())).is_some();
    known_bug(name, found, Answers { right: true, wrong: false });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_bugs_own_answer_passes() {
        let passes = |found: u8| {
            let check = || known_bug("some-bug", found, Answers { right: 1, wrong: 2 });
            std::panic::catch_unwind(check).is_ok()
        };
        assert_eq!([1, 2, 3].map(passes), [false, true, false]);
    }
}
