//! Everything that one node knows and is doing about one generation.
//!
//! No event works out whom it affects. It records its fact, and [`File::tend`] then brings every part
//! in line with the others. Only writes, reads and frames take a shorter path.

mod away;
mod links;
mod reader;
mod writer;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use weir_core::{Copies, Fate, Generation, Incarnation, State, Sum};

use self::away::Away;
pub use self::reader::Gather;
use self::writer::Writer;
use crate::copy_holder::{Copy, Holding, Remains, Role};
use crate::fetch::{Fetch, Needs};
use crate::fetch_server::{Askers, Serve, can_serve};
use crate::host::{Blob, Bytes, Context, Effect, Host, Link, Timer};
use crate::message::{Route, ToFetcher};
use crate::repair::{Repair, Sending};
use crate::sources::Sources;
use crate::waiting_reads::Parked;

/// Asked for along with an open, so that a small file takes one round trip.
const FIRST_BYTES: u64 = 256 << 10;
/// The store caps cached bytes, but not the records of many tiny files. One may linger for
/// each of these bytes of the node's memory, up to a limit.
const BYTES_PER_LINGERING: u64 = 16 << 10;
const MAX_LINGERING: u64 = 32_000;
/// A copy with more damaged pieces than this is on a bad disk, and had better be made again elsewhere.
const MAX_MENDED: usize = 16;

pub struct File<H: Host> {
    sources: Sources<H>,
    /// Present while a writer has it.
    writer: Option<Box<Writer<H>>>,
    /// The series that it was written in here, until somebody has opened it.
    series: Option<u64>,
    /// The handles that programs read through, and those that only gather.
    readers: u32,
    gatherers: u32,
    gather: Gather,
    /// The most that its readers have found it to have.
    copies: Copies,
    parked: Vec<Parked>,
    serves: Vec<Serve<H>>,
    askers: Option<Box<Askers>>,
    repair: Option<Box<Repair<H>>>,
    sendings: Vec<Sending<H>>,
    away: Away<H>,
    unused_since: Option<Duration>,
    timers_set: [bool; Timer::ALL.len()],
    is_forgotten: bool,
}

/// All that need be remembered of a copy that nobody is using.
pub struct Resting<H: Host> {
    pub blob: Arc<H::Blob>,
    /// None if it was written here, and is neither streamed nor sealed.
    pub sum: Option<Sum>,
    pub series: Option<u64>,
}

fn may_rest<H: Host>(copy: &Copy<H>) -> bool {
    matches!(copy.role, Role::Whole(_) | Role::Written { streamed: false })
        && !copy.discarded
        && copy.mended.is_empty()
}

impl<H: Host> Default for File<H> {
    fn default() -> Self {
        Self {
            sources: Sources { fate: None, holding: Holding(None), fetch: None },
            writer: None,
            series: None,
            readers: 0,
            gatherers: 0,
            gather: Gather::default(),
            copies: Copies::default(),
            parked: Vec::new(),
            serves: Vec::new(),
            askers: None,
            repair: None,
            sendings: Vec::new(),
            away: Away::new(),
            unused_since: None,
            timers_set: Default::default(),
            is_forgotten: false,
        }
    }
}

impl<H: Host> File<H> {
    /// The host must set its [`Timer::Rest`].
    pub fn woken(resting: &Resting<H>) -> Self {
        let mut file = Self { series: resting.series, ..Self::default() };
        let role = resting.sum.map_or(Role::Written { streamed: false }, Role::Whole);
        file.sources.holding.0 = Some(Copy::new(resting.blob.clone(), role));
        file.timers_set[Timer::Rest as usize] = true;
        file
    }

    /// None unless its copy may rest and nothing is being done with it.
    pub fn resting(&self) -> Option<Resting<H>> {
        let is_busy = self.is_in_use()
            || self.sources.fetch.is_some()
            || self.askers.is_some()
            || !self.sendings.is_empty()
            || !self.away.is_empty();
        let copy = self.sources.holding.0.as_ref().filter(|copy| !is_busy && may_rest(copy))?;
        Some(Resting { blob: copy.blob.clone(), sum: copy.sum(), series: self.series })
    }

    pub fn is_forgotten(&self) -> bool {
        self.is_forgotten
    }

    /// Whether a program here, or another node, has it open.
    pub fn is_read(&self) -> bool {
        self.readers + self.gatherers > 0 || self.is_awaited()
    }

    /// Whether bytes that arrive now are likely to be read or sent on at once.
    pub fn is_awaited(&self) -> bool {
        !(self.parked.is_empty() && self.serves.is_empty())
    }

    fn is_in_use(&self) -> bool {
        self.is_read() || self.writer.is_some() || self.repair.is_some()
    }

    /// This node's copy.
    pub fn blob(&self) -> Option<&Arc<H::Blob>> {
        self.sources.holding.0.as_ref().map(|copy| &copy.blob)
    }

    /// What this node's copy is good for, whether or not it is whole.
    pub fn remains(&self) -> Option<Remains<H>> {
        self.sources.holding.0.as_ref().map(Copy::remains)
    }

    /// The same, as a record on disk may claim it.
    pub fn remains_to_save(&self, host: &H) -> Option<Remains<H>> {
        self.sources.holding.0.as_ref().map(|copy| copy.remains_to_save(host))
    }

    /// The sum of this node's copy, if that is whole and has not been discarded.
    pub fn kept_sum(&self) -> Option<Sum> {
        self.sources.holding.kept_sum()
    }

    /// Whether it is the second of a growing file, and has confirmed bytes of it.
    pub fn is_counted_on(&self) -> bool {
        self.sources.holding.is_counted_on()
    }

    /// Whether it has a copy, whole or not, that has not been discarded.
    pub fn is_kept(&self) -> bool {
        !self.sources.holding.is_deleted()
    }

    /// The sum and the known holders of a committed file that programs here read from other nodes.
    /// One that dropped it before it heard of them is none.
    pub fn read_from(&self) -> Option<(Sum, Vec<Incarnation>)> {
        let has_it = |holder: &Incarnation| {
            !self.sources.fetch.iter().any(|fetch| fetch.pins.is_denied_by(*holder))
        };
        let is_remote = self.readers > 0 && !self.sources.holding.is_holder();
        match self.sources.fate.as_ref().filter(|_| is_remote)? {
            Fate::Committed { sum, holders } if sum.bytes > 0 => {
                Some((*sum, holders.iter().copied().filter(has_it).collect()))
            }
            _ => None,
        }
    }

    /// How many holders those programs count on.
    pub fn copies(&self) -> Copies {
        self.copies
    }

    /// The catalog still has it, with these holders.
    pub fn relocate(&mut self, sum: Sum, holders: Vec<Incarnation>) {
        self.sources.settle(Fate::Committed { sum, holders });
        self.sources.fetch.iter_mut().for_each(|fetch| fetch.pins.forget_denials());
    }

    /// Keeps these in place of any other part that it has. False if it has a whole copy or a writer.
    pub fn keep_remains(&mut self, remains: Remains<H>) -> bool {
        let may_keep = !self.sources.holding.is_holder();
        if may_keep {
            self.sources.holding.0 = Some(Copy::of_remains(remains));
        }
        may_keep
    }

    /// Ends a visit. Returns what the host is to do.
    pub fn effects(&mut self, mut cx: Context<H>) -> impl Iterator<Item = Effect<H>> + use<H> {
        let awaited = self.is_read().then(|| crate::waiting_reads::awaited(&self.parked));
        self.sources.fetch.iter_mut().for_each(|fetch| fetch.cache.set_awaited(awaited.clone()));
        for timer in Timer::ALL {
            if cx.timers[timer as usize]
                && !std::mem::replace(&mut self.timers_set[timer as usize], true)
            {
                cx.emit(Effect::Timer(timer));
            }
        }
        cx.effects.extend(cx.node.take_due().map(Effect::Wake));
        cx.effects.into_iter()
    }

    /// Says what became of a generation that was opened while it grew.
    pub fn settle(&mut self, fate: Fate) {
        self.sources.settle(fate);
    }

    /// Drops this node's copy, once nobody has it open here or on another node.
    pub fn discard(&mut self, cx: &mut Context<H>) {
        self.sources.holding.discard(cx);
    }

    /// Gets a whole copy to keep from one of `from`, and ends with [`Effect::Repaired`].
    pub fn repair(&mut self, cx: &mut Context<H>, sum: Sum, from: Vec<Incarnation>) {
        if self.sources.holding.kept_sum() == Some(sum) {
            cx.emit(Effect::Holding(Some(sum)));
        }
        self.repair.get_or_insert_with(|| Box::new(Repair::new(cx, sum, from)));
    }

    pub fn timer_rang(&mut self, cx: &mut Context<H>, timer: Timer) {
        self.timers_set[timer as usize] = false;
        self.further_copies().for_each(|copy| copy.tick(cx, timer));
        if timer == Timer::Tick {
            self.share_serves(cx);
            self.sendings.iter_mut().for_each(Sending::tick);
            self.with_fetch(cx, |fetch, cx, needs| fetch.tick(cx, needs));
        }
    }

    /// `answer` is None if the catalog gave none in time.
    pub fn located(&mut self, cx: &mut Context<H>, answer: Option<Option<Generation>>) {
        let found = answer.as_ref().map(Option::as_ref);
        let error = self.sources.fetch.as_mut().and_then(|fetch| fetch.located(cx, found));
        if let Some(Some(Generation { state: State::Committed(sum), holders, .. })) = answer {
            self.sources.settle(Fate::Committed { sum, holders });
        }
        error.into_iter().for_each(|error| self.fail_reads(cx, &error));
    }

    /// `bytes` is None if they could not be read back from disk.
    pub fn loaded(
        &mut self,
        cx: &mut Context<H>,
        token: u64,
        (blob, range): (&Arc<H::Blob>, Range<u64>),
        bytes: Option<Bytes<H>>,
    ) {
        if let Some(index) = self.parked.iter().position(|read| read.token == token) {
            let bytes = bytes.filter(|bytes| H::Blob::count(bytes) == range.end - range.start);
            if bytes.is_none() {
                self.found_damaged(cx, blob);
            }
            if let Some(answer) = self.parked[index].loaded(&self.sources, blob, bytes) {
                cx.emit(Effect::Answer(self.parked.remove(index).token, answer));
            }
        } else if let Some(bytes) = bytes {
            let seconds = self.writer.iter_mut().flat_map(|writer| writer.pushes());
            let pushes = seconds.chain(self.sendings.iter_mut().flat_map(|it| &mut it.push));
            let serves = self.serves.iter_mut().map(|serve| &mut serve.flow);
            let mut flows = pushes.map(|push| &mut push.flow).chain(serves);
            if let Some(flow) = flows.find(|flow| flow.token == token) {
                flow.loaded(range, bytes);
            }
        } else {
            self.writer.iter_mut().for_each(|writer| writer.cannot_load(cx, token));
            let is_meant =
                |it: &mut Sending<H>| it.push.iter().any(|push| push.flow.token == token);
            self.sendings.extract_if(.., is_meant).for_each(|sending| sending.end(cx));
            self.refuse_serves(cx, true, |serve, _| serve.flow.token == token);
            self.found_damaged(cx, blob);
        }
    }

    pub fn is_mended(&self) -> bool {
        self.sources.holding.0.iter().any(|copy| !copy.mended.is_empty())
    }

    /// Counts a damaged piece of a whole copy. Gives its sum, and whether this piece is one too many.
    pub fn may_mend(&mut self, blob: &Arc<H::Blob>, start: u64) -> Option<(Sum, bool)> {
        let copy = self.sources.holding.0.as_mut().filter(|copy| Arc::ptr_eq(&copy.blob, blob))?;
        let (sum, is_new) = (copy.sum()?, !copy.mended.contains(&start));
        copy.mended.extend(is_new.then_some(start));
        Some((sum, is_new && copy.mended.len() == MAX_MENDED + 1))
    }

    /// Deals with a blob that could not be read back from disk. It stays: the error may pass, and no
    /// other copy may be left.
    pub fn found_damaged(&mut self, cx: &mut Context<H>, blob: &Arc<H::Blob>) {
        if !self.sources.holding.has(blob) {
            return;
        }
        tracing::error!("this node cannot read its copy of generation {} from its disk", cx.id);
        cx.node.damaged.fetch_add(1, Relaxed);
        self.refuse_serves(cx, true, |_, _| true);
        self.sources.holding.decline(cx, false);
    }

    /// Drops a damaged copy, once another holder has proved its own to be sound.
    pub fn give_up_damaged(&mut self, cx: &mut Context<H>, blob: &Arc<H::Blob>) {
        self.found_damaged(cx, blob);
        match &mut self.writer {
            _ if !self.sources.holding.has(blob) => {}
            // The writer may need the rest of it.
            Some(writer) if self.sources.committed_sum().is_none() => writer.is_damaged = true,
            _ => self.sources.holding.give_up(cx),
        }
    }

    fn refuse_serves(
        &mut self,
        cx: &mut Context<H>,
        damaged: bool,
        which: impl Fn(&Serve<H>, &Sources<H>) -> bool,
    ) {
        for serve in self.serves.extract_if(.., |serve| which(serve, &self.sources)) {
            serve.say(cx, ToFetcher::Absent { damaged });
        }
    }

    /// A node that gathers a growing file, and has lost its second copy, asks again and fills a cache.
    fn refuse_unpushed(&mut self, cx: &mut Context<H>) {
        if self.is_growing() && self.serves.iter().any(|serve| serve.awaits_push) {
            let seconds = Vec::from_iter(self.further_copies().flat_map(|copy| copy.nodes()));
            self.refuse_serves(cx, false, |serve, _| {
                serve.awaits_push && !seconds.contains(&serve.flow.link.peer())
            });
        }
    }

    /// Brings every part in line with the others, and with the links and the members. It can be
    /// called at any time.
    pub fn tend(&mut self, cx: &mut Context<H>) {
        if self.is_forgotten {
            return;
        }
        self.sources.holding.tend(cx, self.sources.committed_sum());
        if let Some(outcome) =
            self.repair.as_mut().and_then(|it| it.tend(cx, &mut self.sources.holding))
        {
            self.repair = None;
            cx.emit(Effect::Repaired(outcome));
        }
        self.tend_writer(cx);
        self.refuse_unpushed(cx);
        self.sendings.retain_mut(|sending| sending.tend(cx, &self.sources.holding));
        for serve in self.serves.extract_if(.., |serve| serve.flow.link.is_dead()) {
            self.away.left(cx, serve.flow.link.clone());
        }
        self.away.tend(cx);
        self.tend_fetch(cx);
        self.refuse_serves(cx, false, |serve, sources| !can_serve(sources, serve.route));
        self.pass_on(cx);
        if !self.is_read() {
            self.sources.fetch.iter_mut().for_each(|fetch| fetch.close(cx));
        }
        self.tidy(cx);
    }

    /// Gives what has become final to the nodes and the reads that wait for it.
    fn pass_on(&mut self, cx: &mut Context<H>) {
        self.serves.iter_mut().for_each(|serve| serve.wake(cx, &self.sources));
        self.parked.retain_mut(|read| {
            let answer = read.advance(cx, &mut self.sources);
            answer.map(|answer| cx.emit(Effect::Answer(read.token, answer))).is_none()
        });
    }

    fn tend_fetch(&mut self, cx: &mut Context<H>) {
        let is_empty = self.sources.committed_sum().is_some_and(|sum| sum.bytes == 0);
        if self.sources.holding.is_holder() || is_empty || self.sources.error().is_some() {
            return self.sources.fetch.take().iter_mut().for_each(|fetch| fetch.close(cx));
        }
        let read_bytes =
            self.sources.committed_sum().filter(|_| self.readers > 0).map(|it| it.bytes);
        let bytes = self.sources.committed_sum().map(|it| it.bytes);
        self.sources.fetch.iter_mut().for_each(|fetch| {
            fetch.cache.lock(cx, read_bytes);
            if self.readers == 0 {
                fetch.end_slice(cx, bytes);
            }
        });
        if !self.is_read() || self.sources.fetch.iter().any(|fetch| fetch.cache.is_locked()) {
            return;
        }
        if self.readers + self.gatherers > 0
            || !self.parked.is_empty()
            || self.relays_from().is_some()
        {
            let fetch = self.sources.fetch.get_or_insert_with(|| Box::new(Fetch::new(cx)));
            read_bytes.into_iter().for_each(|bytes| fetch.expect_slice(cx, bytes));
        }
        if self.with_fetch(cx, |fetch, cx, needs| fetch.tend(cx, needs)) == Some(false) {
            // Those below can ask the holders as well as this node can.
            self.refuse_serves(cx, false, |_, _| true);
        }
        self.gather_on(cx);
        if let Some(fetch) = &mut self.sources.fetch
            && let Some(bytes) = self.serves.iter().filter_map(|serve| serve.notifies_at).min()
        {
            fetch.await_final(cx, bytes);
        }
        for range in self.serves.iter().flat_map(|serve| serve.flow.owed.iter()) {
            self.sources.want(cx, range);
        }
    }

    fn gather_on(&mut self, cx: &mut Context<H>) {
        let lacking = self.sources.to_fetch(cx, self.gather.range());
        if let Some(fetch) = self.sources.fetch.as_mut().filter(|_| !lacking.is_empty()) {
            fetch.gather(cx, self.gather.from..lacking.end, self.sources.fate.is_some());
        }
    }

    fn relays_from(&self) -> Option<Incarnation> {
        let holder =
            |it: &Serve<H>| if let Route::OnTo(holder) = it.route { Some(holder) } else { None };
        self.serves.iter().find_map(holder)
    }

    fn with_fetch<R>(
        &mut self,
        cx: &mut Context<H>,
        work: impl FnOnce(&mut Fetch<H>, &mut Context<H>, &Needs) -> R,
    ) -> Option<R> {
        self.sources.fetch.as_ref()?;
        let gathers = self.readers == 0 && self.gatherers > 0;
        let is_fresh = self.parked.iter().all(|read| read.request.offset < FIRST_BYTES);
        let first =
            if gathers { self.gather.range() } else { 0..FIRST_BYTES * u64::from(is_fresh) };
        let needs = Needs {
            first: self.sources.to_fetch(cx, first),
            bytes: self.sources.committed_sum().map(|sum| sum.bytes),
            relays_from: self.relays_from(),
            holders: match &self.sources.fate {
                Some(Fate::Committed { holders, .. }) => Some(holders),
                _ => None,
            },
            has_readers: self.readers + self.gatherers > 0,
            has_parked: !self.parked.is_empty(),
            has_serves: !self.serves.is_empty(),
            gathers,
            offered_bytes: match self.readers {
                0 => self.gather.offered_bytes,
                _ => Some(u64::MAX),
            },
        };
        Some(work(self.sources.fetch.as_mut()?, cx, &needs))
    }

    fn tidy(&mut self, cx: &mut Context<H>) {
        if self.is_in_use() {
            return self.unused_since = None;
        }
        // A node holds hundreds of thousands of files that nobody is using.
        self.parked.shrink_to_fit();
        self.serves.shrink_to_fit();
        self.sendings.shrink_to_fit();
        let copy = &mut self.sources.holding.0;
        if copy.as_ref().is_some_and(|copy| copy.discarded) && !self.away.is_empty() {
            return;
        }
        copy.take_if(|copy| copy.discarded);
        if self.sources.fetch.is_some() || self.askers.is_some() {
            let places = (cx.node.settings.memory_bytes / BYTES_PER_LINGERING).min(MAX_LINGERING);
            let has_place =
                self.timers_set[Timer::Linger as usize] || cx.node.lingering.load(Relaxed) < places;
            if has_place
                && cx.since(*self.unused_since.get_or_insert(cx.now)) < Timer::Linger.delay()
            {
                return cx.set(Timer::Linger);
            }
            (self.sources.fetch, self.askers) = (None, None);
        }
        if copy.is_none() && self.sendings.is_empty() {
            (self.is_forgotten, self.away) = (true, Away::new());
            cx.emit(Effect::Forget);
        } else if copy.as_ref().is_some_and(may_rest) {
            cx.set(Timer::Rest);
        }
    }
}
