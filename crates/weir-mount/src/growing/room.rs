//! Seeing to it that files which are short of room do not wait for ever.
//!
//! One that a later step is waiting for gets a later rank, and so a larger share. Where nothing can
//! ever make room, its writer gets `ENOSPC`.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use weir_core::{DirId, GenId};
use weir_node::{Oldest, Short, admission};

use crate::growing::file::{GrowingFile, GrowingFiles};

const IDLE_REST: Duration = Duration::from_millis(200);
const BUSY_REST: Duration = Duration::from_millis(10);
/// A part of the catalog that is slower than this to show a directory is tried again.
const LOOK_LIMIT: Duration = Duration::from_secs(5);
/// How long a node stands still before it refuses a write. Until then `weir status` shows the stall,
/// and the writer can still be stopped or its file deleted.
const REFUSE_AFTER: Duration = Duration::from_secs(10);
/// And how long while it keeps other files too, whose slow readers may yet make just enough room.
pub(crate) const HOPE_FOR: Duration = Duration::from_secs(600);
/// How long it stands still before files that fill it together take turns.
const TURNS_AFTER: Duration = Duration::from_secs(1);
/// And how long while an input that may be freed would make room.
const INPUTS_AWAITED_FOR: Duration = Duration::from_secs(3);
/// A node that gains or loses less than this has stood still.
const NOTABLE_BYTES: u64 = 1 << 20;
/// A file that lacks a second copy tries again well within this time.
const UNPLACED_FOR: Duration = Duration::from_secs(1);
/// For how long `weir status` names a file that was refused.
const TOLD_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Refusals {
    /// The last, as a sentence for `weir status`.
    last: Mutex<Option<(Instant, String)>>,
    still_since: Mutex<Option<Instant>>,
    /// When each file last found no room for its second copy.
    unplaced: Mutex<HashMap<GenId, Instant>>,
}

impl Refusals {
    pub fn problem(&self) -> Option<String> {
        let last = self.last.lock().clone();
        last.filter(|(at, _)| at.elapsed() < TOLD_FOR).map(|(_, told)| told)
    }

    pub fn stood_still_for(&self) -> Duration {
        self.still_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Whether it is no use to wait for the `other_bytes` that are kept beside what cannot go.
    pub fn is_past_hope(&self, other_bytes: u64, share_bytes: u64) -> bool {
        other_bytes < NOTABLE_BYTES.max(share_bytes / 1024) || self.stood_still_for() >= HOPE_FOR
    }

    pub fn unplaced(&self) -> Vec<GenId> {
        self.unplaced.lock().keys().copied().collect()
    }

    fn note_unplaced(&self, ids: &[GenId]) {
        let mut unplaced = self.unplaced.lock();
        unplaced.retain(|_, at| at.elapsed() < UNPLACED_FOR);
        unplaced.extend(ids.iter().map(|&id| (id, Instant::now())));
    }

    pub fn refuse(&self, growing: &GrowingFile, cause: &str) {
        let told = format!("{} got ENOSPC, because {cause}", growing.named.path());
        tracing::warn!("{told}");
        *self.last.lock() = Some((Instant::now(), told));
        growing.writer.stop_waiting_for_room();
    }
}

pub(crate) async fn watch(table: Weak<GrowingFiles>, refusals: Arc<Refusals>) {
    let (mut kept_bytes, mut rest, mut moved_at) = (0, IDLE_REST, Instant::now());
    loop {
        sleep(rest).await;
        let Some(table) = table.upgrade() else { return };
        let (began, stalled) = (Instant::now(), table.node.stalled_for_room());
        let kept_before = std::mem::replace(&mut kept_bytes, table.node.room().kept_bytes);
        let has_moved = kept_bytes.abs_diff(kept_before) >= NOTABLE_BYTES;
        if has_moved || stalled.is_empty() && refusals.unplaced().is_empty() {
            moved_at = began;
        }
        // With an overflow no stall is hopeless.
        if stalled.is_empty() || table.node.has_overflow() || has_moved {
            *refusals.still_since.lock() = (!stalled.is_empty()).then_some(began);
        } else {
            // Small results and logs come and go, and make no room.
            kept_bytes = kept_before;
            refusals.still_since.lock().get_or_insert(began);
        }
        let unplaced = table.node.take_unplaced();
        refusals.note_unplaced(&unplaced);
        let short = BTreeSet::from_iter(stalled.iter().copied().chain(unplaced));
        if short.is_empty() {
            rest = (rest * 2).min(IDLE_REST);
            if table.by_id.is_empty() && refusals.unplaced().is_empty() {
                let added = table.added.clone();
                drop(table);
                added.notified().await;
                moved_at = Instant::now();
            }
            continue;
        }
        let short = Vec::from_iter(short.into_iter().filter_map(|id| table.get(id)));
        for task in Vec::from_iter(short.iter().flat_map(|it| it.writing_tasks())) {
            if let Some(spared) = task.spared() {
                _ = timeout(LOOK_LIMIT, spared.give_room(&table.node)).await;
            }
        }
        let mut stuck = timeout(LOOK_LIMIT, table.promote(&short)).await.unwrap_or_default();
        if moved_at.elapsed() >= TURNS_AFTER && !table.node.has_overflow() && !stuck.is_empty() {
            let turn = table.give_a_turn(&stuck, moved_at.elapsed());
            if timeout(LOOK_LIMIT, turn).await == Ok(true) {
                moved_at = Instant::now();
            }
        }
        stuck.retain(|it| stalled.contains(&it.growing.id));
        if refusals.stood_still_for() >= REFUSE_AFTER
            && let Some(Stuck { growing, member_of: Some(dir), .. }) =
                stuck.iter().find(|it| it.member_of.is_some())
            && timeout(LOOK_LIMIT, table.is_too_large(*dir, growing, &refusals)).await == Ok(true)
        {
            refusals.refuse(growing, DIRECTORY_CAUSE);
        }
        rest = (began.elapsed() * 10).clamp(BUSY_REST, LOOK_LIMIT);
    }
}

const DIRECTORY_CAUSE: &str = "its directory is read only when complete, and does not fit in the room \
    that is kept for it; give the nodes more memory or spill, or add nodes";

/// A file of an oldest scan, which has its rank already, and no earlier scan's going to wait for.
struct Stuck {
    growing: Arc<GrowingFile>,
    given_rank: u8,
    member_of: Option<DirId>,
    oldest: Arc<Oldest>,
}

impl GrowingFiles {
    /// Only a file that commits when it is closed, or with its one match, makes room by being finished.
    async fn give_a_turn(&self, stuck: &[Stuck], still_for: Duration) -> bool {
        let is_attempts =
            |it: &GrowingFile| it.first_task().is_some_and(|task| task.work().is_some());
        let closing =
            stuck.iter().filter(|it| it.growing.commits_on_a_close() || is_attempts(&it.growing));
        let closing = Vec::from_iter(closing);
        let Some(first) = closing.first() else { return false };
        let inputs = match self.node.keeps_whole_input(&first.oldest).await {
            false => admission::Inputs::None,
            true if still_for < INPUTS_AWAITED_FOR => admission::Inputs::MayBeFreed,
            true => admission::Inputs::Stay,
        };
        let files = Vec::from_iter(closing.iter().map(|it| admission::Stuck {
            bytes: it.growing.writer.stored_bytes(),
            given_rank: it.given_rank,
            rank: it.growing.writer.rank(),
        }));
        let turn = admission::next_turn(&self.node.room(), &files, inputs);
        turn.inspect(|&(index, rank)| closing[index].growing.writer.raise_rank(rank)).is_some()
    }

    async fn promote(&self, short: &[Arc<GrowingFile>]) -> Vec<Stuck> {
        // A stalled write holds the kernel's lock on its file, for which the others wait unseen.
        short.iter().for_each(|growing| growing.writer.raise_rank(growing.latest_author()));
        let pipeline = self.node.pipeline();
        let all_oldest =
            Vec::from_iter(self.node.oldest_unfired(&pipeline).await.into_iter().map(Arc::new));
        let mut stuck = Vec::new();
        for growing in short.iter().filter(|_| !all_oldest.is_empty()) {
            let task = growing.first_task();
            let mut file = Short {
                path: (!growing.is_deleted()).then(|| growing.named.path()),
                step: task.as_ref().and_then(|it| it.step.as_deref()),
                rank: task.as_ref().map_or(0, |it| it.rank),
                input: None,
            };
            if let Some(input) = task.as_ref().and_then(|it| it.last_input.lock().clone()) {
                file.input = self.node.is_kept_at(&input).await.then_some(input.path);
            }
            if self.node.is_for_next_scan(&all_oldest, &pipeline, &file) {
                growing.writer.admit_as_next();
            }
            for oldest in &all_oldest {
                let Some(rank) = oldest.rank_for(&pipeline, &file) else { continue };
                let had_it = growing.writer.rank() >= rank;
                let is_member = file.path.as_ref().is_some_and(|it| it.is_within(&oldest.path));
                if had_it && !oldest.follows_unread {
                    let member_of = oldest.dir.filter(|_| is_member);
                    let (growing, oldest) = (growing.clone(), oldest.clone());
                    stuck.push(Stuck { growing, given_rank: rank, member_of, oldest });
                }
                growing.writer.raise_rank(rank);
            }
        }
        stuck
    }

    async fn is_too_large(&self, dir: DirId, member: &GrowingFile, refusals: &Refusals) -> bool {
        let (room, rank) = (self.node.room(), member.writer.rank());
        let kept_for_it = room.writers_share(rank) - room.writers_share(rank.saturating_sub(1));
        let files = self.node.generations_in(dir).await;
        self.node.room_taken_by(files.iter().copied()) >= kept_for_it / 10 * 9
            && refusals.is_past_hope(self.node.room_taken_beside(&files), room.writers_share(rank))
    }
}

impl GrowingFile {
    /// The latest rank among the running processes that have opened it for writing.
    fn latest_author(&self) -> u8 {
        let authors = self.state.borrow().authors.clone();
        let later = authors.iter().filter(|it| it.task.rank > self.writer.rank());
        later.filter(|it| it.life.is_running()).map(|it| it.task.rank).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_files_put_a_refusal_off_but_not_for_ever() {
        let refusals = Refusals::default();
        let began = Instant::now();
        *refusals.still_since.lock() = Some(began);
        assert!(refusals.is_past_hope(4096, 1 << 30));
        assert!(!refusals.is_past_hope(50 << 20, 1 << 30));
        *refusals.still_since.lock() = Some(began - HOPE_FOR);
        assert!(refusals.is_past_hope(50 << 20, 1 << 30));
    }
}
