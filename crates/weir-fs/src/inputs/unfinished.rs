//! Telling what another step has yet to finish, and waiting for its task.

use std::time::Duration;

use weir_core::{Attempt, Author, Entry, Name, Query, Refusal, Request, State, digest};
use weir_rules::FileRule;

use crate::{Caller, Fs, Host};

/// The end of a task is not pushed to other nodes, so they ask, less and less often.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// Whether `attempt` is of the step that writes under `rule`, and that is not the caller's.
pub fn is_writer(call: &impl Caller, rule: &FileRule, attempt: Attempt) -> bool {
    call.identity().attempt.is_some_and(|own| own.step != attempt.step)
        && rule.writer.as_ref().is_none_or(|step| digest(0, [step.as_bytes()]) == attempt.step)
}

/// Whether the caller is a listed reader of a file that another step is still writing. Its own
/// changes must come after that step's.
pub fn is_unfinished_input(call: &impl Caller, path: &Name, entry: &Entry) -> bool {
    let Some(current) = entry.file().map(|file| &file.current) else { return false };
    let is_colleagues = || match (current.author, call.identity().attempt) {
        (Some(Author::Task(author)), Some(own)) => author.step == own.step,
        _ => false,
    };
    let is_input = |step: &str| {
        let pipeline = call.node().pipeline();
        pipeline.file_rule(path).is_some_and(|rule| rule.is_reader(step))
            && !pipeline.is_own_name(step, path)
    };
    current.state == State::Growing
        && call.is_step(is_input)
        && !is_colleagues()
        && !call.is_writing(entry)
}

/// Waits until a task has ended. An error if it failed and has not been run again.
pub async fn await_end(node: &Fs<impl Host>, task: Attempt) -> std::result::Result<(), Refusal> {
    let (mut pause, mut rests) = (FIRST_PAUSE, crate::endings::Rests::default());
    loop {
        match node.call(Request::Query(Query::Attempt(task.number))).await {
            Err(Refusal::Busy { .. }) => rests.take(node, Some(task), pause).await,
            answer => return answer.map(drop),
        }
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}
