//! The files that a task has yet to open, and which of them to ask for next. Nothing here does I/O.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashMap;
use tokio::sync::OwnedSemaphorePermit;
use weir_core::{DirId, GenId, Generation, Name};

use crate::Reader;

/// A file's place in the order of reading: its directory's turn, then its name.
pub(super) type Place = (u64, Name);

/// Keeps a file's bytes here, and counts them against the node's room.
pub(super) struct Hold {
    pub reader: Reader,
    pub room: Option<OwnedSemaphorePermit>,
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
    asks: usize,
    /// Whether only the opens so far justify asking.
    is_wary: bool,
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
    /// How many watches have added it.
    watches: u32,
}

pub(super) enum Extent {
    /// This much of a file that is still growing.
    WhileGrowing(u64),
    /// All that is wanted of one in the queue.
    Queued,
}

pub(super) struct Next {
    pub id: GenId,
    pub more_bytes: u64,
}

pub(super) struct Ask {
    pub dir: DirId,
    pub generation: Generation,
    pub range: Range<u64>,
    pub bytes: u64,
}

impl Plan {
    pub fn allow_all(&mut self) {
        self.is_wary = false;
    }

    /// From now on, asks for a quarter of the square of the files opened. A task that reads 5 of
    /// 1,600 costs 6 more, and one that reads them all, in any order, has them asked for after 80.
    pub fn allow_by_opens(&mut self, opens: usize) {
        (self.is_wary, self.opens, self.asks) = (true, opens, 0);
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

    pub fn add(&mut self, place: Place, dir: DirId, generation: Generation, range: Range<u64>) {
        let (id, (asked_bytes, wanted_bytes, hold, watches)) = (generation.id, Default::default());
        let Range { start, end } = range;
        let file = File { place, dir, generation, range, asked_bytes, wanted_bytes, hold, watches };
        let file = self.files.entry(id).or_insert(file);
        file.watches += 1;
        file.range = file.range.start.min(start)..file.range.end.max(end);
    }

    /// Queues up to `most_bytes` of a file that has committed with `size`, if need be. Gives its
    /// hold, and the bytes that it covers.
    pub fn committed(
        &mut self,
        generation: Generation,
        size: u64,
        most_bytes: u64,
    ) -> Option<(&mut Hold, u64)> {
        let file = self.files.get_mut(&generation.id)?;
        let wanted_bytes =
            file.range.end.min(size).saturating_sub(file.range.start).min(most_bytes);
        if wanted_bytes > file.asked_bytes {
            self.queue.insert(file.place.clone(), generation.id);
        }
        (file.generation, file.wanted_bytes) = (generation, wanted_bytes);
        Some((file.hold.as_mut()?, file.asked_bytes.min(wanted_bytes)))
    }

    /// The first after the last one opened, else the first of its directory, else the first of all.
    pub fn next(&self) -> Option<Next> {
        if self.is_wary && self.asks >= self.opens.saturating_mul(self.opens) / 4 {
            return None;
        }
        let near = self.last_opened.as_ref().and_then(|last| {
            let first_from =
                |from: &Place| self.queue.range(from..).next().filter(|it| it.0.0 == last.0);
            first_from(last).or_else(|| first_from(&(last.0, Name::default())))
        });
        let (_, &id) = near.or(self.queue.first_key_value())?;
        let file = self.files.get(&id)?;
        Some(Next { id, more_bytes: file.wanted_bytes - file.asked_bytes })
    }

    /// Notes that a file is being asked for. None if it has changed or been opened meanwhile.
    pub fn ask(&mut self, id: GenId, extent: Extent) -> Option<Ask> {
        let file = self.files.get_mut(&id)?;
        file.asked_bytes = match extent {
            Extent::Queued => self.queue.remove(&file.place).map(|_| file.wanted_bytes)?,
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
        })
    }

    /// Keeps `hold` until the file is opened. Gives back the one that is not needed.
    pub fn hold(&mut self, id: GenId, mut hold: Hold) -> Option<Hold> {
        let Some(file) = self.files.get_mut(&id) else { return Some(hold) };
        let earlier = file.hold.as_mut().and_then(|earlier| earlier.room.take());
        if let (Some(room), Some(earlier)) = (&mut hold.room, earlier) {
            room.merge(earlier);
        }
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
