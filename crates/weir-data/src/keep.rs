//! The receiving end of a push: a second copy, or a repair.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use weir_core::Sum;
use weir_store::{Blob, Class, PIECE_BYTES};

use crate::engine::{TICK, Timer};
use crate::file::{Copy, File, Role, State};
use crate::link::{Binding, Link};
use crate::wire::{Keep, Message, ToKeeper, ToPusher};

/// A reader this near the end of a push waits for it, rather than fetch the same bytes.
const NEAR_BYTES: u64 = 8 << 20;

pub struct Keeping {
    pub streamed: bool,
    pub is_repair: bool,
    session: u64,
    /// None once the push has ended or its link has broken.
    link: Option<Binding>,
    paused_since: Option<Instant>,
    /// The frames that there was no room for, until they have come again.
    missed: Vec<Range<u64>>,
    pub synced: Option<Synced>,
}

/// What a writer may have been told is on this node. It outlives the push that brought it.
#[derive(Clone)]
pub struct Synced {
    /// The home's number for the check, which is greater for a later one.
    pub token: u64,
    pub blob: Arc<Blob>,
    /// What is absent below this is a hole that the writer left.
    pub len: u64,
}

impl Keeping {
    /// The home ignores the answer to a check that a missed frame went before, and asks again.
    fn checked(&mut self, token: u64, blob: &Arc<Blob>) {
        self.missed.retain(|range| blob.present(range.clone()) != [range.clone()]);
        if self.missed.iter().all(|range| range.start >= blob.len()) {
            self.synced = Some(Synced { token, blob: blob.clone(), len: blob.len() });
        }
    }

    fn is_on(&self, link: &Link, session: u64) -> bool {
        self.session == session && self.link.as_ref().is_some_and(|ours| ours.is(link))
    }

    fn say(&self, file: &File, message: ToPusher) {
        if let Some(link) = &self.link {
            link.send(&Message::ToPusher(file.id, self.session, message));
        }
    }

    fn is_stalled(&self) -> bool {
        self.link.is_none() || self.paused_since.is_some_and(|since| since.elapsed() >= TICK)
    }
}

impl Copy {
    pub fn landing_place(&self, link: &Link, session: u64) -> Option<(Arc<Blob>, bool)> {
        match &self.role {
            Role::Keeping(keeping) if keeping.is_on(link, session) => {
                Some((self.blob.clone(), keeping.paused_since.is_none()))
            }
            _ => None,
        }
    }
}

impl State {
    pub fn keeping(&mut self) -> Option<(&mut Keeping, &Arc<Blob>)> {
        match &mut self.copy {
            Some(Copy { role: Role::Keeping(keeping), blob, .. }) => Some((keeping, blob)),
            _ => None,
        }
    }

    /// Whether a push will soon bring the bytes from `offset` on, so that they need no fetch.
    pub fn is_fed(&self, offset: u64) -> bool {
        let Some(Copy { role: Role::Keeping(keeping), blob, .. }) = &self.copy else {
            return false;
        };
        // A copy that is not whole by the commit is not the one that the commit named.
        !(keeping.is_repair || keeping.is_stalled() || self.fate.is_some())
            && (!keeping.streamed || offset <= blob.prefix() + NEAR_BYTES)
    }

    pub fn hear_pusher(
        &mut self,
        file: &Arc<File>,
        link: &Arc<Link>,
        session: u64,
        message: ToKeeper,
    ) {
        let is_current = self.keeping().is_some_and(|(keeping, _)| keeping.is_on(link, session));
        let answer = match message {
            ToKeeper::Keep(keep) => self.keep(file, link, session, &keep),
            ToKeeper::Check { to, .. } if file.engine.catalog.me() != Some(to) => {
                ToPusher::Declined { full: false }
            }
            ToKeeper::Check { token, sum, .. } => match self.kept_sum() {
                Some(kept) => {
                    file.engine.catalog.holding(file.id, Some(kept));
                    ToPusher::Checked { token, matches: sum.is_none_or(|sum| sum == kept) }
                }
                None if is_current => {
                    if let Some((keeping, blob)) = self.keeping() {
                        keeping.checked(token, blob);
                    }
                    let matches = sum.is_none_or(|sum| self.complete(file, sum));
                    ToPusher::Checked { token, matches }
                }
                None => ToPusher::Declined { full: false },
            },
            ToKeeper::Cut(len) if is_current => return self.cut(file, session, len),
            ToKeeper::Release { retain } if is_current => return self.release(file, retain),
            ToKeeper::Cut(_) => return,
            ToKeeper::Release { .. } => return self.repair_refused(link, false),
        };
        link.send(&Message::ToPusher(file.id, session, answer));
    }

    fn keep(&mut self, file: &File, link: &Arc<Link>, session: u64, keep: &Keep) -> ToPusher {
        let engine = &file.engine;
        let is_repair = keep.rank.is_none();
        let is_invited = match is_repair {
            true => self.expects_repair(link),
            false => link.peer == file.id.home.node() && self.repair.is_none(),
        };
        if !is_invited || engine.catalog.me() != Some(keep.to) {
            return ToPusher::Declined { full: false };
        }
        if let Some(sum) = self.kept_sum() {
            return ToPusher::Kept { prefix_bytes: sum.bytes };
        }
        let synced = self.keeping().and_then(|(keeping, _)| keeping.synced.clone());
        let fresh = || Keeping {
            streamed: keep.streamed,
            is_repair,
            session,
            link: Some(link.bind(file.id)),
            paused_since: None,
            missed: Vec::new(),
            synced: synced.clone(),
        };
        match self.keeping() {
            Some((keeping, _)) if !is_repair && keeping.session > session => {
                return ToPusher::Declined { full: false };
            }
            Some((keeping, blob)) if keep.resumes == Some(keeping.session) => {
                *keeping = fresh();
                return ToPusher::Kept { prefix_bytes: blob.prefix() };
            }
            _ => {}
        }
        let class = keep.rank.map_or(Class::Repair, |rank| Class::Second { rank });
        if engine.store.room_bytes(class) < keep.expected_bytes.max(1) {
            self.repair_refused(link, false);
            return ToPusher::Declined { full: true };
        }
        let role = Role::Keeping(Box::new(fresh()));
        self.copy = Some(Copy::new(engine.store.create(file.id, class), role));
        if !is_repair {
            engine.catalog.holding(file.id, None);
        }
        ToPusher::Kept { prefix_bytes: 0 }
    }

    /// From here on the copy is dropped only on the catalog's word, or if it is found damaged.
    fn complete(&mut self, file: &File, sum: Sum) -> bool {
        let Some(copy) = &mut self.copy else { return false };
        if copy.blob.try_truncate(sum.bytes).is_err() || copy.blob.seal() != sum {
            return false;
        }
        copy.role = Role::Whole(sum);
        file.engine.catalog.holding(file.id, Some(sum));
        true
    }

    fn cut(&mut self, file: &Arc<File>, session: u64, len: u64) {
        let Some((keeping, blob)) = self.keeping() else { return };
        keeping.missed.iter_mut().for_each(|range| range.end = range.end.min(len));
        keeping.missed.retain(|range| !range.is_empty());
        if let Some(synced) = keeping.synced.as_mut().filter(|it| Arc::ptr_eq(&it.blob, blob)) {
            synced.len = synced.len.min(len - len % PIECE_BYTES as u64);
        }
        if len >= blob.len() || blob.try_truncate(len).is_ok() {
            return;
        }
        // The cut is inside a spilled piece. Having that sent again is quicker than loading it.
        let piece_start = len - len % PIECE_BYTES as u64;
        match blob.try_truncate(piece_start) {
            Ok(()) => self.missed_push(file, session, piece_start..len),
            Err(_) => self.decline(file, true),
        }
    }

    fn release(&mut self, file: &File, retain: bool) {
        let Some((keeping, blob)) = self.keeping() else { return };
        let retain =
            retain || keeping.synced.as_ref().is_some_and(|it| !Arc::ptr_eq(&it.blob, blob));
        if let Some(link) = keeping.link.take() {
            self.repair_refused(&link, false);
        }
        if !retain {
            self.drop_copy(file);
        }
    }

    /// Ends the push that is arriving, if one is.
    pub fn decline(&mut self, file: &File, full: bool) {
        if let Some((keeping, _)) = self.keeping() {
            keeping.say(file, ToPusher::Declined { full });
            self.release(file, true);
        }
    }

    pub fn missed_push(&mut self, file: &Arc<File>, session: u64, range: Range<u64>) {
        let Some((keeping, blob)) = self.keeping().filter(|kept| kept.0.session == session) else {
            return;
        };
        keeping.say(file, ToPusher::Missed(range.clone()));
        if !keeping.missed.contains(&range) {
            keeping.missed.push(range.clone());
        }
        if keeping.paused_since.is_some() {
            return;
        }
        keeping.paused_since = Some(Instant::now());
        let (file, blob) = (file.clone(), blob.clone());
        file.engine.clone().spawn(async move {
            let is_live = move |kept: &(&mut Keeping, &Arc<Blob>)| {
                kept.0.session == session && kept.0.link.is_some()
            };
            let room = tokio::select! {
                room = blob.room(range.start, (range.end - range.start) as usize) => room,
                () = file.wait(|state| state.keeping().filter(is_live).is_none().then_some(())) => {
                    return;
                }
            };
            file.update(|state| match state.keeping().filter(is_live) {
                Some((keeping, _)) if room.is_ok() => {
                    keeping.paused_since = None;
                    keeping.say(&file, ToPusher::Room);
                }
                Some(_) => state.found_damaged(&file, &blob),
                None => {}
            });
        });
    }

    pub fn tend_keeping(&mut self, file: &File) {
        if let (Some(committed), Some(kept)) = (self.committed_sum(), self.kept_sum())
            && committed != kept
        {
            self.drop_copy(file);
        }
        let Some((keeping, _)) = self.keeping() else { return };
        keeping.link.take_if(|link| link.is_dead());
        if keeping.paused_since.is_some() && !keeping.is_stalled() {
            self.set_timer(file, Timer::Tick);
        }
    }
}
