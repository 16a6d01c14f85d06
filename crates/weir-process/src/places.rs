//! The folders from which a process can follow a relative path.

use crate::appends::remembered;

/// The inodes of its current directory and of all that it has open.
pub fn inodes_held(pid: u32) -> Vec<u64> {
    let open = std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let open = open.filter_map(|it| it.path().into_os_string().into_string().ok());
    let paths = open.chain([format!("/proc/{pid}/cwd")]);
    paths.filter_map(|path| Some(remembered(&path)?.stx_ino)).collect()
}
