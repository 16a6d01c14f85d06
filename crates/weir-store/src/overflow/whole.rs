//! A generation's own file in the overflow.
//!
//! It has the bytes in order, less the holes, and then a table with each piece's checksum. It gets its
//! name only once it is synced.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use weir_core::{GenId, Incarnation, ShardId, Stowed, Sum};

use super::{DRAFT, Overflow, make_folder, names_in, remove, sync_parent, table};
use crate::blob::extents::{Extent, PIECE};
use crate::crc::crc_pad;
use crate::disk::remote::{Kind, SharedDisk};
use crate::disk::{Place, private};
use crate::{Blob, Class, Damaged, crc, crc_join};

/// The name of a file in the overflow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stored {
    pub id: GenId,
    pub copy: Stowed,
    /// It is being written, or was when its writer was lost.
    pub is_draft: bool,
}

#[derive(Serialize, Deserialize)]
struct Table {
    id: GenId,
    sum: Sum,
    /// Each piece's offset in the generation, length and checksum.
    pieces: Vec<(u64, u32, u32)>,
}

/// A file that is being written. It is deleted unless it is finished.
pub struct Draft {
    overflow: Overflow,
    name: Stored,
    path: PathBuf,
    file: Option<Arc<File>>,
    table: Table,
}

fn shard_folder(shard: ShardId) -> PathBuf {
    format!("shard-{}", shard.0).into()
}

impl Stored {
    fn name(&self) -> PathBuf {
        let Self { id: GenId { home, serial }, copy, is_draft } = *self;
        let numbers = [home.0, serial, copy.by.0, copy.number, copy.bytes, copy.recency];
        let name = numbers.map(|number| format!("{number:x}")).join("-");
        shard_folder(self.id.shard()).join(name + if is_draft { DRAFT } else { "" })
    }

    fn parse(folder: u32, name: &str) -> Option<Self> {
        let numbers = name.strip_suffix(DRAFT).unwrap_or(name).split('-');
        let numbers: Option<Vec<u64>> =
            numbers.map(|it| u64::from_str_radix(it, 16).ok()).collect();
        let [home, serial, by, number, bytes, recency] = numbers?[..] else { return None };
        Some(Self {
            id: GenId { home: Incarnation(home), serial },
            copy: Stowed { folder, by: Incarnation(by), number, bytes, recency, is_damaged: false },
            is_draft: name.ends_with(DRAFT),
        })
    }

    fn path(&self, disk: &SharedDisk) -> io::Result<PathBuf> {
        Ok(disk.folder(self.copy.folder)?.join(self.name()))
    }
}

impl Overflow {
    pub async fn draft(&self, id: GenId, copy: Stowed) -> io::Result<Draft> {
        let path = self.call(move |disk| {
            make_folder(&disk.folder(copy.folder)?.join(shard_folder(id.shard())))?;
            Stored { id, copy, is_draft: true }.path(disk)
        });
        self.draft_at(path.await?, id, copy).await
    }

    async fn draft_at(&self, path: PathBuf, id: GenId, copy: Stowed) -> io::Result<Draft> {
        let (name, made) = (Stored { id, copy, is_draft: true }, path.clone());
        let table = Table { id, sum: Sum { bytes: 0, crc: 0 }, pieces: Vec::new() };
        let file = self.call(move |_| private().create_new(true).open(made)).await?;
        Ok(Draft { overflow: self.clone(), name, path, file: Some(file.into()), table })
    }

    /// A blob that is read from the file, and takes no room. It waits while the disk cannot be reached.
    pub async fn open(&self, id: GenId, copy: Stowed) -> Result<Arc<Blob>, Damaged> {
        let kind = Kind::Whole(id, Stored { id, copy, is_draft: false }.name());
        let (remote, (reply, table)) =
            (self.0.overflow.remote(copy.folder, kind), oneshot::channel());
        let opened = remote.clone();
        self.0.overflow.readers.run(true, move || {
            let table =
                opened.with_file(|| !reply.is_closed(), |file| read_table(file, id, copy.bytes));
            drop(reply.send(table));
        });
        let table = table.await.unwrap_or_else(|_| Err(Damaged("the store has closed".into())))?;

        let blob = Blob::new(&self.0, id, Class::Second { rank: 0 });
        let (mut state, mut address) = (blob.state.lock(), 0);
        for (start, len, crc) in table.pieces {
            let place = Place::Overflow(Arc::new((remote.clone(), address)));
            state.extents.put(Extent::on_disk(start, len, crc, place));
            address += u64::from(len);
        }
        (state.len, state.prefix) = (copy.bytes, state.extents.run_end(0, copy.bytes));
        (state.has_spilled, state.is_discarded) = (true, true);
        drop(state);
        blob.seal();
        Ok(blob)
    }

    /// Reads back the file that is listed for a whole `blob`, and writes it again from that if it is
    /// damaged or missing. Says whether it is sound now.
    pub async fn make_sure_of(&self, blob: &Arc<Blob>, copy: Stowed) -> bool {
        let id = blob.id();
        // A read would keep a thread for as long as the folder is away.
        if self.call(move |disk| Ok(disk.folder(copy.folder)?.is_dir())).await.ok() != Some(true) {
            return false;
        } else if self.is_sound(id, copy).await {
            return true;
        }
        let written = self.write_again(blob, copy).await;
        match &written {
            Ok(()) => {
                tracing::warn!("mended generation {id} in the overflow from this node's copy")
            }
            Err(error) => tracing::warn!("cannot mend generation {id} in the overflow: {error}"),
        }
        written.is_ok()
    }

    async fn write_again(&self, blob: &Arc<Blob>, copy: Stowed) -> io::Result<()> {
        // A sweep would take a draft beside the listed file for needless.
        let path = self.call(move |disk| disk.scratch_path(copy.folder)).await?;
        let (mut draft, mut offset) = (self.draft_at(path, blob.id(), copy).await?, 0);
        while offset < copy.bytes {
            let slices = blob.read(offset, PIECE as usize).await.map_err(io::Error::other)?;
            draft.write(offset, slices.iter().flat_map(|it| it.iter().copied()).collect()).await?;
            offset = (blob.hole_end(offset + PIECE) / PIECE * PIECE).max(offset + PIECE);
        }
        if Some(draft.sum()) != blob.sum() {
            return Err(io::Error::other("it was read with a wrong checksum"));
        }
        draft.finish().await
    }

    /// The files of the generations that `shard` made.
    pub async fn list(&self, folder: u32, shard: ShardId) -> io::Result<Vec<Stored>> {
        self.call(move |disk| {
            let names = names_in(&disk.folder(folder)?.join(shard_folder(shard)))?;
            Ok(names.iter().filter_map(|name| Stored::parse(folder, name)).collect())
        })
        .await
    }

    /// Those of `files` that are not there, though their disk is.
    pub async fn absent(&self, files: Vec<(GenId, Stowed)>) -> io::Result<Vec<(GenId, Stowed)>> {
        self.call(move |disk| {
            let mut absent = Vec::new();
            for (id, copy) in files {
                let path = Stored { id, copy, is_draft: false }.path(disk)?;
                // The disk may have come back after the first look.
                if !path.try_exists()?
                    && disk.stand_in_for(copy.folder).is_some()
                    && !path.try_exists()?
                {
                    absent.push((id, copy));
                }
            }
            Ok(absent)
        })
        .await
    }

    /// Counts a generation among the [`damaged`](Self::damaged).
    pub fn note_damage(&self, id: GenId) {
        self.0.overflow.note_damage(id);
    }

    /// Whether a listed file reads back whole. It waits while the disk cannot be reached.
    pub async fn is_sound(&self, id: GenId, copy: Stowed) -> bool {
        self.check(id, copy).await.unwrap_or(false)
    }

    /// The same, or none if nothing has been proved.
    pub async fn check(&self, id: GenId, copy: Stowed) -> Option<bool> {
        let is_sound = self.absent(vec![(id, copy)]).await.ok()?.is_empty()
            && async { self.open(id, copy).await?.check().await }.await.is_ok();
        (!self.0.overflow.is_closed.load(Relaxed)).then_some(is_sound)
    }

    /// Makes sure of the name of a file whose writer may have been lost before it had.
    pub async fn sync_name(&self, file: Stored) -> io::Result<()> {
        self.call(move |disk| sync_parent(&file.path(disk)?)).await
    }

    pub async fn remove(&self, file: Stored) -> io::Result<()> {
        self.call(move |disk| remove(&file.path(disk)?)).await
    }
}

impl Draft {
    /// Adds bytes that lie within one piece, and after all earlier ones. What is skipped is a hole.
    pub async fn write(&mut self, offset: u64, bytes: Vec<u8>) -> io::Result<()> {
        let (len, file) = (bytes.len() as u64, self.file());
        assert!(offset >= self.table.sum.bytes && len > 0 && offset % PIECE + len <= PIECE);
        let write = move |_: &_| (&*file).write_all(&bytes).map(|()| crc(&bytes));
        let crc = self.overflow.call(write).await?;
        let Table { sum, pieces, .. } = &mut self.table;
        let padded = crc_pad(sum.crc, offset - sum.bytes);
        *sum = Sum { bytes: offset + len, crc: crc_join(padded, crc, len) };
        pieces.push((offset, len as u32, crc));
        Ok(())
    }

    /// That of the whole file, if nothing more is written.
    pub fn sum(&self) -> Sum {
        let (so_far, bytes) = (self.table.sum, self.name.copy.bytes);
        Sum { bytes, crc: crc_pad(so_far.crc, bytes - so_far.bytes) }
    }

    /// Returns once the file and its name are synced.
    pub async fn finish(mut self) -> io::Result<()> {
        self.table.sum = self.sum();
        let end = table::encode(&self.table)?;
        let (file, name, draft) = (self.file(), self.name, self.path.clone());
        let finish = move |disk: &Arc<SharedDisk>| {
            (&*file).write_all(&end)?;
            file.sync_all()?;
            let path = Stored { is_draft: false, ..name }.path(disk)?;
            path.parent().map_or(Ok(()), make_folder)?;
            fs::rename(draft, &path)?;
            sync_parent(&path)
        };
        self.overflow.call(finish).await?;
        self.name.is_draft = false;
        Ok(())
    }

    fn file(&self) -> Arc<File> {
        self.file.clone().expect("only its drop takes the file")
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let (file, name) = (self.file.take(), self.name);
        let path = std::mem::take(&mut self.path);
        self.overflow.0.overflow.writers.run(false, move || {
            drop(file);
            if name.is_draft {
                // A sweep finds what this leaves.
                drop(remove(&path));
            }
        });
    }
}

fn read_table(file: &File, id: GenId, bytes: u64) -> io::Result<Table> {
    let table: Table = table::read(file, (bytes / PIECE + 4) * 20)?;
    Some(table).filter(|it| (it.id, it.sum.bytes) == (id, bytes)).ok_or_else(table::damaged)
}
