//! What the rest of the cluster does to a growing file, and logging its end.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_core::{DirView, Effect, Name, Refusal, StepState};
use weir_node::Node;
use weir_rules::FileCommit;
use weir_tasks::{Ending, Event, Terms};

use super::Draft;
use crate::awaiting::{Walk, await_all, walk};
use crate::state::Fs;
use crate::state::events::FileEvent;

impl Fs {
    /// Passes the catalog's news on to the files that grow here. They have no task each to wait for
    /// it, since a program may leave tens of thousands closed until it exits.
    pub fn follow_catalog(self: &Arc<Self>) {
        let fs = Arc::downgrade(self);
        self.node.on_effect(move |effect| {
            let Some(fs) = fs.upgrade() else { return };
            match *effect {
                Effect::Retired => {
                    let all: Vec<_> = fs.drafts.iter().map(|draft| draft.clone()).collect();
                    let (me, cause) = (fs.node.incarnation(), Refusal::Retired.to_string());
                    all.iter().filter(|it| Some(it.id.home) != me).for_each(|it| it.fail(&cause));
                }
                Effect::Discard(id) => fs.draft(id).into_iter().for_each(|draft| draft.delete()),
                Effect::Wanted(id) => fs.wanted(id),
                _ => {}
            }
        });
    }

    pub(super) fn draft(&self, id: weir_core::GenId) -> Option<Arc<Draft>> {
        self.drafts.get(&id).map(|draft| draft.clone())
    }
}

impl Draft {
    /// Follows what the rule needs from the rest of the cluster.
    pub(super) async fn watch_others(self: Arc<Self>, node: Node, terms: Terms) {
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

    /// Waits while one of `paths` shows a failure that this file's own task is to make good: it is a
    /// retry, or has gone ahead of the log with that name.
    async fn await_rewrites(&self, node: &Node, paths: &[Name]) {
        let Some((task, fs)) = self.await_first_task().await else { return };
        if !paths.is_empty() {
            fs.unlogged.logged_for(task.key).await;
        }
        for path in paths.iter().filter(|_| task.identity.is_retry) {
            if let Ok(Walk::Found(place, _)) = walk(node, path, true).await {
                let is_rewritten = |view: &DirView| {
                    let failed =
                        view.get(&place.name).and_then(|it| it.file()?.current.failed_attempt());
                    (!task.identity.follows(failed)).then_some(())
                };
                node.wait_for(place.dir, Some(&place.name), |view, _| is_rewritten(view)).await;
            }
        }
    }

    pub(super) async fn log(self: Arc<Self>, fs: Arc<Fs>, decided: Ending) {
        self.created().await;
        let task = self.first_task();
        let _turn = match (&task, &decided) {
            (Some(task), Ok(())) => task.turns_to_commit.acquire().await.ok(),
            (Some(task), Err(_)) => task.turns_to_fail.acquire().await.ok(),
            (None, _) => None,
        };
        // Boxed, so that the files which wait for their turn take little memory.
        Box::pin(self.log_now(&fs, decided)).await;
    }

    async fn log_now(&self, fs: &Arc<Fs>, decided: Ending) {
        let logged = match decided {
            Ok(()) => match self.writer.commit(Some(self.mtime_ns.load(Relaxed))).await {
                Ok(_) => Ok(()),
                Err(Refusal::NotFound) => {
                    self.delete();
                    Ok(())
                }
                Err(Refusal::AlreadyFailed(failure)) => Err(failure.cause.as_str().into()),
                Err(refusal) => Err(refusal.to_string().into()),
            },
            Err(cause) => Err(cause),
        };
        if let Err(cause) = &logged {
            let path = self.link.path();
            tracing::warn!("{path} ({}) has failed: {cause}", fs.describe_rule(&path));
            // A refusal means that it is deleted, or that its node's retirement has failed it.
            if self.writer.fail(cause.to_string()).await.is_err() {
                self.log_size(fs);
            }
        }
        let failure = logged.as_ref().err().map(ToString::to_string);
        let (file, path, bytes) = (self.id, self.link.path(), self.len());
        fs.tell(FileEvent::Ended { file, path, bytes, failure });
        fs.drafts.remove(&self.id);
        self.logged(logged);
    }

    /// This node has shown more of it than it has reported, and a size must not shrink.
    fn log_size(&self, fs: &Arc<Fs>) {
        let (fs, id, safe_bytes) = (fs.clone(), self.id, self.writer.progress().safe_bytes);
        fs.unlogged_sizes.insert(id, safe_bytes);
        tokio::spawn(async move {
            fs.node.log_reached(id, safe_bytes).await;
            fs.unlogged_sizes.remove(&id);
        });
    }
}
