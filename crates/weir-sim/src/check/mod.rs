//! The checker. It sees only what a shell sees (requests, answers, views and effects) and where
//! copies really are, and it shares no logic with the core.
//!
//! This file keeps the ledger of what was asked. Anything that was asked and not refused may have
//! happened, and nothing else may have.

mod answers;
mod copies;
mod rules;
mod saving;
mod settled;
mod sights;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use weir_core::{DirId, GenId, Incarnation, Name, NodeId, Request, RootOp, ShardOp, Sum};

pub use self::rules::{PIPELINE, with_three_copies};
pub use self::sights::Sights;
use crate::Violation;
use crate::world::Pid;

/// Numbers requests in the order in which they were asked. A fact is dated by the next number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(usize);

type Slot = (DirId, Name);

#[derive(Default)]
pub struct Ledger {
    pub now: Duration,
    pub violation: Option<Violation>,
    /// Most of a group's disks may have been wiped, so the catalog may have lost its last entries.
    pub may_forget: bool,
    /// Most of the root's founders have had no log of it, so it may ask the operator. It must forget nothing.
    pub is_root_blank: bool,
    /// The nodes that have stopped before any of their log of the root was synced.
    pub cut_without_replica: BTreeSet<NodeId>,
    /// Faults overlap, so both copies of a file may have been destroyed.
    pub may_lose: bool,
    /// No more than two nodes are lost at once, so that does not go for files with three.
    pub spares_three_copies: bool,
    /// The rules are [`with_three_copies`].
    pub has_thirds: bool,
    /// The nodes that have learnt that they were retired.
    pub retired: BTreeSet<NodeId>,
    /// The nodes that the operator has asked to remove.
    pub removed: BTreeSet<NodeId>,
    /// The files that are synced on the shared disk.
    pub overflow: BTreeSet<(GenId, weir_core::Stowed)>,
    timeout: Duration,
    asks: Vec<Ask>,
    generations: BTreeMap<GenId, Record>,
    slots: BTreeMap<Slot, History>,
    dirs: BTreeMap<DirId, Dir>,
    incarnations: BTreeMap<Incarnation, Pid>,
    /// The tickets of tasks that ended with success, and whether the step was finished by hand.
    successes: Vec<Ticket>,
    is_finished: bool,
    /// Whether any roster has shown the step's success.
    has_succeeded: bool,
}

#[derive(Default)]
struct Ask {
    answered: Option<Ticket>,
    is_refused: bool,
    /// Whether its answer showed the generation that it was to move, under the new name.
    has_moved: bool,
    /// Whether a rewrite under the old name overtook it, and was moved too.
    is_rewritten: bool,
    /// For a rename or a create: its target, and the generations that its answer showed behind the
    /// current one there.
    target: Option<Slot>,
    carried: Option<Vec<GenId>>,
    act: Act,
}

/// What a request does to the names that it touches.
#[derive(Clone, Copy, Default, PartialEq)]
enum Act {
    Creates(GenId),
    /// A rename whose source can only be this generation.
    Moves(GenId),
    /// A rename of a committed generation, which is kept until a new copy of it commits.
    Regrows {
        source: GenId,
        copy: GenId,
    },
    Restores,
    Unlinks,
    #[default]
    Replaces,
}

#[derive(Default)]
struct History {
    asks: Vec<Ticket>,
    /// When each generation was first seen under this name, and first seen to have left.
    arrived: BTreeMap<GenId, Ticket>,
    left: BTreeMap<GenId, Ticket>,
}

#[derive(Default)]
struct Dir {
    path: Name,
    has_maker: bool,
    /// It was asked for after a success had been seen, which therefore need not fire it.
    is_late: bool,
    lowest_expected: Option<u64>,
    fired: Option<Ticket>,
    /// What had been answered by then came before its firing.
    unfired: Option<Ticket>,
    /// The requests that may drop it, each with the incarnation that may yet call it off.
    drops: Vec<(Ticket, Option<Incarnation>)>,
}

struct Record {
    created: Ticket,
    /// The names that it was asked to be given, each with that request, in order.
    names: Vec<(Ticket, Slot)>,
    written_bytes: u64,
    /// How many nodes must hold it, once it is committed.
    wanted: usize,
    /// The commits asked for while so many had a whole copy.
    commits: Vec<(Ticket, Sum)>,
    is_given_up: bool,
    /// Whether it was committed, and when that was first seen.
    fate: Option<(bool, Ticket)>,
    read_by: BTreeSet<Arc<str>>,
    is_saved: bool,
    copies: BTreeSet<NodeId>,
    /// Those of them that a restart has found, or that were put on disk to outlast one.
    on_disk: BTreeSet<NodeId>,
    ever_held_by: BTreeSet<NodeId>,
    destroyed_at: Vec<Duration>,
    /// A discard that was wrong if this turns out to be committed.
    suspect_discard: Option<NodeId>,
    /// The node that discarded its last copy while it was needed. No disaster excuses that if it keeps a name.
    last_discard: Option<NodeId>,
}

impl Ledger {
    pub fn new(timeout: Duration, rules: &str) -> Self {
        Self { timeout, has_thirds: rules == with_three_copies(), ..Self::default() }
    }

    pub fn broken(&mut self, promise: &'static str, detail: String) {
        self.violation.get_or_insert(Violation { promise, at: self.now, detail });
    }

    /// Breaks a promise that holds only while the catalog keeps all that it has logged.
    pub fn forgot(&mut self, promise: &'static str, detail: String) {
        if !self.may_forget {
            self.broken(promise, detail);
        }
    }

    fn next(&self) -> Ticket {
        Ticket(self.asks.len())
    }

    pub fn is_committed(&self, id: GenId) -> bool {
        self.generations.get(&id).is_some_and(Record::is_committed)
    }

    pub fn commits(&self) -> usize {
        self.generations.values().filter(|record| record.is_committed()).count()
    }

    pub fn asked(&mut self, request: &Request) -> Ticket {
        let ticket = self.next();
        self.asks.push(Ask::default());
        match request {
            Request::Shard(_, op) => self.asked_shard(ticket, op),
            Request::Root(RootOp::EndTask { succeeded: true, .. }) => self.successes.push(ticket),
            Request::Root(RootOp::Finish { succeeded, .. }) => self.is_finished |= succeeded,
            Request::Root(RootOp::Remove { node }) => _ = self.removed.insert(*node),
            Request::Root(_) | Request::Query(_) => {}
        }
        ticket
    }

    fn asked_shard(&mut self, ticket: Ticket, op: &ShardOp) {
        match op {
            ShardOp::MakeDir { dir, path, maker, .. } => {
                let record = self.dirs.entry(*dir).or_default();
                (record.path, record.has_maker) = (path.clone(), maker.is_some());
                record.is_late = self.has_succeeded;
            }
            ShardOp::DropDir { dir } => {
                self.dirs.entry(*dir).or_default().drops.push((ticket, None))
            }
            ShardOp::BeginReplacing(it) => {
                self.dirs.entry(it.dir).or_default().drops.push((ticket, Some(it.by)))
            }
            &ShardOp::EndReplacing { dir, by, is_replaced: false } => {
                let drops = &mut self.dirs.entry(dir).or_default().drops;
                drops.iter().rposition(|it| it.1 == Some(by)).map(|at| drops.remove(at));
            }
            ShardOp::Expect { dir, files } => {
                let lowest = &mut self.dirs.entry(*dir).or_default().lowest_expected;
                *lowest = Some(lowest.map_or(*files, |lowest| lowest.min(*files)));
            }
            ShardOp::Create(create) => {
                let (id, slot) = (create.generation, (create.dir, create.name.clone()));
                if self.generations.insert(id, Record::new(ticket, slot.clone())).is_some() {
                    self.broken("ids", format!("{id} was given twice"));
                }
                let wanted = self.wanted_at(create.dir, &create.name);
                self.edit(id, |record| record.wanted = wanted);
                self.asks[ticket.0].target = Some(slot.clone());
                let Some(source) = create.moved_from else {
                    return self.touch(slot, ticket, Act::Creates(id));
                };
                self.edit(source, |record| record.names.push((ticket, slot.clone())));
                let names = self.generations.get(&source).map(|source| source.names.clone());
                for (_, slot) in names.unwrap_or_default() {
                    self.touch(slot, ticket, Act::Regrows { source, copy: id });
                }
            }
            ShardOp::Rename(rename) => {
                let (from, to) =
                    ((rename.from_dir, rename.from.clone()), (rename.to_dir, rename.to.clone()));
                let act = match self.slots.get(&from).map(|history| &history.asks[..]) {
                    Some(&[only]) if let Act::Creates(id) = self.asks[only.0].act => Act::Moves(id),
                    _ => Act::Replaces,
                };
                if let Act::Moves(id) = act {
                    self.edit(id, |record| record.names.push((ticket, to.clone())));
                }
                self.asks[ticket.0].target = Some(to.clone());
                self.touch(from, ticket, act);
                self.touch(to, ticket, act);
            }
            ShardOp::Unlink { dir, name } => self.touch((*dir, name.clone()), ticket, Act::Unlinks),
            ShardOp::Clear { dir } => {
                let slots = self.slots.keys().filter(|(other, _)| other == dir);
                for slot in slots.cloned().collect::<Vec<_>>() {
                    self.touch(slot, ticket, Act::Unlinks);
                }
            }
            ShardOp::Restore { dir, name } => {
                self.touch((*dir, name.clone()), ticket, Act::Restores);
            }
            &ShardOp::Commit { generation, sum, second, third, .. } => {
                self.edit(generation, |record| {
                    let holders = [generation.home, second].into_iter().chain(third);
                    let holders = BTreeSet::from_iter(holders.map(Incarnation::node));
                    if holders.len() >= record.wanted && holders.is_subset(&record.ever_held_by) {
                        record.commits.push((ticket, sum));
                    }
                })
            }
            ShardOp::Fail { generation, .. } => self.edit(*generation, |it| it.is_given_up = true),
            ShardOp::MarkRead { generations, step } => {
                for &id in generations {
                    self.edit(id, |record| _ = record.read_by.insert(step.clone()));
                }
            }
            ShardOp::Saving(weir_core::SavingOp::Report { saved, .. }) => {
                saved.iter().for_each(|&(id, _)| self.edit(id, |it| it.is_saved = true))
            }
            _ => {}
        }
    }

    fn touch(&mut self, slot: Slot, ticket: Ticket, act: Act) {
        self.asks[ticket.0].act = act;
        self.slots.entry(slot).or_default().asks.push(ticket);
    }

    fn edit(&mut self, id: GenId, change: impl FnOnce(&mut Record)) {
        self.generations.get_mut(&id).map(change);
    }

    /// The requests for `slot` that may have taken effect after the request `since` was asked.
    fn acts_since<'a>(&'a self, slot: &Slot, since: Ticket) -> impl Iterator<Item = Act> + use<'a> {
        let asks = self.slots.get(slot).into_iter().flat_map(|history| &history.asks);
        (asks.filter(move |&&ticket| ticket != since).map(|ticket| &self.asks[ticket.0]))
            .filter(move |ask| !ask.is_refused && ask.answered.is_none_or(|at| at > since))
            .map(|ask| ask.act)
    }

    /// What may have been done to the names that `record` may still have. A rename that was
    /// refused gave it no name, and one that is known to have moved it took its former names.
    fn acts_on<'a>(&'a self, record: &'a Record) -> impl Iterator<Item = Act> + 'a {
        let first = record.names.iter().rposition(|(by, _)| self.asks[by.0].has_moved).unwrap_or(0);
        (record.names[first..].iter().filter(|(by, _)| !self.asks[by.0].is_refused))
            .flat_map(|(by, slot)| self.acts_since(slot, *by))
            .chain(self.overtaking_rewrites(record, first))
    }

    /// The creates under its old name that the rename to `names[moved]` may have taken along.
    fn overtaking_rewrites<'a>(
        &'a self,
        record: &'a Record,
        moved: usize,
    ) -> impl Iterator<Item = Act> + 'a {
        let rename = &self.asks[record.names[moved].0.0];
        (record.names[..moved].iter().filter(|_| rename.is_rewritten))
            .flat_map(|(_, slot)| &self.slots[slot].asks)
            .filter(|&&ticket| ticket != record.created && Some(ticket) < rename.answered)
            .map(|ticket| &self.asks[ticket.0])
            .filter(|ask| !ask.is_refused && matches!(ask.act, Act::Creates(_)))
            .map(|ask| ask.act)
    }

    /// Whether some request may have taken `id` from under this name.
    fn may_have_left(&self, slot: &Slot, id: GenId) -> bool {
        self.generations.get(&id).is_none_or(|record| {
            let given = record.names.iter().find(|(_, name)| name == slot);
            self.acts_since(slot, given.map_or(record.created, |(by, _)| *by)).next().is_some()
        })
    }

    /// Whether some request may have ended `id`, supposing that it is not failed: a growing one
    /// cannot be rewritten, and a committed one outlives a rewrite that has not committed.
    fn may_be_deleted(&self, id: GenId) -> bool {
        let Some(record) = self.generations.get(&id) else { return true };
        let is_superseded = record.names.iter().any(|(by, _)| match self.asks[by.0].act {
            Act::Regrows { source, copy } => source == id && self.may_be_committed(copy),
            _ => false,
        });
        is_superseded
            || self.acts_on(record).any(|act| match act {
                Act::Moves(source) | Act::Regrows { source, .. } => source != id,
                Act::Creates(other) => self.may_be_committed(other),
                Act::Restores => false,
                Act::Replaces | Act::Unlinks => true,
            })
    }

    /// Whether it may have lost its last name. Any rewrite ends one that is failed or freed.
    fn may_be_gone(&self, id: GenId) -> bool {
        self.generations.get(&id).is_none_or(|record| {
            let is_kept = record.is_committed() && !self.may_be_freed(id);
            self.may_be_deleted(id)
                || (!is_kept && self.acts_on(record).any(|act| act != Act::Moves(id)))
        })
    }

    fn may_be_committed(&self, id: GenId) -> bool {
        self.generations.get(&id).is_some_and(|record| {
            record
                .commits
                .iter()
                .any(|(ticket, _)| self.may_forget || !self.asks[ticket.0].is_refused)
        })
    }

    /// Whether its bytes must be kept, if it is committed.
    fn is_needed(&self, id: GenId) -> bool {
        self.is_owed(id) || !self.may_be_deleted(id) && !self.may_be_freed(id)
    }

    pub fn wrote(&mut self, id: GenId, bytes: u64) {
        self.edit(id, |record| record.written_bytes = record.written_bytes.max(bytes));
    }

    /// The committed generations that must be kept, and where their copies are.
    pub fn needed(&self) -> impl Iterator<Item = (GenId, &BTreeSet<NodeId>)> {
        (self.generations.iter())
            .filter(|&(&id, record)| record.is_committed() && self.is_needed(id))
            .map(|(&id, record)| (id, &record.copies))
    }
}

impl Record {
    fn new(created: Ticket, slot: Slot) -> Self {
        Self {
            created,
            names: vec![(created, slot)],
            written_bytes: 0,
            wanted: 2,
            commits: Vec::new(),
            is_given_up: false,
            fate: None,
            read_by: BTreeSet::new(),
            is_saved: false,
            copies: BTreeSet::new(),
            on_disk: BTreeSet::new(),
            ever_held_by: BTreeSet::new(),
            destroyed_at: Vec::new(),
            suspect_discard: None,
            last_discard: None,
        }
    }

    fn is_committed(&self) -> bool {
        matches!(self.fate, Some((true, _)))
    }
}
