//! The files that a task has yet to open, and which of them to ask for next. Nothing here does I/O.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashMap;
use weir_core::{DirId, GenId, Generation, Name};

use super::room::Claim;
use crate::Reader;

/// A file's place in the order of reading: its directory's turn, then its name.
pub(super) type Place = (u64, Name);

/// Keeps a file's bytes here, and counts them against the node's room.
pub(super) struct Hold {
    pub reader: Reader,
    pub room: Option<Claim>,
}

/// Holds are handed back and not dropped, since a plan is used under a lock.
#[derive(Default)]
pub(super) struct Plan {
    files: FxHashMap<GenId, File>,
    /// The committed files of which more is wanted than has been asked for.
    queue: BTreeMap<Place, GenId>,
    last_opened: Option<Place>,
    turns: u64,
    pub opens: usize,
    /// How many files the task has opened in the directory that it listed last.
    pub listed_opens: usize,
    asks: usize,
    /// Whether only the opens so far justify asking.
    is_wary: bool,
    /// Whether only the node's usual slice is wanted of a file that is guessed at.
    is_sliced: bool,
}

struct File {
    place: Place,
    dir: DirId,
    generation: Generation,
    /// What the task will read of it. The two counts are from its start.
    range: Range<u64>,
    asked_bytes: u64,
    wanted_bytes: u64,
    hold: Option<Hold>,
    /// The task is known to want this very file.
    is_named: bool,
    /// Less of it has been asked for than there is, for want of room.
    lacks_room: bool,
    /// How many watches have added it.
    watches: u32,
}

pub(super) enum Extent {
    /// This much of a file that is still growing.
    WhileGrowing(u64),
    /// This much of one in the queue, which it then leaves.
    Queued(u64),
}

pub(super) struct Next {
    pub id: GenId,
    pub asked_bytes: u64,
    pub wanted_bytes: u64,
}

/// A growing file of which more is wanted.
pub(super) struct Growth {
    pub asked_bytes: u64,
    pub most_bytes: u64,
    /// It is to leave room for files that will be read sooner.
    pub yields: bool,
}

pub(super) struct Ask {
    pub dir: DirId,
    pub generation: Generation,
    pub range: Range<u64>,
    pub bytes: u64,
    pub is_named: bool,
    pub is_sliced: bool,
}

impl Plan {
    pub fn allow_all(&mut self) {
        (self.is_wary, self.is_sliced) = (false, false);
    }

    /// From now on, asks for a quarter of the square of the files opened. A task that reads 10 of
    /// 1,600 costs 25 more, and one that reads them all, in any order, has them asked for after 80.
    pub fn allow_by_opens(&mut self) {
        (self.is_wary, self.is_sliced, self.asks) = (true, false, 0);
    }

    /// The same, for a slice of each.
    pub fn allow_slices(&mut self) {
        self.allow_by_opens();
        self.is_sliced = true;
    }

    /// The turn of one more directory, after all the others.
    pub fn next_turn(&mut self) -> u64 {
        self.turns += 1;
        self.turns
    }

    pub fn has(&self, id: GenId) -> bool {
        self.files.contains_key(&id)
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    pub fn reader(&self, id: GenId) -> Option<&Reader> {
        Some(&self.files.get(&id)?.hold.as_ref()?.reader)
    }

    pub fn add(
        &mut self,
        place: Place,
        dir: DirId,
        generation: Generation,
        range: Range<u64>,
        is_named: bool,
    ) {
        let Range { start, end } = range;
        let file = self.files.entry(generation.id).or_insert(File {
            place,
            dir,
            generation,
            range,
            asked_bytes: 0,
            wanted_bytes: 0,
            hold: None,
            is_named,
            lacks_room: false,
            watches: 0,
        });
        file.watches += 1;
        file.is_named |= is_named;
        file.range = file.range.start.min(start)..file.range.end.max(end);
    }

    /// Queues a file that has committed, if more is needed of the `size` that this node lacks. Gives
    /// its hold, and the bytes that it covers.
    pub fn committed(&mut self, generation: Generation, size: u64) -> Option<(&mut Hold, u64)> {
        let file = self.files.get_mut(&generation.id)?;
        let wanted_bytes = file.range.end.min(size).saturating_sub(file.range.start);
        if wanted_bytes > file.asked_bytes {
            self.queue.insert(file.place.clone(), generation.id);
        }
        file.lacks_room &= wanted_bytes > file.asked_bytes;
        (file.generation, file.wanted_bytes) = (generation, wanted_bytes);
        Some((file.hold.as_mut()?, file.asked_bytes.min(wanted_bytes)))
    }

    /// The first after the last one opened, else the first of its directory, else the first of all.
    pub fn next(&self) -> Option<Next> {
        if self.is_wary && self.asks >= self.listed_opens.saturating_pow(2) / 4 {
            return None;
        }
        let near = self.last_opened.as_ref().and_then(|last| {
            let first_from =
                |from: &Place| self.queue.range(from..).next().filter(|it| it.0.0 == last.0);
            first_from(last).or_else(|| first_from(&(last.0, Name::default())))
        });
        let (_, &id) = near.or(self.queue.first_key_value())?;
        let file = self.files.get(&id)?;
        Some(Next { id, asked_bytes: file.asked_bytes, wanted_bytes: file.wanted_bytes })
    }

    pub fn growth(&self, id: GenId) -> Option<Growth> {
        let file = self.files.get(&id).filter(|file| file.generation.state.sum().is_none())?;
        let (asked_bytes, most_bytes) = (file.asked_bytes, file.range.end - file.range.start);
        let yields = !(file.is_named && self.queue.is_empty());
        (asked_bytes < most_bytes).then_some(Growth { asked_bytes, most_bytes, yields })
    }

    pub fn note_room(&mut self, id: GenId, has_room: bool) {
        self.files.entry(id).and_modify(|file| file.lacks_room = !has_room);
    }

    /// The first file that there is no room for.
    pub fn unfit(&self) -> Option<&Name> {
        let unfit = self.files.values().filter(|file| file.lacks_room);
        unfit.map(|file| &file.place).min().map(|place| &place.1)
    }

    /// The files that have been asked for.
    pub fn readers(&self) -> impl Iterator<Item = (&Name, &Reader)> {
        self.files.values().filter_map(|file| Some((&file.place.1, &file.hold.as_ref()?.reader)))
    }

    /// Notes that a file is being asked for. None if it has changed or been opened meanwhile.
    pub fn ask(&mut self, id: GenId, extent: Extent) -> Option<Ask> {
        let file = self.files.get_mut(&id)?;
        file.asked_bytes = match extent {
            Extent::Queued(bytes) => self.queue.remove(&file.place).map(|_| bytes)?,
            Extent::WhileGrowing(_) if self.is_wary || file.generation.state.sum().is_some() => {
                return None;
            }
            Extent::WhileGrowing(bytes) => bytes.min(file.range.end - file.range.start),
        };
        self.asks += 1;
        Some(Ask {
            dir: file.dir,
            generation: file.generation.clone(),
            range: file.range.clone(),
            bytes: file.asked_bytes,
            is_named: file.is_named,
            is_sliced: self.is_sliced && !file.is_named,
        })
    }

    /// Keeps `hold` until the file is opened. Gives back the one that is not needed.
    pub fn hold(&mut self, id: GenId, mut hold: Hold) -> Option<Hold> {
        let Some(file) = self.files.get_mut(&id) else { return Some(hold) };
        hold.room = hold.room.or_else(|| file.hold.as_mut()?.room.take());
        file.hold.replace(hold)
    }

    pub fn opened(&mut self, id: GenId) -> Option<Hold> {
        self.last_opened = Some(self.files.get(&id)?.place.clone());
        self.opens += 1;
        self.remove(id)
    }

    /// One of the watches that added it no longer wants it.
    pub fn withdraw(&mut self, id: GenId) -> Option<Hold> {
        let file = self.files.get_mut(&id)?;
        file.watches -= 1;
        (file.watches == 0).then(|| self.remove(id))?
    }

    fn remove(&mut self, id: GenId) -> Option<Hold> {
        let file = self.files.remove(&id)?;
        self.queue.remove(&file.place);
        file.hold
    }
}
