//! Results whose commits are on their way. Only the nodes that they grow on can tell them from unfinished ones.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use tokio::time::sleep;
use weir_core::{DirId, DirView, Incarnation, Kind, Level, Name, State, Topic};
use weir_net::{Lane, write_frame};

use super::LOOK_EVERY;
use crate::admin::{Ask, next_frame};
use crate::server::Server;

impl Server {
    /// Shows `visit` each directory at or below which something may be saved.
    pub(in crate::server) async fn visit_saving_dirs(
        &self,
        mut visit: impl FnMut(&Name, &DirView),
    ) {
        let (pipeline, mut pending) = (self.node.pipeline(), vec![(DirId::ROOT, Name::default())]);
        while let Some((dir, path)) = pending.pop() {
            self.node.sync(Topic::Dir(dir)).await;
            let look = |view: &DirView| {
                pending.extend(view.entries().filter_map(|(name, entry)| {
                    let Kind::Dir(below) = entry.kind else { return None };
                    Some((below, path.join(&name))).filter(|it| pipeline.saves_within(&it.1))
                }));
                visit(&path, view);
            };
            self.node.look(dir, look).await;
        }
    }

    pub(super) async fn await_arriving(&self) {
        let (pipeline, mut homes) = (self.node.pipeline(), BTreeSet::new());
        let note = |path: &Name, view: &DirView| {
            for (name, entry) in view.entries() {
                let growing = entry.generations().filter(|it| it.state == State::Growing);
                let saved = growing.filter(|_| pipeline.save_to(&path.join(&name)).is_some());
                homes.extend(saved.map(|it| it.id.home));
            }
        };
        self.visit_saving_dirs(note).await;
        join_all(homes.into_iter().map(|home| self.settle_on(home))).await;
    }

    /// A node that is retired commits nothing more.
    async fn settle_on(&self, home: Incarnation) {
        if home.node() == self.node.spec().id {
            return self.mount.settle(true).await;
        }
        let ask = async || {
            let mut conn = self.node.net().dial(home.node(), Lane::Admin).await.ok()?;
            write_frame(&mut conn, &Ask::Settle { saved_only: true }).await.ok()?;
            next_frame::<()>(&mut conn).await.ok()
        };
        let answered = async {
            while self.node.roster(|roster| roster.level) >= Level::SETTLED && ask().await.is_none()
            {
                sleep(LOOK_EVERY).await;
            }
        };
        let retired = async {
            while !self.node.roster(|roster| roster.is_retired(home)) {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            () = answered => {}
            () = retired => {}
        }
    }
}
