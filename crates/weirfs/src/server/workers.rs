//! The server's end of `weir work`: it speaks to the root group for the worker, and scouts if told to.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use weir_core::{
    Each, Outcome, Query, QueueOp, QueueQuery, Refusal, Request, Scouting, Seat, Topic, Verdict,
    WorkerId,
};
use weir_node::scout::{report_inputs, report_matches, report_mended};

use super::Server;
use crate::comeback::RESTARTING;
use crate::task::to_line;
use crate::task::worker::{Enlist, FromWorker, ToWorker};

/// A worker that has not started a claim after this long is taken to be paused.
const START_LIMIT: Duration = Duration::from_secs(10);
/// How long one whose claim did not start stays out of the queue.
const REST: Duration = Duration::from_secs(1);
/// The scout's worker waits this long at its end for what lost attempts had removed. That goes on without it.
const SWEEP_LIMIT: Duration = Duration::from_secs(20);
/// An attempt is stalled once a call of its has waited this long.
const STALLED_AFTER: Duration = Duration::from_millis(500);

/// A worker, during one incarnation of its node.
struct Session<'s> {
    server: &'s Server,
    id: WorkerId,
    step: Arc<str>,
    each: Each,
    slots: u32,
    to_worker: &'s mpsc::UnboundedSender<ToWorker>,
    pong: Notify,
    joined: Notify,
}

/// The scout's two jobs, each with the orders that it was started for.
#[derive(Default)]
struct Scout {
    matches: Option<(u64, AbortOnDropHandle<()>)>,
    inputs: Option<AbortOnDropHandle<()>>,
}

pub(super) async fn attend(
    server: &Server,
    socket: BufReader<UnixStream>,
    enlist: Enlist,
    admitted: Result<(), String>,
) {
    let (reader, mut writer) = tokio::io::split(socket);
    // It holds at most the claims of one worker, which a paused one does not read.
    let (to_worker, mut lines) = mpsc::unbounded_channel();
    let write = async {
        while let Some(line) = lines.recv().await {
            drop(writer.write_all(&to_line(&line).unwrap_or_default()).await);
        }
    };
    let serve = async move {
        let mut heard = BufReader::new(reader).lines();
        let ended = async {
            let each = Each::new(&enlist.each).map_err(|error| error.to_string())?;
            admitted?;
            loop {
                let id = WorkerId(server.node.new_task().await);
                let (step, each, slots) = (enlist.step.as_str().into(), each.clone(), enlist.slots);
                let session = Session {
                    server,
                    id,
                    step,
                    each,
                    slots,
                    to_worker: &to_worker,
                    pong: Notify::new(),
                    joined: Notify::new(),
                };
                let hear = async {
                    while let Ok(Some(line)) = heard.next_line().await {
                        match serde_json::from_str(&line) {
                            Ok(FromWorker::Failed(claim)) => {
                                session.tell(QueueOp::Return(id, claim)).await
                            }
                            Ok(FromWorker::Pong) => session.pong.notify_one(),
                            Err(_) => break,
                        }
                    }
                };
                let ended = tokio::select! {
                    () = server.node.retired(id.0.node) => {
                        drop(to_worker.send(ToWorker::Lost));
                        continue;
                    }
                    () = hear => Err("it has been told to stop".into()),
                    () = server.sends_worker_away(&session.step) => Err(RESTARTING.into()),
                    ended = session.work() => ended,
                    never = session.report_stalls() => match never {},
                    never = session.report_pace() => match never {},
                    never = super::efforts::report(server, &session.step) => match never {},
                };
                session.tell(QueueOp::Leave(id)).await;
                return ended;
            }
        };
        drop(to_worker.send(ToWorker::Ended(ended.await)));
    };
    tokio::join!(serve, write);
}

impl Session<'_> {
    /// Only a retired node is refused, and that ends the session.
    async fn tell(&self, op: QueueOp) {
        drop(self.server.node.tell_queue(&self.step, op).await);
    }

    fn send(&self, line: ToWorker) {
        drop(self.to_worker.send(line));
    }

    fn sources(&self) -> Result<Vec<Arc<str>>, String> {
        let pipeline = self.server.node.pipeline();
        let Each { pattern, parts } = &self.each;
        parts.map_or(Ok(()), |count| pipeline.check_parts(&self.step, pattern, count.into()))?;
        Ok(pipeline.sources(&self.step, pattern)?.into_iter().map(Arc::from).collect())
    }

    async fn work(&self) -> Result<Verdict, String> {
        let node = &self.server.node;
        let (mut news, mut scout, mut sent) = (0, Scout::default(), BTreeMap::new());
        // The version of the rules under which it has joined, and its step's sources by those.
        let mut joined = None::<(u64, Vec<Arc<str>>)>;
        node.sync(Topic::Roster).await;
        // What these steps gave up may have been mended, and their workers may be starting too.
        let pipeline = node.pipeline();
        let mut had_failed = Vec::from_iter(pipeline.step_names());
        had_failed
            .retain(|step| node.roster(|roster| roster.step(step)) == weir_core::StepState::Failed);
        loop {
            self.server.check_open(None)?;
            let rules = node.roster(|roster| roster.rules.version);
            let sources = match &joined {
                Some((version, sources)) if *version == rules => sources.clone(),
                _ => joined.insert((rules, self.join().await?)).1.clone(),
            };
            let ask = Query::Queue(QueueQuery::Orders(self.step.clone(), self.id, news));
            let Ok(Outcome::Orders(orders)) = node.call(Request::Query(ask)).await else {
                (joined, scout) = Default::default();
                self.send(ToWorker::Ping);
                tokio::join!(self.pong.notified(), sleep(REST));
                continue;
            };
            if let Some(verdict) = orders.verdict {
                let mut unseen = orders.unattended;
                unseen
                    .retain(|it| had_failed.extract_if(.., |step| **step == *it.step).count() > 0);
                if unseen.is_empty() {
                    if orders.scouting.is_some() {
                        let (node, step) = (node.clone(), self.step.clone());
                        let swept =
                            tokio::spawn(async move { node.sweep_spared(&step, None).await });
                        drop(tokio::time::timeout(SWEEP_LIMIT, swept).await);
                    }
                    return Ok(verdict);
                }
                for queue in unseen {
                    report_mended(node, queue).await;
                }
                continue;
            }
            sent.retain(|number, _| orders.claims.iter().any(|claim| claim.0 == *number));
            for (number, path) in orders.claims {
                let sent_at = sent.entry(number).or_insert_with(|| {
                    self.send(ToWorker::Run(number, path));
                    Instant::now()
                });
                if sent_at.elapsed() >= START_LIMIT {
                    self.tell(QueueOp::Return(self.id, number)).await;
                }
            }
            if std::mem::replace(&mut news, orders.news) != orders.news {
                scout =
                    orders.scouting.map(|it| self.scout(scout, it, sources)).unwrap_or_default();
            }
        }
    }

    async fn join(&self) -> Result<Vec<Arc<str>>, String> {
        let (worker, each, slots) = (self.id, self.each.to_string().into(), self.slots);
        let sources = self.sources()?;
        if sources.is_empty() {
            self.send(ToWorker::Endless);
        }
        let join = QueueOp::Join { worker, each, slots, sources: sources.clone() };
        match self.server.node.tell_queue(&self.step, join).await {
            Ok(_) | Err(Refusal::Retired) => {
                self.joined.notify_one();
                Ok(sources)
            }
            Err(refusal) => Err(refusal.to_string()),
        }
    }

    fn scout(&self, mut scout: Scout, scouting: Scouting, sources: Vec<Arc<str>>) -> Scout {
        let (node, step, round) = (&self.server.node, &self.step, scouting.round);
        if scout.matches.as_ref().is_none_or(|(known, _)| *known != round) {
            let matches = report_matches(node.clone(), step.clone(), self.each.clone(), round);
            scout.matches = Some((round, AbortOnDropHandle::new(tokio::spawn(matches))));
        }
        let inputs =
            report_inputs(node.clone(), step.clone(), self.each.pattern.clone(), sources, scouting);
        scout.inputs = Some(AbortOnDropHandle::new(tokio::spawn(inputs)));
        scout
    }

    async fn report_pace(&self) -> Infallible {
        self.joined.notified().await;
        let mut told = Seat::FULL_PACE;
        loop {
            told = tokio::select! {
                () = self.joined.notified() => Seat::FULL_PACE,
                pace = weir_node::changed_pace(told) => {
                    self.tell(QueueOp::Pace(self.id, pace)).await;
                    pace
                }
            };
        }
    }

    async fn report_stalls(&self) -> Infallible {
        let mut told = Vec::new();
        loop {
            sleep(STALLED_AFTER / 2).await;
            let mut stalled = self.server.mount.stalled_attempts(&self.step, STALLED_AFTER);
            // It matters only once every slot is stalled. Followers of a slow stream stall at each piece.
            if stalled.len() < self.slots as usize {
                stalled.clear();
            }
            if stalled != told {
                self.tell(QueueOp::Stalled(self.id, stalled.clone())).await;
                told = stalled;
            }
        }
    }
}
