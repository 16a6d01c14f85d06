//! Who may be told the size of a file that is not committed.

use weir_core::{Author, Generation, State};
use weir_rules::FileRule;

use crate::stat::sizes::size_shown;
use crate::{Caller, Host};

/// What a caller's `stat` needs of a file that is not committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    Final,
    /// The size that its rule declares. Or else, if the rule's `poll` names the caller's step, the bytes
    /// that are safe to read, and for any other those that are written.
    SoFar,
    /// It does not look at the size.
    Nothing,
}

/// Whether the caller may be told how far an unfinished file has come.
pub fn polls(call: &impl Caller, unfinished: &Generation, rule: Option<&FileRule>) -> bool {
    // Tasks of one step would otherwise wait for each other, and could not write it again.
    call.step().is_none() || is_writing_step(call, unfinished, rule) || is_named_in_poll(call, rule)
}

pub fn is_writing_step(
    call: &impl Caller,
    unfinished: &Generation,
    rule: Option<&FileRule>,
) -> bool {
    match (unfinished.author, call.identity().attempt) {
        (Some(Author::Task(author)), Some(own)) if author.step == own.step => true,
        _ if unfinished.state == State::Growing => false,
        _ => call.is_step(|step| rule.is_some_and(|rule| rule.writer.as_deref() == Some(step))),
    }
}

/// Whether the caller's own task is writing it, perhaps in a rank on another node.
pub fn is_own_tasks(call: &impl Caller, file: &Generation) -> bool {
    file.state == State::Growing
        && call.identity().attempt.is_some_and(|own| file.author == Some(Author::Task(own)))
}

pub fn is_named_in_poll(call: &impl Caller, rule: Option<&FileRule>) -> bool {
    rule.is_some_and(|rule| call.is_step(|step| rule.is_polled_by(step)))
}

pub async fn size_need(
    call: &impl Caller,
    unfinished: &Generation,
    rule: Option<&FileRule>,
) -> Need {
    let is_declared = unfinished.shape.declared_bytes.is_some() && unfinished.shape.streamed;
    let follows = rule.is_some_and(|rule| call.is_step(|step| rule.streams_to(step)));
    if call.ignores_size(unfinished.state != State::Growing).await {
        Need::Nothing
    } else if is_own_tasks(call, unfinished)
        || (polls(call, unfinished, rule) || is_declared && follows)
            && !call.is_archiver().await
            && !may_be_tarfile(call, unfinished, rule).await
    {
        Need::SoFar
    } else {
        Need::Final
    }
}

/// Whether a caller that has not asked to poll would be told a size so far, and weir cannot see what for.
async fn may_be_tarfile(
    call: &impl Caller,
    unfinished: &Generation,
    rule: Option<&FileRule>,
) -> bool {
    unfinished.state == State::Growing
        && unfinished.shape.declared_bytes.is_none()
        && !is_named_in_poll(call, rule)
        && call.is_opaque().await
}

/// `None` where `stat` is to fail. It must work for those who are to clear up or rewrite the
/// file, but a reader must not poll for ever.
pub fn size_of_failed(
    call: &impl Caller,
    failed: &Generation,
    safe_bytes: u64,
    need: Need,
    rule: Option<&FileRule>,
) -> Option<u64> {
    let size = size_shown(failed, safe_bytes);
    let is_forgotten = size == 0
        && failed.shape.streamed
        && call.node().roster(|roster| roster.is_retired(failed.id.home));
    let is_writer =
        call.is_step(|step| rule.is_some_and(|rule| rule.writer.as_deref() == Some(step)));
    let is_reader = call.is_step(|step| rule.is_some_and(|rule| rule.is_reader(step)));
    // What looks empty is deleted, or is written from the start over the last committed version.
    // A step that polls may be told no more than was written.
    let is_untold = size == 0 && is_named_in_poll(call, rule);
    let size = size.max(1);
    match need {
        Need::Nothing => Some(size),
        Need::SoFar if is_untold && !is_writer => None,
        Need::SoFar => (is_writer || !is_reader && !is_forgotten).then_some(size),
        Need::Final => None,
    }
}
