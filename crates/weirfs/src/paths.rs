//! From the paths that people type to paths inside the mount. A mount may be dead, so it is touched
//! only where nothing else can tell.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use weir_core::Name;
use weir_net::Cluster;

use crate::{mountpoint, text};

/// Takes a path through any node's mount, or one that starts from the top of the mount.
pub fn inside(cluster: &Cluster, path: &Path) -> Result<Name> {
    let shown = text::path(path);
    let mut absolute = match path.is_absolute() {
        true => PathBuf::new(),
        false => std::env::current_dir().with_context(|| {
            format!("cannot tell where {shown} is, since the current directory is gone; `cd` again")
        })?,
    };
    // Only the kernel knows where `..` leads after a name, which may be a link's.
    let names: Vec<_> = path.components().collect();
    let leading = names.iter().take_while(|name| !matches!(name, Component::Normal(_))).count();
    let dots = names.iter().rposition(|name| *name == Component::ParentDir);
    let (head, tail) = names.split_at(dots.map_or(0, |dots| dots + 1));
    let has_inner_dots = head.len() > leading;
    absolute.extend(head);
    absolute = match has_inner_dots {
        true => absolute.canonicalize().with_context(|| {
            format!("cannot tell where `..` leads in {shown}; write the path without it")
        })?,
        false => without_dots(&absolute).unwrap_or_else(|| "/".into()),
    };
    absolute.extend(tail);
    match cluster.mount_of(&absolute) {
        Some((_, relative)) => normalize(&relative),
        None => {
            ensure!(!has_inner_dots, "{shown} leads out of the mount");
            ensure!(
                path.is_absolute() || !is_in_unknown_mount(cluster),
                "the current directory is in another cluster's mount, or a bind mount; start the path with / for the top of this cluster"
            );
            normalize(path)
        }
    }
}

fn is_in_unknown_mount(cluster: &Cluster) -> bool {
    std::env::current_dir().is_ok_and(|dir| cluster.mount_of(&dir).is_none())
        && mountpoint::is_weirs(".".as_ref())
}

/// Refuses a current directory in a mount whose name has passed to another, as the kernel may not know.
pub fn check_current_dir(cluster: &Cluster) -> Result<()> {
    let Ok(name) = std::env::current_dir() else { return Ok(()) };
    let identity = |path: &Path| path.metadata().ok().map(|found| (found.dev(), found.ino()));
    let is_named_so = || identity(&name).is_some_and(|it| Some(it) == identity(".".as_ref()));
    if cluster.mount_of(&name).is_none() {
        return Ok(());
    }
    ensure!(
        is_named_so(),
        "the current directory is not {} any more; `cd` again",
        text::path(&name)
    );
    Ok(())
}

/// A path from the top of the mount, in the form that rules are matched against.
pub fn normalize(path: &Path) -> Result<Name> {
    let shown = text::path(path);
    let plain = without_dots(path).with_context(|| format!("{shown} leads out of the mount"))?;
    let bytes = plain.as_os_str().as_bytes();
    ensure!(
        bytes.len() < libc::PATH_MAX as usize,
        "a path has fewer than {} bytes",
        libc::PATH_MAX
    );
    Ok(bytes.strip_prefix(b"/").unwrap_or(bytes).into())
}

/// A path inside the mount, to be joined to a folder outside it.
pub fn as_path(path: &Name) -> &Path {
    Path::new(std::ffi::OsStr::from_bytes(path))
}

/// How to show a path inside the mount.
pub fn show(path: &Name) -> String {
    if path.is_empty() { ".".into() } else { path.to_string() }
}

fn without_dots(path: &Path) -> Option<PathBuf> {
    let mut plain = PathBuf::new();
    for component in path.components() {
        match component {
            Component::CurDir => {}
            Component::ParentDir => plain.pop().then_some(())?,
            other => plain.push(other),
        }
    }
    Some(plain)
}

/// Where a cluster's nodes are mounted, or will be once it is made.
pub enum Mounts {
    Made(Box<Cluster>),
    /// Each under its own name in this folder.
    In(PathBuf),
    /// All at this path.
    At(PathBuf),
}

impl Mounts {
    /// Those of the cluster in `dir`, or else where a new one there has them by default.
    pub fn of(dir: &Path) -> Self {
        Cluster::load(dir)
            .map_or_else(|_| Self::In(dir.join("mnt")), |made| Self::Made(made.into()))
    }

    /// The part of the absolute `path` that lies below a mount.
    pub fn below(&self, path: &str) -> Option<String> {
        let skip = |folder: &Path, names: usize| {
            let folder = without_dots(&std::path::absolute(folder).ok()?)?;
            Some(Path::new(path).strip_prefix(folder).ok()?.iter().skip(names).collect())
        };
        let rest: PathBuf = match self {
            Self::Made(cluster) => cluster.mount_of(path.as_ref())?.1,
            Self::In(folder) => skip(folder, 1)?,
            Self::At(mount) => skip(mount, 0)?,
        };
        rest.into_os_string().into_string().ok()
    }
}
