//! The caller's role decides what its `open` waits for, and what its handle is to see.

use std::convert::Infallible;
use std::sync::Arc;

use weir_core::{Entry, Generation, Name, State};
use weir_rules::FileRule;

use crate::Caller;
use crate::error::Why;
use crate::inputs::unfinished::is_unfinished_input;
use crate::open::access::Access;
use crate::stat::committed_bytes;

/// What a handle is to be on.
pub enum Plan<G> {
    /// The caller is among the writers of a file that grows here.
    Join(Arc<G>),
    Empty,
    Read(Generation, Pace),
    /// Nothing to read, until it is emptied.
    Unreadable(Why),
}

/// When a read of a growing file returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    FullCount,
    Short,
    AfterCommit,
}

/// A file that grows on the node of a caller `C`.
pub trait GrowingHere<C> {
    /// Whether the caller must not write it, since one of the two is an attempt's of `weir work`.
    fn is_closed_to(&self, call: &C) -> bool;
    /// Whether the caller is taken for one of its writers as soon as it may write.
    fn has_colleague(&self, call: &C, rule: Option<&FileRule>) -> bool;
    /// Whether the caller sees it as on a disk, even to read.
    fn is_shared_with(&self, call: &C) -> bool;
}

/// For a caller that shares no growing file.
impl<C> GrowingHere<C> for Infallible {
    fn is_closed_to(&self, _: &C) -> bool {
        match *self {}
    }

    fn has_colleague(&self, _: &C, _: Option<&FileRule>) -> bool {
        match *self {}
    }

    fn is_shared_with(&self, _: &C) -> bool {
        match *self {}
    }
}

/// For `entry`, whose generation is `current`. `None` means "wait for the commit", which a call that is
/// `in_create` cannot do.
pub fn plan<C: Caller, G: GrowingHere<C>>(
    call: &C,
    (access, in_create): (Access, bool),
    (path, rule): (&Name, Option<&FileRule>),
    (entry, current): (&Entry, &Generation),
    growing: Option<Arc<G>>,
) -> Result<Option<Plan<G>>, Why> {
    let is_listed = rule.is_some_and(|rule| call.is_step(|step| rule.is_reader(step)));
    if access.will_write() && is_unfinished_input(call, path, entry) {
        return if in_create { Err(Why::OfOtherStep) } else { Ok(None) };
    }
    let growing = growing.filter(|_| current.state == State::Growing);
    let may_join = access.may_write() && !is_listed;
    let streams = current.shape.streamed
        && rule.is_some_and(|rule| call.is_step(|step| rule.streams_to(step)));
    let read = |pace| Some(Plan::Read(current.clone(), pace));
    Ok(match (growing, committed_bytes(current)) {
        (Some(growing), _) if access.will_write() && growing.is_closed_to(call) => {
            return Err(Why::OfAttempt);
        }
        (Some(growing), _)
            if access.will_write()
                || may_join && growing.has_colleague(call, rule) && !growing.is_closed_to(call)
                || growing.is_shared_with(call) =>
        {
            Some(Plan::Join(growing))
        }
        (_, Err(Why::Busy)) if access.will_write() => return Err(Why::Busy),
        (_, Err(Why::Busy)) if streams => match rule.is_some_and(|rule| rule.short_reads) {
            true => read(Pace::Short),
            false => read(Pace::FullCount),
        },
        // It may be a writer that the commit depends on. If it only reads, it waits there.
        (_, Err(Why::Busy)) if may_join || in_create => read(Pace::AfterCommit),
        (_, Err(Why::Busy)) => None,
        _ if access.truncates() => Some(Plan::Empty),
        (_, Ok(_)) => read(Pace::FullCount),
        // It may be opened only to be locked or measured. Its reads and writes get the error.
        (_, Err(why @ Why::Failed(_))) if !is_listed => Some(Plan::Unreadable(why)),
        (_, Err(why)) if access.appends() || !access.may_write() || access.reads() && is_listed => {
            return Err(why);
        }
        (_, Err(why)) => Some(Plan::Unreadable(why)),
    })
}
