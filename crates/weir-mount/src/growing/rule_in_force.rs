//! A growing file goes by the rule in force, also after `weir apply` or another node's rename of its folder.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_core::{DirView, Name, Refusal, Shape, Topic};
use weir_node::Node;
use weir_node::awaiting::Place;
use weir_rules::Pipeline;
use weir_tasks::Terms;

use crate::growing::file::{GrowingFile, GrowingFiles};

impl GrowingFiles {
    /// Judges the files that grow here again, whenever the rules change.
    pub(super) fn follow_rules(self: &Arc<Self>) {
        let (table, mut changes) = (Arc::downgrade(self), self.node.roster_changes());
        let (mut old, version) = rules_of(&self.node);
        self.followed_rules.send_replace(version);
        self.runtime.spawn(async move {
            while changes.changed().await.is_ok() {
                let Some(table) = table.upgrade() else { return };
                let (new, version) = rules_of(&table.node);
                if !Arc::ptr_eq(&old, &new) {
                    for growing in table.within(b"") {
                        growing.follow_rules(&old, &new);
                        tokio::task::consume_budget().await;
                    }
                    old = new;
                }
                table
                    .followed_rules
                    .send_if_modified(|it| std::mem::replace(it, version) != version);
            }
        });
    }

    /// Returns once all go by this version of the rules, or a later one.
    pub async fn await_rules(&self, version: u64) {
        drop(self.followed_rules.subscribe().wait_for(|&it| it >= version).await);
    }

    /// The first few files that could not go by `new` rules, since the log has another size for them.
    pub fn bound_to_old_rules(self: &Arc<Self>, new: &Pipeline) -> Vec<Name> {
        let (old, awake) = (self.node.pipeline(), self.all_awake());
        let is_bound = |growing: &&Arc<GrowingFile>| {
            growing.new_terms(&old, new).is_some_and(|terms| growing.has_other_size(&terms))
        };
        awake.iter().filter(is_bound).map(|growing| growing.named.path()).take(10).collect()
    }
}

impl GrowingFile {
    fn terms_at(&self, pipeline: &Pipeline, path: &Name) -> Terms {
        Terms::of(pipeline, path, self.first_task().and_then(|task| task.step.clone()).as_ref())
    }

    /// Its terms under the `new` rules, if they differ from those under the `old`.
    fn new_terms(&self, old: &Pipeline, new: &Pipeline) -> Option<Terms> {
        let path = self.named.path();
        let terms = self.terms_at(new, &path);
        let is_judged = !self.is_decided() && !self.named.unlinked.load(Relaxed);
        (is_judged && terms != self.terms_at(old, &path)).then_some(terms)
    }

    /// Whether it has declared a size that these terms do not ask for.
    pub fn has_other_size(&self, terms: &Terms) -> bool {
        let declared_bytes = self.writer.shape().declared_bytes;
        declared_bytes.is_some() && declared_bytes != terms.shape.declared_bytes
    }

    /// Gives it other terms, but for its shape, which is in the log and stays.
    pub fn take_terms(&self, terms: Terms) {
        let shape = Shape { declared_bytes: terms.shape.declared_bytes, ..self.writer.shape() };
        self.set_terms(Terms { shape, ..terms });
    }

    pub fn follow_rules(&self, old: &Pipeline, new: &Pipeline) {
        match self.new_terms(old, new) {
            // It was started after `weir apply` had looked for such files.
            Some(terms) if self.has_other_size(&terms) => {
                self.fail("`weir apply` has changed the size that it had declared")
            }
            Some(terms) => self.take_terms(terms),
            None => {}
        }
    }

    /// Another node refuses to move a growing file's folder into a stricter rule. This refuses the commit of a
    /// file that was created too late for that node to see.
    pub(super) async fn check_not_moved(&self, node: &Node) -> Result<(), Refusal> {
        let stricter_path = || {
            let (place, pipeline) = (self.named.place(), node.pipeline());
            let now = node.try_look(place.dir, |view| path_in(view, &place))??;
            let terms_at = |path| self.terms_at(&pipeline, path);
            (now != place.path && terms_at(&now).ask_more_than(&terms_at(&place.path)))
                .then_some(now)
        };
        if stricter_path().is_none() {
            return Ok(());
        }
        // The view may be behind this node's own rename.
        node.sync(Topic::Dir(self.named.dir())).await;
        let refusal = |now| format!("it was moved to {now}, whose rule it has not met");
        stricter_path().map_or(Ok(()), |now| Err(Refusal::Invalid(refusal(now))))
    }

    /// What its `terms` come to once its folder has been moved, with the files that it is to commit after.
    pub(super) async fn terms_if_moved(&self, node: &Node, terms: &Terms) -> Option<Terms> {
        node.sync(Topic::Dir(self.named.dir())).await;
        let place = self.named.place();
        let now = node.look(place.dir, |view| path_in(view, &place)).await?;
        let new = self.terms_at(&node.pipeline(), &now);
        let mut prerequisites = new.prerequisites;
        if new.commit != terms.commit {
            prerequisites = terms.prerequisites.clone();
            let (from, to) = moved_folder(&place.path, &now);
            for path in &mut prerequisites {
                if let Some(below) = path.strip_prefix(&*from.join(b"")) {
                    *path = to.join(below);
                }
            }
        }
        (prerequisites != terms.prerequisites).then(|| Terms { prerequisites, ..terms.clone() })
    }

    /// Waits until [`Self::terms_if_moved`] has any.
    pub(super) async fn await_move(&self, node: &Node, terms: &Terms) -> Terms {
        let mut place = self.named.place();
        loop {
            let moved = |view: &DirView| path_in(view, &place).filter(|now| *now != place.path);
            place.path = node.wait_for(place.dir, Some(b""), |view, _| moved(view)).await;
            if let Some(moved) = self.terms_if_moved(node, terms).await {
                return moved;
            }
        }
    }
}

fn rules_of(node: &Node) -> (Arc<Pipeline>, u64) {
    node.roster(|roster| (roster.rules.pipeline.clone(), roster.rules.version))
}

/// The path that `place` has now, by the view of its directory.
fn path_in(view: &DirView, place: &Place) -> Option<Name> {
    view.info().exists.then(|| view.info().path.join(&place.name))
}

/// The old and new paths of the highest folder whose rename would take a file from `old` to `new`.
fn moved_folder(old: &Name, new: &Name) -> (Name, Name) {
    match (old.split(), new.split()) {
        ((from, name), (to, same)) if name == same && !from.is_empty() && !to.is_empty() => {
            moved_folder(&from.into(), &to.into())
        }
        _ => (old.clone(), new.clone()),
    }
}
