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
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use weir_net::{Cluster, NodeSpec};

use super::slurm::Job;
use crate::admin::{Ask, Client};
use crate::folder::{KEEPS_RESULTS, MAY_LACK_RESULTS};
use crate::launch::local::{self, Process};
use crate::{mountpoint, overflow, private, text};

/// Slurm's default for the time from a job's end to the killing of its processes.
pub(super) const USUAL_KILL_WAIT: Duration = Duration::from_secs(30);
/// If the copies take longer than this, the hosts get ready to keep their files, in case they are killed.
const PERSIST_AFTER: Duration = Duration::from_secs(5);
/// Each host begins to look for the proof this much later than the one before, in case that is dead.
const TURN: Duration = Duration::from_secs(1);
/// How many hosts ask Slurm as soon as they are signalled. The others first wait for their answer.
const FIRST_ASKERS: u32 = 4;
/// In the cluster's folder. It names the run of a job that Slurm has said is over.
const OVER: &str = "logs/job-is-over";
/// How long the servers have to take the news.
const TELL_WITHIN: Duration = Duration::from_secs(5);
/// How long a server that has stopped may take to exit, once the job has ended.
const EXIT_WITHIN: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How seldom Slurm is asked about a job that has outlived a SIGTERM.
const SLOWEST_ASKING: Duration = Duration::from_secs(10);
const MARKS: [&str; 2] = [MAY_LACK_RESULTS, KEEPS_RESULTS];

/// The agent stays in a job's step beside this host's servers, and clears up after them, dead or alive.
pub(super) struct Stay {
    pub client: Client,
    pub nodes: Vec<NodeSpec>,
    /// Those that ran when their start ended.
    pub servers: Vec<Process>,
    pub job: Job,
    pub kill_wait: Duration,
    pub terminate: Signal,
}

impl Stay {
    /// A server wipes its folder before it exits, and Slurm may not know of a process that the agent has left.
    pub async fn until_job_ends(mut self) -> Result<()> {
        let (nodes, pace) = (&self.nodes, self.pace());
        let discarded = async {
            while nodes.iter().any(|node| node.data_dir.exists()) {
                sleep(Duration::from_secs(1)).await;
            }
            join_all(self.servers.iter().map(Process::ended)).await;
        };
        let ended_at = tokio::select! {
            () = discarded => None,
            at = job_ends(&self.job, &self.client.cluster, pace, &mut self.terminate) => Some(at),
        };
        let stopped = match ended_at {
            Some(at) => self.stop_servers(at).await,
            None => Ok(()),
        };
        drop(timeout(EXIT_WITHIN, join_all(self.servers.iter().map(Process::reap))).await);
        clear_up(&self.nodes, remove_link);
        stopped
    }

    fn pace(&self) -> Pace {
        let all = &self.client.cluster.nodes;
        let own = all.iter().position(|node| self.nodes.contains(node)).unwrap_or(0);
        Pace { turn: turn(own, all.len()), turns: all.len() as u32, kill_wait: self.kill_wait }
    }

    async fn stop_servers(&self, ended_at: Instant) -> Result<()> {
        let (cluster, nodes) = (&self.client.cluster, Vec::from_iter(&self.nodes));
        let is_wiped = !nodes.iter().any(|node| node.data_dir.exists());
        if is_wiped || self.are_results_saved(ended_at).await {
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
    async fn are_results_saved(&self, ended_at: Instant) -> bool {
        let (cluster, pace) = (&self.client.cluster, self.pace());
        let marks = MARKS.map(|name| cluster.dir.join(name));
        let unmarked = async {
            while marks.iter().any(|mark| mark.try_exists().unwrap_or(true)) {
                sleep(LOOK_EVERY).await;
            }
        };
        let persist = async {
            sleep_until(ended_at + pace.shortened(PERSIST_AFTER)).await;
            tokio::join!(self.note_kept(), self.tell(&self.nodes, &Ask::Persist));
            std::future::pending::<()>().await
        };
        tokio::select! {
            biased;
            () = unmarked => return true,
            () = self.prove_saved(ended_at + pace.shortened(TURN) * pace.turn) => {}
            _ = timeout_at(ended_at + self.kill_wait * 2 / 3, persist) => return false,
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

    async fn prove_saved(&self, from: Instant) {
        sleep_until(from).await;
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

/// When this host does what only a few should.
#[derive(Clone, Copy)]
struct Pace {
    turn: u32,
    turns: u32,
    kill_wait: Duration,
}

impl Pace {
    /// In proportion, where Slurm gives less time than usual.
    fn shortened(self, usual: Duration) -> Duration {
        usual.mul_f64(self.kill_wait.div_duration_f64(USUAL_KILL_WAIT).min(1.0))
    }

    /// Where the hosts share no folder, their questions are spread over the time until files are put on disk.
    fn before_asking(self) -> Duration {
        let spread = TURN + (PERSIST_AFTER - TURN) * self.turn / self.turns;
        if self.turn < FIRST_ASKERS { Duration::ZERO } else { self.shortened(spread) }
    }
}

/// The place of the `nth` of `all` hosts in an order whose first few lie far apart, so that no lost rack has them
/// all. Multiples of the golden ratio are spread evenly, and have no period.
fn turn(nth: usize, all: usize) -> u32 {
    let key = |nth: usize| (nth as u32).wrapping_mul(0x9e37_79b9);
    (0..all).filter(|&other| key(other) < key(nth)).count() as u32
}

/// SIGTERM is also a warning, and the start of a preempted job's grace time. Only Slurm can tell. Gives the time
/// from which the job's last seconds count.
async fn job_ends(job: &Job, cluster: &Cluster, pace: Pace, terminate: &mut Signal) -> Instant {
    let (note, run) = (cluster.dir.join(OVER), format!("{} {}", cluster.fingerprint(), job.run()));
    terminate.recv().await;
    // A large job that is in its grace time asks 20 times a second at most.
    let slowest = SLOWEST_ASKING.max(Duration::from_millis(50) * pace.turns);
    let mut pause = Duration::from_millis(500).max(pace.before_asking() * 4);
    loop {
        let woken_at = Instant::now();
        let is_noted = || weir_net::trust::read_own(&note).is_ok_and(|noted| noted == run);
        while !is_noted() && woken_at.elapsed() < pace.before_asking() {
            sleep(LOOK_EVERY).await;
        }
        if is_noted() {
            return woken_at;
        }
        if job.is_over().await.unwrap_or(false) {
            // Without it, the others ask.
            drop(private::write(&note, &run));
            return woken_at;
        }
        let _ = timeout(pause, terminate.recv()).await;
        pause = (pause * 2).min(slowest);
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
    fn one_of_the_first_eight_turns_outlasts_any_one_rack_of_three_or_more() {
        for (hosts, racks) in
            [3, 9, 63, 500, 2000].into_iter().flat_map(|it| [3, 4, 8].map(|racks| (it, racks)))
        {
            let first = Vec::from_iter((0..hosts).filter(|&nth| turn(nth, hosts) < 8));
            assert_eq!(first.len(), hosts.min(8));
            // Racks have neighbours, or take the hosts in turn.
            assert!(first.iter().any(|nth| nth * racks / hosts != 0), "{hosts} {racks}");
            assert!(first.iter().any(|nth| nth % racks != 0), "{hosts} {racks}");
        }
    }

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
