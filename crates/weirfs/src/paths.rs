//! From the paths that people type to paths inside the mount. No mount is touched: it may be dead.

use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use weir_core::Name;
use weir_net::Cluster;

use crate::text;

/// Takes a path through any node's mount, or one that starts from the top of the mount.
pub fn inside(cluster: &Cluster, path: &Path) -> Result<Name> {
    let absolute =
        std::path::absolute(if path.as_os_str().is_empty() { Path::new(".") } else { path });
    let absolute = absolute.ok().and_then(|absolute| without_dots(&absolute));
    match absolute.and_then(|absolute| cluster.mount_of(&absolute)) {
        Some((_, relative)) => normalize(&relative),
        None => normalize(path),
    }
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
