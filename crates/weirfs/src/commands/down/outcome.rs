//! Whether `weir down` has kept every committed file, and telling the operator.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_core::{FileCounts, NodeId};
use weir_net::NodeSpec;

use crate::admin::{Client, Overview, Survey};
use crate::text;

/// The catalog's account of the files, once the nodes have been told to save.
pub struct Account {
    pub overview: Option<Overview>,
    /// Whether each file that is not counted as lost has a copy on a node that has confirmed its save.
    is_sure: bool,
}

/// How the stopping went.
pub struct Stopping<'a> {
    pub stopped: usize,
    /// The nodes that have confirmed no save.
    pub absent: Vec<&'a NodeSpec>,
    pub discard: bool,
}

impl Account {
    pub fn of(survey: &Survey, saved: &[NodeId]) -> Self {
        let is_sure = survey.overview.as_ref().filter(|it| it.is_complete()).is_some_and(|it| {
            let confirmed = survey.answering().filter(|(node, _)| saved.contains(&node.id));
            let confirmed = Vec::from_iter(confirmed.filter_map(|(_, vitals)| vitals.incarnation));
            let listed = it.answered().flat_map(|shard| shard.copies.keys());
            let unsure = BTreeSet::from_iter(listed.filter(|holder| !confirmed.contains(holder)));
            let files = it.files();
            unsure.is_empty() || unsure.len() == 1 && files.under_replicated == files.lost
        });
        Self { overview: survey.overview.clone(), is_sure }
    }

    /// As many as the rules allow for.
    fn most_absent(&self) -> usize {
        let copies = self.overview.as_ref().map(|it| it.rules.pipeline.most_copies());
        copies.unwrap_or_default().losses()
    }

    /// Gives the catalog time to strike the nodes that have gone, and to count what went with them.
    pub async fn take(client: &Client, first: &Survey, saved: &[NodeId]) -> Self {
        let (mut account, deadline) =
            (Self::of(first, saved), Instant::now() + client.catalog_limit());
        let mut may_learn = first.nodes.len() <= saved.len() + account.most_absent()
            && first.answering().any(|(_, vitals)| vitals.serving);
        while !account.is_sure && may_learn {
            sleep(Duration::from_millis(100)).await;
            let survey = Survey::take(client).await;
            account = Self::of(&survey, saved);
            may_learn = Instant::now() < deadline;
        }
        account
    }

    /// Returns false if a committed file may be gone that was not meant to go.
    pub fn tell(&self, Stopping { stopped, absent, discard }: Stopping) -> bool {
        let was_running = stopped > 0;
        let stopped = match was_running {
            true => format!("Stopped {}", text::count(stopped, "node")),
            false => "No node was running".into(),
        };
        if discard {
            println!("{stopped}. All files are discarded.");
            return true;
        }
        let files = self.overview.as_ref().map_or(FileCounts::default(), Overview::files);
        let is_doubtful =
            was_running && absent.len() > if self.is_sure { self.most_absent() } else { 0 };
        if is_doubtful {
            eprintln!(
                "weir: {} confirmed no save, so files that only they held in memory may be lost",
                text::some_of(absent.iter().map(|node| &node.name))
            );
        }
        if let Some(overview) = self.overview.as_ref().filter(|_| files.lost > 0) {
            let (lost, paths) =
                (text::count(files.lost, "committed file"), text::some_of(overview.lost_paths()));
            eprintln!("weir: no running node held {lost}: {paths}");
        }
        if files.growing > 0 {
            eprintln!(
                "weir: {} had not been committed, and will have failed",
                text::count(files.growing, "growing file")
            );
        }
        match self.is_sure && !is_doubtful {
            true => println!(
                "{stopped}. {} will be back after `weir up`.",
                text::count(files.committed - files.lost, "committed file")
            ),
            false => println!("{stopped}."),
        }
        !is_doubtful && files.lost == 0
    }
}
