//! What a waiter does for a directory whose members have been taken away.

use std::time::Duration;

use weir_core::{Attempt, DirId, DirView, Note, Refusal, Request, ShardOp, Tally, Topic};
use weir_rules::{DirCommit, DirRule};
use weir_tasks::expand;

use super::{are_committed, end_of};
use crate::awaiting::unmet::Why;
use crate::{Fs, Host};

const LOOK_EVERY: Duration = Duration::from_millis(200);

/// Ends [the holds](weir_core::Work::held_for) on `dir` whose tasks have succeeded. Returns at one that no
/// running task can end.
pub(super) async fn stays_held(node: &Fs<impl Host>, dir: DirId) -> Why {
    let held_for = |view: &DirView| view.info().work.held_for;
    loop {
        let task = node.wait_for(dir, None, |view, _| held_for(view)).await;
        let is_stuck = match end_hold(node, dir, task).await {
            Ok(()) => continue,
            Err(Refusal::Invalid(_)) => !node.roster(|roster| roster.is_worked(task)),
            Err(_) => false,
        };
        if is_stuck {
            node.sync(Topic::Dir(dir)).await;
            let is_idle = |view: &DirView| view.info().tally.growing == 0;
            if node.look(dir, |view| held_for(view) == Some(task) && is_idle(view)).await {
                return Why::MemberTaken;
            }
        }
        node.sleep(LOOK_EVERY).await;
    }
}

/// Ends those that can be ended now, since nobody may be waiting.
pub async fn end_holds(node: &Fs<impl Host>, dir: DirId) {
    node.sync(Topic::Dir(dir)).await;
    while let Some(task) = node.look(dir, |view| view.info().awaited_task()).await
        && end_hold(node, dir, task).await.is_ok()
    {}
}

/// Ends an earlier night's holds on a directory that has been cleared of its members and its flag.
pub async fn end_old_holds(node: &Fs<impl Host>, dir: DirId) {
    let pipeline = node.pipeline();
    let cleared = |view: &DirView| {
        let info = view.info();
        let (task, rule) = (info.work.held_for?, pipeline.dir_rule(&info.path)?);
        let DirCommit::After(flags) = &rule.commit else { return None };
        let held_at = if task.nobodys_time_ns().is_some() { info.worked_at() } else { task.number };
        let is_empty = info.tally == Tally::default()
            && !view.entries().any(|(name, _)| pipeline.counts(rule, &info.path, &name));
        is_empty
            .then(|| (task, held_at, rule.writer.clone(), expand(flags, &rule.path, &info.path)))
    };
    while let Some((task, held_at, writer, flags)) = node.look(dir, cleared).await {
        node.sync(Topic::Roster).await;
        let writer = writer.unwrap_or_default();
        let (began, dusk) = node.roster(|all| (all.night_began(&writer), all.dusk(Some(&writer))));
        let is_since_dusk =
            task.nobodys_time_ns().zip(dusk).is_some_and(|(at_ns, dusk)| at_ns >= dusk.at_ns);
        if held_at >= began || is_since_dusk || Box::pin(are_committed(node, &flags)).await {
            return;
        }
        note(node, dir, Note::Mended(task.number)).await;
    }
}

/// Gives a remade directory its date, or rests while its task runs. False if that has failed.
pub(super) async fn follow_remake(node: &Fs<impl Host>, dir: DirId, task: Attempt) -> bool {
    match end_hold(node, dir, task).await {
        Err(Refusal::Invalid(_)) => return false,
        Err(_) => node.sleep(LOOK_EVERY).await,
        Ok(()) => {}
    }
    true
}

async fn end_hold(node: &Fs<impl Host>, dir: DirId, task: Attempt) -> Result<(), Refusal> {
    if task.nobodys_time_ns().is_some() {
        return Err(Refusal::Invalid("it was no task".into()));
    }
    end_of(node, task).await?;
    note(node, dir, Note::Mended(task.number)).await;
    Ok(())
}

/// A directory that fired or was given a count in an earlier night, and has been emptied since, is to be filled again.
pub(super) async fn reopen_if_emptied(node: &Fs<impl Host>, dir: DirId, rule: &DirRule) {
    let is_emptied = |view: &DirView| {
        let info = view.info();
        (info.fired || info.expected_files.is_some())
            && info.tally == Tally::default()
            && info.removed_at != 0
            && !view.entries().any(|(name, _)| node.pipeline().counts(rule, &info.path, &name))
    };
    if !node.look(dir, is_emptied).await {
        return;
    }
    node.sync(Topic::Roster).await;
    node.sync(Topic::Dir(dir)).await;
    let writer = rule.writer.as_deref().unwrap_or_default();
    let began = node.roster(|roster| roster.night_began(writer));
    let is_due = |view: &DirView| is_emptied(view) && view.info().worked_at() < began;
    if node.look(dir, is_due).await {
        note(node, dir, Note::NewNight { began, written_at: began }).await;
    }
}

async fn note(node: &Fs<impl Host>, dir: DirId, note: Note) {
    // Only a retired node is refused, and its next look waits.
    drop(node.call(Request::Shard(dir.shard(), ShardOp::Note(dir, note))).await);
    node.sync(Topic::Dir(dir)).await;
}
