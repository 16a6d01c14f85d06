//! One generation's decisions under their lock, and carrying them out.

use std::io::IoSlice;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;
use weir_core::{GenId, Sum};
use weir_data_logic::message::Purpose;
use weir_data_logic::{Blob as _, Effect, ReadError, RepairError, Timer};
use weir_store::{Blob, Buffer, Class, Damaged, MAX_CALL_BYTES, PIECE_BYTES, Slices};

use super::Files;
use super::mend::{is_sound_elsewhere, mend, mend_unfinished};
use crate::host::Server;
use crate::link::{Batch, Binding, Link, Receiver, Sender};
use crate::wire::{Bytes, Message};

const LOCATE_LIMIT: Duration = Duration::from_secs(2);
/// A disk that damages what has just been mended this often is no place for the copy.
const MEND_ROUNDS: usize = 8;

pub type Decider = weir_data_logic::File<Server>;
pub type Context<'a> = weir_data_logic::Context<'a, Server>;
pub type Answer = weir_data_logic::Answer<Server>;
pub type Done = Box<dyn FnOnce(Answer) + Send>;

pub struct File {
    pub id: GenId,
    pub files: Arc<Files>,
    state: Mutex<State>,
    /// Rung whenever it has been tended.
    changed: Notify,
    /// Shared by those who are asking whether its copy may be given up.
    doubt: Arc<()>,
}

pub struct State {
    pub decider: Decider,
    /// The callbacks of parked reads, by their tokens.
    pub reads: Vec<(u64, Done)>,
    pub repairs: Vec<oneshot::Sender<Result<(), RepairError>>>,
    bindings: Vec<Binding>,
}

/// What is left to do once the lock is free.
#[derive(Default)]
#[must_use]
pub struct Rest {
    answers: SmallVec<[(Done, Answer); 1]>,
    ready: SmallVec<[Arc<Link>; 2]>,
}

pub fn deliver(answer: Answer, done: impl FnOnce(Result<&[IoSlice<'_>], ReadError>)) {
    match answer {
        Ok(slices) => {
            let parts: SmallVec<[_; 4]> = slices.iter().map(|slice| IoSlice::new(slice)).collect();
            done(Ok(&parts));
        }
        Err(error) => done(Err(error)),
    }
}

impl Rest {
    pub fn finish(self, file: &Arc<File>) {
        self.finish_by(|link| link.enqueue(file.clone()));
    }

    /// `send` gets each link that the file has bytes for.
    pub fn finish_by(self, send: impl FnMut(&Arc<Link>)) {
        self.answers.into_iter().for_each(|(done, answer)| done(answer));
        self.ready.iter().for_each(send);
    }
}

impl File {
    pub fn new(files: &Arc<Files>, id: GenId, decider: Decider) -> Arc<Self> {
        let (reads, repairs, bindings) = Default::default();
        let state = Mutex::new(State { decider, reads, repairs, bindings });
        Arc::new(Self {
            id,
            files: files.clone(),
            state,
            changed: Notify::new(),
            doubt: Arc::default(),
        })
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    pub fn context(&self) -> Context<'_> {
        Context::new(&self.files.host, self.id)
    }

    pub fn look<R>(&self, look: impl FnOnce(&Decider) -> R) -> R {
        look(&self.lock().decider)
    }

    /// Makes a change, and then does whatever follows from it.
    pub fn update<R>(self: &Arc<Self>, change: impl FnOnce(&mut Decider, &mut Context) -> R) -> R {
        let (mut state, mut cx) = (self.lock(), self.context());
        let result = change(&mut state.decider, &mut cx);
        self.tend(state, cx);
        result
    }

    pub fn tend(self: &Arc<Self>, mut state: MutexGuard<State>, mut cx: Context) {
        state.decider.tend(&mut cx);
        self.perform(state, cx, None).finish(self);
        self.changed.notify_waiters();
    }

    /// Waits until `check` has an answer.
    pub async fn wait<R>(&self, mut check: impl FnMut(&Decider) -> Option<R>) -> R {
        loop {
            let changed = self.changed.notified();
            if let Some(answer) = self.look(&mut check) {
                return answer;
            }
            changed.await;
        }
    }

    /// Carries out the effects that must keep their order. `sending` is a batch that is being filled.
    pub fn perform(
        self: &Arc<Self>,
        mut state: MutexGuard<State>,
        cx: Context,
        mut sending: Option<(&Arc<Link>, &mut Batch)>,
    ) -> Rest {
        let (files, id, mut rest) = (&self.files, self.id, Rest::default());
        state.bind_links(id);
        for effect in state.decider.effects(cx) {
            match (effect, &mut sending) {
                (Effect::Send(to, message), Some((link, batch))) if Arc::ptr_eq(&to, link) => {
                    batch.message(&Message::File(id, message));
                }
                (Effect::Send(to, message), _) => to.send(&Message::File(id, message)),
                (Effect::Frames { purpose, offset, bytes }, Some((_, batch))) => {
                    if let Some(mark) = files.marks.get(id) {
                        batch.message(&Message::Marked(id, mark));
                    }
                    batch.frames(id, purpose, offset, bytes);
                }
                (Effect::Frames { .. }, None) => unreachable!("only `transmit` gives frames"),
                (Effect::Ready(link), _) => rest.ready.push(link),
                (Effect::Timer(timer), _) => files.set_timer(Some(timer), id),
                (Effect::Wake(other), _) => files.set_timer(None, other),
                (Effect::Load { token, blob, range }, _) => {
                    files.tasks.spawn(self.clone().load(token, blob, range))
                }
                (Effect::AwaitRoom { purpose, blob, range }, _) => {
                    files.tasks.spawn(self.clone().await_room(purpose, blob, range));
                }
                (Effect::Locate, _) => files.tasks.spawn(self.clone().locate()),
                (Effect::Holding(sum), _) => files.host.catalog.holding(id, sum),
                (Effect::Dropped, _) => files.host.catalog.dropped(id),
                (Effect::Answer(token, answer), _) => {
                    rest.answers.extend(state.take_read(token).map(|done| (done, answer)));
                }
                (Effect::Repaired(outcome), _) => {
                    std::mem::take(&mut state.repairs)
                        .into_iter()
                        .for_each(|to| _ = to.send(outcome));
                }
                (Effect::Forget, _) => {
                    files.marks.forget(id);
                    files.table.forget(id);
                }
            }
        }
        rest
    }

    async fn load(self: Arc<Self>, token: u64, blob: Arc<Blob>, range: Range<u64>) {
        let load = async {
            let mut slices = Slices::new();
            for offset in range.clone().step_by(MAX_CALL_BYTES) {
                if range.start + Blob::count(&slices) == offset {
                    let len = (range.end - offset) as usize;
                    slices.extend(self.read(&blob, offset, len).await.ok()?);
                }
            }
            Some(slices)
        };
        let slices = load.await;
        self.update(|file, cx| file.loaded(cx, token, (&blob, range), slices));
    }

    /// As [`Blob::read`], but it fails only for damage that cannot be mended.
    async fn read(
        self: &Arc<Self>,
        blob: &Arc<Blob>,
        offset: u64,
        len: usize,
    ) -> Result<Slices, Damaged> {
        let (piece, end) = (PIECE_BYTES as u64, offset + len.min(MAX_CALL_BYTES) as u64);
        let mut outcome = blob.read(offset, len).await;
        let is_first = outcome.is_err() && self.look(|file| !file.is_mended());
        // A piece that was in memory when it was looked at may since have left, and be damaged too.
        for _ in 0..MEND_ROUNDS {
            if outcome.is_ok() {
                break;
            }
            for start in (offset / piece * piece..end).step_by(PIECE_BYTES) {
                if let Err(damage) = blob.read(start, PIECE_BYTES).await {
                    self.mend(blob, start).await.ok_or(damage)?;
                }
            }
            outcome = blob.read(offset, len).await;
        }
        if outcome.is_err() {
            if let Some(sum) = self.look(Decider::kept_sum) {
                self.give_up(blob, sum).await;
            }
        } else if is_first {
            let (file, blob) = (self.clone(), blob.clone());
            // There may be more, and the other holder is known to be there.
            self.files.tasks.spawn(async move { file.scrub(&blob).await });
        }
        outcome
    }

    /// Mends whatever it finds damaged on disk, as far as it can.
    pub async fn scrub(self: &Arc<Self>, blob: &Arc<Blob>) {
        for start in blob.pieces_on_disk() {
            if blob.check_piece(start).await.is_err() && self.mend(blob, start).await.is_none() {
                return;
            }
        }
    }

    /// Counts a copy as damaged and scrubs it, unless that is known already.
    pub fn start_scrub(self: Arc<Self>, blob: Arc<Blob>) {
        if !self.files.unreadable.lock().contains_key(&self.id) {
            self.note_bad(&blob, None);
            self.files.clone().tasks.spawn(async move { self.scrub(&blob).await });
        }
    }

    /// None if the piece is still damaged, or the copy has been given up.
    async fn mend(self: &Arc<Self>, blob: &Arc<Blob>, start: u64) -> Option<()> {
        self.look(|file| file.blob().filter(|kept| Arc::ptr_eq(kept, blob)).map(drop))?;
        self.note_bad(blob, None);
        let host = &self.files.host;
        let mended = match host.catalog.locate(self.id).await.filter(|it| it.state.sum().is_none())
        {
            Some(unfinished)
                if unfinished.state != weir_core::State::Growing
                    || self.look(Decider::kept_sum).is_none() =>
            {
                let is_whole = || self.look(Decider::kept_sum).is_some();
                let mended = mend_unfinished(host, blob, &unfinished, start, is_whole).await;
                if mended.is_none() {
                    self.note_bad(blob, host.catalog.path_of(self.id).await);
                }
                mended
            }
            _ => self.mend_whole(blob, start).await,
        };
        if mended.is_some() {
            self.files.unreadable.lock().retain(|&id, bad| id != self.id || bad.path.is_some());
        }
        mended
    }

    async fn mend_whole(self: &Arc<Self>, blob: &Arc<Blob>, start: u64) -> Option<()> {
        let (sum, is_worn_out) = self.lock().decider.may_mend(blob, start)?;
        if is_worn_out && self.give_up(blob, sum).await {
            return None;
        }
        let mended = mend(&self.files.host, blob, sum, start).await;
        if mended.is_none() {
            self.give_up(blob, sum).await;
        }
        mended
    }

    fn note_bad(&self, blob: &Arc<Blob>, path: Option<weir_core::Name>) {
        let (mut all, blob) = (self.files.unreadable.lock(), Arc::downgrade(blob));
        let known = all.remove(&self.id).filter(|bad| bad.blob.ptr_eq(&blob));
        all.insert(self.id, super::BadCopy { blob, path: path.or(known.and_then(|it| it.path)) });
    }

    /// Says whether it could.
    async fn give_up(self: &Arc<Self>, blob: &Arc<Blob>, sum: Sum) -> bool {
        let _doubt = self.doubt.clone();
        self.note_bad(blob, None);
        let may_go = is_sound_elsewhere(&self.files.host, blob, sum).await;
        if may_go {
            self.update(|file, cx| file.give_up_damaged(cx, blob));
        } else if let Some(path) = self.files.host.catalog.path_of(self.id).await {
            self.note_bad(blob, Some(path));
        }
        may_go
    }

    pub fn is_in_doubt(&self) -> bool {
        Arc::strong_count(&self.doubt) > 1
    }

    async fn await_room(self: Arc<Self>, purpose: Purpose, blob: Arc<Blob>, range: Range<u64>) {
        // Room is set aside in the blob that waits. A cache may not ask for those bytes again soon.
        let waiter = match purpose {
            Purpose::Copy(_) => blob.clone(),
            _ => self.files.host.store.detached(self.id, Class::Cache),
        };
        let room = tokio::select! {
            room = waiter.room(range.start, (range.end - range.start) as usize) => room,
            () = self.wait(|file| (!file.awaits_room(purpose, &blob)).then_some(())) => return,
        };
        self.update(|file, cx| match room {
            Ok(()) => file.found_room(cx, purpose, &blob),
            Err(_) => file.found_damaged(cx, &blob),
        });
    }

    async fn locate(self: Arc<Self>) {
        let answer = timeout(LOCATE_LIMIT, self.files.host.catalog.locate(self.id)).await;
        if let Ok(Some(found)) = &answer {
            self.read_from_overflow(found).await;
        }
        self.update(|file, cx| file.located(cx, answer.ok()));
    }

    pub fn timer_rang(self: &Arc<Self>, timer: Option<Timer>) {
        self.update(|file, cx| timer.into_iter().for_each(|timer| file.timer_rang(cx, timer)));
    }
}

impl Sender for File {
    fn transmit(self: Arc<Self>, link: &Arc<Link>, batch: &mut Batch) {
        let (mut state, mut cx) = (self.lock(), self.context());
        // What the file has said so far must arrive before what it sends now.
        link.take_messages(batch);
        state.decider.transmit(&mut cx, link);
        self.perform(state, cx, Some((link, batch))).finish(&self);
    }
}

impl Receiver for File {
    fn land(
        self: Arc<Self>,
        link: &Arc<Link>,
        head: &Bytes,
        blob: &Arc<Blob>,
        buffers: Option<SmallVec<[Buffer; 2]>>,
    ) {
        let (mut state, mut cx) = (self.lock(), self.context());
        let place = state.decider.landing_place(link, head.purpose);
        if !place.is_some_and(|(place, _)| Arc::ptr_eq(place, blob)) {
            return;
        }
        let had_bytes: u64 = blob.present(head.range()).iter().map(|run| run.end - run.start).sum();
        // Publishing waits only to overwrite spilled bytes. They can be loaded and sent again.
        let publish = |buffer| matches!(blob.publish(buffer, None).now_or_never(), Some(Ok(_)));
        if !buffers.is_some_and(|buffers| buffers.into_iter().all(publish)) {
            state.decider.missed(&mut cx, link.peer, head.purpose, head.range());
            return self.tend(state, cx);
        }
        link.count_new(u64::from(head.len) - had_bytes);
        state.decider.landed(&mut cx, link.peer, head.purpose, head.range());
        let is_gathered = state.decider.is_gathered() || state.decider.is_filled();
        self.perform(state, cx, None).finish(&self);
        if is_gathered {
            self.changed.notify_waiters();
        }
    }
}

impl State {
    pub fn take_read(&mut self, token: u64) -> Option<Done> {
        let index = self.reads.iter().position(|read| read.0 == token)?;
        Some(self.reads.swap_remove(index).1)
    }

    fn bind_links(&mut self, id: GenId) {
        let Self { decider, bindings, .. } = self;
        bindings.retain(|binding| decider.links().any(|link| binding.is(link)));
        for link in decider.links() {
            if !bindings.iter().any(|binding| binding.is(link)) {
                bindings.reserve_exact(1);
                bindings.push(link.bind(id));
            }
        }
    }
}
