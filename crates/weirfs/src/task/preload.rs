//! Gets the preloaded library into a task's programs.

use std::ffi::{OsStr, OsString};
use std::hash::{DefaultHasher, Hasher};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::{Access, AtFlags, CWD, StatxFlags};
use weir_net::{Cluster, NodeSpec};
use weir_preload::{DEVICE_VARIABLE, LIBRARY};

use crate::private;

const PREFIX: &str = "libweir-";
/// The dynamic linker splits `LD_PRELOAD` at these, and has no way to escape them.
const SEPARATORS: &[u8] = b": ";

/// Preloads the library for `node`'s mount, in place of any that an outer `weir run` did. Where
/// that cannot be done, programs get the same answers from the mount.
pub fn arrange(command: &mut Command, cluster: &Cluster, node: Option<&NodeSpec>) {
    let inherited = std::env::var_os("LD_PRELOAD").unwrap_or_default();
    let mut libraries: Vec<OsString> =
        (inherited.as_bytes().split(|byte| SEPARATORS.contains(byte)))
            .map(OsStr::from_bytes)
            .filter(|path| !path.is_empty() && !is_ours(Path::new(path)))
            .map(Into::into)
            .collect();
    let device_variable = OsStr::from_bytes(DEVICE_VARIABLE.to_bytes());
    match node.and_then(|node| install(cluster, node).ok().zip(device(&node.mount).ok())) {
        // It goes last, so that the user's own libraries still see every call.
        Some((library, device)) => {
            libraries.push(library.into());
            // AddressSanitizer would refuse to start behind a preloaded library.
            let mut options = OsString::from("verify_asan_link_order=0");
            if let Some(own) = std::env::var_os("ASAN_OPTIONS") {
                options.extend([OsStr::new(":"), &own]);
            }
            command.env("ASAN_OPTIONS", options);
            command.env(device_variable, device)
        }
        None => command.env_remove(device_variable),
    };
    match libraries.is_empty() {
        true => command.env_remove("LD_PRELOAD"),
        false => command.env("LD_PRELOAD", libraries.join(OsStr::new(":"))),
    };
}

/// Puts the library where no other user can put another. A job that a task submits inherits its path,
/// and may run on another host, or after the `data_dir` has gone.
pub fn install(cluster: &Cluster, node: &NodeSpec) -> io::Result<PathBuf> {
    let home = std::env::home_dir().and_then(|home| Some(home.canonicalize().ok()?.join(".cache")));
    let caches = [
        std::env::var_os("XDG_CACHE_HOME").and_then(|cache| Path::new(&cache).canonicalize().ok()),
        home.map(|cache| cache.canonicalize().unwrap_or(cache)),
    ];
    let caches = caches.into_iter().flatten().map(|cache| cache.join("weir"));
    let places =
        node.data_dir.canonicalize().into_iter().chain(caches).chain([cluster.dir.clone()]);
    let mut installed = Err(io::Error::other("other users could replace it"));
    for dir in places {
        if installed.is_err() && private::is_out_of_reach(&dir) {
            installed = install_in(&dir);
        }
    }
    installed
}

/// A server does this at its start, so that no task has to write to a disk that may hang by then.
pub fn install_ahead(data_dir: &Path) {
    if let Some(dir) = data_dir.canonicalize().ok().filter(|dir| private::is_out_of_reach(dir)) {
        // A task tries again, and then the other places.
        drop(install_in(&dir));
    }
}

/// A file outlives `weir run`, as its descendants may. Its name tells releases apart.
fn install_in(dir: &Path) -> io::Result<PathBuf> {
    let mut hash = DefaultHasher::new();
    hash.write(LIBRARY);
    let path = dir.join(format!("{PREFIX}{:016x}.so", hash.finish()));
    let is_misread = |byte| SEPARATORS.contains(byte) || *byte == b'$';
    if LIBRARY.is_empty() || path.as_os_str().as_bytes().iter().any(is_misread) {
        return Err(io::ErrorKind::Unsupported.into());
    }
    // A power cut can leave the name without its bytes.
    if std::fs::read(&path).ok().as_deref() != Some(LIBRARY) {
        private::make(dir).map_err(io::Error::other)?;
        let mode = std::os::unix::fs::PermissionsExt::from_mode(0o555);
        let mut file = tempfile::Builder::new().permissions(mode).tempfile_in(dir)?;
        file.write_all(LIBRARY)?;
        file.persist(&path)?;
    }
    // This fails on a file system that is mounted `noexec`.
    rustix::fs::access(&path, Access::EXEC_OK)?;
    Ok(path)
}

/// Removes every release's library.
pub fn uninstall(data_dir: &Path) {
    let paths = std::fs::read_dir(data_dir).into_iter().flatten().flatten().map(|file| file.path());
    paths.filter(|path| is_ours(path)).for_each(|path| drop(std::fs::remove_file(path)));
}

fn is_ours(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().as_bytes();
    name.starts_with(PREFIX.as_bytes()) && name.ends_with(b".so")
}

fn device(mount: &Path) -> io::Result<String> {
    let found = rustix::fs::statx(CWD, mount, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    Ok(format!("{}:{}", found.stx_dev_major, found.stx_dev_minor))
}
