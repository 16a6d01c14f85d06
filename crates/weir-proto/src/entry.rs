//! What the catalog records about a name and about a directory.

mod forms;
mod rare;

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::rare::{Rare, SpecialCases};
use crate::packed::Pack;
use crate::{Attempt, Copies, DirId, GenId, Incarnation, Name};

/// What a name in a directory stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Unique in the cluster, above 1, and kept through renames and rewrites.
    pub inode: u64,
    /// The directory's version when this last changed.
    pub version: u64,
    pub meta: Meta,
    pub kind: Kind,
    /// The task that made a pipe, from [`Level::SETTLED`](crate::Level::SETTLED) on. Other kinds have their own record.
    /// For a file without a name, the attempt that it is [spared](crate::LeftoverOp::Spare) from.
    #[serde(default, deserialize_with = "crate::added", skip_serializing_if = "Option::is_none")]
    pub maker: Option<Box<Attempt>>,
    /// For a store: a generation with no bytes of its own, which stands for the whole tree.
    #[serde(default, deserialize_with = "crate::added", skip_serializing_if = "Option::is_none")]
    pub store: Option<Box<Generation>>,
}

/// The attributes that programs can set. Times count from the Unix epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meta {
    /// Permission bits, and [`Meta::SOCKET`].
    pub mode: u16,
    pub atime_ns: i64,
    pub mtime_ns: i64,
    pub ctime_ns: i64,
}

impl Meta {
    /// In the mode of a [`Kind::Pipe`] that is a Unix socket. Only the kernel treats the two differently.
    pub const SOCKET: u16 = 0o100000;

    pub fn with_permissions(self, permissions: Option<u16>) -> Self {
        Self { mode: permissions.map_or(self.mode, |it| it | self.mode & Self::SOCKET), ..self }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Dir(DirId),
    Symlink(Symlink),
    File(File),
    /// A named pipe or a [socket](Meta::SOCKET), which joins the programs of one node.
    Pipe,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Symlink {
    pub target: Name,
    /// The task that made it.
    #[serde(default, deserialize_with = "crate::added")]
    pub maker: Option<Attempt>,
    /// The [`Self::place`] where it was made, unless its task had taken something else away from there.
    #[serde(default, deserialize_with = "crate::added")]
    pub new_at: Option<u64>,
}

impl Symlink {
    pub fn place(dir: DirId, name: &[u8]) -> u64 {
        crate::digest(dir.maker.0, [&dir.serial.to_le_bytes()[..], name])
    }

    /// Whether this place, where it is now, was free before its task.
    pub fn is_new(&self, dir: DirId, name: &[u8]) -> bool {
        self.new_at == Some(Self::place(dir, name))
    }
}

impl<T: Into<Name>> From<T> for Symlink {
    fn from(target: T) -> Self {
        Self { target: target.into(), maker: None, new_at: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    /// What readers of this name get.
    pub current: Generation,
    /// The last committed generation, kept until a newer one commits.
    pub previous: Option<Box<Generation>>,
}

impl File {
    pub fn raise_copies(&mut self, copies: Copies) {
        self.current.raise_copies(copies);
        self.others_mut().for_each(|it| it.raise_copies(copies));
    }

    /// Its generations beside the current one.
    pub fn others_mut(&mut self) -> impl Iterator<Item = &mut Generation> {
        let rare = self.current.rare.if_any_mut().into_iter();
        let kept = rare.flat_map(|it| it.brought.iter_mut().chain(&mut it.behind));
        self.previous.as_deref_mut().into_iter().chain(kept)
    }
}

/// One attempt at a file's contents. It has only what a night's ordinary files need, since a leader's time
/// in a burst goes on copying, encoding and decoding these.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(remote = "Self")]
pub struct Generation {
    pub id: GenId,
    pub shape: Shape,
    pub state: State,
    /// The live members that hold its bytes. Empty while it grows: ask its home.
    pub holders: Vec<Incarnation>,
    #[serde(default)]
    pub author: Option<Author>,
    /// What the commit keeps of the task that started it.
    #[serde(default)]
    pub signature: Option<crate::Signature>,
    /// Known only where some rule has `keep`, from [`Level::SETTLED`](crate::Level::SETTLED) on.
    #[serde(default)]
    pub dates: crate::Dates,
    /// The versions that its tasks had opened last of the files that are kept until its commit.
    #[serde(default)]
    pub made_from: Vec<crate::MadeFrom>,
    /// The [`DirInfo::floor`] of its directory when it came to be owed there, or 0.
    #[serde(default)]
    pub number: u64,
    /// Whether its `save_to` copy is in place or, once it is freed, on its way there.
    #[serde(default)]
    pub saved: bool,
    /// A [reader](crate::Launch::reader) for each step that is done with it, under `keep = "until-read"`.
    #[serde(default)]
    pub read_by: Vec<Arc<str>>,
    /// That of its latest `save_to` copy, unless that was made before log format 7.
    #[serde(default)]
    pub fingerprint: Option<Fingerprint>,
    /// All else. A new field belongs there.
    #[serde(default)]
    pub rare: Rare,
}

/// A generation's file in the overflow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stowed {
    /// The number of the folder that it is in.
    pub folder: u32,
    /// Who wrote it. With the next, which is random, no two files ever have one name.
    pub by: Incarnation,
    pub number: u64,
    pub bytes: u64,
    /// Of two copies of a failed generation, the one with the greater holds what a later `fsync` covered.
    pub recency: u64,
    /// A node has found it damaged or missing, and none has read it whole since. Reads still try it.
    #[serde(
        default,
        deserialize_with = "crate::added",
        skip_serializing_if = "std::ops::Not::not"
    )]
    pub is_damaged: bool,
}

impl Stowed {
    pub fn is_same_file(&self, other: &Self) -> bool {
        *self == Self { is_damaged: self.is_damaged, ..*other }
    }

    /// The better of two copies has the greater.
    pub fn worth(&self) -> (u64, u64) {
        (self.recency, self.bytes)
    }

    /// False if no holder that answered had anything of the generation. It is then no empty file.
    pub fn is_copy(&self) -> bool {
        self.worth() != (0, 0)
    }
}

/// A change of a committed file's or a folder's modification time, which its task's retry is not shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Touch {
    pub by: Attempt,
    pub from_ns: i64,
    pub to_ns: i64,
}

/// What the saver has noted of a copy that it made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// A [`Digester`](crate::Digester)'s, of all its bytes.
    pub digest: u64,
    pub mtime_ns: i64,
}

/// The name and attributes that a kept generation had while it was current.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Former {
    /// Unknown if a rename took it from another shard.
    pub place: Option<(DirId, Name)>,
    pub meta: Meta,
    /// What was renamed was a later version, so this is none of the new name's.
    #[serde(default)]
    pub was_changed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwedAt {
    pub path: Name,
    /// The [`DirInfo::number`] of the directory that it was in.
    pub number: u64,
    /// That directory's version when it left.
    pub left_at: u64,
    /// Something newer has been saved there, so it is to be saved aside. For a freed file, something
    /// newer may be, so its copy has been protected.
    pub is_overtaken: bool,
}

/// Where a generation's bytes come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Author {
    /// The task that started it. The commit forgets this.
    Task(Attempt),
    /// It is what survived of this failed generation, whose name it takes when it commits.
    Remains(GenId),
    /// It is a copy of such remains, which a rename or a link has made. Its task is its first joiner.
    CopiedRemains,
    /// Tasks have printed into it whose inputs may have been freed, so if it fails nothing may write over it.
    /// The commit forgets this.
    Unrepeatable,
}

/// What its writer has promised about a generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// Bytes are final once written, so they may be read before the commit.
    pub streamed: bool,
    /// The final size, under a `bytes` rule.
    pub declared_bytes: Option<u64>,
    /// The most that a rule has asked for, under any of its names. It never falls.
    #[serde(default, deserialize_with = "crate::added")]
    pub copies: Copies,
    /// Only the catalog sets these.
    #[serde(default, deserialize_with = "crate::added", skip_serializing_if = "Flaws::are_none")]
    pub flaws: Flaws,
}

/// What was amiss with a generation at its commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(Rust, packed)] // As are its holes.
pub struct Flaws {
    pub holes: Holes,
    /// It is in a store or a ruled directory, and committed for somebody who wanted it while the task of its signature still ran.
    pub is_early: bool,
    /// It is an edit of such a version, whose task had this number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub begun_by: Option<std::num::NonZeroU64>,
}

/// The ranges that were unwritten. Copies and the overflow do not keep those apart from written zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(Rust, packed)] // Each growing file has several copies.
pub struct Holes {
    /// Of the shortest. Long ones can be found by their zeros.
    start: u64,
    bytes: u32,
    pub has_more: bool,
}

impl Holes {
    pub const NONE: Self = Self { start: 0, bytes: 0, has_more: false };

    pub fn of(all: &[Range<u64>]) -> Self {
        let Some(shortest) = all.iter().min_by_key(|it| it.end - it.start) else {
            return Self::NONE;
        };
        let bytes = u32::try_from(shortest.end - shortest.start).ok();
        let has_more = all.len() > 1 || bytes.is_none();
        Self { start: shortest.start, bytes: bytes.unwrap_or(u32::MAX), has_more }
    }

    pub fn shortest(self) -> Range<u64> {
        self.start..self.start + u64::from(self.bytes)
    }
}

impl Flaws {
    pub const NONE: Self = Self { holes: Holes::NONE, is_early: false, begun_by: None };

    pub fn are_none(&self) -> bool {
        *self == Self::NONE
    }
}

impl Shape {
    /// Whether nothing is promised about its bytes before its commit.
    pub fn is_plain(self) -> bool {
        !self.streamed && self.declared_bytes.is_none()
    }
}

/// The nodes beside its home that have confirmed a generation's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seconds {
    pub second: Incarnation,
    pub third: Option<Incarnation>,
}

impl Seconds {
    pub fn iter(self) -> impl Iterator<Item = Incarnation> {
        [self.second].into_iter().chain(self.third)
    }

    pub fn with_home(self, home: Incarnation) -> Vec<Incarnation> {
        [home].into_iter().chain(self.iter()).collect()
    }
}

/// A generation leaves `Growing` once, by one entry in its shard's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    Growing,
    /// With no holders left it is lost, until a node brings a copy back on its disk.
    Committed(Sum),
    Failed(Arc<Failure>),
    /// Committed, then dropped by its `keep` rule.
    Freed(Sum),
}

/// The length and checksum of a whole generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    pub bytes: u64,
    pub crc: u32,
}

/// Why a generation failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// A clause for people, such as "its writer was killed by signal 9".
    pub cause: String,
    pub at_ns: i64,
    /// How much was safe to read by then, where that is known.
    pub safe_bytes: u64,
}

/// How far a growing file has come. Soft state: never logged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The prefix that is written and final. Always 0 for a file that is not streamed.
    pub safe_bytes: u64,
    /// The size that the writer sees.
    pub written_bytes: u64,
}

/// The state of a directory as a whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirInfo {
    /// False once it has been removed.
    pub exists: bool,
    /// The path that its rules are matched against.
    pub path: Name,
    /// Whether its directory rule has fired. Only a rename or a new night undoes this.
    pub fired: bool,
    /// The count from `weir expect`, which replaces its rule's.
    pub expected_files: Option<u64>,
    /// The version at which a name last went. Entries' versions cannot tell an older view of that.
    pub removed_at: u64,
    /// The files that its directory rule counts.
    pub tally: Tally,
    /// The version of the roster that its maker had. No step that had succeeded by then fires it.
    #[serde(default, deserialize_with = "crate::added")]
    pub made_at: u64,
    #[serde(default, deserialize_with = "crate::added")]
    pub maker: Option<Attempt>,
    /// The version at which a rename last took a name to or from another directory, or 0.
    #[serde(default, deserialize_with = "crate::added")]
    pub crossed_at: u64,
    /// Set once it has forgotten the names of freed files, to how many of them its rule counts.
    #[serde(default, deserialize_with = "crate::added")]
    pub forgotten: Option<u64>,
    #[serde(default, deserialize_with = "crate::added")]
    pub work: crate::Work,
    /// Of two directories that have had one saved path, the later has the greater.
    #[serde(default, deserialize_with = "crate::added")]
    pub number: u64,
    /// Greater than the numbers of all directories that have left a saved name in this one, or 0.
    #[serde(default, deserialize_with = "crate::added")]
    pub floor: u64,
    #[serde(default, deserialize_with = "crate::added")]
    pub times: DirTimes,
    #[serde(default, deserialize_with = "crate::added")]
    pub quorum: Option<crate::Quorum>,
    #[serde(default, deserialize_with = "crate::added")]
    pub short: Option<crate::Shortfall>,
    #[serde(default, deserialize_with = "crate::added")]
    pub grant: Option<DirGrant>,
    #[serde(default, deserialize_with = "crate::added", skip_serializing_if = "Option::is_none")]
    pub filler: Option<Box<Filler>>,
}

/// A process outside `weir run` that has made a directory and written in it, and has not ended well.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filler {
    pub node: Incarnation,
    pub pid: u32,
    /// A digest of its command line, by which its repeat is known.
    pub command: u64,
    /// A digest of the directory's path.
    pub path: u64,
    pub has_failed: bool,
}

/// The sole right to add names to a directory. Its holder may have made files there that are not logged yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DirGrant {
    pub holder: Incarnation,
    /// The holder's choice, and new each time.
    pub number: u64,
}

/// When a directory last changed. Until it has, the times of its entry stand.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirTimes {
    /// 0 until then. It grows with each change, whatever the nodes' clocks say.
    pub ctime_ns: i64,
    pub mtime_ns: i64,
    /// Set if that time was given by a task whose work could still fail.
    pub touch: Option<Box<Touch>>,
    /// Since when it has had a file that its rule counts, or 0. It is only shown.
    #[serde(default, deserialize_with = "crate::added")]
    pub filling_since_ns: i64,
    #[serde(
        default,
        deserialize_with = "crate::added",
        skip_serializing_if = "crate::Lineage::is_plain"
    )]
    pub lineage: crate::Lineage,
}

impl DirTimes {
    /// Follows a change that was asked for at `at_ns`.
    pub fn advance(&mut self, at_ns: i64) {
        let ns = at_ns.max(self.ctime_ns.saturating_add(1));
        (self.ctime_ns, self.mtime_ns, self.touch) = (ns, ns, None);
    }

    /// Follows a change after which its rule counts these files.
    pub fn count(&mut self, tally: Tally) {
        if tally == Tally::default() {
            self.filling_since_ns = 0;
        } else if self.filling_since_ns == 0 {
            self.filling_since_ns = self.ctime_ns;
        }
    }
}

/// Files by state. A freed file counts as committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub growing: u64,
    pub committed: u64,
    pub failed: u64,
}

impl Entry {
    /// The file that this name stands for, if it is one.
    pub fn file(&self) -> Option<&File> {
        match &self.kind {
            Kind::File(file) => Some(file),
            _ => None,
        }
    }

    /// The current generation, then the previous one, those that a rename has brought, and those that
    /// are unfinished behind it.
    pub fn generations(&self) -> impl Iterator<Item = &Generation> {
        self.file().into_iter().flat_map(|file| {
            let File { current, previous } = file;
            let kept = previous.as_deref().into_iter().chain(&current.rare.brought);
            [current].into_iter().chain(kept).chain(&current.rare.behind)
        })
    }

    /// Whether it has a generation beside the current one that has committed, or still may.
    pub fn keeps_other_versions(&self) -> bool {
        self.generations().skip(1).any(|it| !matches!(it.state, State::Failed(_)))
    }

    /// What it was before the generation that failed, if it was anything.
    pub fn rolled_back(self) -> Option<Self> {
        let Kind::File(File { previous, .. }) = self.kind else { return None };
        let mut current = *previous?;
        let meta = current.rare.former.take().map_or(self.meta, |former| former.meta);
        Some(Self { meta, kind: Kind::File(File { current, previous: None }), ..self })
    }

    /// This entry's record of generation `id`. One that is [behind](crate::SpecialCases::behind) has lost the name.
    pub fn generation(&self, id: GenId) -> Option<&Generation> {
        let has_lost_name = self.file()?.current.rare.behind.iter().any(|it| it.id == id);
        self.record(id).filter(|_| !has_lost_name)
    }

    /// The same, wherever it is.
    pub fn record(&self, id: GenId) -> Option<&Generation> {
        self.generations().chain(self.store()).find(|generation| generation.id == id)
    }
}

/// An entry in a block. An inode holds the version that made it, and a file's three times are close.
/// So only the gaps are kept.
#[derive(Serialize, Deserialize)]
pub struct PackedEntry<K> {
    mtime_ns: i64,
    mode: u16,
    inode: u64,
    kind: K,
    age: u64,
    gaps_ns: [i64; 2],
    #[serde(default, deserialize_with = "crate::added", skip_serializing_if = "Option::is_none")]
    maker: Option<Box<Attempt>>,
    #[serde(default, deserialize_with = "crate::added", skip_serializing_if = "Option::is_none")]
    store: Option<Box<Generation>>,
}

impl Pack for Entry {
    type Form = PackedEntry<Kind>;

    fn pack(&self) -> impl Serialize {
        let Self {
            inode,
            version,
            meta: Meta { mode, atime_ns, mtime_ns, ctime_ns },
            ref kind,
            ref maker,
            ref store,
        } = *self;
        let gaps_ns = [ctime_ns, atime_ns].map(|ns| mtime_ns.wrapping_sub(ns));
        PackedEntry {
            mtime_ns,
            mode,
            inode,
            kind,
            age: version.wrapping_sub(inode >> 16),
            gaps_ns,
            maker: maker.clone(),
            store: store.clone(),
        }
    }

    fn from_form(form: Self::Form) -> Self {
        let PackedEntry { mtime_ns, mode, inode, kind, age, gaps_ns, maker, store } = form;
        let [ctime_ns, atime_ns] = gaps_ns.map(|gap_ns| mtime_ns.wrapping_sub(gap_ns));
        let meta = Meta { mode, atime_ns, mtime_ns, ctime_ns };
        Self { inode, version: age.wrapping_add(inode >> 16), meta, kind, maker, store }
    }
}

impl Pack for DirInfo {
    type Form = Self;

    fn pack(&self) -> impl Serialize {
        self
    }

    fn from_form(form: Self) -> Self {
        form
    }
}

impl Generation {
    pub fn growing(id: GenId, shape: Shape, author: Option<Author>) -> Self {
        let (holders, signature, dates, made_from, number, saved, read_by, fingerprint, rare) =
            Default::default();
        Self {
            id,
            shape,
            state: State::Growing,
            holders,
            author,
            signature,
            dates,
            made_from,
            number,
            saved,
            read_by,
            fingerprint,
            rare,
        }
    }

    /// Sets [`SpecialCases::is_left_out`].
    pub fn leave_out(&mut self, is_left_out: bool) {
        if self.rare.is_left_out != is_left_out {
            self.rare.is_left_out = is_left_out;
        }
    }

    /// Keeps [`Self::number`], in a directory with this floor.
    pub fn take_number(&mut self, floor: u64) {
        self.number = match self.state {
            State::Committed(_) if !self.saved && (1..floor).contains(&self.number) => self.number,
            State::Committed(_) if !self.saved => floor,
            _ => 0,
        };
    }

    /// The task that started it, if it has failed.
    pub fn failed_attempt(&self) -> Option<Attempt> {
        match (&self.state, self.author) {
            (State::Failed(_), Some(Author::Task(attempt))) => Some(attempt),
            (State::Failed(_), Some(Author::CopiedRemains)) => self.rare.joiners.first().copied(),
            _ => None,
        }
    }

    /// That task, and those that joined it. Their retries see what it replaced, once nothing
    /// [grows behind](Self::growing_behind) it.
    pub fn failed_attempts(&self) -> impl Iterator<Item = Attempt> {
        let author =
            self.failed_attempt().filter(|_| !self.rare.behind.iter().any(Self::is_nobodys));
        let joiners = self
            .rare
            .joiners
            .iter()
            .copied()
            .filter(move |&it| author.is_some_and(|author| author != it));
        author.into_iter().chain(joiners)
    }

    /// Whether it has failed with nobody's name on it. It may hold the bytes of a task that succeeded.
    pub fn is_nobodys(&self) -> bool {
        matches!(self.state, State::Failed(_)) && self.author.is_none()
    }

    /// The latest generation that may yet become the one before it.
    pub fn growing_behind(&self) -> Option<GenId> {
        self.rare.behind.iter().rev().find(|it| it.state == State::Growing).map(|it| it.id)
    }

    /// Whether it was at `path`, which it has left, once it was committed. See [`SpecialCases::past_paths`].
    pub fn was_committed_at(&self, path: &[u8]) -> bool {
        self.rare.past_paths.contains(&crate::digest(0, [path]))
    }

    pub fn leave(&mut self, path: &[u8]) {
        const MOST_PAST_PATHS: usize = 16;
        if self.state.sum().is_some()
            && self.rare.past_paths.len() < MOST_PAST_PATHS
            && !self.was_committed_at(path)
        {
            self.rare.past_paths.push(crate::digest(0, [path]));
        }
    }

    /// Whether its readers may have to wait for a task's success, though it has committed.
    pub fn is_tentative(&self) -> bool {
        self.rare.restored_for.is_some() || self.shape.flaws.is_early || {
            self.shape.flaws.begun_by
        }
        .is_some()
    }

    /// Whether it is only what survived of a failed generation.
    pub fn is_cut_short(&self) -> bool {
        matches!(self.author, Some(Author::Remains(_) | Author::CopiedRemains))
    }

    /// Whether it was committed and has no whole copy.
    pub fn is_lost(&self) -> bool {
        matches!(self.state, State::Committed(_))
            && (!self.has_copy() || self.rare.stowed.as_ref().is_some_and(|it| it.is_damaged))
    }

    /// Whether fewer live nodes hold it than should.
    pub fn lacks_holders(&self) -> bool {
        !self.shape.copies.are_met_by(self.holders.len())
    }

    /// Whether it takes room, and has yet to be given so many.
    pub fn has_fewer(&self, copies: Copies) -> bool {
        self.shape.copies < copies && !matches!(self.state, State::Freed(_))
    }

    pub fn raise_copies(&mut self, copies: Copies) {
        if self.has_fewer(copies) {
            self.shape.copies = copies;
        }
    }

    /// Whether a live node or the overflow holds it.
    pub fn has_copy(&self) -> bool {
        !self.holders.is_empty() || self.is_in_overflow()
    }

    pub fn is_in_overflow(&self) -> bool {
        self.rare.stowed.as_deref().is_some_and(Stowed::is_copy)
    }
}

impl State {
    /// The committed length and checksum, also of a freed file.
    pub fn sum(&self) -> Option<Sum> {
        match self {
            Self::Committed(sum) | Self::Freed(sum) => Some(*sum),
            Self::Growing | Self::Failed(_) => None,
        }
    }
}

impl DirInfo {
    /// Whether no file that its rule counts can be growing or failed.
    pub fn is_quiet(&self) -> bool {
        self.tally.is_quiet() && self.grant.is_none() && self.work.held_for.is_none()
    }

    /// The number by which a file or link that comes now is ranked.
    pub fn next_number(&self) -> u64 {
        self.number.max(self.floor)
    }
}

impl Tally {
    /// Whether no file is growing or failed, which every directory rule needs.
    pub fn is_quiet(&self) -> bool {
        self.growing == 0 && self.failed == 0
    }

    pub fn slot(&mut self, state: &State) -> &mut u64 {
        match state {
            State::Growing => &mut self.growing,
            State::Committed(_) | State::Freed(_) => &mut self.committed,
            State::Failed(_) => &mut self.failed,
        }
    }
}
