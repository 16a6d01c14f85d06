//! The eyes of a step's queue: one worker's node looks at the catalog, and tells the root group.

mod freed;
mod fresh;
mod matches;
mod parts;
mod share;
mod sizes;
mod successors;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use weir_core::{
    Answer, Commit, GenId, GenStanding, Generation, InputState, Kind, Name, Outcome, Query,
    QueueOp, Report, Request, RootOp, Scouting, Sealed, Standing, State, TaskId, Topic, Unattended,
};
use weir_fs::inputs::restored::others_retry;
use weir_rules::Pattern;

pub use self::freed::{Look, look_at_id, look_at_match, look_at_share};
pub use self::fresh::Fresh;
pub use self::matches::report_matches;
pub use self::share::{NoShare, Share, await_share};
use self::successors::has_successor;
use crate::Node;
use crate::awaiting::{Source, TROUBLE_LIMIT, Walk, walk};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How long a sealed output that has no holder is given to come back on their disks.
const RETURN_LIMIT: Duration = Duration::from_secs(60);

impl Node {
    /// Changes the queue of `step`.
    pub async fn tell_queue(&self, step: &Arc<str>, op: QueueOp) -> Answer {
        self.call(Request::Root(RootOp::Queue(step.clone(), op))).await
    }

    /// A lost branch's task may have no scout, so the first member sees to its sealed outputs.
    pub(crate) async fn see_branches_off(self) {
        let (mut changes, mut begun) = (self.roster_changes(), BTreeMap::new());
        while changes.changed().await.is_ok() {
            let orphans = self.roster(|roster| {
                let first = roster.members.iter().find(|(_, it)| it.is_live());
                let is_first = first.is_some_and(|(id, _)| *id == self.spec().id);
                let lost = roster.sealed.iter().filter(|(task, _)| is_first && task.is_branch());
                let ids = |all: &[Sealed]| Vec::from_iter(all.iter().map(|it| it.generation));
                BTreeMap::from_iter(lost.map(|(&task, all)| (task, ids(all))))
            });
            begun.retain(|task, work: &mut AbortOnDropHandle<()>| {
                orphans.contains_key(task) && !work.is_finished()
            });
            for (task, outputs) in orphans {
                let node = self.clone();
                let work = async move { see_off(&node, &"".into(), task, outputs).await };
                begun.entry(task).or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(work)));
            }
        }
    }
}

/// Reports what becomes of the inputs and the orphans in `scouting`, for as long as it is polled.
pub async fn report_inputs(
    node: Node,
    step: Arc<str>,
    each: Pattern,
    sources: Vec<Arc<str>>,
    scouting: Scouting,
) {
    let Scouting { round, inputs, orphans } = scouting;
    let inputs = inputs.into_iter().map(async |(path, known)| {
        // A view may be behind the attempt that met the failure.
        let state = |sync| input_state(&node, (&step, &each), (&path, known), &sources, sync);
        while state(false).await == known || state(true).await == known {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let report = Report::Input(path.clone(), state(true).await);
        drop(node.tell_queue(&step, QueueOp::Report(round, report)).await);
    });
    let orphans = orphans.into_iter().map(|(task, outputs)| see_off(&node, &step, task, outputs));
    tokio::join!(join_all(inputs), join_all(orphans));
}

/// Tells a queue of what has been mended since its last worker left. Its step is then open again.
pub async fn report_mended(node: &Node, Unattended { step, each, scouting }: Unattended) {
    let Ok(each) = weir_core::Each::new(&each) else { return };
    for (path, known) in scouting.inputs {
        if input_state(node, (&step, &each.pattern), (&path, known), &[], true).await
            == InputState::Sound
        {
            let report = Report::Input(path, InputState::Sound);
            drop(node.tell_queue(&step, QueueOp::Report(scouting.round, report)).await);
        }
    }
    matches::report_once(node.clone(), step, each, scouting.round).await;
}

/// An input whose rule names no writer is hoped for until the step's `sources` have ended.
async fn input_state(
    node: &Node,
    (step, each): (&str, &Pattern),
    (path, known): (&Name, InputState),
    sources: &[Arc<str>],
    sync: bool,
) -> InputState {
    if sync {
        node.sync(Topic::Roster).await;
    }
    let has_ended = |step: &str| node.roster(|roster| roster.step(step).has_ended());
    let has_ended = match Source::of(node, path).writer {
        Some(writer) => has_ended(&writer),
        None => !sources.is_empty() && sources.iter().all(|step| has_ended(step)),
    };
    let waits = if known == InputState::Freed { known } else { InputState::Awaited };
    let is_sound = match walk(node, path, sync).await {
        Ok(Walk::Found(_, entry)) => match entry.kind {
            Kind::File(file) if file.current.is_lost() && may_come_back(node) => {
                return InputState::Awaited;
            }
            Kind::File(file)
                if matches!(file.current.state, State::Freed(_))
                    && known != InputState::Awaited =>
            {
                return if has_ended { InputState::Hopeless } else { waits };
            }
            Kind::File(file) => gives_no_error(node, step, path, &file.current).await,
            Kind::Dir(dir) => {
                if sync {
                    node.sync(Topic::Dir(dir)).await;
                }
                node.look(dir, |view| view.info().fired && !view.info().is_broken()).await
            }
            Kind::Symlink(link) => match link.maker {
                Some(maker) => {
                    node.call(Request::Query(Query::Attempt(maker.number))).await.is_ok()
                }
                None => true,
            },
            Kind::Pipe => false,
        },
        Ok(Walk::Missing(_)) | Err(_) => {
            let folder = path.ancestors().find(|it| it.len() < path.len() && each.matches(it));
            known == InputState::Freed && has_successor(node, step, path, folder, sync).await
        }
    };
    match (is_sound, has_ended) {
        (true, _) => InputState::Sound,
        (false, false) => waits,
        (false, true) => InputState::Hopeless,
    }
}

/// Whether a task of `step` that opened `file` now would not be told that it has failed.
async fn gives_no_error(node: &Node, step: &str, path: &Name, file: &Generation) -> bool {
    // Its directory has fired without it, so its readers do not see it.
    if file.rare.is_left_out
        && node.pipeline().dir_rule(path.split().0).is_some_and(|it| it.is_reader(step))
    {
        return true;
    }
    match file.standing() {
        GenStanding::Growing => true,
        GenStanding::Failed(_) => false,
        GenStanding::Committed(Commit {
            is_lost,
            restored_for,
            // The next attempt finds that out, and is counted.
            is_freed: _,
            sum: _,
            is_marked: _,
            is_cut_short: _,
            is_left_out: _,
        }) => match restored_for.and(others_retry(node, file, None)) {
            _ if is_lost => false,
            Some(retry) => node.call(Request::Query(Query::Attempt(retry.number))).await.is_ok(),
            None => true,
        },
    }
}

/// Whether a node that may have a lost file on its disk has left lately, or has only just come back.
fn may_come_back(node: &Node) -> bool {
    let now_ns = crate::wall_ns();
    node.roster(|roster| {
        roster.members.values().any(|member| {
            let limit =
                if member.standing == Standing::Retired { TROUBLE_LIMIT } else { RETURN_LIMIT };
            i128::from(now_ns.saturating_sub(member.since_ns)) < limit.as_nanos().cast_signed()
        })
    })
}

/// Waits until the shards have committed a lost node's sealed outputs, and says so in its place.
async fn see_off(node: &Node, step: &Arc<str>, task: TaskId, outputs: Vec<GenId>) {
    tracing::info!(%step, outputs = outputs.len(), "a lost node had a success to commit");
    let (mut failure, deadline) = (None, Instant::now() + RETURN_LIMIT);
    let mut is_any_whole = false;
    for id in outputs {
        loop {
            match node.call(Request::Query(Query::Locate(id))).await {
                Ok(Outcome::Located(Some(found))) => match found.generation.state {
                    State::Growing => {}
                    State::Failed(it) => {
                        break failure = Some(format!("{}: {}", found.path, it.cause));
                    }
                    State::Committed(_) if found.generation.is_lost() => {
                        if Instant::now() > deadline {
                            break failure = Some(format!("{}: its holders were lost", found.path));
                        }
                    }
                    State::Committed(_) | State::Freed(_) => break is_any_whole = true,
                },
                Ok(_) => break,
                Err(_) => {}
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    drop(node.tell_queue(step, QueueOp::committed(task, failure, is_any_whole)).await);
}
