//! A round's copies of files. Each is drafted in the work folder, and put in place if it is still owed.

use std::collections::HashMap;
use std::collections::hash_map::Entry as Slot;
use std::io;
use std::time::Duration;

use futures_util::future::join_all;
use rustix::fs::AtFlags;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use weir_core::{Fingerprint, Likeness, Meta, Name, NodeId, OwedFile, Sum};

use super::{Change, Round};
use crate::save::commission::Commission;
use crate::save::drafts::DRAFTS_AT_ONCE;
use weir_archive::order::Debt;
use weir_archive::target::{Flaws, incomplete_note_of, note_of};

const MOST_FILES: usize = 1024;
/// A round ends before the first file whose drafter has this much to copy already.
const MOST_BYTES_EACH: u64 = 256 << 20;
/// A smaller file is fetched in less time than it takes to call its holder.
pub(super) const LEAST_COMMISSIONED_BYTES: u64 = 4 << 20;
/// On all nodes together. Each takes a connection of the saver's.
const MOST_DRAFTS_AT_ONCE: usize = 128;
/// A holder that has failed to make a draft is asked for no other for this long.
const SHUNNED_FOR: Duration = Duration::from_secs(60);

/// A file that is to be copied, and the node that is to make its draft.
type Chosen<'d> = (&'d Debt, &'d OwedFile, NodeId);

impl Round<'_> {
    pub(super) async fn copy_files(&mut self, due: &[&Debt]) -> io::Result<()> {
        let chosen = self.choose(due);
        if chosen.is_empty() {
            return Ok(());
        }
        let drafts = self.draft_all(&chosen).await;

        let mut unbroken_since_ns = HashMap::new();
        for (debt, file, _) in &chosen {
            if let Slot::Vacant(slot) = unbroken_since_ns.entry(debt.shard) {
                let doubtful = self.saver.node.doubtful(debt.shard, &file.path).await;
                slot.insert(doubtful.map_err(io::Error::other)?.1);
            }
        }
        let answers = self.saver.ask().await?;
        let owed =
            answers.iter().flat_map(|(shard, it)| it.files.iter().map(move |it| (*shard, it)));
        let owed: HashMap<_, _> = owed.map(|(shard, it)| ((shard, it.generation.id), it)).collect();
        let mut installs = Vec::new();
        for ((debt, file, drafter), draft) in chosen.into_iter().zip(drafts) {
            let now = owed.get(&(debt.shard, file.generation.id)).filter(|now| is_alike(now, file));
            match (now, draft) {
                (Some(now), Ok(draft)) => {
                    installs.push((debt, install(now, draft, unbroken_since_ns[&debt.shard])))
                }
                (_, Err(cause)) if drafter != self.saver.node.spec().id => {
                    tracing::warn!(
                        "node {} has not copied {}, so the saver will: {cause}",
                        drafter.0,
                        file.path
                    );
                    self.saver.shunned.insert(drafter, Instant::now());
                    self.saver.failed.insert(debt.key(), 0);
                }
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

    fn choose<'d>(&mut self, due: &[&'d Debt]) -> Vec<Chosen<'d>> {
        let mut chosen = Vec::from_iter(due.iter().filter_map(|&debt| Some((debt, debt.file()?))));
        let failed = std::mem::take(&mut self.saver.failed);
        let still_failed = chosen.iter().filter_map(|(debt, _)| failed.get_key_value(&debt.key()));
        self.saver.failed.extend(still_failed.map(|(key, &count)| (key.clone(), count)));
        chosen.sort_by_cached_key(|(debt, _)| failed.get(&debt.key()).copied().unwrap_or(0));
        self.saver.shunned.retain(|_, since| since.elapsed() < SHUNNED_FOR);
        let mut loads = HashMap::new();
        let place = |(debt, file): (&'d Debt, &'d OwedFile)| {
            let bytes = file.generation.state.sum().map_or(0, |sum| sum.bytes);
            let is_for_holders =
                bytes >= LEAST_COMMISSIONED_BYTES && !failed.contains_key(&debt.key());
            let holders = file.generation.holders.iter().map(|holder| holder.node());
            let holders =
                holders.filter(|it| is_for_holders && !self.saver.shunned.contains_key(it));
            let drafter = holders.min_by_key(|it| loads.get(it).copied());
            let drafter = drafter.unwrap_or(self.saver.node.spec().id);
            let load_bytes = loads.entry(drafter).or_insert(0);
            let has_room = *load_bytes < MOST_BYTES_EACH;
            *load_bytes += bytes;
            has_room.then_some((debt, file, drafter))
        };
        chosen.into_iter().take(MOST_FILES).map_while(place).collect()
    }

    async fn draft_all(&self, chosen: &[Chosen<'_>]) -> Vec<io::Result<(String, u64)>> {
        let turns = chosen.iter().map(|&(.., drafter)| (drafter, Semaphore::new(DRAFTS_AT_ONCE)));
        let (turns, all_turns) =
            (HashMap::<_, _>::from_iter(turns), Semaphore::new(MOST_DRAFTS_AT_ONCE));
        let (turns, all_turns) = (&turns, &all_turns);
        join_all(chosen.iter().map(|&(_, file, drafter)| async move {
            let _turn = turns[&drafter]
                .acquire()
                .await
                .map_err(|_| io::Error::other("it failed with another"))?;
            let _turn_of_all = all_turns.acquire().await;
            let draft = Box::pin(self.draft(file, drafter)).await;
            if draft.is_err() && drafter != self.saver.node.spec().id {
                turns[&drafter].close();
            }
            draft
        }))
        .await
    }

    /// Gives the draft's name and digest.
    pub(super) async fn draft(
        &self,
        file: &OwedFile,
        drafter: NodeId,
    ) -> io::Result<(String, u64)> {
        let (node, save_to, name) =
            (&self.saver.node, &self.saver.save_to, self.target.fence.new_name());
        let filled = if drafter == node.spec().id {
            let (target, name) = (self.target.clone(), name.clone());
            node.fill_draft(save_to, file, move || target.fence.create(&name), |_| Ok(())).await
        } else {
            let (save_to, draft) = (save_to.clone(), self.target.fence.path_of(&name));
            node.commission(drafter, &Commission { save_to, draft, file: file.clone() }).await
        };
        if filled.is_err() {
            // It may be what fills the disk.
            let (target, name) = (self.target.clone(), name.clone());
            let remove =
                move || Ok(rustix::fs::unlinkat(&target.fence.work, name, AtFlags::empty())?);
            drop(node.on_target(save_to, remove).await);
        }
        filled.map(|digest| (name, digest))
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
/// the file does not have. Before `unbroken_since_ns` the catalog could have lost a later version, whose
/// copy is then in its place. See [`Doubt::WentBack`](crate::Doubt::WentBack).
fn install(
    file: &OwedFile,
    (draft, digest): (String, u64),
    unbroken_since_ns: i64,
) -> Change<((u64, Fingerprint), Vec<Name>)> {
    let (path, version, is_aside) = (file.path.clone(), file.version, file.is_overtaken);
    let flaws = Flaws {
        is_cut_short: file.generation.is_cut_short(),
        incomplete: file.generation.rare.incomplete.clone(),
    };
    let sum = file.generation.state.sum().unwrap_or(Sum { bytes: 0, crc: 0 });
    let copy = (version, Fingerprint { digest, mtime_ns: file.meta.mtime_ns });
    // A `chmod`, a `touch` or a rename renews the entry's time, but not that of its last copy.
    let copied_ns = file.generation.fingerprint.map_or(i64::MAX, |it| it.mtime_ns);
    let is_old = file.meta.ctime_ns.min(copied_ns) <= unbroken_since_ns;
    // A link has the time of an old file, and an edit knows it.
    let origin_ns = file.generation.dates.follows_ns.map_or(i64::MAX, i64::from);
    let unknown = origin_ns.min(file.meta.mtime_ns).saturating_add(1)..=unbroken_since_ns;
    Box::new(move |target| {
        let file = Likeness { digest: Some(digest), ..sum.into() };
        if !is_aside && (is_old || target.is_dated_within(&path, unknown)?) {
            target.retire_unless(&path, file)?;
        }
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
