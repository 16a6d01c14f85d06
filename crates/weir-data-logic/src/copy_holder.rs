//! The copy that this node keeps for the cluster, and the receiving end of the push that brings it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use weir_core::Sum;

use crate::host::{Blob, Context, Effect, Host, Link, RETRY, Timer};
use crate::message::{Begin, FRAME_BYTES, Message, Purpose, ToPusher, ToReceiver};
use crate::room::{Class, PIECE_BYTES};

/// A reader this near the end of a push waits for it, rather than fetch the same bytes.
const NEAR_BYTES: u64 = 8 << 20;

pub struct Holding<H: Host>(pub Option<Copy<H>>);

pub struct Copy<H: Host> {
    pub blob: Arc<H::Blob>,
    pub role: Role<H>,
    /// The catalog no longer counts it. It stays only for those who have it open.
    pub discarded: bool,
    /// Where each piece that was found damaged starts.
    pub mended: Vec<u64>,
}

pub enum Role<H: Host> {
    /// Written here, and not sealed.
    Written {
        streamed: bool,
    },
    /// Received in part.
    Receiving(Box<Receiving<H>>),
    Whole(Sum),
}

pub struct Receiving<H: Host> {
    class: Class,
    streamed: bool,
    /// See [`Begin::ranks_by_checks`].
    ranks_by_length: bool,
    session: u64,
    /// None once the push has ended or its link has broken.
    link: Option<Arc<H::Link>>,
    paused_since: Option<Duration>,
    /// It has missed a frame, and the pusher has been told that spilling will make room.
    awaits_spill: bool,
    /// How many frames of this session there was no room for.
    misses: u32,
    /// What a writer may have been told is here. It outlives the push that brought it.
    synced: Option<Remains<H>>,
    /// The length that the writer has cut it to, until the spilled bytes there have been loaded.
    uncut: Option<u64>,
}

/// What a node can vouch for of a generation that may have failed.
pub struct Remains<H: Host> {
    pub blob: Arc<H::Blob>,
    /// What is absent below this is a hole that the writer left.
    pub len: u64,
    /// Of two copies, the one with the greater holds what a later `fsync` covered.
    pub recency: u64,
}

/// Where its last written byte ends. A size that was only set is nothing that a writer has left.
fn written_end(blob: &impl Blob) -> u64 {
    let (size, mut span) = (blob.size(), PIECE_BYTES as u64);
    loop {
        match blob.present(size.saturating_sub(span)..size).last() {
            Some(run) => return run.end,
            None if span >= size => return 0,
            None => span = span.saturating_mul(16),
        }
    }
}

impl<H: Host> Receiving<H> {
    fn is_on(&self, link: &Arc<H::Link>, session: u64) -> bool {
        self.session == session && self.link.as_ref().is_some_and(|ours| Arc::ptr_eq(ours, link))
    }

    fn say(&self, cx: &mut Context<H>, message: ToPusher) {
        if let Some(link) = &self.link {
            cx.send(link, Message::ToPusher(self.session, message));
        }
    }

    /// Room for less than a whole frame is none: a small one may have to wait behind a whole one.
    fn is_full(&self, cx: &Context<H>) -> bool {
        cx.host.room().bytes_for(self.class) < FRAME_BYTES as u64
    }

    fn is_stalled(&self, cx: &Context<H>) -> bool {
        self.link.is_none() || self.paused_since.is_some_and(|since| cx.since(since) >= RETRY)
    }
}

impl<H: Host> Copy<H> {
    pub fn new(blob: Arc<H::Blob>, role: Role<H>) -> Self {
        Self { blob, role, discarded: false, mended: Vec::new() }
    }

    /// Remains that came from a disk or from another holder, and that no push is bringing.
    pub fn of_remains(remains: Remains<H>) -> Self {
        let blob = remains.blob.clone();
        let receiving = Receiving {
            class: Class::Second { rank: 0 },
            streamed: false,
            ranks_by_length: false,
            session: 0,
            link: None,
            paused_since: None,
            awaits_spill: false,
            misses: 0,
            synced: Some(remains),
            uncut: None,
        };
        Self::new(blob, Role::Receiving(Box::new(receiving)))
    }

    /// How far its bytes are there and will never change.
    pub fn final_bytes(&self) -> u64 {
        match &self.role {
            Role::Whole(sum) => sum.bytes,
            Role::Written { streamed: true } => self.blob.prefix(),
            Role::Receiving(receiving) if receiving.streamed => self.blob.prefix(),
            Role::Written { .. } | Role::Receiving(_) => 0,
        }
    }

    pub fn remains(&self) -> Remains<H> {
        let of = |blob: &Arc<H::Blob>, len, recency| Remains { blob: blob.clone(), len, recency };
        let receiving = match &self.role {
            Role::Written { .. } => return of(&self.blob, written_end(&*self.blob), u64::MAX),
            Role::Whole(sum) => return of(&self.blob, sum.bytes, u64::MAX),
            Role::Receiving(receiving) => receiving,
        };
        match &receiving.synced {
            Some(Remains { blob, len, recency }) if !receiving.ranks_by_length => {
                let end = receiving.uncut.unwrap_or(blob.size()).max(*len);
                let after = blob.present(*len..end).into_iter().next();
                let len = after.filter(|run| run.start == *len).map_or(*len, |run| run.end);
                of(blob, len, *recency)
            }
            Some(Remains { blob, .. }) if blob.prefix() > self.blob.prefix() => {
                of(blob, blob.prefix(), u64::MAX)
            }
            _ if receiving.ranks_by_length => of(&self.blob, self.blob.prefix(), u64::MAX),
            _ => of(&self.blob, self.blob.prefix(), 0),
        }
    }

    /// As [`remains`](Self::remains), for a record on disk. That may outlive later writes, so a home's
    /// ranks above the checks so far and below any later one.
    pub fn remains_to_save(&self, host: &H) -> Remains<H> {
        match self.role {
            Role::Written { .. } => Remains { recency: host.node().token(), ..self.remains() },
            _ => self.remains(),
        }
    }

    pub fn sum(&self) -> Option<Sum> {
        if let Role::Whole(sum) = self.role { Some(sum) } else { None }
    }
}

impl<H: Host> Holding<H> {
    fn receiving(&self) -> Option<(&Receiving<H>, &Arc<H::Blob>)> {
        let Copy { role: Role::Receiving(receiving), blob, .. } = self.0.as_ref()? else {
            return None;
        };
        Some((receiving, blob))
    }

    fn receiving_mut(&mut self) -> Option<(&mut Receiving<H>, &Arc<H::Blob>)> {
        let Copy { role: Role::Receiving(receiving), blob, .. } = self.0.as_mut()? else {
            return None;
        };
        Some((receiving, blob))
    }

    /// The link on which a push is arriving.
    pub fn link(&self) -> Option<&Arc<H::Link>> {
        self.receiving()?.0.link.as_ref()
    }

    /// Whether a home that is still in touch counts on this node for bytes that it has confirmed.
    pub fn is_counted_on(&self) -> bool {
        self.receiving().is_some_and(|(it, _)| it.link.is_some() && it.synced.is_some())
    }

    /// What a repair has brought so far.
    pub fn repairing(&self) -> Option<&Arc<H::Blob>> {
        self.receiving()
            .filter(|(receiving, _)| receiving.class == Class::Repair)
            .map(|(_, blob)| blob)
    }

    pub fn has(&self, blob: &Arc<H::Blob>) -> bool {
        self.0.as_ref().is_some_and(|copy| Arc::ptr_eq(&copy.blob, blob))
    }

    /// Whether every byte is here, or will be written here.
    pub fn is_holder(&self) -> bool {
        self.0.is_some() && self.receiving().is_none()
    }

    pub fn is_deleted(&self) -> bool {
        self.0.as_ref().is_none_or(|copy| copy.discarded)
    }

    /// The sum of a whole copy that the catalog has not discarded.
    pub fn kept_sum(&self) -> Option<Sum> {
        self.0.as_ref().filter(|copy| !copy.discarded)?.sum()
    }

    /// The blob that is being written here, if its bytes may still change.
    pub fn changing(&self) -> Option<&Arc<H::Blob>> {
        let copy = self.0.as_ref()?;
        matches!(copy.role, Role::Written { streamed: false }).then_some(&copy.blob)
    }

    /// Whether the home's push will soon bring the bytes from `offset` on.
    pub fn is_fed(&self, cx: &Context<H>, offset: u64) -> bool {
        self.receiving().is_some_and(|(receiving, blob)| {
            !(receiving.class == Class::Repair || receiving.is_stalled(cx))
                && (!receiving.streamed || offset <= blob.prefix() + NEAR_BYTES)
        })
    }

    /// The blob that a frame is for, and whether its push is running freely.
    pub fn landing_place(
        &self,
        link: &Arc<H::Link>,
        session: u64,
    ) -> Option<(&Arc<H::Blob>, bool)> {
        let (receiving, blob) = self.receiving().filter(|kept| kept.0.is_on(link, session))?;
        Some((blob, receiving.paused_since.is_none()))
    }

    /// Returns the answer, if there is one. A new push is accepted only if it `is_invited`.
    pub fn hear(
        &mut self,
        cx: &mut Context<H>,
        (link, session): (&Arc<H::Link>, u64),
        message: ToReceiver,
        is_invited: impl FnOnce(&Begin) -> bool,
    ) -> Option<ToPusher> {
        let is_current = self.landing_place(link, session).is_some();
        let declined = Some(ToPusher::Declined { full: false });
        match message {
            ToReceiver::Begin(Begin { to, .. }) | ToReceiver::Check { to, .. }
                if cx.host.me() != Some(to) =>
            {
                return declined;
            }
            ToReceiver::Begin(begin) if is_invited(&begin) => {
                return Some(self.begin(cx, link, session, &begin));
            }
            ToReceiver::Check { token, sum, .. } if let Some(kept) = self.kept_sum() => {
                cx.emit(Effect::Holding(Some(kept)));
                return Some(ToPusher::Checked {
                    token,
                    matches: sum.is_none_or(|sum| sum == kept),
                });
            }
            ToReceiver::Check { token, sum, misses, .. } if is_current => {
                let (receiving, blob) =
                    self.receiving_mut().filter(|kept| kept.0.misses == misses)?;
                receiving.synced =
                    Some(Remains { blob: blob.clone(), len: blob.size(), recency: token });
                let matches = sum.is_none_or(|sum| self.complete(cx, sum));
                return Some(ToPusher::Checked { token, matches });
            }
            ToReceiver::Begin(_) | ToReceiver::Check { .. } => return declined,
            ToReceiver::Cut(len) if is_current => self.cut(cx, len),
            ToReceiver::Release { retain } if is_current => self.release(cx, retain),
            ToReceiver::Rank(rank) if is_current => self.raise_rank(cx, rank),
            ToReceiver::Cut(_) | ToReceiver::Release { .. } | ToReceiver::Rank(_) => {}
        }
        None
    }

    fn begin(
        &mut self,
        cx: &mut Context<H>,
        link: &Arc<H::Link>,
        session: u64,
        begin: &Begin,
    ) -> ToPusher {
        let room = cx.host.room();
        let kept = |prefix_bytes| ToPusher::Accepted { prefix_bytes, used: room.used() };
        if let Some(sum) = self.kept_sum() {
            return kept(sum.bytes);
        }
        let class = begin.rank.map_or(Class::Repair, Class::of_second);
        let (streamed, link) = (begin.streamed, Some(link.clone()));
        let (paused_since, awaits_spill, misses, synced, uncut) = Default::default();
        let mut fresh = Receiving {
            class,
            streamed,
            ranks_by_length: streamed && !begin.ranks_by_checks,
            uncut,
            session,
            link,
            paused_since,
            awaits_spill,
            misses,
            synced,
        };
        match self.receiving_mut() {
            Some((receiving, _)) if class != Class::Repair && receiving.session > session => {
                return ToPusher::Declined { full: false };
            }
            Some((receiving, blob)) if begin.resumes == Some(receiving.session) => {
                *receiving = Receiving { synced: receiving.synced.take(), ..fresh };
                blob.set_class(class);
                return kept(blob.prefix());
            }
            _ => {}
        }
        let needed_bytes =
            if cx.node.is_overflowing.load(Relaxed) { 0 } else { begin.expected_bytes };
        if room.bytes_for(class) < needed_bytes.max(1) {
            return ToPusher::Declined { full: true };
        } else if begin.most_used.is_some_and(|most| room.used() > most) {
            return ToPusher::Fuller(room.used());
        }
        fresh.synced = self.receiving_mut().and_then(|(receiving, _)| receiving.synced.take());
        self.0 = Some(Copy::new(cx.host.create(cx.id, class), Role::Receiving(Box::new(fresh))));
        if class != Class::Repair {
            cx.emit(Effect::Holding(None));
        }
        kept(0)
    }

    /// From here on the copy is dropped only on the catalog's word, or if it is found damaged.
    fn complete(&mut self, cx: &mut Context<H>, sum: Sum) -> bool {
        let Some(copy) = &mut self.0 else { return false };
        if !copy.blob.resize(sum.bytes) || copy.blob.seal() != sum {
            return false;
        }
        copy.role = Role::Whole(sum);
        cx.emit(Effect::Holding(Some(sum)));
        true
    }

    /// A cut inside spilled bytes pauses the push until they are loaded, since those before it may be synced.
    fn cut(&mut self, cx: &mut Context<H>, len: u64) {
        let Some((receiving, blob)) = self.receiving_mut() else { return };
        if let Some(synced) = receiving.synced.as_mut().filter(|it| Arc::ptr_eq(&it.blob, blob)) {
            synced.len = synced.len.min(len);
        }
        if let Some(uncut) = &mut receiving.uncut {
            *uncut = len.min(*uncut);
        } else if len < blob.size() && !blob.resize(len) {
            receiving.uncut = Some(len);
            self.missed(cx, len..len);
        }
    }

    fn raise_rank(&mut self, cx: &mut Context<H>, rank: u8) {
        let Some((receiving, blob)) = self.receiving_mut() else { return };
        receiving.class = Class::of_second(rank);
        blob.set_class(receiving.class);
        // It waits behind those of its old rank. If there is still no room, it misses a frame again.
        if receiving.paused_since.is_some() {
            self.found_room(cx);
        }
    }

    fn release(&mut self, cx: &mut Context<H>, retain: bool) {
        let Some((receiving, blob)) = self.receiving_mut() else { return };
        receiving.link = None;
        let has_earlier = receiving.synced.as_ref().is_some_and(|it| !Arc::ptr_eq(&it.blob, blob));
        if !(retain || has_earlier) {
            self.give_up(cx);
        }
    }

    /// Ends the push that is arriving, if one is.
    pub fn decline(&mut self, cx: &mut Context<H>, full: bool) {
        if let Some((receiving, _)) = self.receiving_mut() {
            receiving.say(cx, ToPusher::Declined { full });
            receiving.link = None;
        }
    }

    /// There was no room for a frame. The push pauses until there is.
    pub fn missed(&mut self, cx: &mut Context<H>, range: Range<u64>) {
        let Some((receiving, blob)) = self.receiving_mut() else { return };
        let full = receiving.is_full(cx);
        receiving.say(cx, ToPusher::Missed { range: range.clone(), full });
        receiving.misses += 1;
        receiving.awaits_spill = !full;
        if receiving.paused_since.is_none() {
            receiving.paused_since = Some(cx.now);
            let purpose = Purpose::Copy(receiving.session);
            cx.emit(Effect::AwaitRoom { purpose, blob: blob.clone(), range });
        }
    }

    pub fn awaits_room(&self, session: u64) -> bool {
        self.receiving()
            .is_some_and(|(receiving, _)| receiving.session == session && receiving.link.is_some())
    }

    pub fn found_room(&mut self, cx: &mut Context<H>) {
        let Some((receiving, blob)) = self.receiving_mut() else { return };
        (receiving.paused_since, receiving.awaits_spill) = (None, false);
        if let Some(len) = receiving.uncut {
            // Frames that were on their way have landed beyond the cut.
            let range = len..blob.size();
            if !blob.resize(len) {
                return self.missed(cx, len..len);
            }
            receiving.uncut = None;
            receiving.say(cx, ToPusher::Missed { range, full: false });
            receiving.misses += 1;
        }
        receiving.say(cx, ToPusher::Room);
    }

    /// The catalog no longer counts it.
    pub fn discard(&mut self, cx: &mut Context<H>) {
        cx.host.discard(cx.id);
        self.decline(cx, false);
        self.0.take_if(|copy| matches!(copy.role, Role::Receiving(_)));
        self.0.iter_mut().for_each(|copy| copy.discarded = true);
    }

    /// Drops the copy without having been told to.
    pub fn give_up(&mut self, cx: &mut Context<H>) {
        if self.0.take().is_some_and(|copy| !copy.discarded) {
            cx.host.discard(cx.id);
            cx.emit(Effect::Dropped);
        }
    }

    pub fn tend(&mut self, cx: &mut Context<H>, committed: Option<Sum>) {
        if committed.zip(self.kept_sum()).is_some_and(|(committed, kept)| committed != kept) {
            self.give_up(cx);
        }
        let Some((receiving, _)) = self.receiving_mut() else { return };
        receiving.link.take_if(|link| link.is_dead());
        // Others may take the room that a spill was to make.
        if receiving.awaits_spill && receiving.is_full(cx) {
            receiving.awaits_spill = false;
            receiving.say(cx, ToPusher::Missed { range: 0..0, full: true });
            receiving.misses += 1;
        }
        let may_fill = receiving.awaits_spill && receiving.link.is_some();
        if may_fill || receiving.paused_since.is_some() && !receiving.is_stalled(cx) {
            cx.set(Timer::Tick);
        }
    }
}
