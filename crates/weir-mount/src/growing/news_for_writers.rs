//! What the rest of the cluster does to a growing file.

use std::sync::Arc;

use tokio::time::Instant;
use weir_core::{DirView, Effect, Name, Refusal, StepState};
use weir_node::Node;
use weir_node::awaiting::{WANTED_FOR, Walk, are_committed, await_all, walk};
use weir_rules::FileCommit;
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
                    table.get(id).into_iter().for_each(|growing| growing.delete())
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
    /// Follows what the rule needs from the rest of the cluster.
    pub async fn watch_others(self: Arc<Self>, node: Node, terms: Terms) {
        self.await_rewrites(&node, &terms.prerequisites).await;
        match (&terms.commit, &terms.step) {
            (FileCommit::After(_), _) => match await_all(&node, &terms.prerequisites).await {
                Ok(()) => self.tell_under(&terms, Event::PrerequisitesMet),
                Err(error) => self.tell_under(&terms, Event::Failed(error.to_string().into())),
            },
            (FileCommit::Closes(_), Some(step)) => {
                let mut changes = node.roster_changes();
                loop {
                    let step = node.roster(|roster| roster.step(step));
                    let has_ended = matches!(step, StepState::Succeeded | StepState::Failed);
                    self.tell_under(&terms, Event::StepEnded(has_ended));
                    if changes.changed().await.is_err() {
                        break;
                    }
                }
            }
            _ => {}
        }
    }

    /// For a `close`: what was committed earlier may have been removed or begun again since.
    pub async fn check_prerequisites(&self, node: &Node) {
        let terms = self.state.borrow().growth.terms().clone();
        if !Box::pin(are_committed(node, &terms.prerequisites)).await
            && !Box::pin(has_lost_a_dir(node, &terms.prerequisites)).await
        {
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

    /// Waits while one of `paths` shows a failure that this file's own task is to make good, as a retry.
    async fn await_rewrites(&self, node: &Node, paths: &[Name]) {
        let Some(task) = self.await_first_task().await else { return };
        for path in paths.iter().filter(|_| task.identity.is_retry) {
            if let Ok(Walk::Found(place, _)) = walk(node, path, true).await {
                let is_rewritten = |view: &DirView| {
                    let entry = view.get(&place.name);
                    let file = entry.as_ref().and_then(|entry| entry.file());
                    (!file.is_some_and(|file| task.identity.has_left_failed(file))).then_some(())
                };
                node.wait_for(place.dir, Some(&place.name), |view, _| is_rewritten(view)).await;
            }
        }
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

/// Whether the directory of one of `paths` has gone, as when it is moved with the file that waits.
async fn has_lost_a_dir(node: &Node, paths: &[Name]) -> bool {
    for path in paths {
        if let Ok(Walk::Missing(place)) = walk(node, path, true).await
            && place.path != *path
        {
            return true;
        }
    }
    false
}
