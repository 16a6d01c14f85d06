//! What the rest of the cluster does to a growing file.

use std::sync::Arc;

use tokio::time::Instant;
use weir_core::{Effect, Refusal};
use weir_fs::commit_rules::{await_own_rewrites, follow};
use weir_node::Node;
use weir_node::awaiting::{WANTED_FOR, are_committed};
use weir_tasks::{Event, Terms};

use crate::growing::file::{GrowingFile, GrowingFiles};

impl GrowingFiles {
    /// Passes the catalog's news on to the files that grow here. They have no task each to wait for
    /// it, since a program may leave tens of thousands closed until it exits.
    pub fn follow_catalog(self: &Arc<Self>) {
        let table = Arc::downgrade(self);
        self.node.on_effect(move |effect| {
            let Some(table) = table.upgrade() else { return };
            match *effect {
                Effect::Retired => {
                    let all = table.all_awake();
                    let (me, cause) = (table.node.incarnation(), Refusal::Retired.to_string());
                    all.iter().filter(|it| Some(it.id.home) != me).for_each(|it| it.fail(&cause));
                }
                Effect::Discard(id) => {
                    table.get(id).into_iter().for_each(|growing| growing.lose_name(&table.node))
                }
                Effect::Wanted(id) => {
                    if let Some(growing) = table.get(id) {
                        growing.will_be_wanted();
                        growing.want(Instant::now() + WANTED_FOR);
                    }
                }
                _ => {}
            }
        });
    }
}

impl GrowingFile {
    pub const FORGOTTEN: &str = "its name was lost with most of its shard's disks";

    /// The catalog does not have it any more.
    fn lose_name(&self, node: &Node) {
        if node.may_be_forgotten(self.id) { self.fail(Self::FORGOTTEN) } else { self.delete() }
    }

    /// Follows what the rule needs from the rest of the cluster.
    pub async fn watch_others(self: Arc<Self>, node: Node, terms: Terms) {
        if let Some(task) = self.await_first_task().await {
            await_own_rewrites(&node, &task.identity, &terms.prerequisites).await;
        }
        if terms.prerequisites.is_empty() {
            return follow(&node, &terms, |event| self.tell_under(&terms, event)).await;
        }
        let verdict = parking_lot::Mutex::new(None);
        let judged = async {
            follow(&node, &terms, |event| *verdict.lock() = Some(event)).await;
            // What has the old paths by now says nothing of this file.
            if let Some(moved) = Box::pin(self.terms_if_moved(&node, &terms)).await {
                return moved;
            }
            verdict.lock().take().into_iter().for_each(|event| self.tell_under(&terms, event));
            std::future::pending().await
        };
        let moved = tokio::select! {
            moved = Box::pin(self.await_move(&node, &terms)) => moved,
            moved = judged => moved,
        };
        self.update(|state| {
            if *state.growth.terms() == terms && state.growth.is_growing() {
                state.tell(Event::Renamed(moved));
                self.watch_terms(state);
            }
        });
    }

    /// For a `close`: what was committed earlier may have been removed or begun again since.
    pub async fn check_prerequisites(&self, node: &Node) {
        let terms = self.state.borrow().growth.terms().clone();
        if !Box::pin(are_committed(node, &terms.prerequisites)).await {
            self.update(|state| {
                if *state.growth.terms() == terms && state.growth.is_growing() {
                    state.tell(Event::PrerequisitesUnmet);
                    self.watch_terms(state);
                }
            });
        }
    }

    pub fn are_prerequisites_met(&self) -> bool {
        self.state.borrow().growth.are_prerequisites_met()
    }
}

impl GrowingFile {
    /// Another task waits for its commit, and will say so again before `until` if it still does.
    pub fn want(&self, until: Instant) {
        // Not through `update`, which would take an open file's ring away.
        self.state.send_modify(|state| state.wanted_until = Some(until));
        if self.state.borrow().growth.handles() == 0 {
            self.tell(Event::Wrote);
        }
    }
}
