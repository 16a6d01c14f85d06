//! What a process holds: the folders from which it can follow a relative path, and its descriptors.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::appends::remembered;

/// Where one of a process's links in `/proc` leads.
///
/// The kernel adds a word to a name that it has dropped. That may have been removed, or in a mount, only looked up
/// again. A file may also really be called so.
pub struct Target(PathBuf);

impl Target {
    pub fn of(link: &str) -> Option<Self> {
        std::fs::read_link(link).ok().map(Self)
    }

    fn dropped_name(&self) -> Option<&Path> {
        let name = self.0.as_os_str().as_bytes().strip_suffix(b" (deleted)")?;
        Some(OsStr::from_bytes(name).as_ref())
    }

    /// Whether its path ends with these names, or did when it was dropped.
    pub fn ends_with(&self, names: &[u8]) -> bool {
        let mut paths = self.dropped_name().into_iter().chain([&*self.0]);
        paths.any(|path| path.ends_with(OsStr::from_bytes(names)))
    }

    /// Its path, if it has one that the kernel has not dropped.
    pub fn present_path(self) -> Option<PathBuf> {
        (self.0.is_absolute() && self.dropped_name().is_none()).then_some(self.0)
    }
}

/// The inodes of its current directory and of all that it has open.
pub fn inodes_held(pid: u32) -> Vec<u64> {
    let open = std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let open = open.filter_map(|it| it.path().into_os_string().into_string().ok());
    let paths = open.chain([format!("/proc/{pid}/cwd")]);
    paths.filter_map(|path| Some(remembered(&path)?.stx_ino)).collect()
}

/// Whether its current directory is called `name`, and the kernel knows that by one of `inodes`.
pub fn stands_in(pid: u32, name: &[u8], inodes: [u64; 2]) -> bool {
    let link = format!("/proc/{pid}/cwd");
    Target::of(&link).is_some_and(|target| target.ends_with(name))
        && remembered(&link).is_some_and(|it| inodes.contains(&it.stx_ino))
}

/// Whether `pid` may have a descriptor from `opener`, on the file that the kernel knows by one of `inodes`.
/// It is one that `writes`, or one that does not.
pub fn has_inherited(pid: u32, opener: u32, inodes: [u64; 2], writes: bool) -> bool {
    const KCMP_FILE: libc::c_long = 0;
    let descriptors = |pid: u32| {
        let links = std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        let suits = |link: std::fs::DirEntry| {
            // A link's own mode shows how its descriptor was opened.
            ((link.metadata().ok()?.mode() & libc::S_IWUSR != 0) == writes).then_some(())?;
            inodes.contains(&remembered(link.path().to_str()?)?.stx_ino).then_some(())?;
            link.file_name().to_str()?.parse::<libc::c_ulong>().ok()
        };
        Vec::from_iter(links.filter_map(suits))
    };
    // SAFETY: it takes only numbers. Where it fails, the two may be the same.
    let differs = |own: libc::c_ulong, other: libc::c_ulong| unsafe {
        libc::syscall(libc::SYS_kcmp, pid, opener, KCMP_FILE, own, other) > 0
    };
    // The opener may have closed its own.
    let openers = std::cell::LazyCell::new(|| descriptors(opener));
    let is_shared = |own| openers.is_empty() || !openers.iter().all(|&other| differs(own, other));
    descriptors(pid).into_iter().any(is_shared)
}
