//! Moving extents of copies that must stay on this node, such as those that still grow.
//!
//! A *part* is a file of such extents. It is synced before any of them points to it, and the spill's
//! index names it as it would a segment. No extent waits for it meanwhile, so a disk that hangs
//! holds up neither spilling nor saving.
//!
//! A store knows who needs a part only if it has made that part since it was opened. Any other may be named
//! by a newer disk of this node, for which a backup or an empty one is standing in. So each part ends in a
//! table of its generations, and such a *stray* stays until the catalog needs no copy of any of them.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind, Write};
use std::sync::{Arc, Weak};

use tempfile::TempPath;
use weir_core::{GenId, NodeId};

use super::{DRAFT, Overflow, make_folder, names_in, random, remove, sync_parent, table};
use crate::Blob;
use crate::blob::extents::{Extent, PIECE};
use crate::disk::remote::part_number;
use crate::disk::{Place, private};

const MOST_PART_BYTES: u64 = 64 << 20;
const MOST_EXTENTS: usize = 8192;
const MOST_TABLE_BYTES: u64 = 32 * MOST_EXTENTS as u64;

impl Overflow {
    /// Moves about `bytes` of `blobs`, the first first, or as much as one part takes. Says how much went.
    pub async fn move_part(
        &self,
        folder: u32,
        blobs: Vec<Weak<Blob>>,
        bytes: u64,
    ) -> io::Result<u64> {
        self.call(move |disk| {
            let starts =
                |blob: &Weak<Blob>| blob.upgrade().map(|it| it.movable()).unwrap_or_default();
            let extents =
                blobs.iter().flat_map(|it| starts(it).into_iter().map(move |at| (it, at)));
            let mut extents = extents.take(MOST_EXTENTS).peekable();
            if extents.peek().is_none() {
                return Ok(0);
            }
            make_folder(&disk.parts_folder(folder)?)?;
            let number = part_number(folder, random());
            let part = disk.part(number);
            let draft = disk.parts_folder(folder)?.join(format!("{number:x}{DRAFT}"));
            let mut file = private().create_new(true).open(&draft)?;
            let (mut copied, mut ids, mut end) = (Vec::new(), BTreeSet::new(), 0);
            while end < bytes.min(MOST_PART_BYTES)
                && let Some((blob, start)) = extents.next()
            {
                let leaving =
                    blob.upgrade().and_then(|it| Some((it.id(), it.copy_leaving(start)?)));
                if let Some((id, bytes)) = leaving {
                    ids.insert(id);
                    file.write_all(&bytes)?;
                    copied.push((blob, start, bytes.len() as u32, end));
                    end += bytes.len() as u64;
                }
            }
            file.write_all(&table::encode(&ids)?)?;
            file.sync_all()?;
            TempPath::try_from_path(draft)?.persist_noclobber(part.path()?)?;
            disk.made_parts.lock().insert(number);
            sync_parent(&part.path()?)?;
            let mut moved_bytes = 0;
            for (blob, start, len, address) in copied {
                let place = Place::Overflow(Arc::new((part.clone(), address)));
                part.count_part_bytes(len);
                if blob.upgrade().is_some_and(|blob| blob.leave(start, len, place)) {
                    moved_bytes += u64::from(len);
                }
            }
            Ok(moved_bytes)
        })
        .await
    }

    /// For a node that will never start again.
    pub async fn remove_parts_of(&self, folder: u32, node: NodeId) -> io::Result<()> {
        self.call(move |disk| {
            let folder = disk.parts_folder_of(folder, node)?;
            names_in(&folder)?.iter().try_for_each(|name| remove(&folder.join(name)))
        })
        .await
    }

    /// Deletes old drafts, and the parts that this store has made and no blob needs. Returns the strays.
    pub async fn sweep_parts(&self, folder: u32) -> io::Result<Vec<u64>> {
        let unused = self.call(move |disk| {
            let (folder, mut unused) = (disk.parts_folder(folder)?, Vec::new());
            let names = names_in(&folder)?;
            disk.parts.lock().retain(|_, part| part.strong_count() > 0);
            for name in names {
                let number = u64::from_str_radix(name.trim_end_matches(DRAFT), 16).ok();
                match number.filter(|it| !disk.parts.lock().contains_key(it)) {
                    Some(_) if name.ends_with(DRAFT) => remove(&folder.join(name))?,
                    number => unused.extend(number),
                }
            }
            Ok(unused)
        });
        let is_own = |part: &u64| self.0.overflow.made_parts.lock().contains(part);
        let (own, strays) = unused.await?.into_iter().partition(is_own);
        self.remove_parts(own).await.map(|()| strays)
    }

    /// The generations that have extents in a part. None if its table is damaged.
    pub async fn generations_in(&self, part: u64) -> io::Result<Option<Vec<GenId>>> {
        self.call(move |disk| {
            match table::read(&std::fs::File::open(disk.part_path(part)?)?, MOST_TABLE_BYTES) {
                Err(error) if error.kind() == ErrorKind::InvalidData => Ok(None),
                read => read.map(Some),
            }
        })
        .await
    }

    /// Deletes parts that no blob needs.
    pub async fn remove_parts(&self, parts: Vec<u64>) -> io::Result<()> {
        if parts.is_empty() {
            return Ok(());
        }
        let shared = self.0.clone();
        self.call(move |disk| {
            // The index may still name them.
            shared.strike_and_reclaim(&mut shared.index.lock());
            // A store that has closed has dropped the blobs that its index names.
            for part in parts.into_iter().filter(|_| !shared.disk.is_closed()) {
                remove(&disk.part_path(part)?)?;
                disk.made_parts.lock().remove(&part);
            }
            Ok(())
        })
        .await
    }
}

impl Blob {
    /// Whether any of its bytes are in the overflow.
    pub fn has_overflowed(&self) -> bool {
        self.state.lock().extents.pieces().iter().flatten().any(Extent::is_in_overflow)
    }

    /// Where one piece starts for each of its parts there.
    pub fn pieces_of_each_part(&self) -> Vec<u64> {
        let (state, mut met) = (self.state.lock(), BTreeSet::new());
        let is_first = |it: &&Extent| matches!(&it.disk, Some(Place::Overflow(at)) if met.insert(Arc::as_ptr(&at.0)));
        let pieces = state.extents.pieces().iter().take_while(|_| state.has_spilled);
        pieces.flatten().filter(is_first).map(|it| it.start / PIECE * PIECE).collect()
    }

    /// Counts up as blobs are made.
    pub fn serial(&self) -> u64 {
        self.serial
    }

    /// Where each extent starts that takes room here. The index would still name a saved copy's.
    fn movable(&self) -> Vec<u64> {
        let state = self.state.lock();
        let extents = state.extents.pieces().iter().flatten().filter(|_| !state.is_saved);
        extents.filter(|it| !it.is_in_overflow()).take(MOST_EXTENTS).map(|it| it.start).collect()
    }

    /// The bytes of the extent at `start`, which is marked so that a change will be noticed.
    fn copy_leaving(&self, start: u64) -> Option<Vec<u8>> {
        let mut state = self.state.lock();
        let extent = state.extents.within_mut(start..start + 1).find(|it| it.start == start)?;
        extent.is_leaving = true;
        if let Some(span) = &extent.memory {
            return Some(span.to_vec());
        }
        let (place, crc) = (extent.disk.clone()?, extent.crc);
        let mut bytes = vec![0; extent.len as usize];
        drop(state);
        place.read(&mut bytes, crc).ok().map(|()| bytes)
    }

    /// Points that extent to `place`, unless it has changed or is being spilled.
    fn leave(&self, start: u64, len: u32, place: Place) -> bool {
        let state = &mut *self.state.lock();
        let is_same = |it: &&mut Extent| {
            (it.start, it.len, it.ticket, it.is_leaving) == (start, len, 0, true)
        };
        let extent = state.extents.within_mut(start..start + 1).find(is_same);
        let Some(extent) = extent.filter(|_| !state.is_saved) else { return false };
        *extent = Extent::on_disk(start, len, extent.crc, place);
        state.has_spilled = true;
        state.trim(start);
        if start + u64::from(len) >= state.len {
            self.set_padding(state, true);
        }
        true
    }
}
