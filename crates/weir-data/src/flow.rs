//! Ranges of one file that are owed to one peer. Pushes and serves are both built on this.

use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeSet;
use weir_store::{Blob, Damaged, Slices};

use crate::file::{File, State};
use crate::link::{Batch, Binding, Link};
use crate::wire::{Bytes, FRAME_BYTES};

/// A set of offsets, which takes empty ranges in its stride.
#[derive(Default)]
pub struct Ranges(RangeSet<u64>);

impl Ranges {
    pub fn add(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.0.insert(range);
        }
    }

    pub fn remove(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.0.remove(range);
        }
    }

    pub fn first(&self) -> Option<Range<u64>> {
        self.0.first().cloned()
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    /// The parts of `range` that are not in the set.
    pub fn gaps(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        if range.is_empty() { Vec::new() } else { self.0.gaps(range).collect() }
    }
}

pub struct Flow {
    pub link: Binding,
    /// Unique on this node. It is a push's session.
    pub token: u64,
    pub owed: Ranges,
    /// Whether the link will give this file a turn.
    pub has_turn: bool,
    load: Load,
}

enum Load {
    Idle,
    Running,
    Done(u64, Box<Slices>),
}

/// The part of `range` that one turn may send: up to the next frame boundary.
pub fn one_frame(range: Range<u64>) -> Range<u64> {
    let frame = FRAME_BYTES as u64;
    range.start..range.end.min((range.start / frame + 1) * frame)
}

impl Flow {
    pub fn new(file: &File, link: &Arc<Link>) -> Self {
        let (link, token) = (link.bind(file.id), file.engine.token());
        Self { link, token, owed: Ranges::default(), has_turn: false, load: Load::Idle }
    }

    /// Whether the caller must now ask the link for a turn.
    pub fn needs_turn(&mut self) -> bool {
        !std::mem::replace(&mut self.has_turn, true)
    }

    pub fn is_loading(&self) -> bool {
        matches!(self.load, Load::Running)
    }

    pub fn has_loaded(&self) -> bool {
        matches!(self.load, Load::Done(..))
    }

    /// Sends what has been loaded from disk since the last turn, and says if there was any.
    pub fn send_loaded(&mut self, file: &File, session: Option<u64>, batch: &mut Batch) -> bool {
        match std::mem::replace(&mut self.load, Load::Idle) {
            Load::Done(offset, slices) => frame(file, session, offset, *slices, batch) > offset,
            other => {
                self.load = other;
                false
            }
        }
    }

    /// Sends `range` up to its first absent byte, or starts to load it. Returns how far it got.
    pub fn send(
        &mut self,
        file: &Arc<File>,
        session: Option<u64>,
        (blob, range): (&Arc<Blob>, Range<u64>),
        batch: &mut Batch,
    ) -> u64 {
        let (offset, len) = (range.start, (range.end - range.start) as usize);
        let end = match blob.try_read(offset, len) {
            Ok(slices) => frame(file, session, offset, slices, batch),
            Err(_on_disk) => {
                // It stops being owed now, so that a rewrite during the load is owed afresh.
                self.load = Load::Running;
                let (file, blob, token) = (file.clone(), blob.clone(), self.token);
                file.engine.clone().spawn(async move {
                    let result = crate::mend::read(&file, &blob, offset, len).await;
                    file.update(|state| state.loaded(&file, token, (&blob, offset, len), result));
                });
                range.end
            }
        };
        self.owed.remove(offset..end);
        end
    }
}

fn frame(file: &File, session: Option<u64>, start: u64, slices: Slices, batch: &mut Batch) -> u64 {
    slices.into_iter().fold(start, |offset, slice| {
        let head =
            Bytes { id: file.id, session, offset, len: slice.len() as u32, crc: slice.crc() };
        batch.bytes(head, slice);
        head.range().end
    })
}

impl State {
    fn loaded(
        &mut self,
        file: &Arc<File>,
        token: u64,
        (blob, offset, len): (&Arc<Blob>, u64, usize),
        result: Result<Slices, Damaged>,
    ) {
        let Ok(slices) = result else {
            self.push_damaged(file, token);
            self.refuse_serves(file, true, |serve| serve.flow.token == token);
            return self.found_damaged(file, blob);
        };
        let pushes = self.pushes.iter_mut().map(|push| &mut push.flow);
        let mut flows = pushes.chain(self.serves.iter_mut().map(|serve| &mut serve.flow));
        if let Some(flow) = flows.find(|flow| flow.token == token) {
            let loaded_bytes: usize = slices.iter().map(|slice| slice.len()).sum();
            flow.owed.add(offset + loaded_bytes as u64..offset + len as u64);
            flow.load = Load::Done(offset, Box::new(slices));
        }
    }
}
