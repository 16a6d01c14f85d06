//! A shard leader's duties: follow the roster, keep sizes, and act on what happens in other groups.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::deadlines::Deadlines;
use super::prompts::Prompts;
use super::repairs::Repairs;
use super::{Dir, ERRANDS_SHARD, Shard};
use crate::client::{Asker, Client};
use crate::view::Views;
use crate::{
    DirId, Effect, Entry, Following, GenId, Progress, Query, Request, SavingQuery, ShardOp, State,
    TICK, Upkeep,
};
use weir_proto::change::Change;
use weir_proto::outbox::Outbox;
use weir_proto::shard_types::TrailQuery;

/// The least rest between two looks for work, and the rest for each thing looked at. So the looks
/// are prompt when little waits, and take a bounded share of the time when much does.
const REST: Duration = Duration::from_millis(2);
const REST_PER_ITEM: Duration = Duration::from_micros(5);

/// How many of a shard's freed files keep their whole entries, and how many more are condensed at once.
const WHOLE_FREED: usize = 1024;
const CONDENSE_EVERY: Duration = Duration::from_millis(500);
const MOST_CONDENSED: usize = 2048;

#[derive(Default)]
pub struct Duties {
    pub repairs: Repairs,
    /// Whether a node has said so since the last look for names to forget.
    pub is_short_of_room: bool,
    forgot_at: Duration,
    sizes: FxHashMap<GenId, Size>,
    /// The roster's version that was last compared with the shard.
    followed: u64,
    /// Whether something has changed since the last look for work.
    is_stale: bool,
    views_seen: u64,
    /// The version of the rules when the saver was last called.
    rules_told: u64,
    owed_files: bool,
    next_look: Duration,
    prompts: Prompts,
    deadlines: Deadlines,
    tidied_at: Duration,
    condensed_at: Duration,
    /// The latest rename of a directory that was half done at the last tick.
    last_move: u64,
    /// Likewise, of the renames into other shards.
    last_transfer: u64,
    /// The last forward that was checked.
    forwards_cursor: Option<GenId>,
    /// The inode of the next receipt to check.
    receipts_cursor: u64,
}

struct Size {
    progress: Progress,
    /// Where it grows, unless its entry has changed since that was looked up. Entries are packed,
    /// and a lookup for every report would be most of the work of a busy directory's leader.
    grows_in: Option<DirId>,
}

impl Duties {
    /// Notes a growing file's size, and returns its directory if that is news.
    pub fn grew(&mut self, shard: &Shard, id: GenId, progress: Progress) -> Option<DirId> {
        let known = self.sizes.get(&id);
        if known.is_some_and(|size| size.progress == progress) {
            return None;
        }
        let dir = known.and_then(|size| size.grows_in).or_else(|| {
            let (dir, _, entry) = shard.place(id)?;
            (entry.generation(id)?.state == State::Growing).then_some(dir)
        })?;
        self.sizes.insert(id, Size { progress, grows_in: Some(dir) });
        Some(dir)
    }

    /// Notes a logged change. A growing file that is renamed takes its size along, so that is
    /// returned, to be published after it.
    pub fn changed(&mut self, change: &Change) -> Option<Change> {
        match change {
            Change::Entry(_, Some(entry)) => {
                let current = &entry.file()?.current;
                if current.state.sum().is_some() {
                    self.sizes.remove(&current.id);
                    return None;
                }
                let size = self.sizes.get_mut(&current.id)?;
                size.grows_in = None;
                Some(Change::Progress(current.id, size.progress))
            }
            Change::Entries(_) => {
                self.sizes.values_mut().for_each(|size| size.grows_in = None);
                None
            }
            _ => None,
        }
    }

    fn size_of(&self, entry: &Entry) -> Option<Change> {
        let current = &entry.file().filter(|file| file.current.state.sum().is_none())?.current;
        Some(Change::Progress(current.id, self.sizes.get(&current.id)?.progress))
    }

    /// The changes that build a view of `dir` from nothing.
    pub fn contents(&self, shard: &Shard, dir: DirId) -> Vec<Change> {
        let gone = Dir::default();
        let dir = shard.dir(dir).unwrap_or(&gone);
        let sizes = dir.entries.whole().values().filter_map(|entry| self.size_of(&entry));
        crate::view::contents(&dir.info, &dir.entries, sizes)
    }

    /// The changes that add these names to a view.
    pub fn named(&self, shard: &Shard, dir: DirId, names: &[crate::Name]) -> Vec<Change> {
        let mut changes = Vec::new();
        for (name, entry) in names.iter().filter_map(|it| Some((it, shard.entry(dir, it).ok()?))) {
            let size = self.size_of(&entry);
            changes
                .extend([Change::Entry(name.clone(), Some(entry.into()))].into_iter().chain(size));
        }
        changes
    }

    pub fn stats(&self, shard: &Shard, settled: bool) -> crate::ShardStats {
        let (unopened, unopened_paths) = self.prompts.unopened(shard);
        crate::ShardStats { unopened, unopened_paths, ..shard.stats(settled) }
    }

    pub fn tick(&mut self, shard: &Shard, client: &mut Client, out: &mut Outbox) {
        self.is_stale = true;
        let moves = &shard.moves.open;
        for ((dir, name), _) in moves.iter().filter(|&(_, &version)| version <= self.last_move) {
            out.emit(Effect::FinishMove { dir: *dir, name: name.clone() });
        }
        self.last_move = moves.values().copied().max().unwrap_or(0);
        for transfer in shard.transfers.open().filter(|open| open.id <= self.last_transfer) {
            let arrive = Request::Shard(transfer.to, ShardOp::Arrive(transfer.clone().into()));
            client.ask_unless_asking(Asker::Transfer(shard.id, transfer.id), arrive);
        }
        self.last_transfer = shard.transfers.open().map(|open| open.id).max().unwrap_or(0);
        for (open, id) in shard.replacements.values().filter(|(it, _)| shard.is_retired(it.by)) {
            let ask = Request::Query(Query::Replaced(open.clone().into()));
            client.ask_unless_asking(Asker::Transfer(shard.id, *id), ask);
        }
        // New rules may name a folder that the saver has yet to look for.
        let has_news = shard.id == ERRANDS_SHARD && self.rules_told != shard.rules.version;
        if has_news && !shard.rules.pipeline.targets().is_empty() || shard.needs_saver() {
            self.rules_told = shard.rules.version;
            call_saver(client);
        }
        if out.every(TICK * 10, &mut self.tidied_at) {
            for (to, (ids, up_to)) in shard.transfers.next_forwards(&mut self.forwards_cursor) {
                let asker = Asker::Forwards { from: shard.id, to };
                client.ask_unless_asking(asker, Request::Query(Query::Absent(to, ids, up_to)));
            }
            for (to, trips) in shard.receipts.next_trips(&mut self.receipts_cursor) {
                let seek = Request::Query(Query::Trails(to, TrailQuery::Seek(trips)));
                client.ask_unless_asking(Asker::Receipts { from: shard.id, to }, seek);
            }
            if shard.needs_mending() {
                out.emit(Effect::MendTrails(shard.id));
            }
            // The sizes of files that went unfinished are swept up once they are the greater part.
            let counts = shard.index.counts();
            if self.sizes.len() as u64 > 2 * (counts.growing + counts.failed) {
                self.sizes.retain(|&id, _| {
                    shard.generation(id).is_some_and(|generation| generation.state.sum().is_none())
                });
            }
            self.followed = 0;
            self.prompts.propose_again();
        }
    }

    pub fn advance(
        &mut self,
        shard: &Shard,
        changed: bool,
        views: &mut Views,
        client: &mut Client,
        out: &mut Outbox,
    ) -> Vec<Request> {
        let mut work = Vec::new();
        let version = views.roster_version();
        if version > self.followed.max(shard.following.version) {
            self.followed = version;
            if !shard.is_following(views.roster()) {
                work.push(Upkeep::Follow(Box::new(Following::of(
                    views.roster(),
                    version,
                    out.wall_ns,
                ))));
            }
        }
        work.extend(self.deadlines.look(shard, (views.roster(), version), out));
        let index = &shard.index;
        // The first file need not wait for the next tick.
        let owes = !index.unsaved.is_empty() || shard.stores.owes_any();
        if !std::mem::replace(&mut self.owed_files, owes) && self.owed_files {
            call_saver(client);
        }
        let excess = index.lately_freed.len().saturating_sub(WHOLE_FREED).min(MOST_CONDENSED);
        if excess > 0 && out.every(CONDENSE_EVERY, &mut self.condensed_at) {
            let oldest = index.lately_freed.iter().take(excess).map(|&(_, id)| id);
            work.push(Upkeep::Condense(oldest.collect()));
        }
        if self.is_short_of_room && out.every(CONDENSE_EVERY, &mut self.forgot_at) {
            self.is_short_of_room = false;
            work.extend(shard.to_forget().map(Upkeep::Forget));
        }
        self.is_stale |=
            changed || std::mem::replace(&mut self.views_seen, views.changes()) != views.changes();
        let is_idle = index.needy.is_empty()
            && index.together.is_empty()
            && index.remains_together.is_empty()
            && index.needy_remains.is_empty()
            && !self.repairs.has_offers()
            && index.kept_until.is_empty()
            && index.unfired.is_empty();
        if self.is_stale && !is_idle && out.is_due(self.next_look) {
            self.is_stale = false;
            self.repairs.hand_out(shard, views.roster(), out);
            // Until then a folder may go by a path that it has left, and so by the wrong rules.
            if !shard.needs_mending() {
                work.extend(self.prompts.look(shard, views, client, out));
                self.is_stale = self.prompts.awaits_protection;
            }
            let items = index.kept as usize
                + index.unfired.len()
                + (index.needy.len() + index.together.len() + index.needy_remains.len()).min(1000);
            self.next_look = out.now + REST + REST_PER_ITEM * items as u32;
        }
        work.into_iter().map(|work| Request::Shard(shard.id, ShardOp::Upkeep(work))).collect()
    }
}

fn call_saver(client: &mut Client) {
    let call = Query::Saving(ERRANDS_SHARD, SavingQuery::Call);
    client.ask_unless_asking(Asker::Saver, Request::Query(call));
}
