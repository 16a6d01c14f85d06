//! The promises that a record can break, and the outcome of a check.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

/// Numbered as in `promises/PROMISES.md`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    RightBytes = 1,
    OneGeneration = 2,
    TrueEnd = 3,
    NoEarlyBytes = 4,
    CommitsSurvive = 5,
    ErrorsHaveCause = 8,
    HealthyWritersSucceed = 9,
    FailureIsEio = 11,
    ErrorFailsTask = 12,
    TrueStatus = 13,
    TrueSizes = 20,
    Fresh = 22,
    TrueState = 24,
    TrueFiring = 26,
    NoEndlessWait = 31,
    NoStall = 32,
    NoLostUpdate = 40,
    CutOffCommitsNothing = 45,
    FreedByRule = 46,
    SavedWhole = 48,
}

impl Promise {
    fn text(self) -> &'static str {
        match self {
            Self::RightBytes => "a read returns only what was written there",
            Self::OneGeneration => "a handle stays on one generation",
            Self::TrueEnd => "an end-of-file or short read follows a met rule, at the full size",
            Self::NoEarlyBytes => "only a streaming reader gets bytes before the commit",
            Self::CommitsSurvive => "a commit is never revoked or lost",
            Self::ErrorsHaveCause => "a reader's error has a failed writer behind it",
            Self::FailureIsEio => "a failed file gives EIO",
            Self::HealthyWritersSucceed => "a healthy writer meets no error",
            Self::TrueStatus => "weir run passes on its command's status",
            Self::Fresh => "a name gives its latest file, or none once it is gone",
            Self::TrueSizes => {
                "a size is final unless the task polls, and never shrinks or runs ahead"
            }
            Self::TrueState => "user.weir.state tells the truth",
            Self::TrueFiring => "a directory fires when all its files are committed",
            Self::CutOffCommitsNothing => "a node that is cut off commits nothing",
            Self::NoEndlessWait => "every wait ends, and a retry succeeds",
            Self::ErrorFailsTask => "a task that meets an error or is stopped has failed",
            Self::NoLostUpdate => "a lock has one holder, and no update is lost silently",
            Self::FreedByRule => "keep frees a file once its rule is met, and not before",
            Self::SavedWhole => "save_to leaves a whole copy of the last commit",
            Self::NoStall => "a call with nothing to wait for returns",
        }
    }
}

#[derive(Debug, Default)]
pub struct Verdict {
    checks: BTreeMap<Promise, u64>,
    violations: BTreeMap<Promise, Vec<String>>,
    pub(super) longest_stall: Duration,
}

impl Verdict {
    pub(super) fn require(&mut self, promise: Promise, kept: bool, tell: impl FnOnce() -> String) {
        *self.checks.entry(promise).or_default() += 1;
        if !kept {
            self.violations.entry(promise).or_default().push(tell());
        }
    }

    /// How many answers were held against this promise.
    pub fn checks(&self, promise: Promise) -> u64 {
        self.checks.get(&promise).copied().unwrap_or(0)
    }

    pub fn broken(&self) -> Vec<Promise> {
        self.violations.keys().copied().collect()
    }

    /// A record in which nobody read a file to its end proves nothing, and does not pass.
    pub fn passed(&self) -> bool {
        self.violations.is_empty() && self.checks(Promise::TrueEnd) > 0
    }

    pub fn add(&mut self, other: Verdict) {
        self.longest_stall = self.longest_stall.max(other.longest_stall);
        for (promise, count) in other.checks {
            *self.checks.entry(promise).or_default() += count;
        }
        for (promise, violations) in other.violations {
            self.violations.entry(promise).or_default().extend(violations);
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN: usize = 4;
        for (&promise, checks) in &self.checks {
            let violations = self.violations.get(&promise).map_or(&[][..], Vec::as_slice);
            let outcome = match violations.len() {
                0 => "kept".to_owned(),
                count => format!("BROKEN {count}"),
            };
            let (number, text) = (promise as u8, promise.text());
            writeln!(f, "P{number:<3}{outcome:>11} of {checks:<9} {text}")?;
            for violation in violations.iter().take(SHOWN) {
                writeln!(f, "      {violation}")?;
            }
        }
        writeln!(
            f,
            "The longest that a call took with nothing to wait for: {:.2?}",
            self.longest_stall
        )?;
        if self.checks(Promise::TrueEnd) == 0 {
            writeln!(f, "Nobody read a file to its end, so this record proves nothing.")?;
        }
        Ok(())
    }
}
