//! A group's replicated state, and the sessions that make each request take effect once.

mod legacy;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use self::legacy::StoredState;
use crate::consensus::Replicated;
use crate::lost_majority::Remains;
use crate::{
    Answer, Config, GroupId, Incarnation, NodeId, Refusal, Request, RequestId, RootOp, ShardOp,
    Topic, Upkeep,
};
use weir_catalog::root::Root;
use weir_catalog::shard::Shard;
use weir_proto::change::Change;
use weir_proto::encoding::{load, store};
use weir_proto::message::{Ask, Reply};
use weir_proto::output::Output;

/// Where invariants are checked, the whole state is gone through after this many commands, unless it
/// is larger than the next.
const CHECKED_EVERY: u64 = 64;
const MOST_CHECKED_BYTES: usize = 32 << 10;

/// One log entry is a list of these.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    Asked(NodeId, Box<Ask>),
    /// The leader's own, which nobody waits for and which may be repeated.
    Own(Request),
    /// Asked while some node's memory had no room for more names. Only the log can refuse it, since
    /// it may be a repeat of a request that has taken effect.
    AskedWhileFull(NodeId, Box<Ask>),
    /// Gives the group its lineage, if it has none.
    Lineage(u64),
    /// As `Own`, for one that fires a directory, with the leader's time.
    Firing(Request, i64),
}

impl Command {
    pub fn own(request: Request, wall_ns: i64) -> Self {
        match request {
            Request::Shard(_, ShardOp::Upkeep(Upkeep::Fire { .. } | Upkeep::FireShort { .. })) => {
                Self::Firing(request, wall_ns)
            }
            _ => Self::Own(request),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Machine {
    /// Counts commands. A topic's version is the count at its last change.
    pub clock: u64,
    sessions: BTreeMap<Incarnation, Session>,
    pub state: State,
    /// A random number that tells this founding of the group from any other, or 0 until it is logged.
    #[serde(default, deserialize_with = "crate::added")]
    pub lineage: u64,
    /// Whether it has run anything but upkeep since this was last taken.
    #[serde(skip)]
    pub has_changed: bool,
    #[serde(skip)]
    pub output: Output,
    /// See [`Config::checks_invariants`].
    #[serde(skip)]
    pub checks_invariants: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(from = "StoredState")]
pub(crate) enum State {
    Root(Box<Root>),
    Shard(Box<Shard>),
}

/// The replies that one incarnation may not have had yet.
#[derive(Default, Serialize, Deserialize)]
struct Session {
    oldest: u64,
    replies: BTreeMap<RequestId, Reply>,
}

impl Machine {
    pub fn new(group: GroupId) -> Self {
        let state = match group {
            GroupId::Root => State::Root(Box::default()),
            GroupId::Shard(shard) => State::Shard(Box::new(Shard::new(shard))),
        };
        // Version 1 names the root group's first replicas, so no incarnation gets it.
        let (sessions, lineage, has_changed, output, checks_invariants) = Default::default();
        Self { clock: 1, sessions, state, lineage, has_changed, output, checks_invariants }
    }

    pub fn lineage_in(entry: &[u8]) -> Option<u64> {
        load::<Vec<Command>>(entry).ok()?.into_iter().find_map(|command| match command {
            Command::Lineage(lineage) => Some(lineage),
            _ => None,
        })
    }

    /// As [`Self::root_version`], for an entry of a shard's.
    pub fn root_version_in(entry: &[u8]) -> Option<u64> {
        let version = |command| match command {
            Command::Own(Request::Shard(_, ShardOp::Upkeep(Upkeep::Follow(it)))) => {
                Some(it.version)
            }
            Command::Asked(_, ask) | Command::AskedWhileFull(_, ask) => {
                ask.sender.map(Incarnation::ordinal)
            }
            Command::Own(_) | Command::Firing(..) | Command::Lineage(_) => None,
        };
        load::<Vec<Command>>(entry).ok()?.into_iter().filter_map(version).max()
    }

    pub fn version(&self, topic: Topic) -> u64 {
        match (&self.state, topic) {
            (State::Root(root), _) => root.version,
            (State::Shard(shard), Topic::Dir(dir) | Topic::Members(dir) | Topic::Outputs(dir)) => {
                shard.version(dir)
            }
            (State::Shard(_), Topic::Roster) => 0,
        }
    }

    pub fn root_version(&self) -> u64 {
        let newest = self.sessions.last_key_value().map_or(0, |(sender, _)| sender.ordinal());
        match &self.state {
            State::Root(_) => self.clock,
            State::Shard(shard) => shard.followed().max(newest),
        }
    }

    /// Gives up on whatever depends on entries that may have been lost.
    pub fn reform(&mut self, remains: &Remains, config: &Config, at_ns: i64) {
        let kept = std::mem::replace(&mut self.clock, remains.version);
        let mut output = Output { version: self.clock, ..Output::default() };
        match &mut self.state {
            State::Root(root) => root.reform(remains.rules.as_ref(), config, &mut output),
            State::Shard(shard) => shard.reform(kept, at_ns, &mut output),
        }
        self.sessions.retain(|&sender, _| !self.state.is_retired(sender));
    }

    fn run(&mut self, sender: Option<Incarnation>, request: Request, at_ns: i64) -> Answer {
        self.clock += 1;
        (self.output.version, self.output.at_ns) = (self.clock, at_ns);
        self.output.checks_invariants = self.checks_invariants;
        self.has_changed |= !matches!(
            request,
            Request::Root(RootOp::Membership(_))
                | Request::Shard(_, ShardOp::Upkeep(_) | ShardOp::Readers(..))
        );
        let retires = request.may_retire();
        let answer = match (&mut self.state, request) {
            (State::Root(root), Request::Root(op)) => root.apply(op, &mut self.output),
            (State::Shard(shard), Request::Shard(_, op)) => {
                shard.apply(sender, op, &mut self.output)
            }
            _ => Err(Refusal::Invalid("the request went to the wrong group".into())),
        };
        // A directory that comes from another shard brings that one's time along.
        assert!(self.output.version >= self.clock, "a version would be given out twice");
        self.clock = self.output.version;
        if retires {
            self.sessions.retain(|&sender, _| !self.state.is_retired(sender));
        }
        if self.checks_invariants && self.clock.is_multiple_of(CHECKED_EVERY) {
            self.check_invariants();
        }
        answer
    }

    fn check_invariants(&self) {
        match &self.state {
            _ if self.state.heap_bytes() > MOST_CHECKED_BYTES => return,
            State::Root(root) => root.check_invariants(self.clock),
            State::Shard(shard) => shard.check_invariants(self.clock),
        }
        for &sender in self.sessions.keys() {
            assert!(!self.state.is_retired(sender), "{sender} is retired, and has a session");
        }
    }

    /// `None` for a late copy of a request that its sender has had the answer to.
    fn run_once(&mut self, ask: Ask, is_full: bool) -> Option<Reply> {
        let Ask { id, sender, oldest, request, at_ns } = ask;
        if let Some(sender) = sender {
            if self.state.is_retired(sender) {
                return Some(Reply {
                    id,
                    answer: Err(Refusal::Retired),
                    version: 0,
                    names: Vec::new(),
                });
            }
            let session = self.sessions.entry(sender).or_default();
            session.oldest = session.oldest.max(oldest.0);
            while let Some(had) =
                session.replies.first_entry().filter(|it| it.key().0 < session.oldest)
            {
                had.remove();
            }
            if id.0 < session.oldest || session.replies.contains_key(&id) {
                return session.replies.get(&id).cloned();
            }
        }
        let shows_names = !matches!(
            request,
            Request::Shard(
                _,
                ShardOp::Upkeep(_)
                    | ShardOp::MarkRead { .. }
                    | ShardOp::Unread { .. }
                    | ShardOp::SetPath { .. }
                    | ShardOp::FormerSetPath { .. }
            )
        );
        let first_change = self.output.changes.len();
        let answer = match (&self.state, &request) {
            (State::Shard(shard), Request::Shard(_, op)) if is_full && shard.would_grow(op) => {
                Err(Refusal::CatalogFull)
            }
            _ => self.run(sender, request, at_ns),
        };
        let names = self.output.changes[first_change..].iter().filter_map(|change| match change {
            (Topic::Dir(dir), Change::Entry(name, entry)) if shows_names => {
                Some((*dir, name.clone(), entry.clone()))
            }
            _ => None,
        });
        let version = match &self.state {
            State::Root(root) => root.version,
            State::Shard(_) => self.clock,
        };
        let reply = Reply { id, answer, version, names: names.collect() };
        if let Some(session) = sender.and_then(|sender| self.sessions.get_mut(&sender)) {
            session.replies.insert(id, reply.clone());
        }
        Some(reply)
    }
}

impl State {
    pub fn heap_bytes(&self) -> usize {
        match self {
            Self::Root(root) => root.heap_bytes(),
            Self::Shard(shard) => shard.heap_bytes(),
        }
    }

    fn is_retired(&self, incarnation: Incarnation) -> bool {
        match self {
            Self::Root(root) => root.roster.is_retired(incarnation),
            Self::Shard(shard) => shard.is_retired(incarnation),
        }
    }
}

impl Replicated for Machine {
    fn apply(&mut self, entry: &[u8]) -> Result<(), String> {
        for command in load::<Vec<Command>>(entry)? {
            let is_full = matches!(command, Command::AskedWhileFull(..));
            match command {
                Command::Lineage(lineage) if self.lineage == 0 => self.lineage = lineage,
                Command::Lineage(_) => {}
                Command::Own(request) => drop(self.run(None, request, 0)),
                Command::Firing(request, at_ns) => drop(self.run(None, request, at_ns)),
                Command::Asked(node, ask) | Command::AskedWhileFull(node, ask) => {
                    let reply = self.run_once(*ask, is_full);
                    self.output.replies.extend(reply.map(|reply| (node, reply)));
                }
            }
        }
        Ok(())
    }

    /// A log that lacks this would count its witnesses among the wrong nodes.
    fn note_new_voters(&mut self) {
        self.has_changed = true;
    }

    fn drop_changes(&mut self) {
        self.output.changes = Vec::new();
    }

    fn snapshot(&self) -> Vec<u8> {
        store(self)
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result<(), String> {
        *self = Self {
            has_changed: true,
            checks_invariants: self.checks_invariants,
            ..load(snapshot)?
        };
        if let State::Shard(shard) = &mut self.state {
            shard.derive();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Create, DirId, GenId, LockSpan, Meta, Outcome, Over, Rename, Shape, ShardId, Sum};

    const GROUP: GroupId = GroupId::Shard(ShardId(0));
    const HOME: Incarnation = Incarnation::new(NodeId(0), 2);
    const SECOND: Incarnation = Incarnation::new(NodeId(1), 3);
    const SUM: Sum = Sum { bytes: 5, crc: 7 };

    fn generation(number: u64) -> GenId {
        GenId { home: HOME, serial: number << 16 }
    }

    fn create(name: &str, number: u64) -> ShardOp {
        ShardOp::Create(Create {
            shape: Shape { streamed: true, ..Shape::default() },
            ..Create::new(DirId::ROOT, name.into(), generation(number), Over::Anything)
        })
    }

    fn commit(number: u64) -> ShardOp {
        ShardOp::Commit {
            generation: generation(number),
            sum: SUM,
            second: SECOND,
            third: None,
            mtime_ns: None,
            made_from: Vec::new(),
            passage: None,
        }
    }

    fn ask(machine: &mut Machine, id: u64, op: ShardOp, is_full: bool) -> Answer {
        let request = Request::Shard(ShardId(0), op);
        let ask =
            Ask { id: RequestId(id), sender: Some(HOME), oldest: RequestId(0), request, at_ns: 0 };
        machine.run_once(ask, is_full).unwrap().answer
    }

    #[test]
    fn a_snapshot_remembers_the_commit_of_a_file_that_has_lost_its_name() {
        let (mut machine, mut restored) = (Machine::new(GROUP), Machine::new(GROUP));
        for (id, op) in (0..).zip([create("a", 1), commit(1), create("a", 2), commit(2)]) {
            ask(&mut machine, id, op, false).unwrap();
        }
        restored.restore(&machine.snapshot()).unwrap();
        let (State::Shard(old), State::Shard(new)) = (&machine.state, &restored.state) else {
            panic!("not shards")
        };
        let departed =
            Outcome::Departed { sum: SUM, holders: vec![HOME, SECOND], incomplete: None };
        assert_eq!(new.fate(generation(1)), departed);
        assert!(new.locate(generation(2)).is_some());
        assert_eq!(new.snapshot_bytes(), old.snapshot_bytes());
    }

    #[test]
    fn a_snapshot_keeps_locks_and_half_done_renames() {
        let (mut machine, mut restored) = (Machine::new(GROUP), Machine::new(GROUP));
        let span = LockSpan { inode: 1 << 16, is_flock: true, first: 0, last: 0, is_shared: false };
        let (dir, child) = (DirId::ROOT, DirId { serial: 1 << 16, ..DirId::ROOT });
        let link =
            ShardOp::LinkDir { dir, name: "a".into(), meta: Meta::default(), child, by: None };
        let rename = ShardOp::Rename(Rename::new((dir, "a"), (dir, "b")));
        for (id, op) in (0..).zip([ShardOp::Lock { id: 1, span }, link, rename]) {
            ask(&mut machine, id, op, false).unwrap();
        }
        restored.restore(&machine.snapshot()).unwrap();
        let lock = Request::Shard(ShardId(0), ShardOp::Lock { id: 2, span });
        assert_eq!(restored.run(Some(SECOND), lock, 0), Err(Refusal::Busy { home: HOME }));
        let State::Shard(shard) = &restored.state else { panic!("not a shard") };
        assert_eq!(shard.stats(true).files.unsaved, 1);
    }

    #[test]
    fn a_full_catalog_refuses_only_new_names_and_not_a_repeat() {
        let machine = &mut Machine::new(GROUP);
        let created = ask(machine, 0, create("a", 1), false);
        assert_eq!(ask(machine, 1, create("b", 2), true), Err(Refusal::CatalogFull));
        assert_eq!(ask(machine, 1, create("b", 2), false), Err(Refusal::CatalogFull));
        let unlink = ShardOp::Unlink { dir: DirId::ROOT, name: "a".into() };
        for (id, op) in (2..).zip([commit(1), create("a", 3), unlink]) {
            ask(machine, id, op, true).unwrap();
        }
        assert_eq!(ask(machine, 0, create("a", 1), true), created);
    }
}
