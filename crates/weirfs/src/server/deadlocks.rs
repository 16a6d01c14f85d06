//! Looking for tasks that wait for each other, and giving one of them `EDEADLK`.
//!
//! Only a node with a task that waits against the pipeline's flow looks, so an ordinary night pays
//! nothing. It asks all the others, and acts only on a deadlock that it finds twice with the very same
//! waits: the answers are from different moments, and such waits all stood at one.

mod room;

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};
use weir_core::{NodeId, Outcome, Query, Request};
use weir_net::{Lane, write_frame};
use weir_tasks::{Blocked, Deadlock, Need, deadlocks};

use super::Server;
use crate::admin::{Ask, next_frame};
use crate::{paths, text};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const ANSWER_LIMIT: Duration = Duration::from_secs(2);
/// A search costs a connection to each node, so larger clusters rest longer between two.
const REST_PER_NODE: Duration = Duration::from_millis(60);
const LONGEST_REST: Duration = Duration::from_secs(60);
/// For how long `weir status` names a deadlock that has been broken.
const TOLD_FOR: Duration = Duration::from_secs(600);
const MOST_TOLD: usize = 3;

/// Sentences for `weir status`.
#[derive(Default)]
pub(super) struct Deadlocks {
    broken: Mutex<Vec<(Instant, String)>>,
    /// Those in which some process may yet do something.
    possible: Mutex<Vec<String>>,
    /// See [`weir_tasks::Standstill::is_bound`].
    is_bound: AtomicBool,
}

/// The waits of each deadlock.
type Suspects = HashSet<Vec<(NodeId, u64)>>;

impl Deadlocks {
    fn tell(&self, deadlock: &str, who: &str) {
        let at = text::moment(text::to_ns(SystemTime::now()));
        let mut broken = self.broken.lock();
        broken.insert(0, (Instant::now(), format!("{deadlock}. {who} got EDEADLK at {at}")));
        broken.truncate(MOST_TOLD);
    }

    pub fn problems(&self) -> Vec<String> {
        let mut broken = self.broken.lock();
        broken.retain(|(at, _)| at.elapsed() < TOLD_FOR);
        broken.iter().map(|(_, told)| told.clone()).chain(self.possible.lock().clone()).collect()
    }
}

pub(super) async fn watch(server: Arc<Server>) {
    tokio::spawn(room::watch(server.clone()));
    tokio::spawn(answer_curiosity(server.clone()));
    let (mut seen, mut searched) = (Suspects::new(), Instant::now());
    loop {
        sleep(LOOK_EVERY).await;
        let Some(waited) = server.mount.suspect_wait() else {
            server.deadlocks.possible.lock().clear();
            continue;
        };
        let nodes = server.node.roster(|roster| roster.members.len() as u32);
        let rest = (waited / 4).min(LONGEST_REST).max(REST_PER_NODE * nodes);
        if !seen.is_empty() || searched.elapsed() >= rest {
            seen = server.search(&seen).await.unwrap_or_default();
            searched = Instant::now();
        }
    }
}

/// See [`weir_mount::Mount::take_curiosity`].
async fn answer_curiosity(server: Arc<Server>) {
    loop {
        let nodes = server.node.roster(|roster| roster.members.len() as u32);
        sleep(LOOK_EVERY.max(REST_PER_NODE * nodes)).await;
        let is_curious = server.mount.take_curiosity();
        server.mount.hear(&if is_curious { server.blocked_everywhere().await } else { Vec::new() });
    }
}

impl Server {
    /// Breaks the deadlocks that were `seen` the last time too, and returns the new ones.
    async fn search(&self, seen: &Suspects) -> Option<Suspects> {
        let mut blocked = self.blocked_everywhere().await;
        let steps = timeout(ANSWER_LIMIT, self.node.call(Request::Query(Query::Steps))).await;
        let Outcome::Steps(steps) = steps.ok()?.ok()? else { return None };
        let (pipeline, mut new) = (self.node.pipeline(), Suspects::new());
        let is_mine = |deadlock: &&Deadlock| deadlock[0].0.id.0 == self.node.spec().id;
        let sure = deadlocks(&blocked, &pipeline, &steps);
        for deadlock in sure.iter().filter(is_mine) {
            let signature: Vec<_> =
                deadlock.iter().map(|(task, need)| (task.id.0, need.request)).collect();
            if seen.contains(&signature) {
                self.break_up(deadlock);
            } else {
                new.insert(signature);
            }
        }
        let mut possible = Vec::new();
        if sure.is_empty() {
            blocked.iter_mut().for_each(|task| task.is_idle = true);
            let tell = |deadlock| {
                format!(
                    "{}. Some of their processes are still at work, so none is given EDEADLK",
                    self.describe(deadlock)
                )
            };
            let all = deadlocks(&blocked, &pipeline, &steps);
            possible.extend(all.iter().filter(is_mine).take(MOST_TOLD).map(tell));
        }
        *self.deadlocks.possible.lock() = possible;
        Some(new)
    }

    /// Tasks that are left out, because their node does not answer, are in no deadlock.
    async fn blocked_everywhere(&self) -> Vec<Blocked> {
        self.ask_everyone(Ask::Blocked, self.mount.blocked().await).await.concat()
    }

    /// The answers of the members that give one in time, in order. This node's is `own`.
    async fn ask_everyone<T: DeserializeOwned>(&self, question: Ask, own: T) -> Vec<T> {
        let nodes: Vec<NodeId> = self.node.roster(|roster| {
            roster.members.iter().filter(|(_, it)| it.is_live()).map(|(&node, _)| node).collect()
        });
        let ask = async |node| {
            let mut conn = self.node.net().dial(node, Lane::Admin).await.ok()?;
            write_frame(&mut conn, &question).await.ok()?;
            next_frame(&mut conn).await.ok()
        };
        let (me, mut own) = (self.node.spec().id, Some(own));
        let others = nodes.iter().filter(|&&node| node != me);
        let answers = join_all(others.copied().map(|node| timeout(ANSWER_LIMIT, ask(node))));
        let mut answers = answers.await.into_iter().map(|answer| answer.ok().flatten());
        let answer_of = |node| if node == me { own.take() } else { answers.next().flatten() };
        nodes.into_iter().filter_map(answer_of).collect()
    }

    async fn end_listings_everywhere(&self, listings: Vec<(NodeId, u64)>, cause: &str) {
        if !listings.is_empty() {
            self.end_listings(&listings, cause);
            self.ask_everyone(Ask::EndListings(listings, cause.into()), ()).await;
        }
    }

    pub(super) fn end_listings(&self, listings: &[(NodeId, u64)], cause: &str) {
        let own = listings.iter().filter(|(node, _)| *node == self.node.spec().id);
        if own.filter(|(_, request)| self.mount.break_deadlock(*request, cause)).count() > 0 {
            self.deadlocks.tell(cause, "The listing");
        }
    }

    fn break_up(&self, deadlock: &Deadlock) {
        let told = self.describe(deadlock);
        if self.mount.break_deadlock(deadlock[0].1.request, &told) {
            self.deadlocks.tell(&told, "The first");
        }
    }

    fn describe(&self, deadlock: &Deadlock) -> String {
        let link = |(task, need): &(&Blocked, &Need)| {
            let who = task.step.as_deref().map_or("a program".into(), text::safe);
            let node = self.node.roster(|all| Some(all.members.get(&task.id.0)?.host.name.clone()));
            let (node, path) = (node.unwrap_or_default(), paths::show(&need.path));
            format!("{who} (pid {} on {node}) waits for {path}", need.pid)
        };
        format!(
            "a circle of tasks wait for each other: {}",
            text::some_of(deadlock.iter().map(link))
        )
    }
}
