//! Checking what a blob has on disk, without taking memory for it.

use crate::blob::extents::PIECE;
use crate::disk::Place;
use crate::{Blob, Damaged};

impl Blob {
    /// Where each piece starts that has bytes on disk.
    pub fn pieces_on_disk(&self) -> Vec<u64> {
        let state = self.state.lock();
        let pieces = state.extents.pieces().iter();
        let on_disk = pieces.filter(|piece| piece.iter().any(|extent| extent.disk.is_some()));
        on_disk.map(|piece| piece[0].start / PIECE * PIECE).collect()
    }

    /// Reads back what is on disk of the piece at `start`, and says how much that was.
    pub async fn check_piece(&self, start: u64) -> Result<u64, Damaged> {
        let places: Vec<_> = (self.state.lock().extents.within(start..start + PIECE))
            .filter_map(|extent| Some((extent.disk.clone()?, extent.len as usize, extent.crc)))
            .collect();
        let (reply, outcome) = tokio::sync::oneshot::channel();
        let is_in_overflow = places.iter().any(|it| matches!(it.0, Place::Overflow(_)));
        self.shared.loaders_for(is_in_overflow).run(false, move || {
            let read = |(place, len, crc): &(Place, usize, u32)| {
                place.read(&mut vec![0; *len], *crc).map(|()| *len as u64)
            };
            drop(reply.send(places.iter().map(read).sum()));
        });
        outcome.await.unwrap_or_else(|_| Err(Damaged("the store has closed".into())))
    }

    /// Each extent that the piece at `start` has on disk, with its part of `bytes`, which begin there.
    /// None unless all those parts have their extents' checksums.
    pub fn same_as_spilled<'a>(&self, start: u64, bytes: &'a [u8]) -> Option<Vec<(u64, &'a [u8])>> {
        let state = self.state.lock();
        let spilled = state.extents.within(start..start + PIECE).filter(|it| it.disk.is_some());
        let parts = spilled.map(|extent| {
            let part =
                bytes.get((extent.start - start) as usize..(extent.end() - start) as usize)?;
            (crate::crc(part) == extent.crc).then_some((extent.start, part))
        });
        parts.collect()
    }

    /// Reads back all that it has on disk.
    pub async fn check(&self) -> Result<(), Damaged> {
        for start in self.pieces_on_disk() {
            self.check_piece(start).await?;
        }
        Ok(())
    }
}
