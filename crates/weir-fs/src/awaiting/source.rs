//! The step that is to write a path, and when it is given up on.

use std::future::pending;
use std::time::Duration;

use weir_core::{Name, Outcome, Query, Request, StepState, Topic};
use weir_rules::DirRule;

use crate::awaiting::unmet::Why;
use crate::{Fs, Host};

/// How long a wait lasts while its writer step has a lost or failed task, without a `wait_limit`.
pub const TROUBLE_LIMIT: Duration = Duration::from_secs(600);

/// The rest between two looks at a step that has succeeded, and still runs a later task.
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// What the rules say about where a path is to come from.
pub struct Source {
    pub writer: Option<String>,
    pub limit: Option<Duration>,
}

impl Source {
    pub fn of(node: &Fs<impl Host>, path: &Name) -> Self {
        let pipeline = node.pipeline();
        let of_dir = |rule: &DirRule| (rule.writer.clone(), rule.wait_limit);
        let (writer, limit) = (pipeline.dir_rule(path).map(of_dir))
            .or_else(|| pipeline.file_rule(path).map(|rule| (rule.writer.clone(), rule.wait_limit)))
            .unwrap_or_default();
        Self { writer, limit }
    }

    /// For a directory with no rule of its own, those of the rules below it.
    pub fn all(node: &Fs<impl Host>, path: &Name) -> Vec<Self> {
        let pipeline = node.pipeline();
        if pipeline.dir_rule(path).is_some() || pipeline.file_rule(path).is_some() {
            return vec![Self::of(node, path)];
        }
        let below = pipeline.writers_below(path).into_iter();
        below.map(|(writer, limit)| Self { writer: writer.map(Into::into), limit }).collect()
    }

    pub fn is_anybody(&self) -> bool {
        self.writer.is_none()
    }

    /// Whether a wait for it ends without a person's help.
    pub fn has_an_end(&self, node: &Fs<impl Host>) -> bool {
        let tasks = |step| node.pipeline().steps.get(step)?.tasks;
        self.limit.is_some() || self.writer.as_ref().and_then(tasks).is_some()
    }

    /// The writer step, while [`TROUBLE_LIMIT`] applies.
    pub fn troubled_step(&self, node: &Fs<impl Host>) -> Option<String> {
        self.writer
            .clone()
            .filter(|_| self.limit.is_none() && self.state(node) == StepState::Troubled)
    }

    pub fn state(&self, node: &Fs<impl Host>) -> StepState {
        self.writer.as_ref().map_or(StepState::Open, |step| node.roster(|all| all.step(step)))
    }

    /// Whether its step has succeeded, and runs no task that has started since. The success says nothing of
    /// such a task, which may be a repeat that has removed its file.
    pub async fn is_at_rest(&self, node: &Fs<impl Host>) -> bool {
        let Some(step) = self.writer.as_deref() else { return false };
        let running = node.call(Request::Query(Query::Running(step.into()))).await;
        let Ok(Outcome::Numbers(running)) = running else { return false };
        // A reset also empties that list.
        node.sync(Topic::Roster).await;
        node.roster(|roster| roster.has_succeeded_since(step, &running))
    }

    /// Returns once nothing more is to come from the writer step.
    pub async fn ended(&self, node: &Fs<impl Host>) -> Why {
        loop {
            let why = self.given_up(node, true).await;
            if !matches!(why, Why::NeverWritten(_)) || self.is_at_rest(node).await {
                return why;
            }
            node.sleep(LOOK_EVERY).await;
        }
    }

    /// Returns once the writer step has failed or been troubled for too long, or, with
    /// `or_succeeded`, has succeeded. The roster has then been brought up to date.
    pub async fn given_up(&self, node: &Fs<impl Host>, or_succeeded: bool) -> Why {
        let Some(step) = self.writer.clone() else { return pending().await };
        let mut changes = node.roster_changes();
        let mut deadline = None;
        loop {
            let state = self.state(node);
            deadline = (state == StepState::Troubled && self.limit.is_none())
                .then(|| deadline.unwrap_or_else(|| node.now() + TROUBLE_LIMIT));
            if state == StepState::Failed || state == StepState::Succeeded && or_succeeded {
                node.sync(Topic::Roster).await;
                match self.state(node) {
                    now if now != state => continue,
                    StepState::Failed => return Why::StepFailed(step),
                    _ => return Why::NeverWritten(step),
                }
            }
            tokio::select! {
                biased;
                Ok(()) = changes.changed() => {}
                () = node.sleep(deadline.unwrap_or_default().saturating_sub(node.now())), if deadline.is_some() => {
                    return Why::StepTroubled(step);
                }
                else => pending().await,
            }
        }
    }
}
