//! Results whose commits are on their way. Only the nodes that they grow on can tell them from unfinished ones.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use tokio::time::sleep;
use weir_core::{DirId, DirView, Entry, Incarnation, Kind, Name, State, Topic};
use weir_node::Node;

use super::LOOK_EVERY;
use crate::admin::Ask;
use crate::server::{Server, peers};

impl Server {
    /// Shows `visit` the directory `top`, and each below it in which something may be saved.
    pub(in crate::server) async fn visit_saving_dirs(
        &self,
        top: (DirId, Name),
        mut visit: impl FnMut(&Name, &DirView),
    ) {
        let (pipeline, mut pending) = (self.node.pipeline(), vec![top]);
        while let Some((dir, path)) = pending.pop() {
            self.node.sync(Topic::Dir(dir)).await;
            let view = self.node.look(dir, DirView::snapshot).await;
            pending.extend(view.entries().filter_map(|(name, entry)| {
                let Kind::Dir(below) = entry.kind else { return None };
                Some((below, path.join(&name))).filter(|it| pipeline.saves_within(&it.1))
            }));
            visit(&path, &view);
        }
    }

    /// The nodes on which results grow at or below `top`.
    pub(in crate::server) async fn homes_of_results(&self, top: &Name) -> BTreeSet<Incarnation> {
        let (pipeline, mut homes) = (self.node.pipeline(), BTreeSet::new());
        let mut note = |path: Name, entry: Entry| {
            let growing = entry.generations().filter(|it| it.state == State::Growing);
            homes
                .extend(growing.filter(|_| pipeline.save_to(&path).is_some()).map(|it| it.id.home));
        };
        let dir = match top.is_empty() {
            true => Some(DirId::ROOT),
            false => match self.node.resolve(top, true).await {
                Ok((_, Entry { kind: Kind::Dir(dir), .. })) => Some(dir),
                Ok((_, entry)) => {
                    note(top.clone(), entry);
                    None
                }
                Err(_) => None,
            },
        };
        if let Some(dir) = dir {
            let visit = |path: &Name, view: &DirView| {
                view.entries().for_each(|(name, entry)| note(path.join(&name), entry))
            };
            self.visit_saving_dirs((dir, top.clone()), visit).await;
        }
        homes
    }

    pub(in crate::server) async fn await_arriving(&self, top: &Name, homes: BTreeSet<Incarnation>) {
        let settle = async |home: Incarnation| match home.node() == self.node.spec().id {
            true => self.mount.settle(Some(top)).await,
            false => settle_elsewhere(self.node.clone(), home, top.clone()).await,
        };
        join_all(homes.into_iter().map(settle)).await;
    }
}

/// A node that is retired commits nothing more.
pub(in crate::server) async fn settle_elsewhere(node: Node, home: Incarnation, top: Name) {
    let ask =
        || peers::ask::<()>(&node, home.node(), || Ask::Settle { results_at: Some(top.clone()) });
    let answered = async {
        while ask().await.is_none() {
            sleep(LOOK_EVERY).await;
        }
    };
    let retired = async {
        while !node.roster(|roster| roster.is_retired(home)) {
            sleep(LOOK_EVERY).await;
        }
    };
    tokio::select! {
        () = answered => {}
        () = retired => {}
    }
}
