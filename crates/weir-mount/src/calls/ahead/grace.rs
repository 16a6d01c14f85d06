//! Who may go ahead, and how long the catalog is given first.

use std::pin::{Pin, pin};
use std::time::Duration;

use futures_util::future::poll_immediate;
use weir_core::Name;
use weir_rules::FileRule;

use crate::calls::call::Call;
use crate::calls::caller::places;
use crate::error::Result;

/// A healthy catalog answers well within this, and then its answer is the one that programs get.
const GRACE: Duration = Duration::from_millis(10);

/// `None` if the catalog is late, or has been just now.
pub(crate) async fn in_time<T>(
    call: &Call,
    mut future: Pin<&mut impl Future<Output = T>>,
) -> Option<T> {
    let unlogged = &call.fs.unlogged;
    let ready = poll_immediate(&mut future).await;
    if ready.is_some() || unlogged.is_hurried() {
        return ready;
    }
    tokio::time::timeout(GRACE, future).await.inspect_err(|_| unlogged.note_late()).ok()
}

/// If `ordinary` is late and there is a `guess`, that is the answer.
pub(crate) async fn or_ahead<T>(
    call: &Call,
    ordinary: impl Future<Output = Result<T>>,
    guess: impl Future<Output = Option<Result<T>>>,
) -> Result<T> {
    let mut ordinary = pin!(ordinary);
    if let Some(answer) = in_time(call, ordinary.as_mut()).await {
        return answer;
    }
    // A node that may have been retired knows nothing.
    let guess = if call.fs.node.is_serving() { Box::pin(guess).await } else { None };
    match guess {
        Some(answer) => answer,
        None => ordinary.await,
    }
}

/// A retry never goes ahead: what it is to see depends on what its earlier attempts left.
fn is_first_attempt_of(call: &Call, is_listed: impl FnOnce(&str) -> bool) -> bool {
    call.process().task.identity.is_first_attempt && call.is_step(is_listed)
}

pub(crate) fn writes_ahead(call: &Call, path: &Name) -> bool {
    is_first_attempt_of(call, |step| {
        call.fs.node.pipeline().file_rule(path).is_some_and(|rule| lets_ahead(rule, step))
    })
}

/// Whether `dir` is on the way to such a file.
pub(crate) fn leads_ahead(call: &Call, dir: &Name) -> bool {
    is_first_attempt_of(call, |step| {
        let pipeline = call.fs.node.pipeline();
        pipeline.files.iter().any(|it| lets_ahead(it, step) && it.path.can_match_below(dir))
    })
}

pub(crate) fn path_below(call: &Call, parent: u64, name: &Name) -> Option<Name> {
    let path = places::dir_path(call, parent)?.join(name);
    if let Some(dir) = places::dir_id(call, parent).filter(|_| leads_ahead(call, &path)) {
        call.fs.unlogged.keep_view(&call.fs.node, dir);
    }
    Some(path)
}

fn lets_ahead(rule: &FileRule, step: &str) -> bool {
    rule.writer.as_deref() == Some(step) && !rule.readers.is_empty()
}
