//! The eyes of a step's queue: one worker's node looks at the catalog, and tells the root group.

mod matches;

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use weir_core::{
    Answer, GenId, InputState, Kind, Name, Outcome, Query, QueueOp, Report, Request, RootOp,
    Scouting, State, TaskId, Topic,
};

pub use self::matches::report_matches;
use crate::Node;
use crate::awaiting::{Source, Walk, walk};

const LOOK_EVERY: Duration = Duration::from_millis(200);

impl Node {
    /// Changes the queue of `step`.
    pub async fn tell_queue(&self, step: &Arc<str>, op: QueueOp) -> Answer {
        self.call(Request::Root(RootOp::Queue(step.clone(), op))).await
    }
}

/// Reports what becomes of the inputs and the orphans in `scouting`, for as long as it is polled.
pub async fn report_inputs(node: Node, step: Arc<str>, sources: Vec<Arc<str>>, scouting: Scouting) {
    let Scouting { round, inputs, orphans } = scouting;
    let inputs = inputs.into_iter().map(async |(path, known)| {
        // A view may be behind the attempt that met the failure.
        while input_state(&node, &path, &sources, false).await == known
            || input_state(&node, &path, &sources, true).await == known
        {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let report = Report::Input(path.clone(), input_state(&node, &path, &sources, true).await);
        drop(node.tell_queue(&step, QueueOp::Report(round, report)).await);
    });
    let orphans = orphans.into_iter().map(|(task, outputs)| see_off(&node, &step, task, outputs));
    tokio::join!(join_all(inputs), join_all(orphans));
}

/// An input whose rule names no writer is hoped for until the step's `sources` have ended.
async fn input_state(node: &Node, path: &Name, sources: &[Arc<str>], sync: bool) -> InputState {
    if sync {
        node.sync(Topic::Roster).await;
    }
    let has_ended = |step: &str| node.roster(|roster| roster.step(step).has_ended());
    let has_ended = match Source::of(node, path).writer {
        Some(writer) => has_ended(&writer),
        None => !sources.is_empty() && sources.iter().all(|step| has_ended(step)),
    };
    let is_sound = match walk(node, path, sync).await {
        Ok(Walk::Found(_, entry)) => match entry.kind {
            Kind::File(file) => !matches!(file.current.state, State::Failed(_)),
            Kind::Dir(dir) => {
                if sync {
                    node.sync(Topic::Dir(dir)).await;
                }
                node.look(dir, |view| view.info().fired && !view.info().is_broken()).await
            }
            Kind::Symlink(_) | Kind::Pipe => false,
        },
        Ok(Walk::Missing(_)) | Err(_) => false,
    };
    match (is_sound, has_ended) {
        (true, _) => InputState::Sound,
        (false, false) => InputState::Awaited,
        (false, true) => InputState::Hopeless,
    }
}

/// Waits until the shards have committed a lost node's sealed outputs, and says so in its place.
async fn see_off(node: &Node, step: &Arc<str>, task: TaskId, outputs: Vec<GenId>) {
    tracing::info!(%step, outputs = outputs.len(), "a lost node had a success to commit");
    let mut failure = None;
    for id in outputs {
        loop {
            match node.call(Request::Query(Query::Locate(id))).await {
                Ok(Outcome::Located(Some(found))) => match found.generation.state {
                    State::Growing => {}
                    State::Failed(it) => {
                        break failure = Some(format!("{}: {}", found.path, it.cause));
                    }
                    State::Committed(_) | State::Freed(_) => break,
                },
                Ok(_) => break,
                Err(_) => {}
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
    drop(node.tell_queue(step, QueueOp::Committed(task, failure)).await);
}
