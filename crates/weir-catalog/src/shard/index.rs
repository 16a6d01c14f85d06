//! What a shard derives from its entries: counts, and work to be done.

use std::collections::{BTreeMap, BTreeSet};
use weir_proto::shard_types::Bytes;

use weir_rules::{DirCommit, FileRule, Keep, Pipeline};

use super::leftovers::Left;
use crate::{
    DirId, DirInfo, Entry, FileCounts, Following, GenId, Generation, Incarnation, Kind, Name,
    OwedAt, State, Tally,
};
use weir_proto::shard_types::Since;

/// What a generation costs in one of the sets, and in `kept_until` or `links`.
const MARK_BYTES: usize = 32;
const KEPT_BYTES: usize = 128;

#[derive(Debug, Default, PartialEq)]
pub(super) struct Index {
    /// Committed, with a copy to repair from, and short of copies on members that are staying.
    pub needy: BTreeSet<GenId>,
    /// With enough such copies, which are not all apart.
    pub together: BTreeSet<GenId>,
    /// Failed, with a holder of its remains, and short of holders that are staying.
    pub needy_remains: BTreeSet<GenId>,
    /// The failed generations that have enough, of which too few are apart.
    pub remains_together: BTreeSet<GenId>,
    pub copies: BTreeMap<Incarnation, u64>,
    pub lost: BTreeSet<GenId>,
    pub failed: BTreeSet<GenId>,
    pub left: Left,
    /// What is owed to `save_to`, in the order in which the saver is given it.
    pub unsaved: BTreeSet<Owing>,
    /// Directories that have had an [`Entry::uncopied`] file under a saved name.
    pub uncopied: BTreeSet<DirId>,
    /// Tasks' links under saved names, by the [`Attempt::key`](crate::Attempt::key) of their makers.
    pub links: BTreeSet<(u64, DirId, Name)>,
    /// Freed and not condensed, in the order of their last change.
    pub lately_freed: BTreeSet<(u64, GenId)>,
    /// Files under `keep = { until = … }`, by the directory and the name that they wait for.
    pub kept_until: BTreeMap<Name, BTreeSet<(Name, GenId)>>,
    /// The generations that have a [`Generation::read_by`], by the digest of each reader.
    read: BTreeSet<(u64, GenId)>,
    /// Directories whose `exit` or `after` rule has not fired.
    pub unfired: BTreeSet<DirId>,
    /// Directories that have `at_least` members, and wait for the rest.
    pub quorate: BTreeSet<DirId>,
    /// The files that were left out and still take room, and their bytes as far as the log knows.
    pub left_out: BTreeSet<GenId>,
    pub left_out_bytes: Bytes,
    /// The failed generations, and the committed ones that were left out, that have holders.
    pub unusable: BTreeSet<GenId>,
    /// How many generations are in the overflow, and their size.
    pub stowed: u64,
    pub stowed_bytes: Bytes,
    tally: Tally,
    /// How many files are in `kept_until`.
    pub kept: u64,
    freed: u64,
    /// How many of the lost have been deleted, or are kept behind another generation.
    lost_nameless: u64,
    committed_bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Owing {
    pub is_lost: bool,
    /// See [`target_key`].
    pub target: u64,
    number: u64,
    /// The greatest if it is still at its path.
    pub left_at: u64,
    pub id: GenId,
}

/// Where a generation is yet to be saved. The fields are as in [`OwedFile`](crate::OwedFile).
pub(super) struct Debt<'a> {
    pub save_to: &'a str,
    pub path: Name,
    pub number: u64,
    pub left_at: Option<u64>,
    pub is_overtaken: bool,
}

impl Owing {
    /// It sorts before all others with these two.
    pub fn first(is_lost: bool, target: u64) -> Self {
        let id = GenId { home: Incarnation(0), serial: 0 };
        Self { is_lost, target, number: 0, left_at: 0, id }
    }
}

pub(super) fn target_key(save_to: &str) -> u64 {
    crate::digest(0, [save_to.as_bytes()])
}

/// A name, with what the rules say about it.
pub(super) struct Judged<'a> {
    path: Name,
    pub rule: Option<&'a FileRule>,
    /// Whether its directory's rule counts it.
    pub is_member: bool,
    /// False for a deleted file that is kept until it is saved.
    has_name: bool,
    number: u64,
    pipeline: &'a Pipeline,
    following: &'a Following,
}

impl<'a> Judged<'a> {
    pub fn new(
        pipeline: &'a Pipeline,
        following: &'a Following,
        info: &DirInfo,
        name: &Name,
    ) -> Self {
        let path = info.path.join(name);
        let is_member = pipeline
            .dir_rule(&info.path)
            .is_some_and(|rule| pipeline.counts(rule, &info.path, name));
        let (rule, has_name, number) = (pipeline.file_rule(&path), info.exists, info.number);
        Self { rule, path, is_member, has_name, number, pipeline, following }
    }

    /// A path that it has left comes before the one that it has.
    pub fn debt(&self, generation: &Generation) -> Option<Debt<'a>> {
        if !matches!(generation.state, State::Committed(_)) {
            return None;
        }
        if let Some(OwedAt { path, number, left_at, is_overtaken }) =
            generation.rare.owed_at.as_deref().cloned()
            && let Some(save_to) = self.pipeline.save_to(&path)
        {
            return Some(Debt { save_to, path, number, left_at: Some(left_at), is_overtaken });
        }
        let save_to = match self.rule {
            _ if generation.saved => None,
            Some(rule) => rule.save_to.as_deref(),
            None => self
                .pipeline
                .save_to(&self.path)
                .filter(|_| self.following.is(Since::ShardsKeepDebts)),
        }?;
        let (path, left_at) = (self.path.clone(), (!self.has_name).then_some(0));
        let number = self.number.max(generation.number);
        Some(Debt { save_to, path, number, left_at, is_overtaken: false })
    }

    pub fn copies(&self) -> crate::Copies {
        self.following.copies(self.pipeline, &self.path)
    }

    pub fn is_saved(&self) -> bool {
        self.has_name && self.pipeline.save_to(&self.path).is_some()
    }

    /// The path whose commit frees `generation`, once nothing else holds it back.
    pub fn awaited_by(&self, generation: &Generation) -> Option<Name> {
        let rule = self.rule.filter(|_| self.debt(generation).is_none())?;
        match (&rule.keep, &generation.state) {
            (Keep::Until(template), State::Committed(_)) => {
                Some(template.expand(&rule.path, &self.path)[..].into())
            }
            _ => None,
        }
    }
}

impl Index {
    /// Adds an entry, or takes back exactly what adding it did.
    pub fn account(
        &mut self,
        judged: &Judged<'_>,
        entry: Option<&Entry>,
        add: bool,
        dir_tally: &mut Tally,
    ) {
        if let Some(whole) = entry.and_then(Entry::store) {
            return self.account_store(judged, whole, add, dir_tally);
        }
        let Some((entry, file)) = entry.and_then(|entry| Some((entry, entry.file()?))) else {
            return;
        };
        for generation in entry.generations() {
            self.account_generation(judged, generation, add);
        }
        if !judged.has_name {
            return;
        }
        let count = |total: &mut u64, amount: u64| {
            *total = if add { total.wrapping_add(amount) } else { total.wrapping_sub(amount) }
        };
        let current = &file.current;
        count(self.tally.slot(&current.state), 1);
        count(
            dir_tally.slot(&current.state),
            u64::from(judged.is_member && !current.rare.is_left_out),
        );
        let kept_bytes = match &current.state {
            State::Growing => Some(0),
            State::Committed(sum) => Some(sum.bytes),
            State::Failed(failure) => Some(failure.safe_bytes),
            State::Freed(_) => None,
        };
        if let Some(bytes) =
            kept_bytes.filter(|_| current.rare.is_left_out && current.rare.stowed.is_none())
        {
            if is_held(current) {
                mark(&mut self.unusable, current.id, add);
            }
            mark(&mut self.left_out, current.id, add);
            self.left_out_bytes.count(bytes, add);
        }
        match &current.state {
            State::Growing => {}
            State::Freed(_) => {
                count(&mut self.freed, 1);
                // A condensed name would pass for a whole file's, and for a member's.
                let is_plain = !current.is_cut_short()
                    && !current.rare.is_left_out
                    && (current.rare.incomplete.is_none()
                        || judged.following.is(Since::MarksAreCondensed));
                if !entry.is_condensed() && is_plain {
                    mark(&mut self.lately_freed, (entry.version, current.id), add);
                }
            }
            State::Failed(_) => mark(&mut self.failed, current.id, add),
            State::Committed(sum) => self.committed_bytes.count(sum.bytes, add),
        }
        for generation in entry.generations().filter(|it| it.is_lost()) {
            mark(&mut self.lost, generation.id, add);
            count(&mut self.lost_nameless, u64::from(generation.id != current.id));
        }
        self.account_kept(judged, current, add);
    }

    /// Its files are counted by themselves. A failed store counts too, since it may have no failed file to show.
    fn account_store(
        &mut self,
        judged: &Judged<'_>,
        whole: &Generation,
        add: bool,
        dir: &mut Tally,
    ) {
        let sign = if add { 1 } else { -1 };
        if judged.is_member && !whole.rare.is_left_out {
            let members = dir.slot(&whole.state);
            *members = members.wrapping_add_signed(sign);
        }
        if let State::Failed(_) = whole.state {
            self.tally.failed = self.tally.failed.wrapping_add_signed(sign);
            mark(&mut self.failed, whole.id, add);
        }
        self.account_readers(whole, add);
        self.account_kept(judged, whole, add);
    }

    fn account_readers(&mut self, generation: &Generation, add: bool) {
        for reader in &generation.read_by {
            mark(&mut self.read, (crate::digest(0, [reader.as_bytes()]), generation.id), add);
        }
    }

    fn account_kept(&mut self, judged: &Judged<'_>, current: &Generation, add: bool) {
        if let Some(awaited) = judged.awaited_by(current) {
            self.kept = self.kept.wrapping_add_signed(if add { 1 } else { -1 });
            let (dir, name) = awaited.split();
            let waiting = self.kept_until.entry(dir.into()).or_default();
            mark(waiting, (name.into(), current.id), add);
            if waiting.is_empty() {
                self.kept_until.remove(dir);
            }
        }
    }

    /// Follows the change of one name's entry from `old` to `new`.
    pub fn account_link(
        &mut self,
        judged: &Judged<'_>,
        (dir, name): (DirId, &Name),
        old: Option<&Entry>,
        new: Option<&Entry>,
    ) {
        self.left.update((dir, name), old, new);
        for (entry, add) in [(old, false), (new, true)] {
            if let Some(Entry { kind: Kind::Symlink(link), .. }) = entry
                && let Some(maker) = link.maker
            {
                mark(&mut self.links, (maker.key, dir, name.clone()), add && judged.is_saved());
            }
        }
    }

    /// The generations that `reader` has read through, and that are still kept.
    pub fn read_by(&self, reader: &str) -> Vec<GenId> {
        let (key, first) =
            (crate::digest(0, [reader.as_bytes()]), GenId { home: Incarnation(0), serial: 0 });
        self.read.range((key, first)..).take_while(|it| it.0 == key).map(|it| it.1).collect()
    }

    fn account_generation(&mut self, judged: &Judged<'_>, generation: &Generation, add: bool) {
        self.account_readers(generation, add);
        self.judge_holders(judged.following, generation, add);
        if matches!(generation.state, State::Failed(_)) && !generation.holders.is_empty() {
            mark(&mut self.unusable, generation.id, add);
        }
        if let Some(copy) = &generation.rare.stowed {
            let sign = if add { 1 } else { -1 };
            self.stowed = self.stowed.wrapping_add_signed(sign);
            self.stowed_bytes.count(copy.bytes, add);
        }
        if is_held(generation) {
            for &holder in &generation.holders {
                let count = self.copies.entry(holder).or_default();
                *count = count.saturating_add_signed(if add { 1 } else { -1 });
                if *count == 0 {
                    self.copies.remove(&holder);
                }
            }
        }
        let (id, is_lost) = (generation.id, generation.is_lost());
        // Nobody waits for one that has been overtaken, though it is saved if it comes back.
        if let Some(debt) = judged.debt(generation).filter(|it| !(is_lost && it.is_overtaken)) {
            let (target, left_at) = (target_key(debt.save_to), debt.left_at.unwrap_or(u64::MAX));
            mark(
                &mut self.unsaved,
                Owing { is_lost, target, number: debt.number, left_at, id },
                add,
            );
            if is_lost && !judged.has_name {
                mark(&mut self.lost, id, add);
                self.lost_nameless =
                    self.lost_nameless.wrapping_add_signed(if add { 1 } else { -1 });
            }
        }
    }

    fn judge_holders(&mut self, following: &Following, generation: &Generation, add: bool) {
        let is_short = || following.is_short(generation);
        let set = match generation.state {
            _ if generation.holders.is_empty() => return,
            State::Committed(_) if is_short() => &mut self.needy,
            State::Committed(_) if following.is_together(generation) => &mut self.together,
            State::Failed(_) if is_short() => &mut self.needy_remains,
            State::Failed(_) if following.is_together(generation) => &mut self.remains_together,
            _ => return,
        };
        mark(set, generation.id, add);
    }

    /// For when nodes have been added or are being drained. It takes all the shard's `entries`.
    pub fn judge_holders_anew(&mut self, by: &Following, entries: impl Iterator<Item = Entry>) {
        (self.needy, self.together, self.needy_remains, self.remains_together) = Default::default();
        for entry in entries {
            entry.generations().for_each(|it| self.judge_holders(by, it, true));
        }
    }

    pub fn add_condensed(&mut self, count: u64) {
        self.tally.committed += count;
        self.freed += count;
    }

    pub fn forget_condensed(&mut self, count: u64) {
        self.tally.committed -= count;
        self.freed -= count;
    }

    pub fn account_dir(&mut self, pipeline: &Pipeline, dir: DirId, info: &DirInfo) {
        mark(&mut self.quorate, dir, info.exists && info.has_quorum());
        let waits = pipeline
            .dir_rule(&info.path)
            .is_some_and(|rule| matches!(rule.commit, DirCommit::Exit | DirCommit::After(_)));
        mark(
            &mut self.unfired,
            dir,
            waits && info.exists && !info.fired && info.expected_files.is_none(),
        );
    }

    pub fn heap_bytes(&self) -> usize {
        let sets = [&self.needy, &self.together, &self.needy_remains, &self.lost, &self.failed];
        (sets.map(BTreeSet::len).iter().sum::<usize>()
            + self.remains_together.len()
            + self.left_out.len()
            + self.unusable.len()
            + self.lately_freed.len())
            * MARK_BYTES
            + self.left.heap_bytes()
            + self.unsaved.len() * 3 * MARK_BYTES
            + (self.kept as usize + self.links.len()) * KEPT_BYTES
    }

    pub fn counts(&self) -> FileCounts {
        FileCounts {
            growing: self.tally.growing,
            committed: self.tally.committed - self.freed + self.lost_nameless,
            failed: self.tally.failed,
            freed: self.freed,
            under_replicated: (self.needy.len() + self.needy_remains.len() + self.lost.len())
                as u64,
            lost: self.lost.len() as u64,
            unsaved: self.unsaved.len() as u64,
            committed_bytes: self.committed_bytes.shown(),
        }
    }
}

fn is_held(generation: &Generation) -> bool {
    matches!(generation.state, State::Committed(_)) && !generation.is_lost()
}

fn mark<T: Ord>(set: &mut BTreeSet<T>, item: T, present: bool) {
    if present {
        set.insert(item);
    } else {
        set.remove(&item);
    }
}
