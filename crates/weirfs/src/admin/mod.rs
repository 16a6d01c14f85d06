//! What the commands ask of servers, over the Admin lane.
//!
//! A connection carries one [`Ask`]. Each frame that comes back is a `Result<T, String>`, with the
//! `T` that the ask names. Closing the connection calls the ask off.

mod client;
mod levels;
pub mod loss;
mod overflow;
mod own_task;
mod route;
pub mod scans;
mod slow;
mod stalls;
mod survey;
pub mod tasks;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::{
    DirInfo, Entry, FileCounts, Generation, GroupId, Incarnation, Member, Name, NodeId, Progress,
    RootOp, Rules, ShardStats, StepReport,
};

pub use client::{Client, NoQuorum, Refused, in_doubt, next_frame};
pub use survey::{NodeState, Survey, SurveyedNode};

/// How long commits that are on their way may take. They can be waiting for room that will never come.
pub const COMMIT_LIMIT: Duration = Duration::from_secs(30);
/// The most that a frame may hold: room for a large pipeline file.
pub const FRAME_BYTES: usize = 16 << 20;
/// Begins the temporary name of the copy that [`Ask::Accept`] makes.
pub const DRAFT: &str = ".weir-accept-";

#[derive(Serialize, Deserialize)]
pub enum Ask {
    /// [`Vitals`], at once and from this server alone.
    Vitals,
    /// [`Overview`], within seconds, of whatever part of the catalog answers.
    Overview,
    /// `()`, once the mount works.
    Ready,
    /// `()`, once this server's committed files are on its disk.
    Persist,
    /// `(u64, Option<Name>)`: how many of its copies are still needed, and one of them.
    HandOver,
    /// `()`, once the copies that repair has brought it are on its disk.
    SaveRepairs,
    /// `()`, once this server commits and renames nothing, which lasts until the asker hangs up.
    HoldChanges,
    /// `()`, once no new program can reach the mount.
    Unmount,
    /// `()`, just before the server ends. It is told whether `save_to` has every result.
    Stop { discard: bool, is_all_saved: bool },
    /// `()`, once it is logged.
    Change(RootOp),
    /// `()`.
    Expect { dir: Name, files: u64 },
    /// [`Facts`].
    Inspect(Name),
    /// Pages of `Vec<Listed>` for a directory, and an empty one at the end.
    List(Name),
    /// [`Notes`] on this path, from this server alone.
    Notes(Name),
    /// `()`, once it has come. `pid` is a process of the server's host, whose task is waiting.
    /// `is_top` tells the top of the mount from no path.
    Wait { path: Name, saved: bool, is_top: bool, pid: Option<u32>, ancestors: Vec<u32> },
    /// `bool`: whether a process of this server's, outside `weir run`, is still making this folder.
    IsFilling { path: Name, is_empty: bool, except: Vec<u32> },
    /// [`Salvaged`], then pieces of the file as `ByteBuf`, and an empty one at the end.
    Salvage { path: Name, version: Version },
    /// [`Restored`], once the last committed generations are back in place of failed ones.
    Restore(Name),
    /// This many MiB as `ByteBuf` pieces, to time the network.
    Ballast { mib: u8 },
    /// This server's record of the night as `ByteBuf` pieces, and an empty one at the end.
    Record,
    /// `Vec<Blocked>`, of this server's tasks.
    Blocked,
    /// `Standstill`: which files this server's waiting tasks keep.
    Standstill,
    /// `()`, once those of these listings that are this server's have got `EDEADLK`, for this cause.
    EndListings(Vec<(NodeId, u64)>, String),
    /// `u64`: how many names it has removed.
    Remove { path: Name, recursive: bool },
    /// `bool`: whether this process of the server's host is in a task. What it then removes through the
    /// mount is saved all the same.
    KeepCopies { pid: u32 },
    /// `()`. Only an earlier release asks it, and nothing is done.
    EndRemovals { pids: Vec<u32> },
    /// `Vec<FailedTask>`: the next few whose numbers are above this.
    FailedTasks { after: u64 },
    /// `Vec<Result<u64, String>>`: each file's size, now that it is committed as cut short. For a folder,
    /// how many at or below it no longer wait for a failed task's retry.
    Accept { paths: Vec<Name>, force: bool },
    /// `Vec<Option<u64>>`: how much survives of each failed generation, if a holder says so in time.
    Survivors(Vec<Generation>),
    /// `()`, once this server has compiled these rules, which it keeps until the caller hangs up.
    Compile(Arc<str>),
    /// `()`. For the next few seconds, groups without a majority go on from what is left of them.
    AcceptLoss,
    /// `()`. No group waits for this node any longer, unless it is heard from.
    GiveUp(NodeId),
    /// `Option<bool>`: whether the attempt with this number has succeeded, once it has ended.
    HasSucceeded(u64),
    /// `Vec<LiveTask>`, of this server.
    Tasks,
    /// The numbers of those of this server's attempts that had exited 0, once the others can change nothing more.
    Cancel(Vec<u64>),
    /// [`Unusable`], within seconds.
    Unusable,
    /// Nothing. The next frame is a change that a command makes as this process of the server's host, and
    /// that is refused if the process's task can change nothing more. It needs level 12.
    ForTask { pid: u32 },
    /// Nothing, once the catalog knows which of its files the overflow lacks. It needs level 12.
    SeekMissing,
    /// Nothing, once the commits that are on their way on this node are logged: all, or those of the results
    /// at or below a path. It needs level 12.
    Settle { results_at: Option<Name> },
    /// `()`, once this server's growing files go by this version of the rules. It needs level 12.
    FollowsRules(u64),
    /// What that node answers, for a server whose own link to it may be cut. It needs level 12.
    Relay(NodeId, Box<Ask>),
    /// As [`Ask::Salvage`], once the growing file at `copy` has the original's mark. It needs level 12.
    SalvageInto { path: Name, version: Version, copy: Name },
    /// Pages of `Some(Vec<ScanRow>)`, and `None` at the end.
    Scans,
    /// `Option<Kinship>`: what the asker needs to have ranks of this server's task with this number, unless that has ended.
    Join(u64),
    /// `()`. That task's time is not to count for so long.
    Excuse(u64, Duration),
    /// `Option<String>`: what it waits for whenever that changes, and then `None`. It hangs up as it restarts.
    Restart,
    /// `Some(StorePage)` for the folders of the last committed version of the store at or above this path, with their
    /// whole paths, and then `None`. There are none if it has no such version.
    LastVersion(Name),
}

/// How one server is.
#[derive(Clone, Serialize, Deserialize)]
#[cfg_attr(test, derive(Default))]
pub struct Vitals {
    pub pid: u32,
    pub data_dir: Name,
    pub version: String,
    pub incarnation: Option<Incarnation>,
    pub serving: bool,
    pub usage: Usage,
    /// The longest waits, with stalled writers first.
    pub waits: Vec<Wait>,
    pub steps: Vec<Traffic>,
    /// Sentences on what is wrong with its disks or its catalog.
    pub problems: Vec<String>,
    /// Whether one of them is a copy to `save_to` that failed.
    pub cannot_save: bool,
    /// Whether one is a group that waits for [`Ask::AcceptLoss`].
    pub may_lack_commits: bool,
    /// Whether nothing there shows that there has ever been a catalog.
    pub is_blank: bool,
    /// The nodes that it can reach only through another.
    pub cut_links: Vec<NodeId>,
    /// Whether a writer here has had its share of this node's memory and spill.
    pub is_full: bool,
    /// The nodes that files' bytes are being steered around.
    pub unreachable: Vec<NodeId>,
    pub slow: Vec<NodeId>,
    /// A file that is closed here waits for room on another node.
    pub second_lacks_room: bool,
    /// It is refusing repairs for want of room.
    pub repair_lacks_room: bool,
    /// How many files are open here that one more loss could take from their readers.
    pub exposed_files: u64,
    /// It has been told to stop, and will.
    pub is_stopping: bool,
    /// How many copies here are not yet as safe as the catalog takes them to be: repaired and not on
    /// disk, or the best of a failed file and not on another node.
    pub unsettled_copies: u64,
    /// A step whose task here has named more than fits, and the name of one such file.
    pub unfit_reads: Option<(String, Name)>,
    /// A sentence on why it cannot use the overflow.
    pub overflow_trouble: Option<String>,
    /// The median time of its last syncs of the catalog's log.
    pub log_sync: Option<std::time::Duration>,
    /// The leaders that it has helped to replace for being slow, and how long ago.
    pub replaced_as_slow: Vec<(NodeId, std::time::Duration)>,
    /// Which retirements it knew of as it counted its unsettled copies, from level 12 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub floors: Option<u64>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Usage {
    pub memory_bytes: u64,
    /// The part that cannot simply be dropped.
    pub kept_memory_bytes: u64,
    pub memory_limit_bytes: u64,
    pub spill_bytes: u64,
    pub spill_limit_bytes: u64,
    /// What the records of files are charged, and the point at which new names are refused.
    pub catalog_bytes: u64,
    pub catalog_limit_bytes: u64,
    /// Since the server started, as is the next.
    pub disk_written_bytes: u64,
    pub disk_read_bytes: u64,
    /// Files' bytes and their framing, to and from other nodes, since the server started.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// The part of that which this node did not have yet.
    pub new_bytes: u64,
    /// What has been written here, and has yet to leave for a second copy.
    pub unsent_bytes: u64,
    pub tasks: u64,
    /// The files being written on this node.
    pub growing_files: u64,
    pub stalled_writers: u64,
    /// Whether writers wait only for spilling to catch up, and not for files to go.
    pub disk_bound: bool,
    pub waiting_readers: u64,
    /// The longest that its heartbeats have been held up. A leader is replaced after a second.
    pub longest_heartbeat_wait_ms: u64,
    /// What its own copies have in the overflow.
    pub overflow_part_bytes: u64,
}

/// A program's call that is blocked.
#[derive(Clone, Serialize, Deserialize)]
pub struct Wait {
    pub path: Name,
    pub step: Option<String>,
    pub pid: u32,
    pub wanted: Wanted,
    pub lasted: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wanted {
    Room,
    SecondCopy,
    Cluster,
    Creation,
    Bytes,
    Commit,
    Directory,
    Lock,
    Size,
}

/// What a step's programs have moved through one mount since its server started.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub step: String,
    pub written_bytes: u64,
    pub read_bytes: u64,
}

/// The cluster as its catalog has it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Overview {
    pub members: BTreeMap<NodeId, Member>,
    /// The nodes that hold each group's replicas, with its last known leader first.
    pub replicas: BTreeMap<GroupId, Vec<NodeId>>,
    pub rules: Rules,
    /// `None` if the root group did not answer, in which case all the above may be old.
    pub steps: Option<BTreeMap<Arc<str>, StepReport>>,
    /// Whether the root group has all its live voters.
    pub is_root_settled: bool,
    /// `None` for each shard that did not answer.
    pub shards: Vec<Option<ShardStats>>,
    pub level: weir_core::Level,
    #[serde(default)]
    pub slow: BTreeMap<NodeId, weir_core::Slowness>,
    /// See [`weir_core::Roster::rules_date`].
    #[serde(default)]
    pub rules_date: Option<u64>,
    /// The summary of each shard that answered.
    #[serde(default)]
    pub scans: Vec<weir_core::ScanPage>,
    /// When each step was last reset.
    #[serde(default)]
    pub reset_ns: BTreeMap<String, i64>,
}

/// What stands at a path.
#[derive(Serialize, Deserialize)]
pub enum Facts {
    Missing,
    /// A file or a symbolic link.
    Leaf(Listed),
    Dir(DirInfo),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Listed {
    pub name: Name,
    pub entry: Entry,
    /// Of a growing file.
    pub progress: Progress,
}

/// What one mount knows that the catalog does not.
#[derive(Serialize, Deserialize)]
pub struct Notes {
    /// The waits for the path, and the longest others.
    pub waits: Vec<Wait>,
    /// The errors that programs were lately given for the path: when, and why.
    pub errors: Vec<(i64, String)>,
    /// What the file still needs, if it is being written here.
    pub needs: Option<String>,
}

/// Which bytes of a file that has not committed are wanted.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Version {
    /// The last committed version, if it has one.
    Previous,
    /// The attempt. A committed file that was renamed to here counts as part of that, and is given if
    /// less survives of the rest.
    Attempt,
    /// That file.
    Renamed,
    /// This file of a store's committed version, which may have lost its name.
    Kept(weir_core::GenId),
}

#[derive(Serialize, Deserialize)]
pub enum Salvaged {
    /// The file is committed, so this is all of it.
    Whole,
    /// The last committed generation of a file whose rewrite has not committed.
    Previous,
    /// The start of a failed generation.
    Part { cause: String },
    /// The committed file that a rename has brought to this name.
    Renamed,
}

/// What takes room on nodes though no step will read it.
#[derive(Default, Serialize, Deserialize)]
pub struct Unusable {
    /// What survives of failed files.
    pub remains: Pile,
    /// The inputs that `weir work` has given up.
    pub given_up: Pile,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Pile {
    pub bytes: u64,
    /// The first few.
    pub paths: Vec<Name>,
    /// Whether all of it was measured in time.
    pub is_complete: bool,
}

/// Counts of failed files.
#[derive(Default, Serialize, Deserialize)]
pub struct Restored {
    pub files: u64,
    /// New ones, of the tasks that had rewritten those.
    pub removed: u64,
    pub left: u64,
}

impl Wanted {
    /// Whether it is a writer that waits.
    pub fn is_stall(self) -> bool {
        matches!(self, Self::Room | Self::SecondCopy)
    }

    /// Completes "waits …", before the path.
    pub fn words(self) -> &'static str {
        match self {
            Self::Room => "for room in memory or spill to write",
            Self::SecondCopy => "for a second copy of",
            Self::Cluster => "for the cluster to answer about",
            Self::Creation => "for the creation of",
            Self::Bytes => "for more bytes of",
            Self::Commit => "for the commit of",
            Self::Directory => "for the rest of directory",
            Self::Lock => "for a lock on",
            Self::Size => "in `stat` for the final size of",
        }
    }
}

impl Wait {
    pub fn describe(&self, node: &str) -> String {
        let who = self
            .step
            .as_ref()
            .map_or("a program".into(), |step| crate::text::safe(step).to_string());
        let (lasted, path) = (crate::text::span(self.lasted), crate::paths::show(&self.path));
        format!(
            "{who} (pid {} on {node}) has waited {lasted} {} {path}",
            self.pid,
            self.wanted.words()
        )
    }
}

impl Overview {
    pub fn answered(&self) -> impl Iterator<Item = &ShardStats> {
        self.shards.iter().flatten()
    }

    /// Whether every group answered.
    pub fn is_complete(&self) -> bool {
        self.steps.is_some() && !self.shards.is_empty() && self.shards.iter().all(Option::is_some)
    }

    /// Whether every group answered, has all its voters, and counts no copy on a retired node.
    pub fn is_settled(&self) -> bool {
        self.is_complete() && self.is_root_settled && self.answered().all(|shard| shard.settled)
    }

    /// Whether a group that did not answer may hold files that `save_to` still lacks.
    pub fn may_hide_unsaved(&self) -> bool {
        !self.is_complete() && self.rules.pipeline.files.iter().any(|rule| rule.save_to.is_some())
    }

    /// The sum over the shards that answered.
    pub fn files(&self) -> FileCounts {
        self.answered().map(|shard| shard.files).fold(FileCounts::default(), |sum, shard| {
            FileCounts {
                growing: sum.growing + shard.growing,
                committed: sum.committed + shard.committed,
                failed: sum.failed + shard.failed,
                freed: sum.freed + shard.freed,
                under_replicated: sum.under_replicated + shard.under_replicated,
                lost: sum.lost + shard.lost,
                unsaved: sum.unsaved + shard.unsaved,
                committed_bytes: sum.committed_bytes.saturating_add(shard.committed_bytes),
            }
        })
    }

    /// Every step that a rule names or a task has run under, unless the root group did not answer.
    pub fn all_steps(&self) -> Vec<(&str, StepReport)> {
        let Some(reports) = &self.steps else { return Vec::new() };
        let mut names = self.rules.pipeline.step_names();
        names.extend(reports.keys().map(|name| &**name));
        let idle = StepReport::default();
        names.into_iter().map(|name| (name, reports.get(name).unwrap_or(&idle).clone())).collect()
    }

    pub fn tasks_wanted(&self, step: &str) -> Option<u64> {
        self.rules.pipeline.steps.get(step)?.tasks
    }

    pub fn lost_paths(&self) -> impl Iterator<Item = &Name> {
        self.answered().flat_map(|shard| &shard.lost_paths)
    }

    pub fn failed_paths(&self) -> impl Iterator<Item = &Name> {
        self.answered().flat_map(|shard| &shard.failed_paths)
    }

    pub fn is_live(&self, incarnation: Incarnation) -> bool {
        let member = self.members.get(&incarnation.node());
        member.is_some_and(|it| it.is_live() && it.incarnation == incarnation)
    }

    pub fn name_of(&self, node: NodeId) -> String {
        self.members
            .get(&node)
            .map_or(format!("node {}", node.0), |member| member.host.name.clone())
    }
}
