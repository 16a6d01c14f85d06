//! The end of a Slurm job. Its cluster's files go only once `save_to` is known to have every result.
//!
//! Whichever host first has that proof tells all servers, which take the marks out of their copies of the
//! cluster's folder. A host that still finds a mark keeps its files.

use std::fs;
use std::io::{ErrorKind, Write};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use tokio::signal::unix::Signal;
use tokio::time::{sleep, timeout};
use weir_net::NodeSpec;

use super::slurm::Job;
use crate::admin::{Ask, Client};
use crate::folder::{KEEPS_RESULTS, MAY_LACK_RESULTS};
use crate::launch::local::{self, Process};
use crate::{mountpoint, overflow, private, text};

/// Slurm's default gives a job that has ended 30 s before it kills it.
const LAST_SAVES: Duration = Duration::from_secs(20);
/// If the copies take longer than this, the hosts get ready to keep their files, in case they are killed.
const PERSIST_AFTER: Duration = Duration::from_secs(5);
/// Each node's host begins to look for the proof this much later than the one before, in case that is dead.
const TURN: Duration = Duration::from_secs(1);
/// How long the servers have to take the news.
const TELL_WITHIN: Duration = Duration::from_secs(5);
/// How long a server that has stopped may take to exit, once the job has ended.
const EXIT_WITHIN: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How seldom Slurm is asked about a job that has outlived a SIGTERM. Every host asks.
const SLOWEST_ASKING: Duration = Duration::from_secs(10);
const MARKS: [&str; 2] = [MAY_LACK_RESULTS, KEEPS_RESULTS];

/// The agent stays in a job's step beside this host's servers, and clears up after them, dead or alive.
pub(super) struct Stay {
    pub client: Client,
    pub nodes: Vec<NodeSpec>,
    /// Those that ran when their start ended.
    pub servers: Vec<Process>,
    pub job: Job,
    pub terminate: Signal,
}

impl Stay {
    /// A server wipes its folder before it exits, and Slurm may not know of a process that the agent has left.
    pub async fn until_job_ends(mut self) -> Result<()> {
        let discarded = async {
            while self.nodes.iter().any(|node| node.data_dir.exists()) {
                sleep(Duration::from_secs(1)).await;
            }
            join_all(self.servers.iter().map(Process::ended)).await;
        };
        let has_job_ended = tokio::select! {
            () = discarded => false,
            () = job_ends(&self.job, &mut self.terminate) => true,
        };
        let stopped = if has_job_ended { self.stop_servers().await } else { Ok(()) };
        drop(timeout(EXIT_WITHIN, join_all(self.servers.iter().map(Process::reap))).await);
        clear_up(&self.nodes, remove_link);
        stopped
    }

    async fn stop_servers(&self) -> Result<()> {
        let (cluster, nodes) = (&self.client.cluster, Vec::from_iter(&self.nodes));
        let is_wiped = !nodes.iter().any(|node| node.data_dir.exists());
        if is_wiped || self.are_results_saved().await {
            let cleared = local::clear_here(cluster, &nodes, true).await;
            // That does not find a server that has wiped its folder.
            join_all(self.servers.iter().map(|server| server.end(EXIT_WITHIN))).await;
            cleared?;
            // A folder may have been lost, and not discarded. Whoever discards a cluster empties its overflow.
            if !is_wiped {
                overflow::discard(cluster);
            }
        } else {
            self.tell(&self.nodes, &Ask::Stop { discard: false, is_all_saved: false }).await;
            local::clear_here(cluster, &nodes, false).await?;
        }
        Ok(())
    }

    /// The servers do not heed the job's SIGTERM, so that results can still be copied out.
    async fn are_results_saved(&self) -> bool {
        let cluster = &self.client.cluster;
        let marks = MARKS.map(|name| cluster.dir.join(name));
        let unmarked = async {
            while marks.iter().any(|mark| mark.try_exists().unwrap_or(true)) {
                sleep(LOOK_EVERY).await;
            }
        };
        let persist = async {
            sleep(PERSIST_AFTER).await;
            tokio::join!(self.note_kept(), self.tell(&self.nodes, &Ask::Persist));
            std::future::pending::<()>().await
        };
        tokio::select! {
            biased;
            () = unmarked => return true,
            () = self.prove_saved() => {}
            _ = timeout(LAST_SAVES, persist) => return false,
        }
        let was_kept = cluster.dir.join(KEEPS_RESULTS).exists();
        // A mark that stays, here or on a host that is not told, only keeps files that could go.
        marks.iter().for_each(|mark| drop(fs::remove_file(mark)));
        let stop = Ask::Stop { discard: true, is_all_saved: true };
        drop(timeout(TELL_WITHIN, self.tell(&cluster.nodes, &stop)).await);
        if was_kept {
            self.print("save_to has every result of this job after all").await;
        }
        true
    }

    /// A server that fails says so in its log, and nobody reads this process's output.
    async fn tell(&self, nodes: &[NodeSpec], ask: &Ask) {
        join_all(nodes.iter().map(|node| self.client.ask::<()>(node.id, ask))).await;
    }

    async fn prove_saved(&self) {
        let before = self.client.cluster.nodes.iter().take_while(|node| !self.nodes.contains(node));
        sleep(TURN * before.count() as u32).await;
        loop {
            for node in &self.nodes {
                if self.client.confirm_saved(node.id).await.is_ok() {
                    return;
                }
            }
            sleep(TURN).await;
        }
    }

    /// Keeps the next job from forgetting the cluster. The first host to do so says it in the job's output.
    async fn note_kept(&self) {
        let dir = &self.client.cluster.dir;
        let mark = private::file().write(true).create_new(true).open(dir.join(KEEPS_RESULTS));
        if !mark
            .and_then(|mark| mark.sync_all())
            .is_err_and(|it| it.kind() == ErrorKind::AlreadyExists)
        {
            let notice = format!(
                "save_to may lack results of this job, so its hosts keep their files; \
                 `weir up --cluster {}` says how to save them",
                text::path(dir)
            );
            self.print(&notice).await;
        }
    }

    /// Adds a line to the job's output. An interactive job has none.
    async fn print(&self, notice: &str) {
        if let Ok(path) = self.job.error_file().await
            && let Ok(mut output) = fs::File::options().append(true).open(path)
        {
            drop(output.write_all(format!("weir: {notice}\n").as_bytes()));
        }
    }
}

/// SIGTERM is also a warning, and the start of a preempted job's grace time. Only Slurm can tell.
async fn job_ends(job: &Job, terminate: &mut Signal) {
    terminate.recv().await;
    let mut pause = Duration::from_millis(500);
    while !job.is_over().await.unwrap_or(false) {
        let _ = timeout(pause, terminate.recv()).await;
        pause = (pause * 2).min(SLOWEST_ASKING);
    }
}

/// `weir down` on this host may put a mount's link back once, between its removal and its folder's.
fn clear_up(nodes: &[NodeSpec], mut remove_link: impl FnMut(&NodeSpec)) {
    for node in nodes.iter().chain(nodes) {
        remove_link(node);
        remove_folders(node);
    }
}

/// That of a stopped mount.
fn remove_link(node: &NodeSpec) {
    if mountpoint::is_served(&node.mount).is_ok_and(|is_served| !is_served) {
        let _ = mountpoint::clear(&node.mount);
        let _ = mountpoint::short_name(&node.mount).map(|(link, _)| fs::remove_file(link));
    }
}

/// Those that weir made for the job.
fn remove_folders(node: &NodeSpec) {
    for path in [&node.data_dir, &node.mount] {
        let made = path
            .ancestors()
            .skip(1)
            .take_while(|folder| folder.ancestors().any(private::is_scratch));
        made.for_each(|folder| _ = fs::remove_dir(folder));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jobs_folder_goes_though_weir_down_puts_the_mounts_link_back() {
        let disk = tempfile::tempdir().unwrap();
        let folder = disk.path().join("weir-0000abcd");
        fs::create_dir(&folder).unwrap();
        let (name, address, rack) = Default::default();
        let (mount, data_dir) = (folder.join("mount"), folder.join("data"));
        let node = NodeSpec { id: weir_core::NodeId(0), name, address, mount, data_dir, rack };
        mountpoint::remove(&node.mount).unwrap();
        let mut down = Some(mountpoint::remove);
        clear_up(&[node], |node| {
            remove_link(node);
            down.take().into_iter().for_each(|down| down(&node.mount).unwrap());
        });
        assert!(!folder.exists());
    }
}
