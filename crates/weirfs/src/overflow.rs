//! What commands do with `--overflow`. The shared disk may hang, so they give each call a limit.

use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, Dir, Mode, unlinkat};
use weir_net::Cluster;
use weir_net::trust::open_own_folder;

use crate::shared_disk::with_limit;
use crate::text;

pub fn parse(text: &str) -> Result<PathBuf> {
    let path = std::path::absolute(text)?;
    ensure!(path.to_str().is_some(), "cluster.toml can hold only paths in UTF-8");
    Ok(path.components().collect())
}

/// Refuses a folder that cannot be written, or made. It makes nothing, since it comes before other checks.
pub fn check(dir: &Path) -> Result<()> {
    use_folder(dir, |path| {
        let nearest = path.ancestors().find(|above| above.symlink_metadata().is_ok());
        let nearest = nearest.unwrap_or(path);
        rustix::fs::access(nearest.join("."), rustix::fs::Access::WRITE_OK)?;
        // Servers go by the path, so whoever can rename a folder on it can lead them elsewhere.
        let is_open = |folder: &&Path| {
            let mode = rustix::fs::stat(*folder)
                .map_or(Mode::empty(), |it| Mode::from_raw_mode(it.st_mode));
            mode.contains(Mode::WOTH) && !mode.contains(Mode::SVTX)
        };
        match nearest.ancestors().chain(nearest.canonicalize()?.ancestors()).find(is_open) {
            Some(open) => Err(io::Error::other(format!(
                "any user can replace what is in {}; run `chmod +t` on that",
                text::path(open)
            ))),
            None => Ok(()),
        }
    })
}

/// Makes the folder if need be. The cluster's own must exist by now, in case it is one of those above.
/// On a disk that is not mounted, the servers make it once that is.
pub fn make(dir: &Path) -> Result<()> {
    use_folder(dir, |path| match weir_node::check_is_mounted(path) {
        Ok(()) => std::fs::create_dir_all(path),
        Err(_) => Ok(()),
    })
}

fn use_folder(dir: &Path, work: fn(&Path) -> io::Result<()>) -> Result<()> {
    let path = dir.to_owned();
    with_limit(move |_| work(&path))
        .with_context(|| format!("cannot use {} as the overflow", text::path(dir)))
}

/// The cluster's folder there, if nothing has that name.
pub fn missing_root(cluster: &Cluster) -> Option<PathBuf> {
    cluster.overflow_root().filter(|root| {
        let path = root.clone();
        let error = with_limit(move |_| path.symlink_metadata().map(drop)).err();
        error.and_then(|it| it.downcast().ok()).is_some_and(|it| unless_gone(Err(it)).is_ok())
    })
}

/// Deletes all that a stopped cluster has there, or says why not. False if some of that may be left.
pub fn discard(cluster: &Cluster) -> bool {
    let Some(root) = cluster.overflow_root() else { return true };
    let (path, cluster) = (root.clone(), cluster.clone());
    let remove = move |got_on: &dyn Fn()| {
        weir_node::check_claim(&cluster)?;
        // A folder that cannot be written costs only that check.
        if path.exists() {
            let _ = weir_node::note_mount_point(&cluster);
        }
        remove_root(&path, got_on)
    };
    let Err(error) = with_limit(remove) else { return true };
    eprintln!(
        "weir: cannot empty the overflow, so see what is left in {}: {error}",
        text::path(&root)
    );
    // A link, or a name that is not weir's.
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(ErrorKind::NotADirectory | ErrorKind::DirectoryNotEmpty))
}

/// The levels of the cluster's folder in the overflow, as `weir_store` lays it out.
#[derive(Clone, Copy)]
enum Kept {
    Root,
    Catalog,
    /// A shard's files, or a node's.
    Files,
    File,
}

impl Kept {
    /// What weir keeps under `name` in such a folder, if anything.
    fn child(self, name: &str) -> Option<Self> {
        let is_hex = |text: &str, digits| {
            text.len() == digits && text.bytes().all(|it| it.is_ascii_hexdigit())
        };
        let is_numbered =
            |prefix| name.strip_prefix(prefix).is_some_and(|it| it.parse::<u32>().is_ok());
        match self {
            Self::Root if is_hex(name, 8) => Some(Self::Catalog),
            Self::Root if name.starts_with(".tmp") || name == weir_node::CLAIM_NAME => {
                Some(Self::File)
            }
            Self::Root => is_hex(name.strip_suffix(".number")?, 16).then_some(Self::File),
            Self::Catalog => (is_numbered("shard-") || is_numbered("node-")).then_some(Self::Files),
            Self::Files => Some(Self::File),
            Self::File => None,
        }
    }
}

/// Another user may have put a link there, or renamed one of this user's folders. So it follows no link,
/// and takes only weir's names.
fn remove_root(root: &Path, got_on: &dyn Fn()) -> io::Result<()> {
    let emptied = open_own_folder(CWD, root.as_os_str().as_bytes())
        .and_then(|folder| empty(&folder, Kept::Root, got_on));
    unless_gone(emptied.and_then(|()| std::fs::remove_dir(root)))
}

fn empty(folder: &OwnedFd, kept: Kept, got_on: &dyn Fn()) -> io::Result<()> {
    for entry in Dir::read_from(folder)? {
        let name = entry?.file_name().to_owned();
        let unlink = |flags| Ok(unlinkat(folder, &name, flags)?);
        unless_gone(match kept.child(&name.to_string_lossy()) {
            _ if matches!(name.as_bytes(), b"." | b"..") => Ok(()),
            None => Ok(()),
            Some(Kept::File) => unlink(AtFlags::empty()),
            Some(child) => open_own_folder(folder, name.as_bytes())
                .and_then(|below| empty(&below, child, got_on))
                .and_then(|()| unlink(AtFlags::REMOVEDIR)),
        })?;
        got_on();
    }
    Ok(())
}

fn unless_gone(removed: io::Result<()>) -> io::Result<()> {
    match removed {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}
