//! One shard of the catalog: some directories, their files, and every decision about those.

mod arrivals;
mod behind;
mod commit_or_fail;
mod deadlines;
mod debts;
mod duties;
mod errands;
mod fences;
mod freed_copies;
mod freeing;

mod holders;
mod index;
mod invariants;
mod kept;
mod leftovers;
mod legacy;
mod locks;
mod mending;
mod moves;
mod names;
mod node_death;
mod notes;
mod overflow;
mod places;
mod prompts;
mod recovered;
mod repairs;
mod replacements;
mod rewrites;
mod scans;
mod short;
mod size;
mod spared;
mod splits;
mod stores;
mod thinned;
mod trails;
mod transfers;
mod trips;
mod unsaved;

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use weir_rules::{DirCommit, Keep};

use self::arrivals::Arrivals;
use self::commit_or_fail::Holders;
use self::debts::Saving;
pub use self::debts::{ERRANDS_SHARD, take_number};
pub use self::duties::Duties;
use self::errands::Errands;
use self::index::{Index, Judged};
use self::leftovers::Takers;
pub use self::legacy::UnpackedShard;
pub use self::locks::Locks;
use self::locks::Releases;
pub use self::mending::mend_trails;
pub use self::moves::Moves;
pub use self::moves::finish_move;
use self::places::Places;
use self::transfers::Transfers;
use crate::{
    Answer, DirId, DirInfo, Entries, Entry, Following, GenId, Generation, Incarnation, Kind,
    Located, Name, Outcome, Refusal, Rules, Seconds, ShardId, ShardOp, ShardStats, State, Sum,
    Tally, Topic, Upkeep,
};
use weir_proto::change::{Change, most_single_changes};
use weir_proto::output::Output;
pub use weir_proto::shard_types::Fence;
pub use weir_proto::shard_types::Gone;
pub use weir_proto::shard_types::Replacement;
use weir_proto::shard_types::Since;
pub use weir_proto::shard_types::Transfer;
pub use weir_proto::shard_types::{Action, Departure, Errand, ErrandId, FolderReview, NewFolder};
pub use weir_proto::shard_types::{Debts, OwedFile, Rank, SavingOp, SavingQuery, Site, Unsaved};
pub use weir_proto::shard_types::{Finding, OverflowAnswer, OverflowOp, OverflowQuery};
pub use weir_proto::shard_types::{LeftoverOp, LeftoverPage, LeftoverQuery, Taken};
pub use weir_proto::shard_types::{TrailOp, TrailQuery, Trails};

/// How many lost files, failed files and filling directories a report names.
const NAMED_IN_STATS: usize = 100;
/// How many streamed generations a shard remembers the commit of, after they have lost their names.
const MAX_DEPARTED: usize = 4096;

#[derive(Serialize, Deserialize)]
pub struct Shard {
    id: ShardId,
    dirs: BTreeMap<DirId, Dir>,
    following: Following,
    rules: Rules,
    /// The version at which a directory was last removed, which stands for all that are missing.
    dropped_at: u64,
    /// When it last started again after losing most of its replicas.
    reformed_ns: Option<i64>,
    /// Oldest first. A view that falls behind skips to the latest entry, so a reader's node can miss
    /// the commit of a file that it has open.
    departed: VecDeque<(GenId, Sum, Vec<Incarnation>)>,
    #[serde(default, deserialize_with = "crate::added")]
    pub moves: Moves,
    #[serde(default, deserialize_with = "crate::added")]
    pub locks: Locks,
    #[serde(default, deserialize_with = "crate::added")]
    pub errands: Errands,
    #[serde(default, deserialize_with = "crate::added")]
    pub transfers: Transfers,
    #[serde(default, deserialize_with = "crate::added")]
    releases: Releases,
    #[serde(default, deserialize_with = "crate::added")]
    saving: Saving,
    /// The re-forming whose broken trails were last mended.
    #[serde(default, deserialize_with = "crate::added")]
    mended_ns: Option<i64>,
    /// By the empty directory, each with the version at which it began.
    #[serde(default, deserialize_with = "crate::added")]
    replacements: BTreeMap<DirId, (Replacement, u64)>,
    #[serde(default, deserialize_with = "crate::added")]
    takers: Takers,
    /// The marks of those of `departed` that have one.
    #[serde(default, deserialize_with = "crate::added")]
    departed_marks: VecDeque<(GenId, crate::Mark)>,
    #[serde(default, deserialize_with = "crate::added")]
    seers: overflow::Seers,
    #[serde(default, deserialize_with = "crate::added")]
    receipts: trips::Receipts,
    /// The versions that each re-forming has leapt over.
    #[serde(default, deserialize_with = "crate::added")]
    lost_versions: Vec<std::ops::Range<u64>>,
    /// See [`OverflowOp::SeenAt`].
    #[serde(default, deserialize_with = "crate::added")]
    overflow_paths: overflow::Paths,
    #[serde(default, deserialize_with = "crate::added")]
    fences: fences::Fences,
    #[serde(default, deserialize_with = "crate::added")]
    splits: splits::Splits,
    #[serde(default, deserialize_with = "crate::added")]
    scans: scans::Scans,
    #[serde(default, deserialize_with = "crate::added")]
    stores: stores::Stores,
    /// The sum of its directories'.
    #[serde(skip)]
    content_bytes: usize,
    #[serde(skip)]
    places: Places,
    #[serde(skip)]
    arrivals: Arrivals,
    #[serde(skip)]
    pub rewrites: rewrites::Rewrites,
    #[serde(skip)]
    index: Index,
    /// The directories that the command being applied has changed.
    #[serde(skip)]
    touched: Vec<DirId>,
    /// Whether it has tried to change an entry that is leaving.
    #[serde(skip)]
    has_met_transfer: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Dir {
    info: DirInfo,
    version: u64,
    entries: Entries,
    #[serde(default, deserialize_with = "crate::added")]
    vacancies: notes::Vacancies,
    #[serde(default, deserialize_with = "crate::added")]
    members: short::Members,
    #[serde(default, deserialize_with = "crate::added")]
    creators: legacy::grants::Creators,
    /// It had not fired when its shard went back, and the operator has not given its count since.
    #[serde(
        default,
        deserialize_with = "crate::added",
        skip_serializing_if = "std::ops::Not::not"
    )]
    is_doubted: bool,
}

impl Dir {
    fn at(path: Name) -> Self {
        Self { info: DirInfo { exists: true, path, ..DirInfo::default() }, ..Self::default() }
    }
}

impl Shard {
    pub fn new(id: ShardId) -> Self {
        Self {
            id,
            dirs: (id == DirId::ROOT.shard())
                .then(|| (DirId::ROOT, Dir::at(Name::default())))
                .into_iter()
                .collect(),
            following: Following::default(),
            rules: Rules::default(),
            dropped_at: 0,
            reformed_ns: None,
            mended_ns: None,
            replacements: BTreeMap::new(),
            moves: Moves::default(),
            locks: Locks::default(),
            takers: Takers::default(),
            content_bytes: 0,
            places: Places::default(),
            arrivals: Arrivals::default(),
            rewrites: Default::default(),
            index: Index::default(),
            departed: VecDeque::new(),
            departed_marks: VecDeque::new(),
            seers: BTreeMap::new(),
            receipts: Default::default(),
            lost_versions: Vec::new(),
            overflow_paths: Default::default(),
            fences: Default::default(),
            splits: Default::default(),
            scans: Default::default(),
            stores: Default::default(),
            touched: Vec::new(),
            errands: Errands::default(),
            transfers: Transfers::default(),
            releases: Releases::default(),
            saving: Saving::default(),
            has_met_transfer: false,
        }
    }

    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// The version of the roster that it has acted on.
    pub fn followed(&self) -> u64 {
        self.following.version
    }

    pub fn version(&self, dir: DirId) -> u64 {
        self.dirs.get(&dir).map_or(self.dropped_at, |dir| dir.version)
    }

    /// A directory's summary, and whether it is empty.
    pub fn summary(&self, dir: DirId) -> (DirInfo, bool) {
        let found = self.dirs.get(&dir).map(|dir| (dir.info.clone(), dir.entries.is_empty()));
        found.unwrap_or((DirInfo::default(), true))
    }

    pub fn entries(&self, dir: DirId) -> Entries {
        self.dirs.get(&dir).map(|dir| dir.entries.clone()).unwrap_or_default()
    }

    pub fn name_of(&self, id: GenId) -> Option<Name> {
        self.places.get(id).map(|(_, name)| name)
    }

    /// Whether a rule speaks of a directory, or may of a file in it.
    pub fn is_ruled(&self, dir: DirId) -> bool {
        self.dirs.get(&dir).is_some_and(|dir| self.rules.pipeline.rules_children(&dir.info.path))
    }

    pub fn is_retired(&self, incarnation: Incarnation) -> bool {
        self.following
            .floors
            .get(&incarnation.node())
            .is_some_and(|&(_, floor)| incarnation < floor)
    }

    pub fn apply(
        &mut self,
        sender: Option<Incarnation>,
        op: ShardOp,
        output: &mut Output,
    ) -> Answer {
        assert!(
            self.touched.is_empty() && !self.has_met_transfer,
            "the last command was left half done"
        );
        self.rewrites.watch(output.version);
        let op = self.admit(sender, op)?;
        let is_transfer =
            matches!(op, ShardOp::Arrive(_) | ShardOp::SeeOff { .. } | ShardOp::Fence(_));
        let answer = self.dispatch(sender, op, output);
        // Only now, so that the two halves of a rename are seen together.
        self.conclude_all(output);
        // These may fail other files on the way, and that is no concern of theirs.
        let has_met_transfer = std::mem::take(&mut self.has_met_transfer) && !is_transfer;
        if has_met_transfer { Err(Refusal::Leaving) } else { answer }
    }

    /// A store's rule may be met by its top's firing, and its commit may fire its parent.
    fn conclude_all(&mut self, output: &mut Output) {
        let touched = self.conclude_touched(output);
        if !self.stores.is_empty() {
            self.conclude_stores(&touched, output);
            self.conclude_touched(output);
        }
    }

    fn conclude_touched(&mut self, output: &mut Output) -> Vec<DirId> {
        let mut touched = std::mem::take(&mut self.touched);
        touched.sort_unstable();
        touched.dedup();
        touched.iter().for_each(|&dir| self.conclude(dir, output));
        touched
    }

    fn dispatch(
        &mut self,
        sender: Option<Incarnation>,
        op: ShardOp,
        output: &mut Output,
    ) -> Answer {
        let member = sender.ok_or(Refusal::Retired);
        self.check_grants(sender, &op)?;
        self.guard_stores(&op, output)?;
        if let Some(outcome) = self.divert(sender, &op, output)? {
            return Ok(outcome);
        }
        self.check_unfired(&op)?;
        match op {
            ShardOp::LinkDir { dir, name, meta, child, .. }
            | ShardOp::FormerLinkDir { dir, name, meta, child } => {
                return self.link(dir, name, meta, Kind::Dir(child), None, output);
            }
            ShardOp::Symlink { dir, name, meta, link }
            | ShardOp::FormerSymlink { dir, name, meta, link } => {
                return self.link(dir, name, meta, Kind::Symlink(link), None, output);
            }
            ShardOp::Create(create) => return self.create(member?, create, output),
            ShardOp::FormerRename(rename) => return self.rename(member?, rename, output),
            ShardOp::Rename(rename) => {
                let place = (rename.to_dir, rename.to.clone());
                let renamed = self.rename(member?, rename, output)?;
                if let Outcome::Entry(Entry { kind: Kind::Dir(_), .. }) = renamed {
                    self.moves.open.insert(place, output.version);
                }
                return Ok(renamed);
            }
            ShardOp::SetMeta { dir, name, change } => {
                return self.set_meta(dir, name, change, output);
            }
            ShardOp::Restore { dir, name } => return self.restore(dir, name, None, output),
            ShardOp::Undo { dir, name, failed } => self.undo(dir, name, failed, None, output)?,
            ShardOp::MakeDir { dir, path, made_at, maker, is_held } => {
                self.make_dir(dir, DirInfo { made_at, maker, ..Dir::at(path).info })?;
                if let Some(maker) = maker.filter(|_| is_held) {
                    self.dirs.entry(dir).and_modify(|dir| dir.hold_for(maker));
                }
            }
            ShardOp::DropDir { dir } => self.drop_dir(dir, output)?,
            ShardOp::BeginReplacing(replacement) => {
                self.begin_replacing(*replacement, output.version)?
            }
            ShardOp::EndReplacing { dir, by, is_replaced } => {
                self.end_replacing(dir, by, is_replaced, output)?
            }
            ShardOp::UnlinkDir { dir, name, child } => {
                return self.unlink((dir, name), Some(child), false, output);
            }
            ShardOp::Unlink { dir, name } => return self.unlink((dir, name), None, false, output),
            ShardOp::Retract { dir, name } => return self.unlink((dir, name), None, true, output),
            ShardOp::Clear { dir } => return self.clear(dir, output),
            ShardOp::MakePipe { dir, name, meta, maker } => {
                return self.link(dir, name, meta, Kind::Pipe, maker, output);
            }
            ShardOp::Twin { generation, twin, is_linked } => {
                self.edit(generation, output, |generation| {
                    generation.rare.twins.retain(|&other| other != twin);
                    generation.rare.twins.extend(is_linked.then_some(twin));
                })
            }
            ShardOp::Link { original, twin } => self.note_link(original, twin, output)?,
            ShardOp::For(..) => return Err(Refusal::Invalid("it names two tasks".into())),
            ShardOp::Fence(fence) => self.fence(&fence, output)?,
            ShardOp::Split(id, op) => return self.apply_split(id, op),
            ShardOp::Store(op) => return self.apply_store(member?, *op, output),
            ShardOp::Cut(id) => self.edit(id, output, |generation| generation.rare.start_bytes = 0),
            ShardOp::HasFlaws(id, flaws) => self.edit(id, output, |it| it.shape.flaws = flaws),
            ShardOp::AddErrands(errands) => self.errands.add(errands, output.version)?,
            ShardOp::ErrandsDone(ids) => self.errands.done(&ids),
            ShardOp::Arrive(transfer) => return self.arrive(sender, *transfer, output),
            ShardOp::SeeOff { id, answer } => {
                self.see_off(id, &answer, output);
                return *answer;
            }
            ShardOp::ForgetForwards { generations, up_to } => {
                self.transfers.forget(&generations, up_to)
            }
            ShardOp::FormerSetPath { dir, path } => self.set_path(dir, path, 0, output)?,
            ShardOp::SetPath { dir, path, version, number } => {
                self.give_path(dir, path, version, number, output)
            }
            ShardOp::Saving(op) => return self.apply_saving(sender, op, output),
            ShardOp::Leftover(op) => self.apply_leftover(op, output)?,
            ShardOp::Overflow(op) => self.apply_overflow(member?, op, output)?,
            ShardOp::Grant { dir, number } => self.grant(dir, member?, number)?,
            ShardOp::GiveBack { dir, number } => self.end_grant(dir, member?, number),
            ShardOp::Trail(op) => self.apply_trail(sender, op, output)?,
            ShardOp::EndMove { dir, name, version } => self.end_move((dir, name), version),
            ShardOp::Lock { id, span } => return self.lock(member?, id, span, output.version),
            ShardOp::Unlock { inode, id } => self.unlock(inode, id, output.version),
            ShardOp::Expect { dir, files } => self.expect(dir, files)?,
            ShardOp::Commit { generation, sum, second, mtime_ns, made_from, third, passage } => {
                let holders = Holders::Asked(member?, Seconds { second, third });
                self.commit(generation, sum, holders, mtime_ns, made_from, output)?;
                passage.inspect(|it| self.note_passage(generation, second, **it));
            }
            ShardOp::Readers(dir, news) => self.note_readers(dir, member?, *news),
            ShardOp::Fail { generation, failure, second, third } => {
                self.fail(member?, generation, failure, [second, third], output)?
            }
            ShardOp::RaiseCopies(id, copies) => self.edit(id, output, |it| it.raise_copies(copies)),
            ShardOp::Reached { generation, safe_bytes } => {
                self.reached(generation, safe_bytes, output)?
            }
            ShardOp::Unrepeatable(generation) => self.make_unrepeatable(generation, output)?,
            ShardOp::Share(generation) => self.share(generation, output),
            ShardOp::Join(generation, joiner) => self.join(generation, joiner, output),
            ShardOp::SetTwinMeta(twin, change) => return self.set_twin_meta(twin, change, output),
            ShardOp::Note(dir, note) => self.note(dir, note),
            ShardOp::LoseInput(generation, _) => self.edit(generation, output, |_| {}),
            ShardOp::Incomplete(id, mark) => self.mark_incomplete(id, &mark, output),
            ShardOp::MadeFrom(generation, inputs) => self.made_from(generation, inputs, output),
            ShardOp::Touch(generation, touch) => self
                .edit(generation, output, |generation| generation.rare.touch = Some(touch.into())),
            ShardOp::KeepTouch(generation, by) => self.edit(generation, output, |generation| {
                drop(generation.rare.touch.take_if(|it| it.by == by))
            }),
            ShardOp::Outdate(generation, earlier) => {
                self.edit(generation, output, |generation| generation.rare.outdated.extend(earlier))
            }
            ShardOp::Date(id, dates, earlier) => self.edit(id, output, |generation| {
                generation.dates.add(dates);
                generation.rare.outdated.extend(earlier);
            }),
            ShardOp::Unread { reader, stands } => return Ok(self.unread(reader, stands, output)),
            ShardOp::MarkRead { generations, step } => {
                self.mark_read(&generations, &step, output);
                return Ok(self.all_but_moved(generations.into_iter()));
            }
            ShardOp::MarkSaved { generation, path } => {
                let is_same = self.path_of(generation) == Some(path.clone());
                self.edit(generation, output, |generation| generation.saved |= is_same);
                self.drop_if_settled(&path, output);
            }
            ShardOp::Upkeep(Upkeep::Follow(following)) => self.follow(*following, output)?,
            ShardOp::Upkeep(Upkeep::Claim(copies)) => {
                self.claim(member?, &copies, output);
                return Ok(self.all_but_moved(copies.iter().map(|&(id, _)| id)));
            }
            ShardOp::Upkeep(Upkeep::TakeOver(copies)) => self.take_over(member?, &copies, output),
            ShardOp::Upkeep(Upkeep::Disown(generation)) => {
                self.disown(member?, generation, output)?
            }
            ShardOp::Upkeep(
                Upkeep::Free { rules_version, .. }
                | Upkeep::Fire { rules_version, .. }
                | Upkeep::FireShort { rules_version, .. },
            ) if rules_version != self.rules.version => {}
            ShardOp::Upkeep(Upkeep::Free { generations, .. }) => {
                self.free_awaited(&generations, output)
            }
            ShardOp::Upkeep(Upkeep::Fire { dir, path, .. }) => self.fire(dir, path),
            ShardOp::Upkeep(Upkeep::FireShort { dir, path, .. }) => {
                self.fire_short(dir, &path, output)
            }
            ShardOp::Upkeep(Upkeep::Condense(generations)) => self.condense(&generations, output),
            ShardOp::Upkeep(Upkeep::Forget(dirs)) => {
                dirs.into_iter().for_each(|dir| self.forget_names(dir, output))
            }
        }
        Ok(Outcome::Done)
    }

    fn dir(&self, dir: DirId) -> Result<&Dir, Refusal> {
        self.dirs.get(&dir).ok_or(Refusal::NotFound)
    }

    pub fn entry(&self, dir: DirId, name: &[u8]) -> Result<Entry, Refusal> {
        self.dir(dir)?.entries.get(name).ok_or(Refusal::NotFound)
    }

    /// The directory, name and entry that a generation is in.
    fn place(&self, id: GenId) -> Option<(DirId, Name, Entry)> {
        let (dir, name) = self.places.get(id)?;
        self.entry(dir, &name).ok().map(|entry| (dir, name, entry))
    }

    fn generation(&self, id: GenId) -> Option<Generation> {
        self.place(id)?.2.record(id).cloned()
    }

    fn path_of(&self, id: GenId) -> Option<Name> {
        let (dir, name) = self.places.get(id)?;
        Some(self.dirs.get(&dir)?.info.path.join(&name))
    }

    /// Every change to a name goes through here. Returns what was there.
    fn put(
        &mut self,
        id: DirId,
        name: &Name,
        mut entry: Option<Entry>,
        output: &mut Output,
    ) -> Option<Entry> {
        if self.is_leaving(id, name) {
            self.has_met_transfer = true;
            return None;
        }
        let dir = self.dirs.get_mut(&id)?;
        let judged = Judged::new(&self.rules.pipeline, &self.following, &dir.info, name);
        if let (Some(Entry { kind: Kind::File(file), .. }), Some(rule)) = (&mut entry, judged.rule)
            && matches!(rule.keep, Keep::UntilRead)
            && judged.debt(&file.current).is_none()
            && !rule.readers.is_empty()
            && rule.readers.iter().all(|reader| file.current.is_read_by(reader))
        {
            freeing::free(&mut file.current, output);
        }
        if let Some(Entry { kind: Kind::File(file), .. }) = &mut entry {
            file.current.take_number(dir.info.floor);
            file.raise_copies(judged.copies());
            file.current.leave_out(judged.is_member && dir.fired_without(name));
        }
        if let Some(whole) = entry.as_mut().and_then(|it| it.store.as_mut()) {
            whole.leave_out(judged.is_member && dir.fired_without(name));
        }
        if entry.as_ref().is_some_and(|it| it.uncopied().is_some()) && judged.is_saved() {
            self.index.uncopied.insert(id);
        }
        let entry = entry.map(|entry| {
            weir_proto::Shared::from(Entry {
                version: if entry.is_condensed() { 0 } else { output.version },
                ..entry
            })
        });
        if entry.as_ref().is_none_or(|entry| entry.is_condensed()) {
            dir.info.removed_at = output.version;
        }
        self.content_bytes -= dir.content_bytes();
        let old = dir.entries.set_shared(name, entry.as_ref());
        self.content_bytes += dir.content_bytes();
        if let Some(entry) = entry.as_ref().filter(|_| output.checks_invariants) {
            invariants::check_change(old.as_ref(), entry);
        }
        self.places.update(id, name, old.as_ref(), entry.as_deref());
        let around = dir.info.store().map(|it| it.top);
        self.stores.follow_name((id, name), around, old.as_ref(), entry.as_deref());
        self.rewrites.note_leaving(old.as_ref(), entry.as_deref(), output.version);
        self.arrivals.update((id, &dir.info), name, old.as_ref(), entry.as_deref());
        self.index.account_link(&judged, (id, name), old.as_ref(), entry.as_deref());
        self.index.account(&judged, old.as_ref(), false, &mut dir.info.tally);
        self.index.account(&judged, entry.as_deref(), true, &mut dir.info.tally);
        if judged.is_member {
            self.scans.follow_member(id, old.as_ref(), entry.as_deref());
        }
        if judged.is_member
            && self.following.is(Since::FailuresOutlastFiles)
            && dir.info.short.is_none()
        {
            dir.note_change(
                (&self.rules.pipeline, &self.following),
                name,
                old.as_ref(),
                entry.as_deref(),
            );
        }
        if judged.is_member
            && old.is_some() != entry.is_some()
            && self.following.is(Since::FiringsLast)
            && dir.info.short.is_none()
        {
            dir.note_member(name, entry.is_some());
        }
        if !dir.info.exists {
            // Nobody has a view of the files without a name.
            return old;
        }
        if self.touched.last() != Some(&id) {
            self.touched.push(id);
        }
        if old.as_ref().and_then(Entry::as_listed) != entry.as_deref().and_then(Entry::as_listed) {
            output.relisted.insert(id);
        }
        output.changes.push((Topic::Dir(id), Change::Entry(name.clone(), entry)));
        self.supersede(id, name, output);
        old
    }

    /// Like `put`, and tells the holders of any generation that is now in no entry to drop it.
    fn replace(&mut self, dir: DirId, name: &Name, entry: Option<Entry>, output: &mut Output) {
        let staying = Vec::from_iter(entry.iter().flat_map(Entry::generations).map(|it| it.id));
        let old = self.put(dir, name, entry, output);
        let generations = old.iter().flat_map(Entry::generations);
        for gone in generations.filter(|old| !staying.contains(&old.id)) {
            if old.as_ref().is_some_and(|old| self.keep_nameless((dir, name), old, gone, output)) {
                continue;
            }
            output.release(gone);
            if let (State::Committed(sum) | State::Freed(sum), true) =
                (&gone.state, gone.shape.streamed || gone.rare.incomplete.is_some())
            {
                if self.departed.len() >= MAX_DEPARTED {
                    let oldest = self.departed.pop_front().map(|it| it.0);
                    self.departed_marks.pop_front_if(|it| Some(it.0) == oldest);
                }
                self.departed.push_back((gone.id, *sum, gone.holders.clone()));
                self.departed_marks
                    .extend(gone.rare.incomplete.clone().map(|mark| (gone.id, mark)));
            }
        }
    }

    /// Changes one generation, if it still exists.
    fn edit(&mut self, id: GenId, output: &mut Output, change: impl FnOnce(&mut Generation)) {
        let Some((dir, name, mut entry)) = self.place(id) else { return };
        if let Kind::File(file) = &mut entry.kind {
            let kept = file.others_mut().find(|kept| kept.id == id);
            match kept {
                Some(kept) => change(kept),
                None => change(&mut file.current),
            }
        } else if let Some(whole) = &mut entry.store {
            change(whole);
        }
        self.replace(dir, &name, Some(entry), output);
    }

    /// Changes every generation in the shard that `change` gives a new value for.
    fn edit_all(
        &mut self,
        output: &mut Output,
        change: impl Fn(&Self, &Generation) -> Option<Generation>,
    ) {
        for id in self.dirs.keys().copied().collect::<Vec<_>>() {
            let (entries, first_change) = (self.dirs[&id].entries.clone(), output.changes.len());
            let most_changes = first_change + most_single_changes(&entries) + 1;
            for entry in entries.whole().values() {
                for generation in entry.generations() {
                    if let Some(changed) = change(self, generation) {
                        self.edit(changed.id, output, |generation| *generation = changed);
                        output.changes.truncate(most_changes);
                    }
                }
            }
            if output.changes.len() == most_changes {
                self.publish_whole(id, first_change, output);
            }
        }
    }

    /// Puts all of a directory's entries in place of the changes from `first_change` on.
    fn publish_whole(&self, id: DirId, first_change: usize, output: &mut Output) {
        output.changes.truncate(first_change);
        let entries = self.dirs.get(&id).map(|dir| dir.entries.clone());
        output.changes.extend(entries.map(|entries| (Topic::Dir(id), Change::Entries(entries))));
    }

    /// Fires a changed directory if its count is met, and publishes its summary.
    fn conclude(&mut self, id: DirId, output: &mut Output) {
        let Some(dir) = self.dirs.get_mut(&id).filter(|dir| dir.info.exists) else { return };
        let rule = self.rules.pipeline.dir_rule(&dir.info.path);
        dir.info.work.held_for = dir.held_for(rule);
        let info = &mut dir.info;
        let had_fired = info.fired;
        info.quorum = None;
        info.times.count(info.tally);
        if let Some(rule) = rule {
            let wanted = info.expected_files.or(match rule.commit {
                DirCommit::Files { count, .. } => Some(count),
                DirCommit::Exit | DirCommit::After(_) | DirCommit::Maker => None,
            });
            info.fired |=
                info.is_quiet() && wanted.is_some_and(|wanted| info.tally.committed >= wanted);
            info.quorum = (rule.short.zip(wanted)).map(|(short, wanted)| crate::Quorum {
                at_least: short.at_least.of(wanted),
                wanted,
            });
        }
        let rule = rule.and_then(|it| {
            if it.is_store { self.rules.pipeline.scan_rule(&info.path) } else { Some(it) }
        });
        let marked = || {
            let marked = dir.entries.iter().filter(|it| it.1.is_marked());
            let counts = |name: &Name, rule| self.rules.pipeline.counts(rule, &info.path, name);
            marked.filter(|it| rule.is_some_and(|rule| counts(&it.0, rule))).count()
        };
        self.scans.follow((id, info), rule, had_fired, output.at_ns, marked);
        self.index.account_dir(&self.rules.pipeline, id, info);
        dir.version = output.version;
        output.changes.push((Topic::Dir(id), Change::Info(info.clone().into())));
    }

    fn fire(&mut self, id: DirId, path: Option<Name>) {
        if let Some(dir) = self
            .dirs
            .get_mut(&id)
            .filter(|dir| self.index.unfired.contains(&id) && dir.info.is_quiet())
            .filter(|dir| path.is_none_or(|path| path == dir.info.path))
        {
            dir.info.fired = true;
            self.touched.push(id);
        }
    }

    fn expect(&mut self, id: DirId, files: u64) -> Result<(), Refusal> {
        let info = &mut self.dirs.get_mut(&id).ok_or(Refusal::NotFound)?.info;
        let has_rule = self.rules.pipeline.dir_rule(&info.path).is_some();
        if !has_rule && info.work.missing == 0 {
            return Err(Refusal::Invalid("no directory rule matches it".into()));
        }
        if info.short.is_some() {
            let why =
                "it has fired short, so its members are fixed; move the files to a new directory";
            return Err(Refusal::Invalid(why.into()));
        }
        if info.fired && files > info.tally.committed {
            return Err(Refusal::Fired);
        }
        info.expected_files = has_rule.then_some(files).or(info.expected_files);
        self.dirs.entry(id).and_modify(Dir::excuse_missing).and_modify(|it| it.is_doubted = false);
        self.touched.push(id);
        Ok(())
    }

    /// Builds all that is not in a snapshot.
    pub fn derive(&mut self) {
        self.content_bytes = self.dirs.values().map(Dir::content_bytes).sum();
        for (&id, dir) in &self.dirs {
            for (name, entry) in dir.entries.whole().iter() {
                self.places.update(id, &name, None, Some(&entry));
                self.arrivals.update((id, &dir.info), &name, None, Some(&entry));
            }
        }
        self.reindex();
    }

    /// Whether the index would be the same under `other` rules. Most changes of rules leave it so,
    /// and building it holds up the node for as long as it takes to judge every name.
    fn is_judged_as_by(&self, other: &weir_rules::Pipeline) -> bool {
        let ours = &self.rules.pipeline;
        self.dirs.values().filter(|dir| !dir.entries.is_empty()).all(|Dir { info, .. }| {
            let [ours, theirs] = [ours, other].map(|pipeline| {
                let files = pipeline.rules_in(&info.path);
                let files =
                    files.map(|rule| (&rule.path, &rule.keep, &rule.save_to, rule.diagnostic));
                (Vec::from_iter(files), pipeline.dir_rule(&info.path).map(|rule| &rule.commit))
            });
            info.exists && ours == theirs
        })
    }

    /// Builds the index, and each directory's tally, from the entries alone.
    fn reindex(&mut self) {
        self.index = Index::default();
        for (&id, dir) in &mut self.dirs {
            dir.info.tally = Tally::default();
            let rule = self.rules.pipeline.dir_rule(&dir.info.path);
            let (count, names) = dir.entries.condensed();
            self.index.add_condensed(count);
            dir.info.tally.committed = rule.map_or(0, |rule| {
                names.filter(|name| self.rules.pipeline.counts(rule, &dir.info.path, name)).count()
                    as u64
                    + dir.info.forgotten.unwrap_or(0)
            });
            for (name, entry) in dir.entries.whole().iter() {
                let judged = Judged::new(&self.rules.pipeline, &self.following, &dir.info, &name);
                self.index.account(&judged, Some(&entry), true, &mut dir.info.tally);
                self.index.account_link(&judged, (id, &name), None, Some(&entry));
                self.index.uncopied.extend(entry.uncopied().and(judged.is_saved().then_some(id)));
            }
            let (pipeline, path) = (&self.rules.pipeline, &dir.info.path);
            if pipeline.saves_within(path)
                && dir.entries.uncopied().any(|name| pipeline.save_to(&path.join(&name)).is_some())
            {
                self.index.uncopied.insert(id);
            }
            self.index.account_dir(&self.rules.pipeline, id, &dir.info);
        }
    }

    pub fn locate(&self, id: GenId) -> Option<Located> {
        let (dir, name, entry) = self.place(id)?;
        let is_current = entry.file()?.current.id == id;
        Some(Located {
            dir,
            path: self.dirs.get(&dir)?.info.path.join(&name),
            meta: entry.meta,
            is_current,
            generation: entry.record(id)?.clone(),
        })
    }

    pub fn arrival(&self, inode: u64) -> Outcome {
        self.arrivals.get(inode).map_or(Outcome::Done, |(dir, name)| Outcome::Place(dir, name))
    }

    pub fn fate(&self, id: GenId) -> Outcome {
        let located = self.locate(id);
        let departed = || self.departed.iter().rev().find(|departed| departed.0 == id);
        match located.is_none().then(departed).flatten() {
            Some((_, sum, holders)) => Outcome::Departed {
                sum: *sum,
                holders: holders.clone(),
                incomplete: self.departed_mark(id),
            },
            None => Outcome::Located(located),
        }
    }

    pub fn stats(&self, settled: bool) -> ShardStats {
        let paths = |ids: &std::collections::BTreeSet<GenId>| {
            ids.iter().take(NAMED_IN_STATS).filter_map(|&id| self.path_of(id)).collect()
        };
        let mut files = self.index.counts();
        files.unsaved += self.other_debts() as u64;
        let mut lost_paths = self.lost_stores();
        for count in [&mut files.committed, &mut files.under_replicated, &mut files.lost] {
            *count += lost_paths.len() as u64;
        }
        lost_paths.extend::<Vec<_>>(paths(&self.index.lost));
        lost_paths.truncate(NAMED_IN_STATS);
        let without_result = self.read_without_result();
        ShardStats {
            files,
            without_result: without_result.len() as u64,
            without_result_paths: paths(&without_result),
            lost_paths,
            failed_paths: paths(&self.index.failed),
            left_out: self.index.left_out.len() as u64,
            left_out_bytes: self.index.left_out_bytes.shown(),
            left_out_paths: paths(&self.index.left_out),
            stowed: self.index.stowed,
            stowed_bytes: self.index.stowed_bytes.shown(),
            rules_version: self.rules.version,
            settled,
            reformed_ns: self.reformed_ns,
            lost_versions: self.lost_versions.clone(),
            floors: self.following.floors(),
            copies: self.index.copies.clone(),
            together: (self.index.together.len() + self.index.remains_together.len()) as u64,
            ..ShardStats::default()
        }
    }
}
