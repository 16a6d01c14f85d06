//! What a listed reader sees of a directory that may fire short: its committed members, and no other.

use std::future::pending;

use weir_core::{DirId, DirView, Entry, Kind, Name, State};

use crate::awaiting::Why::{LeftOut, NeverWritten, StepFailed, StepTroubled};
use crate::awaiting::{Place, await_fired};
use crate::error::{Error, Result, Why};
use crate::{Awaited, Caller, Host};

fn is_listed(call: &impl Caller, dir: &[u8]) -> bool {
    call.is_step(|step| call.node().pipeline().dir_rule(dir).is_some_and(|it| it.is_reader(step)))
}

/// Marks the caller's task if `dir`, at `path`, has fired short, unless it is one of those that fill it.
/// True if it has.
pub async fn note(call: &impl Caller, dir: DirId, path: &Name) -> Result<bool> {
    let pipeline = call.node().pipeline();
    let writer = || pipeline.dir_rule(path).and_then(|rule| rule.writer.as_deref());
    // A script outside `weir run` lists scans to start their tasks. Only the files that it opens mark it.
    if !call.is_step(|step| writer() != Some(step)) {
        return Ok(false);
    }
    let Some(short) = call.look(dir, path, |view| view.info().short.clone()).await? else {
        return Ok(false);
    };
    let marked = call.mark_incomplete(&short.mark);
    call.wait(path, Awaited::Cluster, marked).await.map(|()| true)
}

/// For a lookup that has found `entry` at `place`.
pub async fn check_found(call: &impl Caller, place: &Place, entry: Option<&Entry>) -> Result<()> {
    let dir = place.path.split().0;
    if is_listed(call, dir)
        && Box::pin(note(call, place.dir, &dir.into())).await?
        && entry.is_some_and(|it| it.is_left_out() && !call.is_own(it))
    {
        return Err(Error::plain(libc::ENOENT));
    }
    Ok(())
}

/// Waits while it is not known whether `entry` will be a member, and gives `ENOENT` if it is not.
/// True if something else is at `place` by then.
pub async fn await_member(call: &impl Caller, place: &Place, entry: &Entry) -> Result<bool> {
    match entry.member().is_none_or(|it| it.state.sum().is_some() && !it.rare.is_left_out) {
        true => Ok(false),
        false => Box::pin(await_verdict(call, place, entry)).await,
    }
}

async fn await_verdict(call: &impl Caller, place: &Place, entry: &Entry) -> Result<bool> {
    let (node, pipeline) = (call.node(), call.node().pipeline());
    let (dir, name) = (Name::from(place.path.split().0), &place.name[..]);
    let rule = pipeline.dir_rule(&dir).filter(|rule| {
        (rule.short.is_some() && pipeline.counts(rule, &dir, name) || entry.is_left_out())
            && call.is_step(|step| rule.is_reader(step))
            && !call.is_own(entry)
    });
    let Some(rule) = rule else { return Ok(false) };
    let current = |view: &DirView| view.get(name)?.member().cloned();
    let is_decided = |view: &DirView| match (current(view), view.info()) {
        // This node's own change may show before the firing does.
        (Some(file), info) if file.rare.is_left_out => info.short.is_some(),
        (Some(file), info) => file.state.sum().is_some() || info.fired || info.quorum.is_none(),
        (None, _) => true,
    };
    let stays_failed = async {
        let has_failed =
            |view: &DirView| matches!(current(view)?.state, State::Failed(_)).then_some(());
        node.wait_for(place.dir, Some(name), |view, _| has_failed(view)).await;
        if await_fired(node, place.dir, &dir, rule).await.is_ok() {
            pending().await
        }
    };
    let decided = async {
        tokio::select! {
            biased;
            () = node.wait_for(place.dir, Some(name), |view, _| is_decided(view).then_some(())) => {}
            () = stays_failed => {}
        }
        Ok(())
    };
    let limit = pipeline.file_rule(&place.path).and_then(|it| it.wait_limit).or(rule.wait_limit);
    call.wait_within(&place.path, Awaited::Commit, limit, decided).await?;
    let now = call.entry_at(place).await?;
    note(call, place.dir, &dir).await?;
    match now {
        Some(now) if now.is_left_out() => Err(LeftOut.at(&place.path).into()),
        now => Ok(now.as_ref() != Some(entry)),
    }
}

/// What a wait for a missing name is to end in, in place of `error`. Nothing, if the name has come after all.
///
/// The writer step's end reaches a node before the short firing that it causes. A task that was told of the one
/// without the other would go on unmarked.
pub async fn explain_missing(call: &impl Caller, path: &Name, error: Error) -> Result<()> {
    let (node, pipeline) = (call.node(), call.node().pipeline());
    let (dir, name) = (Name::from(path.split().0), path.split().1);
    let is_end = matches!(
        error.why,
        Why::Unmet(LeftOut | NeverWritten(_) | StepFailed(_) | StepTroubled(_))
    );
    let Some(rule) = pipeline.dir_rule(&dir).filter(|_| is_end) else { return Err(error) };
    let Ok((_, Entry { kind: Kind::Dir(id), .. })) =
        call.wait(path, Awaited::Cluster, node.resolve(&dir, false)).await?
    else {
        return Err(error);
    };
    if rule.short.is_some() {
        let ended = async { Ok(await_fired(node, id, &dir, rule).await.is_ok()) };
        call.wait_within(&dir, Awaited::Directory, rule.wait_limit, ended).await?;
        if call.look(id, path, |view| view.get(name).is_some()).await? {
            return Ok(());
        }
    }
    match note(call, id, &dir).await? && pipeline.counts(rule, &dir, name) {
        true => Err(LeftOut.at(path).into()),
        false => Err(error),
    }
}

/// Returns once a short firing has decided on `path`, a directory or a name in one, so that no retry can matter.
pub async fn has_gone_on(call: &impl Caller, path: &Name) {
    let (node, pipeline) = (call.node(), call.node().pipeline());
    let (above, name) = path.split();
    let may_be_short = |dir: &[u8]| pipeline.dir_rule(dir).is_some_and(|it| it.short.is_some());
    let (dir, name) = match (may_be_short(path), may_be_short(above) && is_listed(call, above)) {
        (true, _) => (path.clone(), None),
        (_, true) => (above.into(), Some(name)),
        _ => return pending().await,
    };
    let Ok((_, Entry { kind: Kind::Dir(id), .. })) = node.resolve(&dir, false).await else {
        return pending().await;
    };
    let is_decided = |view: &DirView| match name {
        Some(name) => view.get(name).is_none_or(|entry| entry.is_left_out()),
        None => !view.info().is_broken(),
    };
    node.wait_for(id, None, |view, _| {
        (view.info().short.is_some() && is_decided(view)).then_some(())
    })
    .await
}
