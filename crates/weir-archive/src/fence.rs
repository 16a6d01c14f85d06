//! The work folder, which lets only one saver at a time change a `save_to` folder.
//!
//! A saver makes its own, removes those of the cluster's other savers, and only then asks what is
//! owed. Whatever it puts in place or takes away is renamed out of or into that folder. So one that
//! was paused, and has been succeeded, can change nothing.

use std::ffi::CString;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{self, AtFlags, FileType, Mode, OFlags};
use rustix::io::Errno;
use weir_net::trust::open_own_folder;

use crate::wall_ns;

/// Where things are set aside, in a `save_to` folder. Only its owner can enter it, since what is moved there
/// loses the protection of the folders that it was in.
pub const ASIDE: &str = ".weir-replaced";
/// Starts the name of a folder of one cluster's work folders.
pub const WORK: &str = ".weir-saving-";
/// Ends the name of something in a work folder that is on its way aside.
const KEPT: &str = ".kept";
/// Ends the name of the file that says where it is going.
const BOUND_FOR: &str = ".to";
/// Ends the name of a draft that is a folder.
pub const TREE: &str = ".tree";
/// How often a work folder is emptied while its saver goes on filling it.
const MOST_SWEEPS: usize = 64;

pub struct Fence {
    /// The `save_to` folder.
    pub top: OwnedFd,
    pub work: OwnedFd,
    /// [`ASIDE`], with this user's id if that name is another user's.
    pub aside: String,
    all_work: OwnedFd,
    names: [String; 2],
    last_item: AtomicU64,
}

impl Fence {
    pub fn raise(top: OwnedFd, cluster: u64) -> io::Result<Self> {
        let names = [format!("{WORK}{cluster:016x}"), format!("{:016x}", crate::random::random())];
        let aside = claim_aside(&top)?;
        let all_work = enter_own(&top, &names[0])?;
        fs::mkdirat(&all_work, &names[1], Mode::RWXU)?;
        let work = open_dir(&all_work, names[1].as_bytes())?;
        let fence = Self { top, work, aside, all_work, names, last_item: AtomicU64::new(0) };
        for other in list(&fence.all_work)? {
            let is_folder =
                kind_of(&fence.all_work, other.as_bytes())? == Some(FileType::Directory);
            if is_folder && other.as_bytes() != fence.names[1].as_bytes() {
                fence.remove_work(other.as_bytes())?;
            }
        }
        Ok(fence)
    }

    /// Fails if another saver has taken over since it was raised.
    pub fn lower(&self) -> io::Result<()> {
        let was_up = self.remove_work(self.names[1].as_bytes())?;
        // Another saver's folder may be in it.
        let _ = fs::unlinkat(&self.top, &self.names[0], AtFlags::REMOVEDIR);
        if was_up { Ok(()) } else { Err(taken_over()) }
    }

    /// A name that is new in the work folder.
    pub fn new_name(&self) -> String {
        self.last_item.fetch_add(1, Relaxed).to_string()
    }

    pub fn create(&self, name: &str) -> io::Result<File> {
        create_private(&self.work, name)
    }

    /// For [`create_in`].
    pub fn path_of(&self, name: &str) -> [String; 3] {
        let [all_work, work] = self.names.clone();
        [all_work, work, name.into()]
    }

    /// Comes before a change that is no rename.
    pub fn check(&self) -> io::Result<()> {
        Ok(fs::statat(&self.all_work, &self.names[1], AtFlags::SYMLINK_NOFOLLOW).map(drop)?)
    }

    pub fn remove(&self, dir: impl AsFd, name: &[u8]) -> io::Result<()> {
        let gone = self.new_name();
        fs::renameat(dir, name, &self.work, &gone)?;
        Ok(fs::unlinkat(&self.work, &gone, AtFlags::empty())?)
    }

    /// Moves `name` to `place` below [`ASIDE`]. If that is cut short, the next saver finishes it.
    pub fn set_aside(&self, dir: impl AsFd, name: &[u8], place: &[u8]) -> io::Result<()> {
        let item = self.new_name();
        self.create(&format!("{item}{BOUND_FOR}"))?.write_all(place)?;
        let (aside, last) = self.way_aside(place)?;
        let kept = format!("{item}{KEPT}");
        fs::renameat(dir, name, &self.work, &kept)?;
        deliver(&self.work, kept.as_bytes(), &aside, last)
    }

    /// Makes the folders that lead to `place` below [`ASIDE`], and gives the last with the name in it.
    pub fn way_aside<'a>(&self, place: &'a [u8]) -> io::Result<(OwnedFd, &'a [u8])> {
        let mut names = place.split(|&byte| byte == b'/');
        let last = names.next_back().unwrap_or_default();
        let aside = enter_own(&self.top, &self.aside)?;
        Ok((names.try_fold(aside, enter)?, last))
    }

    /// False if it was gone.
    fn remove_work(&self, name: &[u8]) -> io::Result<bool> {
        for _ in 0..MOST_SWEEPS {
            let swept = open_dir(&self.all_work, name).and_then(|work| self.sweep(&work));
            match swept.and_then(|()| Ok(fs::unlinkat(&self.all_work, name, AtFlags::REMOVEDIR)?)) {
                Ok(()) => return Ok(true),
                Err(_) if kind_of(&self.all_work, name)?.is_none() => return Ok(false),
                Err(it)
                    if matches!(it.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::NotFound) => {}
                Err(cause) => return Err(cause),
            }
        }
        Err(io::Error::other("another node is still saving there"))
    }

    fn sweep(&self, work: &OwnedFd) -> io::Result<()> {
        let (kept, drafts): (Vec<_>, Vec<_>) =
            list(work)?.into_iter().partition(|name| name.as_bytes().ends_with(KEPT.as_bytes()));
        for kept in kept {
            let item = &kept.as_bytes()[..kept.as_bytes().len() - KEPT.len()];
            let mut place = Vec::new();
            let told = open_file(work, &[item, BOUND_FOR.as_bytes()].concat());
            if told.and_then(|mut told| told.read_to_end(&mut place)).unwrap_or(0) == 0 {
                place = format!("interrupted/{}", wall_ns()).into();
            }
            let (aside, last) = self.way_aside(&place)?;
            deliver(work, kept.as_bytes(), &aside, last)?;
            fs::fsync(aside)?;
        }
        for draft in drafts {
            let mut draft = draft.into_bytes();
            if draft.ends_with(TREE.as_bytes()) {
                // Its saver must not put it in place when a part of it has gone.
                let doomed = [&draft[..], b".gone"].concat();
                unless(Errno::NOENT, fs::renameat(work, &draft[..], work, &doomed[..]))?;
                draft = doomed;
            }
            remove_all(work, &draft)?;
        }
        Ok(())
    }
}

fn remove_all(dir: &OwnedFd, name: &[u8]) -> io::Result<()> {
    let is_folder = kind_of(dir, name)? == Some(FileType::Directory);
    if is_folder {
        let folder = open_dir(dir, name)?;
        list(&folder)?.iter().try_for_each(|below| remove_all(&folder, below.as_bytes()))?;
    }
    let flags = if is_folder { AtFlags::REMOVEDIR } else { AtFlags::empty() };
    unless(Errno::NOENT, fs::unlinkat(dir, name, flags)).map(drop)
}

/// Opens one of weir's own folders, which is made if need be.
fn enter_own(top: &OwnedFd, name: &str) -> io::Result<OwnedFd> {
    unless(Errno::EXIST, fs::mkdirat(top, name, Mode::RWXU))?;
    open_own_folder(top, name.as_bytes())
        .map_err(|cause| io::Error::new(cause.kind(), format!("cannot use {name} there: {cause}")))
}

pub fn personal_aside() -> String {
    format!("{ASIDE}-{}", rustix::process::geteuid().as_raw())
}

/// The name of this user's folder of things set aside. One that 0.10.0 left open to others is closed.
fn claim_aside(top: &OwnedFd) -> io::Result<String> {
    let personal = personal_aside();
    match kind_of(top, ASIDE.as_bytes())? {
        _ if open_own_folder(top, personal.as_bytes()).is_ok() => return Ok(personal),
        None => return Ok(ASIDE.into()),
        Some(FileType::Directory) => {}
        Some(_) => return Ok(personal),
    }
    let aside = match open_own_folder(top, ASIDE.as_bytes()) {
        Err(cause) if cause.kind() == ErrorKind::PermissionDenied => return Ok(personal),
        aside => aside?,
    };
    let mode = Mode::from_raw_mode(fs::fstat(&aside)?.st_mode);
    if mode.intersects(Mode::RWXG | Mode::RWXO) {
        // Storage that refuses its owner a mode has no private folders either.
        unless(Errno::PERM, fs::fchmod(aside, mode - Mode::RWXG - Mode::RWXO))?;
    }
    Ok(ASIDE.into())
}

/// Makes a draft in another node's work folder.
pub fn create_in(top: &Path, path: &[String; 3]) -> io::Result<File> {
    let [all_work, work, name] = path;
    if !all_work.starts_with(WORK) || path.iter().any(|name| name.contains('/')) {
        return Err(io::Error::other("that is no work folder"));
    }
    let all_work = open_own_folder(File::open(top)?, all_work.as_bytes())?;
    create_private(open_dir(all_work, work.as_bytes())?, name)
}

/// A file that only its owner can read.
fn create_private(dir: impl AsFd, name: &str) -> io::Result<File> {
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    Ok(fs::openat(dir, name, flags, Mode::RUSR | Mode::WUSR)?.into())
}

pub fn taken_over() -> io::Error {
    io::Error::other("another node has taken over")
}

/// Renames `name` into a folder of things set aside, over nothing.
pub fn deliver(from: &OwnedFd, name: &[u8], aside: &OwnedFd, to: &[u8]) -> io::Result<()> {
    let mut free = to.to_vec();
    while kind_of(aside, &free)?.is_some() {
        free = [&to[..to.len().min(200)], format!(".{}", wall_ns()).as_bytes()].concat();
    }
    Ok(fs::renameat(from, name, aside, &free[..])?)
}

/// Opens a folder, which is made if need be.
pub fn enter(parent: impl AsFd, name: &[u8]) -> io::Result<OwnedFd> {
    if kind_of(&parent, name)?.is_none() {
        unless(Errno::EXIST, fs::mkdirat(&parent, name, Mode::from_raw_mode(0o777)))?;
    }
    open_dir(parent, name)
}

/// It follows no link, and nor do the next two.
pub fn open_dir(parent: impl AsFd, name: &[u8]) -> io::Result<OwnedFd> {
    if matches!(name, b"" | b"." | b"..") {
        return Err(io::Error::other("the path leads out of the folder"));
    }
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(fs::openat(parent, name, flags, Mode::empty())?)
}

pub fn open_file(dir: impl AsFd, name: &[u8]) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    Ok(fs::openat(dir, name, flags, Mode::empty())?.into())
}

pub fn kind_of(dir: impl AsFd, name: &[u8]) -> io::Result<Option<FileType>> {
    let found = unless(Errno::NOENT, fs::statat(dir, name, AtFlags::SYMLINK_NOFOLLOW))?;
    Ok(found.map(|found| FileType::from_raw_mode(found.st_mode)))
}

pub fn list(dir: impl AsFd) -> io::Result<Vec<CString>> {
    let names = fs::Dir::read_from(dir)?.map(|entry| Ok(entry?.file_name().to_owned()));
    let mut names = names.collect::<io::Result<Vec<_>>>()?;
    names.retain(|name| !matches!(name.as_bytes(), b"." | b".."));
    Ok(names)
}

pub fn unless<T>(errno: Errno, result: Result<T, Errno>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error == errno => Ok(None),
        result => Ok(Some(result?)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn raise(top: &std::path::Path) -> Fence {
        Fence::raise(File::open(top).unwrap().into(), 7).unwrap()
    }

    #[test]
    fn a_saver_that_has_been_succeeded_changes_nothing() {
        let top = tempfile::tempdir().unwrap();
        std::fs::write(top.path().join("a"), "new").unwrap();
        let paused = raise(top.path());
        paused.create("draft").unwrap().write_all(b"old").unwrap();
        raise(top.path()).lower().unwrap();

        assert!(fs::renameat(&paused.work, "draft", &paused.top, "a").is_err());
        assert!(paused.create("another").is_err());
        assert!(paused.remove(&paused.top, b"a").is_err());
        assert!(paused.set_aside(&paused.top, b"a", b"a/1").is_err());
        assert!(paused.check().is_err() && paused.lower().is_err());
        assert_eq!(std::fs::read_to_string(top.path().join("a")).unwrap(), "new");
    }

    #[test]
    fn what_a_dead_saver_was_setting_aside_gets_there() {
        let top = tempfile::tempdir().unwrap();
        let dead = raise(top.path());
        dead.create("1.to").unwrap().write_all(b"out/a/5").unwrap();
        dead.create("1.kept").unwrap().write_all(b"old").unwrap();
        dead.create("2").unwrap();
        raise(top.path()).lower().unwrap();
        let kept = top.path().join(".weir-replaced/out/a/5");
        assert_eq!(std::fs::read_to_string(kept).unwrap(), "old");
        assert_eq!(std::fs::read_dir(top.path()).unwrap().count(), 1);
    }
}
