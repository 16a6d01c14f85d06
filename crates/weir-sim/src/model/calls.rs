//! Tasks that fight over a few names and a lock, and record each call.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use weir_core::{
    Author, DirId, Entry, Kind, LockSpan, Over, Refusal, Rename, Request, Shape, ShardOp, State,
    Topic,
};
use weir_fs::{Host as _, Walked};

use super::history::Record;
use super::round::{Round, Task};
use super::tree::{Call, INVALID, Item, Phase, Slot};
use crate::host::Fs;

/// Nothing is renamed to the last, so a restore there has no other name to give back.
pub const NAMES: [&str; 3] = ["a", "b", "out"];

/// Looks a name up as a task's first use of it does, and records what is there.
pub async fn look(fs: &Fs, round: &Round, dir: DirId, slot: Slot) -> Option<Entry> {
    let began = fs.now();
    refresh(fs, dir, slot).await;
    let entry = fs.look(dir, |view| view.get(slot.1.as_bytes())).await;
    let call = Call::Found(slot, entry.as_ref().map(|it| item_of(round, it)));
    round.records.borrow_mut().push(Record {
        call,
        by: None,
        began,
        ended: fs.now(),
        answer: Some(Ok(())),
    });
    entry
}

async fn refresh(fs: &Fs, dir: DirId, (_, name): Slot) {
    fs.sync(Topic::Dir(dir)).await;
    fs.mend_dir(dir, &name.into()).await.ok();
}

fn item_of(round: &Round, entry: &Entry) -> Item {
    let tag = entry.meta.atime_ns;
    let Kind::File(file) = &entry.kind else {
        return if let Kind::Dir(_) = entry.kind { Item::Dir(tag) } else { Item::Link(tag) };
    };
    let tag_of = |id| round.generations.borrow().get(&id).copied().unwrap_or(tag);
    let phase = match file.current.state {
        State::Growing => Phase::Growing(file.current.id.home),
        State::Failed(_) => Phase::Failed,
        State::Committed(_) | State::Freed(_) => Phase::Committed,
    };
    let kept = entry.generations().skip(1).map(|it| tag_of(it.id));
    Item::File(tag_of(file.current.id), phase, kept.collect())
}

impl Task {
    pub async fn make_calls(&self, count: usize) {
        for _ in (0..count).take_while(|_| !self.is_fenced()) {
            let (dir, slot) = self.some_slot(&NAMES);
            match self.roll(20) {
                0..4 => self.mkdir(dir, slot).await,
                4..7 => self.rmdir(dir, slot).await,
                7..11 => {
                    let turn = self.turn().try_lock_owned();
                    self.rename(dir, slot, turn.is_ok()).await
                }
                11..15 => self.write(dir, slot).await,
                15 => self.link_or_unlink(dir, slot).await,
                16 | 17 => self.restore().await,
                18 => self.lock().await,
                _ => drop(look(&self.fs, &self.round, dir, slot).await),
            }
            self.rest().await;
        }
    }

    fn turn(&self) -> Arc<Mutex<()>> {
        self.round.turns.borrow_mut().entry(self.id.node).or_default().clone()
    }

    fn some_slot(&self, names: &[&'static str]) -> (DirId, Slot) {
        let dirs = self.round.dirs.borrow();
        let (tag, dir) = dirs[self.roll([1, 2, dirs.len()][self.roll(3)])];
        (dir, (tag, names[self.roll(names.len())]))
    }

    /// Records a call with no answer, which is how it stays if this node is lost.
    fn begin(&self, call: Call) -> usize {
        let (records, by) = (&mut *self.round.records.borrow_mut(), Some(self.attempt));
        records.push(Record { call, by, began: self.fs.now(), ended: Duration::MAX, answer: None });
        records.len() - 1
    }

    /// Makes a call, after looking up its names as the kernel would.
    async fn record<T>(
        &self,
        call: Call,
        names: &[(DirId, Slot)],
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let nth = self.begin(call);
        for &(dir, slot) in names {
            refresh(&self.fs, dir, slot).await;
        }
        let result = work.await;
        let answer = match &result {
            Ok(_) => Ok(()),
            Err(Refusal::Retired | Refusal::Fenced) => return result,
            Err(Refusal::Invalid(_)) => Err(INVALID),
            Err(refusal) => Err(refusal.clone()),
        };
        let record = &mut self.round.records.borrow_mut()[nth];
        (record.ended, record.answer) = (self.fs.now(), Some(answer));
        result
    }

    async fn mkdir(&self, dir: DirId, slot: Slot) {
        let (tag, meta) = self.round.new_tag();
        let made = self.fs.mkdir(dir, slot.1.into(), meta, Some(self.attempt));
        let made = self.record(Call::Make(slot, Item::Dir(tag)), &[(dir, slot)], made).await;
        if let Ok(Entry { kind: Kind::Dir(child), .. }) = made {
            self.round.dirs.borrow_mut().push((tag, child));
        }
    }

    async fn rmdir(&self, dir: DirId, slot: Slot) {
        self.record(Call::Rmdir(slot), &[(dir, slot)], self.fs.rmdir(dir, slot.1.into()))
            .await
            .ok();
    }

    async fn link_or_unlink(&self, dir: DirId, slot: Slot) {
        let ((tag, meta), name) = (self.round.new_tag(), slot.1.into());
        let (call, op) = match self.roll(3) {
            0 => (
                Call::Make(slot, Item::Link(tag)),
                ShardOp::Symlink { dir, name, meta, link: "a".into() },
            ),
            _ => (Call::Unlink(slot), ShardOp::Unlink { dir, name }),
        };
        self.record(call, &[(dir, slot)], self.fs.call(Request::Shard(dir.shard(), op))).await.ok();
    }

    async fn rename(&self, from_dir: DirId, from: Slot, may_replace: bool) {
        let ((to_dir, to), no_replace) =
            (self.some_slot(&NAMES[..2]), !may_replace || self.roll(5) == 0);
        if from != to {
            let (call, names) = (
                Call::Rename { from, to, no_replace, by: self.id.node },
                [(from_dir, from), (to_dir, to)],
            );
            let rename = Rename { no_replace, ..Rename::new((from_dir, from.1), (to_dir, to.1)) };
            self.record(call, &names, self.fs.rename(rename)).await.ok();
        }
    }

    async fn write(&self, dir: DirId, slot: Slot) {
        let _turn = self.turn().lock_owned().await;
        let ((tag, meta), home) = (self.round.new_tag(), self.id.node);
        let (call, over) = match self.roll(3) {
            0 => {
                (Call::Make(slot, Item::File(tag, Phase::Growing(home), Vec::new())), Over::Nothing)
            }
            _ => (Call::Rewrite(slot, tag, home), Over::Anything),
        };
        let author = Some(Author::Task(self.attempt));
        let create =
            self.fs.create(dir, slot.1.into(), Shape::default(), meta, over, None, 0, author);
        let Ok((writer, _)) = self.record(call, &[(dir, slot)], create).await else { return };
        let id = self.server.keep(writer);
        self.round.generations.borrow_mut().insert(id, tag);
        self.server.write_at(id, 0..100).await.ok();
        self.rest().await;
        if self.roll(3) == 0 {
            self.rename(dir, slot, true).await;
        }
        let _judged_later = match self.roll(3) {
            0 => self.record(Call::Fail(tag), &[], self.server.fail(id)).await,
            _ => self.record(Call::Commit(tag), &[], self.server.commit(id)).await,
        };
    }

    /// As `weir salvage --restore`, whose file may be written again before it acts.
    async fn restore(&self) {
        let (dir, slot) = self.some_slot(&NAMES[2..]);
        let Some(entry) = look(&self.fs, &self.round, dir, slot).await else { return };
        if let Item::File(tag, Phase::Failed, _) = item_of(&self.round, &entry) {
            self.rest().await;
            let restore = self.fs.take_back(vec![Walked { dir, path: slot.1.into(), entry }]);
            self.record(Call::Restore(slot, tag), &[], restore).await.ok();
        }
    }

    async fn lock(&self) {
        let (inode, is_shared) = (u64::from(self.round.number + 1) << 16, self.roll(3) == 0);
        let span = LockSpan { inode, is_flock: true, first: 0, last: 0, is_shared };
        let _lock = self.fs.lock(span, Duration::MAX).await;
        let (me, tag) = (self.id.node, self.round.new_tag().0);
        let serves =
            |it: weir_core::Incarnation| self.server.sim.world().serving_as(it.node()) == Some(it);
        for &(_, other, shares) in self.round.holders.borrow().iter() {
            if other != me && !(shares && is_shared) && serves(other) && serves(me) {
                self.broken("locks", format!("{me} and {other} both hold {span:?}"));
            }
        }
        self.round.holders.borrow_mut().push((tag, me, is_shared));
        self.server.sim.sleep_up_to(self.round.pace * 4).await;
        self.round.holders.borrow_mut().retain(|it| it.0 != tag);
    }
}
