//! What `save_to` needs beside copies of files: links, empty folders, and no mix of two versions.
//!
//! An errand may be run twice. Nothing is deleted but the copy of a name that its own writer has
//! taken back: whatever else is in the way is set aside.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::join_all;
use weir_core::{
    Action, ERRANDS_SHARD, Errand, Name, Outcome, Query, Refusal, Request, ShardId, ShardOp,
    Unsaved,
};

use crate::save::{blocking, create_dirs, drafts_of, sync_parent, unless};
use crate::{Node, wall_ns};

/// Where things are set aside, in a `save_to` folder.
const ASIDE: &str = ".weir-replaced";
/// How long errands rest when none could be run.
const REST: Duration = Duration::from_millis(200);
const ASK_EVERY: Duration = Duration::from_millis(50);

impl Node {
    /// The folder that `path` is saved to.
    pub fn save_to(&self, path: &[u8]) -> Option<String> {
        self.pipeline().file_rule(path)?.save_to.clone()
    }

    /// The files below these paths are saved only after the errands, once this has returned.
    pub async fn add_errands(&self, errands: &[Errand]) -> Result<(), Refusal> {
        for batch in errands.chunks(1024) {
            self.call(Request::Shard(ERRANDS_SHARD, ShardOp::AddErrands(batch.into()))).await?;
        }
        Ok(())
    }

    /// What each shard has yet to save at or below `top`.
    pub async fn unsaved(&self, top: &Name) -> Vec<Unsaved> {
        join_all(self.shards().into_iter().map(|shard| self.unsaved_in(shard, top))).await
    }

    /// Returns once all that is committed at or below `top` is saved, deleted files too. Otherwise it
    /// gives the path of one that was lost first.
    pub async fn await_saved(&self, top: &Name) -> Result<(), Name> {
        let each = self.shards().into_iter().map(async |shard| {
            loop {
                match self.unsaved_in(shard, top).await {
                    Unsaved { files, others: 0, lost } if files.is_empty() => {
                        return lost.map_or(Ok(()), Err);
                    }
                    // A long list takes its shard's leader a while to make.
                    Unsaved { files, .. } => {
                        tokio::time::sleep(ASK_EVERY * (1 + files.len() as u32 / 1000)).await
                    }
                }
            }
        });
        join_all(each).await.into_iter().collect()
    }

    fn shards(&self) -> Vec<ShardId> {
        self.roster(|roster| roster.shards().collect())
    }

    async fn unsaved_in(&self, shard: ShardId, top: &Name) -> Unsaved {
        loop {
            match self.call(Request::Query(Query::Unsaved { shard, top: top.clone() })).await {
                Ok(Outcome::Unsaved(unsaved)) => return unsaved,
                _ => self.serving().await,
            }
        }
    }

    /// The core asks again for as long as any is left.
    pub(crate) fn run_errands(&self) {
        if self.0.saves.runs_errands.swap(true, SeqCst) {
            return;
        }
        let node = self.clone();
        self.spawn(async move {
            while let Ok(Outcome::Errands(next)) = node.call(Request::Query(Query::Errands)).await
                && !next.is_empty()
            {
                let (mut done, mut left) = (Vec::new(), Vec::<Name>::new());
                for (id, errand) in next {
                    let path = errand.path.clone();
                    let must_wait = left.iter().any(|it| it.is_within(&path) || path.is_within(it));
                    match !must_wait && node.is_serving() && node.run_errand(errand).await {
                        true => done.push(id),
                        false => left.push(path),
                    }
                }
                if done.is_empty() {
                    tokio::time::sleep(REST).await;
                    break;
                }
                drop(node.call(Request::Shard(ERRANDS_SHARD, ShardOp::ErrandsDone(done))).await);
            }
            node.0.saves.runs_errands.store(false, SeqCst);
        });
    }

    async fn run_errand(&self, Errand { path, save_to, action }: Errand) -> bool {
        if self.save_to(&path).as_ref() != Some(&save_to) {
            return true;
        }
        if let Action::ReplaceFolder { earlier, .. } = &action
            && !earlier.is_empty()
            && (self.unsaved(&path).await.iter().flat_map(|unsaved| &unsaved.files))
                .any(|(id, _)| earlier.binary_search(id).is_ok())
        {
            return false;
        }
        let (node, at, folder) = (self.clone(), path.clone(), save_to.clone());
        let done = blocking(move || {
            let destination = node.destination(&folder, &at)?;
            // A folder that is out of reach must not pass for one that holds nothing.
            create_dirs(Path::new(&folder))?;
            act(&action, &destination, &aside(&folder, &at))
        });
        self.0.saves.note(&path, save_to, done.await)
    }

    /// Where `path` is saved. A link or file that weir saved on the way there is set aside.
    pub(crate) fn destination(&self, save_to: &str, path: &Name) -> io::Result<PathBuf> {
        if path
            .split_inclusive(|&byte| byte == b'/')
            .any(|name| matches!(name, b"/" | b"../" | b".."))
        {
            return Err(io::Error::other("the path leads out of the folder"));
        }
        for end in (0..path.len()).filter(|&end| path[end] == b'/') {
            let on_the_way = below(save_to, &path[..end]);
            if self.save_to(&path[..end]).as_deref() == Some(save_to)
                && on_the_way.symlink_metadata().is_ok_and(|found| !found.is_dir())
            {
                set_aside(&on_the_way, &aside(save_to, &path[..end]), wall_ns())?;
            }
        }
        let destination = below(save_to, path);
        match self.cluster().mount_of(destination.parent().unwrap_or(&destination)) {
            // It would count as safe, and be in memory only.
            Some(_) => Err(io::Error::other("that is inside a mount of this cluster")),
            None => Ok(destination),
        }
    }
}

fn below(folder: impl AsRef<Path>, path: &[u8]) -> PathBuf {
    folder.as_ref().join(OsStr::from_bytes(path))
}

fn aside(save_to: &str, path: &[u8]) -> PathBuf {
    below(Path::new(save_to).join(ASIDE), path)
}

fn act(action: &Action, destination: &Path, aside: &Path) -> io::Result<()> {
    let found = unless(ErrorKind::NotFound, destination.symlink_metadata())?;
    let leads_to = |target: &Name| {
        fs::read_link(destination).is_ok_and(|found| *found.as_os_str().as_bytes() == **target)
    };
    match (action, found) {
        (Action::MakeFolder, found) => {
            if found.is_some_and(|found| !found.is_dir()) {
                set_aside(destination, aside, wall_ns())?;
            }
            return create_dirs(destination);
        }
        (Action::MakeLink { target }, _) if leads_to(target) => {}
        (Action::MakeLink { target }, found) => {
            match found {
                Some(found) if found.is_symlink() => fs::remove_file(destination)?,
                Some(_) => set_aside(destination, aside, wall_ns())?,
                None => destination.parent().map_or(Ok(()), create_dirs)?,
            }
            std::os::unix::fs::symlink(OsStr::from_bytes(target), destination)?;
        }
        (&Action::WithdrawFile { bytes, mtime_ns }, _) => {
            // A saver that is under way loses its draft, or has put it in place by now.
            unless(ErrorKind::NotFound, fs::remove_dir_all(drafts_of(destination)))?;
            let seconds = mtime_ns.div_euclid(1_000_000_000);
            let found = unless(ErrorKind::NotFound, destination.symlink_metadata())?;
            if !found.is_some_and(|it| it.is_file() && (it.len(), it.mtime()) == (bytes, seconds)) {
                return Ok(());
            }
            fs::remove_file(destination)?;
        }
        (Action::WithdrawLink { target }, _) if leads_to(target) => fs::remove_file(destination)?,
        (Action::WithdrawFolder, Some(found)) if found.is_dir() => {
            unless(ErrorKind::DirectoryNotEmpty, fs::remove_dir(destination))?;
        }
        (Action::ReplaceFolder { if_it_has, at_ns, stays, is_alone, .. }, Some(_)) => {
            let taken = if_it_has.iter().find(|path| is_there(&below(destination, path)));
            return replace_folder(destination, taken, stays, *is_alone, (aside, *at_ns));
        }
        _ => return Ok(()),
    }
    sync_parent(destination)
}

/// What is moved a name at a time gathers in `TIME.part`. Once `TIME` is there, the work is over.
fn replace_folder(
    folder: &Path,
    taken: Option<&Name>,
    stays: &[Name],
    is_alone: bool,
    (aside, at_ns): (&Path, i64),
) -> io::Result<()> {
    let (place, part) = (aside.join(at_ns.to_string()), aside.join(format!("{at_ns}.part")));
    match taken {
        _ if is_there(&place) => Ok(()),
        Some(file) if is_alone => shift(&below(folder, file), &below(&part, file)),
        None if is_alone || !is_there(&part) => Ok(()),
        _ if stays.is_empty() && !is_there(&part) => {
            set_aside(folder, aside, at_ns)?;
            sync_parent(folder)
        }
        _ => {
            create_dirs(&part)?;
            let stays = stays.iter().map(|path| below(folder, path)).collect::<Vec<_>>();
            shift_all_but(&stays.iter().flat_map(|it| it.ancestors()).collect(), folder, &part)?;
            tracing::info!(
                "a new version takes the place of {folder:?}, which is kept as {place:?}"
            );
            shift(&part, &place)
        }
    }
}

fn shift_all_but(stays: &HashSet<&Path>, from: &Path, to: &Path) -> io::Result<()> {
    for entry in fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()? {
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        let (is_dir, is_staying) = (entry.file_type()?.is_dir(), stays.contains(&*from));
        if is_dir && (is_staying || to.is_dir()) {
            shift_all_but(stays, &from, &to)?;
            if !is_staying {
                fs::remove_dir(&from)?;
            }
        } else if !is_staying {
            to.parent().map_or(Ok(()), create_dirs)?;
            fs::rename(&from, &to)?;
        }
    }
    fs::File::open(from)?.sync_all()
}

fn is_there(path: &Path) -> bool {
    path.symlink_metadata().is_ok()
}

fn shift(from: &Path, to: &Path) -> io::Result<()> {
    to.parent().map_or(Ok(()), create_dirs)?;
    fs::rename(from, to)?;
    sync_parent(to).and_then(|()| sync_parent(from))
}

/// Does nothing a second time with the same `at_ns`.
fn set_aside(what: &Path, aside: &Path, at_ns: i64) -> io::Result<()> {
    let place = aside.join(at_ns.to_string());
    if !is_there(&place) {
        create_dirs(aside)?;
        tracing::info!("a new version takes the place of {what:?}, which is kept as {place:?}");
        unless(ErrorKind::NotFound, fs::rename(what, &place))?;
    }
    sync_parent(&place)
}
