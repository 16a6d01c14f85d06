//! A round's copies of files. Each is drafted in the work folder, and put in place if it is still owed.

use std::collections::HashMap;
use std::io::{self, ErrorKind, Write};
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use rustix::fs::AtFlags;
use tokio::time::timeout;
use weir_core::{Digester, Fingerprint, Likeness, Meta, Name, OwedFile, Sum};

use super::{Change, Round};
use crate::save::order::Debt;
use crate::save::target::{Flaws, finish_draft, incomplete_note_of, note_of};

/// A round ends with the file that passes either of these.
const MOST_FILES: usize = 1024;
const MOST_BYTES: u64 = 256 << 20;
/// Small files spend their time in `fsync`, where those that run together share the disk's work.
const DRAFTS_AT_ONCE: usize = 16;
const CHUNK_BYTES: usize = 256 << 10;
/// So that no one `fsync` passes for a hang.
const SYNC_EVERY_BYTES: u64 = 256 << 20;
/// A file whose holders are silent for longer is left to a later round.
const READ_WITHIN: Duration = Duration::from_secs(20);

impl Round<'_> {
    pub(super) async fn copy_files(&mut self, due: &[&Debt]) -> io::Result<()> {
        let chosen = self.choose(due);
        if chosen.is_empty() {
            return Ok(());
        }
        let drafts = Vec::from_iter(chosen.iter().map(|(_, file)| self.draft(file)));
        let drafts: Vec<_> = stream::iter(drafts).buffered(DRAFTS_AT_ONCE).collect().await;

        let answers = self.saver.ask().await?;
        let owed =
            answers.iter().flat_map(|(shard, it)| it.files.iter().map(move |it| (*shard, it)));
        let owed: HashMap<_, _> = owed.map(|(shard, it)| ((shard, it.generation.id), it)).collect();
        let mut installs = Vec::new();
        for ((debt, file), draft) in chosen.into_iter().zip(drafts) {
            let now = owed.get(&(debt.shard, file.generation.id)).filter(|now| is_alike(now, file));
            match (now, draft) {
                (Some(now), Ok(draft)) => installs.push((debt, install(now, draft))),
                (Some(_), Err(cause)) => self.fail(debt, &cause),
                (None, _) => {}
            }
        }
        let mut removals = Vec::<(_, Change<_>)>::new();
        let mut saved = Vec::new();
        for (debt, (copy, stale_notes)) in self.change(installs).await {
            let mut notes = Vec::new();
            for note in stale_notes {
                // A file of that name in the mount is somebody's own.
                if !self.has_name(&note).await {
                    notes.push(note);
                }
            }
            if notes.is_empty() {
                saved.push((debt, copy));
                continue;
            }
            let remove: Change<_> = Box::new(move |it| {
                // No power cut may bring the flawed copy back without them.
                it.sync()?;
                notes.iter().try_for_each(|note| it.remove(note)).map(|()| copy)
            });
            removals.push((debt, remove));
        }
        saved.extend(self.change(removals).await);
        for (debt, (version, fingerprint)) in saved {
            if let Some(file) = debt.file() {
                let settled = self.settled.entry(debt.shard).or_default();
                settled.saved.push((file.generation.id, version));
                settled.fingerprints.push(fingerprint);
            }
        }
        Ok(())
    }

    fn choose<'d>(&mut self, due: &[&'d Debt]) -> Vec<(&'d Debt, &'d OwedFile)> {
        let mut chosen = Vec::from_iter(due.iter().filter_map(|&debt| Some((debt, debt.file()?))));
        let failed = std::mem::take(&mut self.saver.failed);
        let still_failed = chosen.iter().filter_map(|(debt, _)| failed.get_key_value(&debt.key()));
        self.saver.failed.extend(still_failed.map(|(key, &count)| (key.clone(), count)));
        chosen.sort_by_cached_key(|(debt, _)| failed.get(&debt.key()).copied());
        let mut bytes = 0;
        chosen.truncate(MOST_FILES);
        chosen.retain(|(_, file)| {
            let has_room = bytes < MOST_BYTES;
            bytes += file.generation.state.sum().map_or(0, |sum| sum.bytes);
            has_room
        });
        chosen
    }

    /// Gives the draft's name and digest.
    async fn draft(&self, file: &OwedFile) -> io::Result<(String, u64)> {
        let name = self.target.fence.new_name();
        let filled = self.fill(file, name.clone()).await;
        if filled.is_err() {
            // It may be what fills the disk.
            let (target, name) = (self.target.clone(), name.clone());
            let remove =
                move || Ok(rustix::fs::unlinkat(&target.fence.work, name, AtFlags::empty())?);
            drop(self.saver.node.on_target(&self.saver.save_to, remove).await);
        }
        filled.map(|digest| (name, digest))
    }

    async fn fill(&self, file: &OwedFile, name: String) -> io::Result<u64> {
        let (node, save_to, target) = (&self.saver.node, &self.saver.save_to, self.target.clone());
        let reader = node.open(file.dir, &file.generation).map_err(io::Error::other)?;
        let draft = Arc::new(node.on_target(save_to, move || target.fence.create(&name)).await?);
        let (mut offset, end) = (0, file.generation.state.sum().map_or(0, |sum| sum.bytes));
        let mut digester = Digester::default();
        while offset < end {
            let read = timeout(READ_WITHIN, reader.read_vec(offset, CHUNK_BYTES, false)).await;
            let bytes = read.map_err(|_| io::Error::other("its holders are silent"))?;
            let bytes = bytes.map_err(io::Error::other)?;
            if bytes.is_empty() {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let syncs =
                offset / SYNC_EVERY_BYTES != (offset + bytes.len() as u64) / SYNC_EVERY_BYTES;
            offset += bytes.len() as u64;
            let draft = draft.clone();
            let write = move || {
                (&*draft).write_all(&bytes)?;
                digester.add(&bytes);
                if syncs {
                    draft.sync_data()?;
                }
                Ok(digester)
            };
            digester = node.on_target(save_to, write).await?;
        }
        let meta = file.meta;
        node.on_target(save_to, move || finish_draft(&draft, meta)).await?;
        Ok(digester.digest())
    }
}

/// Whether a draft of one will do for the other.
fn is_alike(one: &OwedFile, other: &OwedFile) -> bool {
    let [one, other] = [one, other].map(|file| {
        let Meta { mode, mtime_ns, .. } = file.meta;
        (&file.path, file.number, file.is_overtaken, mode, mtime_ns)
    });
    one == other
}

/// It gives the entry's version and the copy's fingerprint, and the notes that tell of a flaw which
/// the file does not have.
fn install(
    file: &OwedFile,
    (draft, digest): (String, u64),
) -> Change<((u64, Fingerprint), Vec<Name>)> {
    let (path, version, is_aside) = (file.path.clone(), file.version, file.is_overtaken);
    let flaws = Flaws {
        is_cut_short: file.generation.is_cut_short(),
        incomplete: file.generation.incomplete.clone(),
    };
    let sum = file.generation.state.sum().unwrap_or(Sum { bytes: 0, crc: 0 });
    let copy = (version, Fingerprint { digest, mtime_ns: file.meta.mtime_ns });
    Box::new(move |target| {
        let file = Likeness { digest: Some(digest), ..sum.into() };
        target.install_file(&draft, &path, file, &flaws, is_aside)?;
        let mut stale = Vec::new();
        if !is_aside && !flaws.is_cut_short && target.has_note(&note_of(&path))? {
            stale.push(note_of(&path));
        }
        if !is_aside && flaws.incomplete.is_none() && target.incomplete_note(&path)?.is_some() {
            stale.push(incomplete_note_of(&path));
        }
        Ok((copy, stale))
    })
}
