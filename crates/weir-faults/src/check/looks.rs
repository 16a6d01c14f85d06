//! Sizes, states and listings.

use std::collections::BTreeSet;

use nix::libc::EIO;

use super::attempt::{Attempt, Attempts};
use super::history::{Call, Handle, History};
use super::reads::check_error;
use super::{Promise, Verdict};
use crate::record::{Op, Outcome};
use crate::rules::{BANDS, DECLARED_BYTES, Rule, Step, members};

pub fn check(history: &History, attempts: &Attempts, verdict: &mut Verdict) {
    for handle in history.handles.values() {
        let mut last_stat = None;
        for call in &handle.calls {
            let Some(outcome) = &call.outcome else { continue };
            let look = Look { history, attempts, handle, call };
            match (call.op, outcome) {
                (_, Outcome::Size(size)) => {
                    look.check_size(*size, last_stat.replace((call, *size)), verdict);
                }
                (_, Outcome::State(state)) => look.check_state(state, verdict),
                (_, Outcome::Names { names, errno }) => look.check_listing(names, *errno, verdict),
                (Op::Stat | Op::State, _) => {
                    check_error(history, attempts, &look.met(&handle.path), handle, call, verdict);
                }
                _ => {}
            }
        }
    }
}

struct Look<'a> {
    history: &'a History,
    attempts: &'a Attempts<'a>,
    handle: &'a Handle,
    call: &'a Call,
}

impl Look<'_> {
    fn met(&self, path: &str) -> Vec<&Attempt<'_>> {
        self.attempts.current(self.history, path, self.handle, self.call)
    }

    fn describe(&self) -> String {
        self.history.describe(self.handle, self.call)
    }

    /// Whether this look has to know that the attempt is committed.
    fn knows_commit(&self, attempt: &Attempt) -> bool {
        let Look { history, handle, call, .. } = *self;
        attempt.task.exit.is_some_and(|(_, status)| status == 0)
            && attempt.is_known_to(history, handle, call)
    }

    fn check_size(&self, size: u64, earlier: Option<(&Call, u64)>, verdict: &mut Verdict) {
        let Look { history, attempts, handle, call } = *self;
        let (rule, step) = (Rule::of(&handle.path), history.task_of(handle).step);
        let fits = |attempt: &&Attempt| {
            let is_final =
                attempt.may_be_committed(history, call.ended_ns) && size == attempt.size();
            if !step.polls() {
                is_final || (rule == Rule::Bytes && rule.streams_to(step) && size == DECLARED_BYTES)
            } else if self.knows_commit(attempt) {
                is_final
                    || attempt.may_be_unreadable(history, call.ended_ns) && size <= attempt.size()
                    || attempt.may_be_unreadable(history, call.ended_ns) && rule == Rule::Bytes
            } else if rule == Rule::Bytes {
                size == DECLARED_BYTES || attempt.may_be_unreadable(history, call.ended_ns)
            } else {
                size <= attempt.size_by(history, call.ended_ns)
            }
        };
        let is_true = self.met(&handle.path).iter().any(fits);
        verdict.require(Promise::TrueSizes, is_true, || self.describe());

        if let Some((first, first_size)) = earlier {
            let both = Call { began_ns: first.began_ns, outcome: None, ..*call };
            let may_be_two = attempts.current(history, &handle.path, handle, &both).len() > 1;
            verdict.require(Promise::TrueSizes, size >= first_size || may_be_two, || {
                format!("{}, after {first_size}", self.describe())
            });
        }
    }

    fn check_state(&self, state: &str, verdict: &mut Verdict) {
        let (history, now_ns) = (self.history, self.call.ended_ns);
        let fits = |attempt: &&Attempt| match state {
            "growing" => !self.knows_commit(attempt),
            "committed" => attempt.may_be_committed(history, now_ns),
            "failed" => attempt.may_be_unreadable(history, now_ns),
            _ => false,
        };
        let is_true = self.met(&self.handle.path).iter().any(fits);
        verdict.require(Promise::TrueState, is_true, || self.describe());
    }

    /// Whether this is a batch's folder, each of whose tasks had been begun, and one in vain.
    fn step_may_have_failed(&self) -> bool {
        let Look { history, handle, call, .. } = *self;
        let tasks: Vec<_> = (history.tasks.values())
            .filter(|task| task.step == Step::Survey)
            .filter(|task| task.name.as_ref().is_some_and(|name| name.starts_with(&handle.path)))
            .filter(|task| history.may_precede(task.launched_ns, call.ended_ns))
            .collect();
        BTreeSet::from_iter(tasks.iter().map(|task| &task.name)).len() == BANDS
            && tasks.iter().any(|task| task.exit.is_none_or(|(_, status)| status != 0))
    }

    fn check_listing(&self, names: &[String], errno: Option<i32>, verdict: &mut Verdict) {
        let Look { history, attempts, handle, call } = *self;
        let mut members = members(&handle.path);
        members.sort();
        let mut listed: Vec<_> =
            names.iter().map(|name| format!("{}/{name}", handle.path)).collect();
        listed.sort();
        if errno.is_some() {
            if history.is_interrupted(handle, call)
                || (errno == Some(EIO) && self.step_may_have_failed())
            {
                return;
            }
            let met: Vec<_> = members.iter().flat_map(|path| self.met(path)).collect();
            check_error(history, attempts, &met, handle, call, verdict);
            let names_a_failure = (listed.iter().flat_map(|path| attempts.at(path)))
                .any(|attempt| attempt.may_be_unreadable(history, call.ended_ns));
            let is_right = names_a_failure || history.is_excused(handle, call);
            return verdict.require(Promise::TrueFiring, is_right, || self.describe());
        }
        let is_committed = |path: &String| {
            attempts.at(path).any(|attempt| attempt.may_be_committed(history, call.ended_ns))
        };
        let is_right = listed == members && members.iter().all(is_committed);
        verdict.require(Promise::TrueFiring, is_right, || self.describe());
    }
}
