//! What a process holds: the folders from which it can follow a relative path, and its descriptors.

use std::os::unix::fs::MetadataExt;

use crate::appends::remembered;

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
    let is_called = |path: std::path::PathBuf| {
        let last = path.file_name().unwrap_or_default().as_encoded_bytes();
        last.strip_prefix(name).is_some_and(|rest| rest.is_empty() || rest == b" (deleted)")
    };
    std::fs::read_link(&link).is_ok_and(is_called)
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
