//! What can be asked of the cluster, and what comes back.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Attempt, Author, Debts, DirId, Ending, Entry, Errand, ErrandId, FailedTask, Failure, GenId,
    Generation, GroupId, Incarnation, Launch, Meta, Name, NodeId, Replacement, SavingOp,
    SavingQuery, Shape, ShardId, Started, StepState, Sum, Symlink, TaskId, Topic, Transfer,
    Unsaved,
};

/// The core retries a request until it is answered, and it takes effect once.
///
/// When the answer comes, this node's views show the names that the request changed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Changes a shard of the catalog.
    Shard(ShardId, ShardOp),
    /// Changes the root group.
    Root(RootOp),
    /// Reads from a group's leader. It sees every change that was answered before it was made.
    Query(Query),
}

/// Older logs hold these by position, so a new one goes last. The `Former` ones are in logs of formats 1 and
/// 2, which let a link or a folder into a fired directory, and did not follow a directory's rename to
/// its end. They are replayed so, and never sent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ShardOp {
    /// The first half of `mkdir`, in the new directory's shard.
    MakeDir {
        dir: DirId,
        path: Name,
        /// See [`DirInfo`] for this and the next.
        #[serde(default, deserialize_with = "crate::added")]
        made_at: u64,
        #[serde(default, deserialize_with = "crate::added")]
        maker: Option<Attempt>,
        /// It is [held](crate::Work::held_for) for its maker.
        #[serde(
            default,
            deserialize_with = "crate::added",
            skip_serializing_if = "std::ops::Not::not"
        )]
        is_held: bool,
    },
    /// The first half of `rmdir`, in the directory's own shard. Refused unless it is empty.
    DropDir {
        dir: DirId,
    },
    FormerLinkDir {
        dir: DirId,
        name: Name,
        meta: Meta,
        child: DirId,
    },
    /// The second half of `rmdir`, in the parent's shard.
    UnlinkDir {
        dir: DirId,
        name: Name,
        child: DirId,
    },
    FormerSetPath {
        dir: DirId,
        path: Name,
    },
    FormerSymlink {
        dir: DirId,
        name: Name,
        meta: Meta,
        link: Symlink,
    },
    /// Starts a growing generation under a new or an existing name.
    Create(Create),
    /// Commits a generation of the sender's, which `second` and `third` have confirmed holding whole.
    Commit {
        generation: GenId,
        sum: Sum,
        second: Incarnation,
        mtime_ns: Option<i64>,
        /// Added to its [`Generation::made_from`].
        #[serde(default, deserialize_with = "crate::added")]
        made_from: Vec<crate::MadeFrom>,
        #[serde(default, deserialize_with = "crate::added")]
        third: Option<Incarnation>,
        /// Set in a ruled directory, for the [table of scans](crate::Scan).
        #[serde(
            default,
            deserialize_with = "crate::added",
            skip_serializing_if = "Option::is_none"
        )]
        passage: Option<Box<crate::Passage>>,
    },
    /// Fails a generation of the sender's. What `second` and `third` have of it is kept for salvage.
    Fail {
        generation: GenId,
        failure: Failure,
        second: Option<Incarnation>,
        #[serde(default, deserialize_with = "crate::added")]
        third: Option<Incarnation>,
    },
    /// Removes a file, in any state, or a symbolic link.
    Unlink {
        dir: DirId,
        name: Name,
    },
    FormerRename(Rename),
    SetMeta {
        dir: DirId,
        name: Name,
        change: MetaChange,
    },
    /// Puts the previous generation back in place of a failed one.
    Restore {
        dir: DirId,
        name: Name,
    },
    /// Replaces the count of this directory's rule.
    Expect {
        dir: DirId,
        files: u64,
    },
    /// A task of `step` read these to the end and exited 0.
    MarkRead {
        generations: Vec<GenId>,
        step: Arc<str>,
    },
    /// In logs of edition 1: this generation's `save_to` copy is in place, under this path.
    MarkSaved {
        generation: GenId,
        path: Name,
    },
    /// What the protocol itself asks for.
    Upkeep(Upkeep),
    /// The second half of `mkdir`, in the parent's shard.
    LinkDir {
        dir: DirId,
        name: Name,
        meta: Meta,
        child: DirId,
        /// The task that asks. A store's reader may add a folder after the firing.
        #[serde(
            default,
            deserialize_with = "crate::added",
            skip_serializing_if = "Option::is_none"
        )]
        by: Option<crate::Attempt>,
    },
    Symlink {
        dir: DirId,
        name: Name,
        meta: Meta,
        link: Symlink,
    },
    /// That of a directory is complete after [`finish_move`](crate::finish_move).
    Rename(Rename),
    /// How much of a generation was safe to read on its home, which did not log the failure itself.
    /// Refused with [`Refusal::Busy`] until that is logged.
    Reached {
        generation: GenId,
        safe_bytes: u64,
    },
    /// A rename has moved this directory or one above it. `version` is from [`Outcome::Paths`].
    SetPath {
        dir: DirId,
        path: Name,
        version: u64,
        /// See [`DirInfo::number`].
        #[serde(default, deserialize_with = "crate::added")]
        number: u64,
    },
    /// All below this name have been given their paths, by a walk that began at `version` of `dir`.
    EndMove {
        dir: DirId,
        name: Name,
        version: u64,
    },
    /// Refused with [`Refusal::Busy`] while another node's lock clashes with `span`. `id` is random.
    /// Answered with [`Outcome::Locked`].
    Lock {
        id: u64,
        span: LockSpan,
    },
    Unlock {
        inode: u64,
        id: u64,
    },
    /// As `Unlink`, by the task that wrote the file, which therefore need not be saved.
    Retract {
        dir: DirId,
        name: Name,
    },
    /// Unlinks a batch of what is in `dir`, other than directories. Answered with [`Outcome::Cleared`].
    Clear {
        dir: DirId,
    },
    MakePipe {
        dir: DirId,
        name: Name,
        meta: Meta,
        #[serde(
            default,
            deserialize_with = "crate::added",
            skip_serializing_if = "Option::is_none"
        )]
        maker: Option<Box<Attempt>>,
    },
    /// Notes that a hard link has been made or removed.
    Twin {
        generation: GenId,
        twin: GenId,
        is_linked: bool,
    },
    /// In logs of edition 1, as is the next.
    AddErrands(Vec<Errand>),
    ErrandsDone(Vec<ErrandId>),
    /// The second step of a rename between shards. Answered with [`Outcome::Arrived`].
    Arrive(Box<Transfer>),
    /// The last step, which is answered with `answer`.
    SeeOff {
        id: u64,
        answer: Box<Answer>,
    },
    /// These generations left the shard by this version, and are now gone.
    ForgetForwards {
        generations: Vec<GenId>,
        up_to: u64,
    },
    /// This unfinished generation holds the bytes of a task that is about to succeed. Should it
    /// fail, no clean retry of another task may restore the version before it.
    Share(GenId),
    /// Another task writes this unfinished generation too, so its clean retries may restore it as well.
    Join(GenId, Attempt),
    /// As `SetMeta`, for the other name of a hard link, wherever that is by now.
    SetTwinMeta(GenId, MetaChange),
    /// Comes before a change in or below this directory.
    Note(DirId, crate::Note),
    /// Adds to this generation's [`SpecialCases::outdated`](crate::SpecialCases::outdated).
    Outdate(GenId, Vec<GenId>),
    /// Takes back a failed generation: its name is restored, or removed if it was new. Refused with
    /// [`Refusal::Changed`] if something else is under the name by now.
    Undo {
        dir: DirId,
        name: Name,
        failed: GenId,
    },
    /// What is owed to `save_to`, or has been saved.
    Saving(SavingOp),
    /// In logs of formats 5 to 8. It only gives the entry a new version.
    LoseInput(GenId, Name),
    /// From `mend_trails`.
    Trail(crate::shard_types::TrailOp),
    /// Adds to this generation's [`Generation::made_from`].
    MadeFrom(GenId, Vec<crate::MadeFrom>),
    /// In logs of formats 7 and 8, as is the next: sets this generation's [`SpecialCases::touch`](crate::SpecialCases::touch).
    Touch(GenId, crate::Touch),
    /// Clears that, if it is this attempt's.
    KeepTouch(GenId, Attempt),
    /// Comes before the rename that replaces a directory, in that one's shard. Refused unless it is empty.
    BeginReplacing(Box<Replacement>),
    /// Comes after it, and drops the directory if it has been replaced.
    EndReplacing {
        dir: DirId,
        by: Incarnation,
        is_replaced: bool,
    },
    /// Notes that a hard link to this generation has been made. Refused with [`Refusal::Changed`] unless it
    /// is still the current one of a name.
    Link {
        original: GenId,
        twin: GenId,
    },
    /// Comes before a truncation to less than this generation's [`SpecialCases::start_bytes`](crate::SpecialCases::start_bytes).
    Cut(GenId),
    /// What a restore needs.
    Leftover(crate::LeftoverOp),
    /// Adds to an unfinished generation's [`SpecialCases::incomplete`](crate::SpecialCases::incomplete). A commit is sent only after this is answered.
    Incomplete(GenId, crate::Mark),
    /// What has moved to the shared disk.
    Overflow(crate::OverflowOp),
    /// It is about to be given a name whose rule asks for so many.
    RaiseCopies(GenId, crate::Copies),
    /// Gives the sender a [`DirGrant`](crate::DirGrant), unless the directory has a rule or another node's files.
    Grant {
        dir: DirId,
        number: u64,
    },
    /// Ends that. It is sent only once all the files that were made under it are logged.
    GiveBack {
        dir: DirId,
        number: u64,
    },
    /// Adds to a generation's [`Generation::dates`]. Like the next, only from
    /// [`Level::SETTLED`](crate::Level::SETTLED) on.
    /// It also does what [`Self::Outdate`] does with those generations.
    Date(GenId, crate::Dates, #[serde(default, deserialize_with = "crate::added")] Vec<GenId>),
    /// Sets this [reader](crate::Launch::reader) aside in every [`Generation::read_by`] as its repeat starts,
    /// or puts it back once a success `stands` again. [`Outcome::Numbers`] says in how many it is aside.
    Unread {
        reader: Arc<str>,
        stands: bool,
    },
    /// Gives a growing generation [`Author::Unrepeatable`](crate::Author::Unrepeatable).
    Unrepeatable(GenId),
    /// Sets [`Shape::flaws`](crate::Shape::flaws), ahead of the commit. It needs level 12.
    HasFlaws(GenId, crate::Flaws),
    /// A task's change: see [`ShardOp::made_by`].
    For(TaskId, Box<ShardOp>),
    /// Fails the growing files of a [fenced](RootOp::Fence) task, and refuses its changes from now on. It is answered
    /// with [`Refusal::Busy`] while the task's node has something here that only that node can give up.
    Fence(Box<crate::Fence>),
    /// For `weir work --parts`.
    Split(crate::SplitId, crate::SplitOp),
    /// For the [table of scans](crate::Scan).
    Readers(DirId, Box<crate::Readers>),
    Store(Box<crate::StoreOp>),
}

/// What a lock covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockSpan {
    pub inode: u64,
    /// `flock` and `fcntl` locks ignore each other.
    pub is_flock: bool,
    pub first: u64,
    pub last: u64,
    #[serde(default, deserialize_with = "crate::added")]
    pub is_shared: bool,
}

impl LockSpan {
    /// Spans from here on are past any file's end. They only settle who acts on a guess, and guard no change.
    pub const FIRST_OF_GUESSES: u64 = 1 << 63;

    /// Inodes with this bit are no file's, and neither is inode 0.
    pub const OF_DIRECTORY: u64 = 1 << 63;
    const TAKER_BITS: u64 = 0xffff;

    /// A lock's id, whose low bits tell which task has asked for it. Two tasks seldom share those.
    pub fn id(random: u64, taker: Option<TaskId>) -> u64 {
        let bits = taker.map_or(0, |task| 1 + task.serial % Self::TAKER_BITS);
        random & !Self::TAKER_BITS | bits
    }

    pub fn may_be_taken_by(id: u64, task: TaskId) -> bool {
        id == Self::id(id, Some(task))
    }

    /// Whether it is held for the length of one change of directories, so that no other task can come by it.
    pub fn is_pin(&self) -> bool {
        self.inode & Self::OF_DIRECTORY != 0 || (self.inode, self.first) == (0, 0)
    }

    /// The shard that made the inode.
    pub fn shard(&self) -> ShardId {
        ShardId(self.inode as u16)
    }

    /// For two spans of one inode.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.is_flock == other.is_flock && self.first <= other.last && other.first <= self.last
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Create {
    pub dir: DirId,
    pub name: Name,
    pub generation: GenId,
    pub shape: Shape,
    /// An existing file keeps its mode.
    pub meta: Meta,
    pub over: Over,
    /// A committed file that is removed in the same step, because this is its rename to a name
    /// whose rule it has not met yet. It is kept until the commit, as is what it replaces.
    pub moved_from: Option<GenId>,
    #[serde(default, deserialize_with = "crate::added")]
    pub author: Option<Author>,
    /// [`GenId::inode`], from a home that may show the file before this is logged. The file then
    /// has this inode whatever it replaces.
    #[serde(default, deserialize_with = "crate::added")]
    pub inode: Option<u64>,
    #[serde(default, deserialize_with = "crate::added")]
    pub basis: Basis,
}

/// What the sender of a create knows of the file that it copies or changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Basis {
    /// See [`SpecialCases::start_bytes`](crate::SpecialCases::start_bytes).
    pub bytes: u64,
    /// That file's [`SpecialCases::twins`](crate::SpecialCases::twins). If it has gained one, the create is refused with [`Refusal::Changed`].
    pub twins: Option<Vec<GenId>>,
    /// See [`Dates::replaces_removed`](crate::Dates::replaces_removed).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub replaces_removed: bool,
}

impl Create {
    /// For an empty file with no rule, author or attributes.
    pub fn new(dir: DirId, name: Name, generation: GenId, over: Over) -> Self {
        let (shape, meta, moved_from, author, inode, basis) = Default::default();
        Self { dir, name, generation, shape, meta, over, moved_from, author, inode, basis }
    }

    /// The entry that it makes under a new name, if it has an `inode`.
    pub fn entry(&self) -> Entry {
        let current = crate::Generation::growing(self.generation, self.shape, self.author);
        let kind = crate::Kind::File(crate::File { current, previous: None });
        Entry {
            inode: self.inode.unwrap_or_default(),
            version: 0,
            maker: None,
            store: None,
            meta: self.meta,
            kind,
        }
    }
}

/// What a create may replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Over {
    /// The name must be new, or it is refused with [`Refusal::Exists`].
    Nothing,
    /// Any file that is not growing.
    Anything,
    /// This generation, of which the new one is a copy, or it is refused with [`Refusal::Changed`].
    Generation(GenId),
    /// In logs up to format 8. Nothing: it goes [behind](crate::SpecialCases::behind) this one, which must be growing under the name.
    Behind(GenId),
    /// As `Anything`, but a missing name is refused with [`Refusal::NotFound`].
    Something,
}

/// Only its home may rename a growing file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rename {
    pub from_dir: DirId,
    pub from: Name,
    pub to_dir: DirId,
    pub to: Name,
    pub no_replace: bool,
    /// The directory under the new name, which the caller has [begun to replace](ShardOp::BeginReplacing).
    pub replaces_dir: Option<DirId>,
    /// A growing file's shape under its new rule.
    pub shape: Option<Shape>,
    /// If the old name stands for something else, it is refused with [`Refusal::Changed`].
    #[serde(default, deserialize_with = "crate::added")]
    pub source: Option<RenameSource>,
    /// As for [`ShardOp::LinkDir`], if it is a folder that moves.
    #[serde(default, deserialize_with = "crate::added", skip_serializing_if = "Option::is_none")]
    pub by: Option<Box<crate::Attempt>>,
}

impl Rename {
    /// One that replaces any file at its target.
    pub fn new(
        (from_dir, from): (DirId, impl Into<Name>),
        (to_dir, to): (DirId, impl Into<Name>),
    ) -> Self {
        let (no_replace, replaces_dir, shape, source, by) = Default::default();
        Self {
            from_dir,
            from: from.into(),
            to_dir,
            to: to.into(),
            no_replace,
            replaces_dir,
            shape,
            source,
            by,
        }
    }
}

/// What a renamer has prepared for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RenameSource {
    NoDir,
    /// It keeps others from moving or removing this one.
    Pinned(DirId),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetaChange {
    pub mode: Option<u16>,
    pub atime_ns: Option<i64>,
    pub mtime_ns: Option<i64>,
    pub ctime_ns: i64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Upkeep {
    /// Brings the shard up to a version of the roster. This is what retires an incarnation.
    Follow(Box<Following>),
    /// The sender holds these copies, whole where a sum is given.
    Claim(Vec<(GenId, Option<Sum>)>),
    /// The sender no longer holds this copy.
    Disown(GenId),
    /// The files that these wait for under `keep = { until = … }` are committed.
    Free { generations: Vec<GenId>, rules_version: u64 },
    /// What this directory's `exit` or `after` rule waits for has happened.
    Fire {
        dir: DirId,
        rules_version: u64,
        /// Where it was when that was seen. If it has moved since, it does not fire.
        #[serde(
            default,
            deserialize_with = "crate::added",
            skip_serializing_if = "Option::is_none"
        )]
        path: Option<Name>,
    },
    /// Only the names, sizes and modes of these freed files are to be kept.
    Condense(Vec<GenId>),
    /// These directories are to forget their condensed names, since memory for names is short.
    Forget(Vec<DirId>),
    /// The sender holds these whole copies, each in place of a holder that is short of room.
    TakeOver(Vec<(GenId, Sum, Incarnation)>),
    /// This directory's deadline has passed, or its writer step has ended. If it is still at this path and
    /// has `at_least` committed members, it fires with those.
    FireShort { dir: DirId, path: Name, rules_version: u64 },
}

impl Upkeep {
    pub fn fire(dir: DirId, path: &Name, rules_version: u64) -> Self {
        Self::Fire { dir, rules_version, path: Some(path.clone()) }
    }
}

/// The part of the roster that a shard's decisions depend on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Following {
    pub version: u64,
    /// For each node: its name, and its lowest incarnation that is not.
    pub floors: BTreeMap<NodeId, (String, Incarnation)>,
    pub draining: Vec<Incarnation>,
    pub rules_version: u64,
    pub rules: Arc<str>,
    pub at_ns: i64,
    /// Which rules the later entries of the log go by, so that the earlier ones replay as they ran.
    /// `shard/legacy/editions.rs` says what each has changed.
    /// Edition 2 came with format 5 of the log, edition 3 with format 6, edition 5 with format 9,
    /// edition 6 with format 10, and edition 7 with format 12.
    #[serde(default, deserialize_with = "crate::added")]
    pub edition: u32,
    #[serde(default, deserialize_with = "crate::added")]
    pub racks: crate::Racks,
    /// The outputs that retired nodes were to commit. See [`Roster::sealed`](crate::Roster::sealed).
    #[serde(default, deserialize_with = "crate::added")]
    pub sealed: Vec<crate::Sealed>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RootOp {
    /// Replaces the pipeline file with this TOML. Shards follow just after: see
    /// [`ShardStats::rules_version`].
    Apply {
        rules: Arc<str>,
    },
    /// Answered with [`Outcome::Started`]. Refused with [`Refusal::Changed`] while the shards are being told
    /// what an earlier run of the task has read.
    StartTask {
        task: TaskId,
        step: Arc<str>,
        #[serde(default, deserialize_with = "crate::added")]
        launch: Option<Launch>,
    },
    /// Refused with [`Refusal::Retired`] if the task was already counted as lost. The success of one
    /// that is fenced is refused with the cause, and its node must then log its failure.
    EndTask {
        task: TaskId,
        succeeded: bool,
        #[serde(default, deserialize_with = "crate::added")]
        ending: Ending,
    },
    Finish {
        step: Arc<str>,
        succeeded: bool,
    },
    /// Moves this node's copies and replicas to other nodes.
    Drain {
        node: NodeId,
    },
    /// Takes a drained or dead node off the roster.
    Remove {
        node: NodeId,
    },
    /// What the protocol itself asks for.
    Membership(Membership),
    /// Forgets the steps that no rule names and that have no task running.
    ForgetIdleSteps,
    /// Starts these steps afresh, or all if none is named.
    Reset {
        steps: Vec<Arc<str>>,
    },
    /// No retry of the failed tasks with these numbers is awaited any more.
    WriteOff {
        tasks: Vec<u64>,
    },
    /// This shard, or every one, has been told what the task read. `moved` is as in
    /// [`Outcome::Elsewhere`].
    Marked {
        task: TaskId,
        shard: Option<ShardId>,
        moved: Vec<(GenId, ShardId)>,
    },
    /// In logs of root editions 1 and 2: this task was about to change a file that the attempt with
    /// this number had committed under the same key.
    Repeat {
        task: TaskId,
        earlier: u64,
    },
    /// The files that a task left growing ([`Ending::is_provisional`]) have committed, or one has failed. If
    /// `ending` is provisional again, only files that its script has open are left, and those hold no directory.
    Settle {
        task: TaskId,
        succeeded: bool,
        ending: Ending,
    },
    /// Fails a task that is running. It is in [`Roster::fenced`](crate::Roster::fenced) until it changes
    /// nothing more, or its node is retired. `cause` completes "it …".
    Fence {
        task: TaskId,
        cause: Arc<str>,
    },
    /// Changes the queue of this step.
    Queue(Arc<str>, crate::QueueOp),
    /// Answered with [`Outcome::Numbers`]: one that is greater than every earlier answer.
    Tick,
    /// A running task's standard input, which was an empty pipe, has been written to.
    Fed(TaskId),
    /// Ends a fenced task that [every shard refuses](ShardOp::Fence), if its node has not done so.
    Oust {
        task: TaskId,
        at_ns: i64,
    },
    /// Fences an attempt of `weir work`, and queues its match again at once, which uses up no attempt. Refused with
    /// [`Refusal::Changed`] if it has ended or is anchored, or if its match has been moved before.
    Move {
        task: TaskId,
        cause: Arc<str>,
    },
    /// Keeps the attempt with this [`Attempt::number`] from being moved. Refused if it has been fenced.
    Anchor(u64),
    /// Has a member [passed over](crate::Roster::slow), or with `None` no longer.
    Slow(Incarnation, Option<crate::Slowness>),
    /// An operator's command that runs inside a task. It is refused once that task is fenced.
    For(TaskId, Box<RootOp>),
    /// Concerns the ranks of this task.
    Ranks(TaskId, crate::RankOp),
    /// The lost tasks with these numbers [have not come back](crate::Prospect::MayComeBack) in time.
    StopAwaiting(Vec<u64>),
    /// The end of the standard error of the task with this number, whose failure was logged before it was stopped.
    LastWords(u64, Name),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Membership {
    /// Grants a new incarnation and retires the node's last. `nonce` makes a repeat harmless.
    /// Refused with [`Refusal::Busy`], which names the last, unless that is `after`: a late join
    /// from a dead process must not retire its successor.
    Join {
        node: NodeId,
        nonce: u64,
        after: Option<Incarnation>,
        host: crate::Host,
        at_ns: i64,
        /// Which rules the root's later entries go by, so that the earlier ones replay as they ran.
        #[serde(default, deserialize_with = "crate::added")]
        edition: u32,
    },
    Retire {
        incarnation: Incarnation,
        at_ns: i64,
    },
    /// Gives each shard its first voters, and the cluster its first rules.
    Found {
        shards: Vec<Vec<Incarnation>>,
        rules: Arc<str>,
        #[serde(default, deserialize_with = "crate::added")]
        rules_date: Option<u64>,
    },
    /// Tells clients which nodes now hold a group's replicas.
    #[serde(rename = "Seats")]
    Replicas {
        group: GroupId,
        nodes: Vec<NodeId>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    /// Answered with [`Outcome::Done`] once this node's view has everything logged so far.
    Sync(Topic),
    /// Answered at once with [`Outcome::Settled`]: false if this name exists, or another node is about to make it.
    /// No quorum is asked, so it is only a guess.
    Turn(DirId, Name),
    /// Answered with [`Outcome::Located`].
    Locate(GenId),
    /// Answered with [`Outcome::Stats`].
    Stats(ShardId),
    /// Answered with [`Outcome::Steps`].
    Steps,
    /// Whether the root group has all its live voters. Answered with [`Outcome::Settled`].
    RootSettled,
    /// Which of the sender's copies are still wanted.
    Audit(ShardId, Vec<(GenId, Option<Sum>)>),
    /// Like `Locate`, but may also be answered with [`Outcome::Departed`].
    Fate(GenId),
    /// Answered with [`Outcome::Paths`], for one name or for all.
    Paths { dir: DirId, name: Option<Name> },
    /// Answered with [`Outcome::FailedTasks`]: the next few whose numbers are above this.
    FailedTasks { after: u64 },
    /// About what a shard owes to `save_to`.
    Saving(ShardId, SavingQuery),
    /// Refused with [`Refusal::Busy`] while the task with this [`Attempt::number`] or its retry runs,
    /// and with its cause if it has failed and no retry has succeeded.
    Attempt(u64),
    /// Refused with [`Refusal::Busy`] while a task runs that ran beside this successful one, in a step
    /// with `tasks`. It may yet add to the folders that this one made.
    Peers(u64),
    /// Answered with [`Outcome::Absent`]. The number is for the asker's `ForgetForwards`.
    Absent(ShardId, Vec<GenId>, u64),
    /// Answered with [`Outcome::Numbers`]: this night's attempts of the step that are running, oldest first.
    Running(Arc<str>),
    /// Answered with [`Outcome::Trails`].
    Trails(ShardId, crate::shard_types::TrailQuery),
    /// As [`Query::Attempt`], for the maker of a folder, which an earlier release may have forgotten.
    Maker(crate::Attempt),
    /// As [`Query::Attempt`], for that attempt alone, whatever its retries have done.
    OwnEnd(u64),
    /// Answered with [`Outcome::Replaced`]. Refused with [`Refusal::Busy`] while its rename may yet happen.
    Replaced(Box<Replacement>),
    /// Answered with [`Outcome::Place`] if a file with this inode has come from another directory, or else `Done`.
    Arrival(ShardId, u64),
    /// Refused with [`Refusal::Busy`] until this shard refuses that incarnation's requests, and has finished
    /// the renames that retired nodes have begun.
    Retired(ShardId, Incarnation),
    /// Answered with [`Outcome::Leftovers`].
    Leftovers(ShardId, crate::LeftoverQuery),
    /// About the queue of a step.
    Queue(crate::QueueQuery),
    /// Answered with [`Outcome::Overflow`].
    Overflow(ShardId, crate::OverflowQuery),
    /// Answered with [`Outcome::Names`]: the next few matches that `weir work` has given up, in order.
    GivenUp { after: Name },

    /// Answered with [`Outcome::Settled`]: whether `shown` was the last generation of a removed file. What has been
    /// forgotten `since` a version counts as a change.
    Unchanged { shard: ShardId, shown: GenId, since: Option<u64> },
    /// Answered with [`Outcome::Spared`]: the next few files that have been [spared](crate::LeftoverOp::Spare),
    /// `by` this attempt or by any, in order.
    Spared { shard: ShardId, by: Option<crate::Attempt>, after: Option<GenId> },
    /// For `weir work --parts`.
    Split(crate::SplitId, crate::SplitQuery),
    /// Answered with [`Outcome::Scans`].
    Scans(ShardId, crate::ScanQuery),
    /// The least number that a later [`RootOp::Tick`] can give, in [`Outcome::Numbers`]. All earlier ones gave less.
    NextTick,
    /// Like `Locate`, but a store's stand-in gives its largest file.
    Sample(GenId),
}

/// How a request ended.
pub type Answer = Result<Outcome, Refusal>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    /// The entry that a create, link, rename or change of attributes left.
    Entry(Entry),
    Located(Option<Located>),
    Stats(Box<ShardStats>),
    Steps(BTreeMap<Arc<str>, StepReport>),
    Settled(bool),
    Joined(Incarnation),
    /// The audited copies that the sender is not listed as holding.
    Verdicts {
        claim: Vec<GenId>,
        surplus: Vec<GenId>,
        discard: Vec<GenId>,
        growing: Vec<GenId>,
        /// Tells which incarnations the shard knows to be retired: see [`Roster::floors`](crate::Roster::floors).
        floors: u64,
        /// As in [`Outcome::Elsewhere`].
        #[serde(default, deserialize_with = "crate::added")]
        elsewhere: Vec<(GenId, ShardId)>,
        /// Those to claim that have failed.
        #[serde(default, deserialize_with = "crate::added")]
        failed: Vec<GenId>,
        /// Those to discard whose names the shard still has.
        #[serde(default, deserialize_with = "crate::added")]
        freed: Vec<GenId>,
    },
    /// It committed, and has since lost its name. Its holders keep it for those who have it open.
    Departed {
        sum: Sum,
        holders: Vec<Incarnation>,
        #[serde(default)]
        incomplete: Option<crate::Mark>,
    },
    /// A directory's subdirectories, and the paths that they should have at this version of it.
    Paths {
        version: u64,
        children: Vec<(DirId, Name)>,
        /// Its own [`DirInfo::number`], if they need one.
        #[serde(default)]
        number: Option<u64>,
    },
    Started(Started),
    FailedTasks(Vec<FailedTask>),
    /// How many names went, and the subdirectories if nothing else is left.
    Cleared {
        count: u64,
        subdirs: Option<Vec<(Name, DirId)>>,
    },
    Unsaved(Unsaved),
    Debts(Box<Debts>),
    /// Done, but for these generations, which are to be asked for again in these shards.
    Elsewhere(Vec<(GenId, ShardId)>),
    /// Those of the generations that a shard knows nothing of.
    Absent(Vec<GenId>),
    /// The core follows these two up itself.
    Leaving(Box<Transfer>),
    Arrived(Box<Answer>),
    Locked(Grant),
    Numbers(Vec<u64>),
    Trails(Box<crate::shard_types::Trails>),
    /// The directories whose files may lack their `save_to` copies, though nothing is owed: those that are
    /// [`Entry::uncopied`], and those from before a re-forming, which may have forgotten a later version.
    Doubtful {
        dirs: Vec<DirId>,
        reformed_ns: Option<i64>,
    },
    /// The core follows this up itself.
    Replaced(bool),
    Place(DirId, Name),
    Leftovers(Box<crate::LeftoverPage>),
    Orders(Box<crate::Orders>),
    Overflow(crate::OverflowAnswer),
    Names(Vec<Name>),
    /// Each with the path that it had, and the attempt that removed it.
    Spared(Vec<(GenId, Name, crate::Attempt)>),
    Splitting(crate::Splitting),
    Crew(crate::Crew),
    Scans(Box<crate::ScanPage>),
    Harvest(Box<crate::Harvest>),
    Pages(Vec<crate::StorePage>),
}

/// When a lock was granted, in versions of its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub at: u64,
    /// No other lock on the file has been held since this, unless both are shared.
    pub last_rival_at: u64,
    /// A node has lately been refused a lock on the file, so this one should go as soon as it can.
    pub is_contended: bool,
}

/// Where a generation is now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Located {
    pub dir: DirId,
    pub path: Name,
    pub meta: Meta,
    /// False for the previous generation of a file that is being rewritten.
    pub is_current: bool,
    pub generation: Generation,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardStats {
    pub files: FileCounts,
    /// The first few lost files.
    pub lost_paths: Vec<Name>,
    /// The first few failed files.
    pub failed_paths: Vec<Name>,
    /// The version of the pipeline file that this shard goes by.
    pub rules_version: u64,
    /// Whether it has retired all that its leader's roster has, and has all its live voters.
    pub settled: bool,
    /// When it last lost most of its replicas for good, and with them perhaps its latest changes.
    pub reformed_ns: Option<i64>,
    /// Tells which incarnations it knows to be retired: see [`Roster::floors`](crate::Roster::floors).
    pub floors: u64,
    /// How many committed copies each member is listed for.
    pub copies: BTreeMap<Incarnation, u64>,
    /// How many files have two copies that one rack's loss could take.
    pub together: u64,
    /// How many files stay although their `until` output is committed, and the first few of them.
    pub unopened: u64,
    pub unopened_paths: Vec<Name>,
    /// Likewise, those that stay since the task that has read them has left no result.
    pub without_result: u64,
    pub without_result_paths: Vec<Name>,
    /// The files that were left out of directories that fired short, and are still kept: how many, the bytes
    /// that the log knows of, and the first few.
    pub left_out: u64,
    pub left_out_bytes: u64,
    pub left_out_paths: Vec<Name>,
    /// The generations in the overflow, and their size.
    pub stowed: u64,
    pub stowed_bytes: u64,
    /// The versions that its re-formings have leapt over, from [`Level::SETTLED`](crate::Level::SETTLED) on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_versions: Vec<std::ops::Range<u64>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileCounts {
    pub growing: u64,
    /// Lost files are among these, and freed ones are not.
    pub committed: u64,
    pub failed: u64,
    pub freed: u64,
    /// Committed, with too few copies on members that are staying.
    pub under_replicated: u64,
    pub lost: u64,
    /// Committed, and still to be copied to `save_to`. Each errand counts as one, and so does a
    /// directory's rename that is half done, since it may bring some.
    pub unsaved: u64,
    pub committed_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StepReport {
    pub state: StepState,
    pub running: u64,
    pub succeeded: u64,
    /// Those whose place no repeat has taken. Lost tasks are among them.
    pub failed: u64,
    /// How many runs without an id have taken the place of a success with their command line.
    pub unnamed_repeats: u64,
    /// How many workers it has, if it has had any this night.
    pub workers: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("there is no such file or directory")]
    NotFound,
    #[error("the name exists")]
    Exists,
    #[error("it is a directory")]
    IsDir,
    #[error("it is not a directory")]
    NotDir,
    #[error("the directory is not empty")]
    NotEmpty,
    #[error("it is still being written")]
    Busy { home: Incarnation },
    #[error("its directory's rule has fired, so no file can be added")]
    Fired,
    #[error("the two directories are in different shards")]
    CrossShard,
    #[error("it was changed meanwhile")]
    Changed,
    #[error("it has already failed: {}", .0.cause)]
    AlreadyFailed(Arc<Failure>),
    #[error("the node with the second copy is no longer a member")]
    SecondRetired,
    /// The request may or may not have taken effect before that.
    #[error("this node lost its membership")]
    Retired,
    #[error("{0}")]
    Invalid(String),
    #[error("the catalog has filled its share of a node's memory; delete files to make room")]
    CatalogFull,
    /// The core follows these two up itself.
    #[error("it has been renamed into another shard")]
    Elsewhere(ShardId),
    #[error("it is being renamed into another shard")]
    Leaving,
    /// A commit has named no third node where one is needed, or one that is no longer a member.
    #[error("it needs a third copy on a member")]
    ThirdNeeded,
    /// The core follows this up itself.
    #[error("a node has the sole right to add names to its directory")]
    Granted(DirId),
    #[error("its task has been stopped or replaced")]
    Fenced,
}

impl Request {
    /// The group that answers it.
    pub fn group(&self) -> GroupId {
        match self {
            Self::Shard(shard, _)
            | Self::Query(
                Query::Stats(shard)
                | Query::Scans(shard, _)
                | Query::Audit(shard, _)
                | Query::Absent(shard, ..)
                | Query::Arrival(shard, _)
                | Query::Unchanged { shard, .. }
                | Query::Spared { shard, .. }
                | Query::Overflow(shard, _)
                | Query::Leftovers(shard, _)
                | Query::Retired(shard, _)
                | Query::Trails(shard, _)
                | Query::Saving(shard, _),
            ) => GroupId::Shard(*shard),
            Self::Root(_)
            | Self::Query(
                Query::Steps
                | Query::NextTick
                | Query::Attempt(_)
                | Query::Maker(_)
                | Query::OwnEnd(_)
                | Query::Peers(_)
                | Query::Running(_)
                | Query::FailedTasks { .. }
                | Query::GivenUp { .. }
                | Query::Queue(_)
                | Query::RootSettled,
            ) => GroupId::Root,
            Self::Query(Query::Sync(topic)) => topic.group(),

            Self::Query(Query::Replaced(it)) => GroupId::Shard(it.from.0.shard()),
            Self::Query(
                Query::Paths { dir, .. }
                | Query::Turn(dir, _)
                | Query::Split(crate::SplitId { dir, .. }, _),
            ) => GroupId::Shard(dir.shard()),
            Self::Query(
                Query::Locate(generation) | Query::Fate(generation) | Query::Sample(generation),
            ) => GroupId::Shard(generation.shard()),
        }
    }

    /// Whether a leader keeps it waiting until it has news.
    pub fn is_poll(&self) -> bool {
        matches!(
            self,
            Self::Query(Query::Queue(_) | Query::Split(_, crate::SplitQuery::AwaitMembers(_)))
        )
    }

    /// Whether it can end an incarnation.
    pub fn may_retire(&self) -> bool {
        matches!(
            self,
            Self::Root(RootOp::Membership(_) | RootOp::Remove { .. })
                | Self::Shard(_, ShardOp::Upkeep(Upkeep::Follow(_)))
        )
    }
}
