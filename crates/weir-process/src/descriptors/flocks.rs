//! The `flock` that a process holds on a directory, as its descriptors show it.

use crate::sight::aside;

/// The process is gone or hidden, or no longer has the directory open.
pub struct Unseen;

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

    /// Whether its lock is exclusive, if it has one.
    pub async fn held_by(&mut self, pid: u32) -> Result<Option<bool>, Unseen> {
        let (inodes, known) = (self.inodes, std::mem::take(&mut self.known));
        let look = move || {
            let look_at = |fd: u32| {
                let info = crate::text_of(&format!("/proc/{pid}/fdinfo/{fd}")).ok()?;
                Some((fd, lock_in(&info, inodes)?))
            };
            let found = Vec::from_iter(known.iter().copied().filter_map(look_at));
            if !found.is_empty() && found.len() == known.len() {
                return Some(found);
            }
            let all = std::fs::read_dir(format!("/proc/{pid}/fdinfo")).ok()?;
            let all = all.filter_map(|fd| fd.ok()?.file_name().to_str()?.parse().ok());
            Some(all.filter_map(look_at).collect())
        };
        let found = aside(look).await.ok_or(Unseen)?;
        self.known = found.iter().map(|(fd, _)| *fd).collect();
        found.into_iter().map(|(_, exclusive)| exclusive).max().ok_or(Unseen)
    }
}

/// `None` if the descriptor is another file's.
fn lock_in(info: &str, inodes: [u64; 2]) -> Option<Option<bool>> {
    let field = |name| info.lines().filter_map(move |line| line.strip_prefix(name));
    inodes.contains(&field("ino:").next()?.trim().parse().ok()?).then_some(())?;
    Some(field("lock:").find(|lock| lock.contains("FLOCK")).map(|lock| lock.contains("WRITE")))
}
