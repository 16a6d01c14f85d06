//! Looking for writers that wait for their own readers' listings, by means that weir is not told of.
//!
//! Only a node with a writer that polls, or a writer or script that only waits for a task that it has
//! started, asks the others.

use std::sync::Arc;
use std::time::Instant;

use tokio::time::sleep;
use weir_tasks::{
    Pass, Standstill, behind_calm_launchers, past_launchers, past_pollers, past_scripts,
};

use super::{LONGEST_REST, LOOK_EVERY, REST_PER_NODE};
use crate::admin::Ask;
use crate::server::Server;

const CAUSE: &str = "a listing waits for the task that started its own, which has done nothing for 10 \
    minutes. Give the folder a directory rule, or add the reader to the rule's `poll`";

pub(super) async fn watch(server: Arc<Server>) {
    let (mut since, mut searched) = (Instant::now(), Instant::now());
    loop {
        sleep(LOOK_EVERY / 2).await;
        if !(server.mount.survey_writers().await | server.mount.survey_scripts().await) {
            since = Instant::now();
            continue;
        }
        let own = server.mount.progress();
        server.mount.allow(&past_launchers(&Vec::from_iter(&own)));
        let nodes = server.node.roster(|roster| roster.members.len() as u32);
        if searched.elapsed() >= (since.elapsed() / 16).min(LONGEST_REST).max(REST_PER_NODE * nodes)
        {
            let all = server.ask_everyone(Ask::Standstill, server.standstill()).await;
            if server.release(&all).await {
                since = Instant::now();
            }
            searched = Instant::now();
        }
    }
}

impl Server {
    /// Whether it found a listing to let go.
    pub(super) async fn release(&self, all: &[Standstill]) -> bool {
        let tasks = &Vec::from_iter(all.iter().flat_map(|node| &node.progress));
        let scripts = Vec::from_iter(all.iter().flat_map(|node| &node.scripts));
        let pollers = past_pollers(tasks, &self.node.pipeline());
        let passes = [past_launchers(tasks), pollers, past_scripts(tasks, &scripts)].concat();
        let found = !passes.is_empty();
        self.pass_over(passes).await;
        self.end_listings_everywhere(behind_calm_launchers(tasks), CAUSE).await;
        found
    }

    pub(super) async fn pass_over(&self, passes: Vec<Pass>) {
        if !passes.is_empty() {
            self.mount.allow(&passes);
            self.ask_everyone(Ask::PassOver(passes), ()).await;
        }
    }
}
