//! `save_to`: copying a committed generation to ordinary storage.
//!
//! The copy is made in a hidden folder beside its destination, synced, and renamed into place. A
//! node that was paused must not put an old generation over a new one, so each saver makes its own
//! file, removes those of other generations, and only then asks whether its generation is still the
//! newest. Whichever is older has then renamed already, lost its file, or been told no.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::Semaphore;
use weir_core::{GenId, Located, Meta, Name, Query, Request, SaveJob, ShardOp, State, Sum};

use crate::Node;

/// A save takes one turn for each of these that it keeps in memory. Small ones spend their time in
/// `fsync`, where those that run together share the disk's work.
const TURN_BYTES: usize = CHUNK_BYTES / 4;
const TURNS: usize = 16;
/// More are left for the core to ask for again.
const MAX_PENDING_SAVES: usize = 4096;
const CHUNK_BYTES: usize = 1 << 20;
/// Ends the name of the note beside a copy of what `weir accept` has committed. Not every storage
/// keeps extended attributes, nor does every way of copying.
const CUT_SHORT: &str = ".weir-cut-short";
const MOST_NAME_BYTES: usize = 255;

pub(crate) struct Saves {
    turns: Semaphore,
    pending: Mutex<FxHashSet<GenId>>,
    /// For each folder, why the last save there failed.
    problems: Mutex<BTreeMap<String, String>>,
    pub runs_errands: AtomicBool,
}

/// A copy that is not in place yet. Dropping it removes what is left.
struct Draft {
    file: File,
    path: PathBuf,
    folder: PathBuf,
    destination: PathBuf,
}

impl Default for Saves {
    fn default() -> Self {
        let (pending, problems, runs_errands) = Default::default();
        Self { turns: Semaphore::new(TURNS), pending, problems, runs_errands }
    }
}

impl Saves {
    pub fn problems(&self) -> Vec<String> {
        self.problems.lock().values().cloned().collect()
    }

    /// Notes how a save of `path` ended, and says whether that was well.
    pub fn note(&self, path: &Name, save_to: String, outcome: io::Result<()>) -> bool {
        let Err(cause) = outcome else {
            self.problems.lock().remove(&save_to);
            return true;
        };
        let problem = format!("cannot save {path:?} to {save_to:?}: {cause}");
        if self.problems.lock().insert(save_to, problem.clone()).is_none() {
            tracing::error!("{problem}; it is kept, and will be tried again");
        }
        false
    }
}

impl Node {
    /// Starts a save, unless it is under way. After a failure the core asks again.
    pub(crate) fn save(&self, SaveJob { generation, sum, path, save_to }: SaveJob) {
        let mut pending = self.0.saves.pending.lock();
        if pending.len() >= MAX_PENDING_SAVES || !pending.insert(generation) {
            return;
        }
        let node = self.clone();
        self.spawn(async move {
            if node.await_errands(generation, &path).await {
                let copied = node.copy_out(generation, sum, &path, save_to.clone()).await;
                node.0.saves.note(&path, save_to, copied);
            }
            node.0.saves.pending.lock().remove(&generation);
        });
    }

    /// False if an errand that comes before this file is slow.
    async fn await_errands(&self, generation: GenId, path: &Name) -> bool {
        let may_save = Request::Query(Query::MaySave { path: path.clone(), generation });
        for _ in 0..20 {
            if self.call(may_save.clone()).await.is_ok() {
                return true;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        false
    }

    async fn copy_out(&self, id: GenId, sum: Sum, path: &Name, save_to: String) -> io::Result<()> {
        let turns = sum.bytes.clamp(1, CHUNK_BYTES as u64).div_ceil(TURN_BYTES as u64);
        let turns = self.0.saves.turns.acquire_many(turns as u32).await;
        let (node, at) = (self.clone(), path.clone());
        let draft = blocking(move || Draft::create(node.destination(&save_to, &at)?, id));
        let draft = Arc::new(draft.await?);
        let filled = self.fill(&draft, id, sum, path).await;
        let is_in_place = blocking(move || match filled? {
            Some(Located { meta, generation, .. }) => {
                draft.install(meta, generation.is_cut_short())
            }
            None => Ok(false),
        });
        let is_in_place = is_in_place.await?;
        drop(turns);
        if is_in_place {
            // A refusal means that it has been renamed or deleted meanwhile.
            let saved = ShardOp::MarkSaved { generation: id, path: path.clone() };
            let _ = self.call(Request::Shard(id.shard(), saved)).await;
        }
        Ok(())
    }

    /// Gives the file as it is by then, or None if it no longer needs saving.
    async fn fill(
        &self,
        draft: &Arc<Draft>,
        id: GenId,
        sum: Sum,
        path: &Name,
    ) -> io::Result<Option<Located>> {
        let Some(located) = self.still_due(id, path).await else { return Ok(None) };
        let reader = self.open(located.dir, &located.generation).map_err(io::Error::other)?;
        let mut offset = 0;
        while offset < sum.bytes {
            let bytes =
                reader.read_vec(offset, CHUNK_BYTES, false).await.map_err(io::Error::other)?;
            if bytes.is_empty() {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            offset += bytes.len() as u64;
            let draft = draft.clone();
            blocking(move || (&draft.file).write_all(&bytes)).await?;
        }
        // Asked again, because programs often set a file's mode and times just after closing it.
        Ok(self.still_due(id, path).await)
    }

    /// The catalog keeps an older generation only until a newer one commits, so one that it still
    /// has at `path` is the newest.
    async fn still_due(&self, id: GenId, path: &Name) -> Option<Located> {
        self.0.shell.locate(id).await.filter(|Located { path: now_at, generation, .. }| {
            now_at == path && !generation.saved && matches!(generation.state, State::Committed(_))
        })
    }
}

pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

/// The folder in which copies for `destination` are made.
pub(crate) fn drafts_of(destination: &Path) -> PathBuf {
    // A checksum, because the name itself may be as long as a name can be.
    let name = destination.file_name().unwrap_or_default().as_bytes();
    destination.with_file_name(format!(".weir-{:08x}", weir_store::crc(name)))
}

/// Where it is said that the copy at `destination` is cut short.
fn note_of(destination: &Path) -> PathBuf {
    let name = destination.file_name().unwrap_or_default().as_bytes();
    let name = &name[..name.len().min(MOST_NAME_BYTES - CUT_SHORT.len())];
    destination.with_file_name(OsStr::from_bytes(&[name, CUT_SHORT.as_bytes()].concat()))
}

impl Draft {
    fn create(destination: PathBuf, generation: GenId) -> io::Result<Self> {
        let folder = drafts_of(&destination);
        let prefix = format!("{generation}.");
        let path = folder.join(format!("{prefix}{:016x}", crate::random::random()));
        create_dirs(folder.parent().unwrap_or(&folder))?;
        fs::create_dir_all(&folder)?;
        let draft = Self { file: File::create_new(&path)?, path, folder, destination };
        draft.remove_others(|name| !name.starts_with(prefix.as_bytes()))?;
        Ok(draft)
    }

    fn remove_others(&self, is_other: impl Fn(&[u8]) -> bool) -> io::Result<()> {
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            if is_other(entry.file_name().as_bytes()) {
                unless(ErrorKind::NotFound, fs::remove_file(entry.path()))?;
            }
        }
        Ok(())
    }

    /// False if another saver has removed this draft.
    fn install(&self, meta: Meta, is_cut_short: bool) -> io::Result<bool> {
        let age = Duration::from_nanos(meta.mtime_ns.unsigned_abs());
        let mtime = if meta.mtime_ns < 0 { UNIX_EPOCH - age } else { UNIX_EPOCH + age };
        self.file.set_permissions(Permissions::from_mode(u32::from(meta.mode) & 0o777))?;
        self.file.set_modified(mtime)?;
        self.file.sync_all()?;
        let note = note_of(&self.destination);
        if is_cut_short {
            fs::write(&note, "Its writer failed. This is the part that `weir accept` found.\n")?;
            sync_parent(&note)?;
        }
        match fs::rename(&self.path, &self.destination) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(false),
            renamed => renamed?,
        }
        if !is_cut_short {
            unless(ErrorKind::NotFound, fs::remove_file(note))?;
        }
        sync_parent(&self.destination)?;
        // What savers of this generation left when they died. It does no harm if it stays.
        let generation = self.path.with_extension("");
        let generation = generation.file_name().unwrap_or_default().as_bytes();
        let _ = self.remove_others(|name| name.starts_with(generation));
        Ok(true)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
        let _ = fs::remove_dir(&self.folder);
    }
}

/// Like `create_dir_all`, but the new directories survive a power cut.
pub(crate) fn create_dirs(dir: &Path) -> io::Result<()> {
    if dir.as_os_str().is_empty() || dir.is_dir() {
        return Ok(());
    }
    dir.parent().map_or(Ok(()), create_dirs)?;
    fs::create_dir_all(dir)?;
    sync_parent(dir)
}

pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(Path::new(".").join(path.parent().unwrap_or(path)))?.sync_all()
}

pub(crate) fn unless<T>(kind: ErrorKind, result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == kind => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use weir_core::Incarnation;

    use super::*;

    fn draft(destination: &Path, serial: u64, text: &str) -> Draft {
        let generation = GenId { home: Incarnation(1), serial };
        let draft = Draft::create(destination.into(), generation).unwrap();
        (&draft.file).write_all(text.as_bytes()).unwrap();
        draft
    }

    #[test]
    fn a_paused_saver_cannot_replace_a_newer_generation() {
        let top = tempfile::tempdir().unwrap();
        let destination = top.path().join("images/a.fits");
        let meta = Meta { mode: 0o640, mtime_ns: 1_000_000_007, ..Meta::default() };
        let paused = draft(&destination, 1, "old");
        std::mem::forget(draft(&destination, 2, "half of the n"));
        assert!(draft(&destination, 2, "new").install(meta, false).unwrap());
        assert!(!paused.install(meta, false).unwrap());
        drop(paused);

        assert_eq!(fs::read_to_string(&destination).unwrap(), "new");
        let saved = destination.metadata().unwrap();
        assert_eq!(saved.permissions().mode() & 0o777, 0o640);
        assert_eq!(saved.modified().unwrap(), UNIX_EPOCH + Duration::new(1, 7));
        assert_eq!(fs::read_dir(top.path().join("images")).unwrap().count(), 1);
    }
}
