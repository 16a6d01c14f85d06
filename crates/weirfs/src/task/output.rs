//! A task's standard output, where that is a file of the mount. Other tasks may print into it too.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::fs::{OFlags, SeekFrom};
use rustix::stdio::stdout;

/// Whether it adds to what the file already has.
pub fn appends() -> bool {
    rustix::fs::fcntl_getfl(stdout()).is_ok_and(|flags| flags.contains(OFlags::APPEND))
        || rustix::fs::seek(stdout(), SeekFrom::Current(0)).is_ok_and(|offset| offset > 0)
}

/// Whether `path` was opened for more than this command: its caller has it open, or another of that
/// one's children. A wrapper such as `timeout` is taken for a part of the command.
pub fn is_shared(path: &Path) -> bool {
    let of = |pid: u32, name: &str| PathBuf::from(format!("/proc/{pid}/{name}"));
    let parent = |pid| weir_process::family(pid).map_or(0, |(_, parent)| parent);
    let words = |pid| fs::read(of(pid, "cmdline")).unwrap_or_default();
    let is_file = |link: PathBuf| fs::read_link(link).is_ok_and(|target| target == path);
    let mut top = std::process::id();
    while !words(top).is_empty() && words(parent(top)).ends_with(&words(top)) {
        top = parent(top);
    }
    let caller = parent(top);
    let mut descriptors = fs::read_dir(of(caller, "fd")).into_iter().flatten().flatten();
    // A caller that closes the file has started all who share it, so they are looked for second.
    descriptors.any(|descriptor| is_file(descriptor.path())) || {
        let children = fs::read_to_string(of(caller, &format!("task/{caller}/children")));
        let children = children.unwrap_or_default();
        let mut children = children.split(' ').filter_map(|child| child.parse().ok());
        children.any(|child| child != top && is_file(of(child, "fd/1")))
    }
}
