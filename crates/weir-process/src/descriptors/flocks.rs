//! The `flock` that a process holds on a directory, as its descriptors show it.

use std::path::Path;

use crate::appends::remembered;
use crate::sight::aside;

pub struct Flocks {
    /// The kernel may know the directory by either.
    inodes: [u64; 2],
    /// The descriptors that it was last open under.
    known: Vec<u32>,
}

impl Flocks {
    pub fn on(inodes: [u64; 2]) -> Self {
        Self { inodes, known: Vec::new() }
    }

    /// The processes that took the locks which `pid` holds on it, in the mount at `mountpoint`. There are none if
    /// `pid` is gone or hidden.
    pub async fn lockers(&mut self, pid: u32, mountpoint: &Path) -> Vec<u32> {
        let (inodes, known) = (self.inodes, std::mem::take(&mut self.known));
        let mountpoint = mountpoint.to_string_lossy().into_owned();
        let look = move || {
            let device =
                |path: &str| remembered(path).map(|it| (it.stx_dev_major, it.stx_dev_minor));
            // A file on another disk may have the same inode.
            let is_ours = |fd: u32| device(&format!("/proc/{pid}/fd/{fd}")) == device(&mountpoint);
            let look_at = |fd: u32| {
                let info = crate::text_of(&format!("/proc/{pid}/fdinfo/{fd}")).ok()?;
                Some((fd, locker_in(&info, inodes)?.filter(|_| is_ours(fd))))
            };
            let found = Vec::from_iter(known.iter().copied().filter_map(look_at));
            if !found.is_empty() && found.len() == known.len() {
                return Some(found);
            }
            let all = std::fs::read_dir(format!("/proc/{pid}/fdinfo")).ok()?;
            let all = all.filter_map(|fd| fd.ok()?.file_name().to_str()?.parse().ok());
            Some(all.filter_map(look_at).collect())
        };
        let found = aside(look).await.unwrap_or_default();
        self.known = found.iter().map(|(fd, _)| *fd).collect();
        found.into_iter().filter_map(|(_, locker)| locker).collect()
    }
}

/// `None` if the descriptor is another file's.
fn locker_in(info: &str, inodes: [u64; 2]) -> Option<Option<u32>> {
    let field = |name| info.lines().filter_map(move |line| line.strip_prefix(name));
    inodes.contains(&field("ino:").next()?.trim().parse().ok()?).then_some(())?;
    // As in `1: FLOCK  ADVISORY  WRITE 4242 00:2c:7 0 EOF`.
    let locker = |lock: &str| lock.split_whitespace().nth(4).and_then(|pid| pid.parse().ok());
    Some(field("lock:").find(|lock| lock.contains("FLOCK")).map(|lock| locker(lock).unwrap_or(0)))
}
