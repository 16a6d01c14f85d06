//! Whose code called `fstat`.
//!
//! A library that opens a file calls it to choose a buffer, and a program calls it to learn the
//! size. The requests are alike, but the return addresses are not.

use std::path::PathBuf;

use procfs::process::{MMPermissions, MMapPath, Process};

use super::{sight, syscall};

/// glibc's wrapper keeps at most a frame pointer and its padding above the return address.
const STACK_WORDS: usize = 4;

pub struct Site {
    pub descriptor: u64,
    /// The program or library, by a path that the server can open.
    pub file: PathBuf,
    /// The return address, as an offset in that.
    pub offset: u64,
}

/// `None` if the thread, which is waiting for this mount, is in another call or cannot be seen.
pub async fn of_fstat(tid: u32) -> Option<Site> {
    let call = syscall::Raw::of(tid).await?;
    let is_fstat = call.number == libc::SYS_fstat
        || call.number == libc::SYS_newfstatat && call.arguments[3] == libc::AT_EMPTY_PATH as u64;
    // On other processors, the return address is in a register.
    if !is_fstat || !cfg!(target_arch = "x86_64") {
        return None;
    }
    let stack = sight::memory(tid, call.stack, STACK_WORDS * 8).await?;
    let find = move || {
        let maps = Process::new(tid as i32).ok()?.maps().ok()?;
        let (map, address) = stack.as_chunks().0.iter().find_map(|word| {
            let address = u64::from_ne_bytes(*word);
            let map = maps.iter().find(|map| (map.address.0..map.address.1).contains(&address))?;
            map.perms.contains(MMPermissions::EXECUTE).then_some((map, address))
        })?;
        let MMapPath::Path(path) = &map.pathname else { return None };
        Some(Site {
            descriptor: call.arguments[0],
            file: PathBuf::from(format!("/proc/{tid}/root")).join(path.strip_prefix("/").ok()?),
            offset: address - map.address.0 + map.offset,
        })
    };
    sight::aside(find).await
}

impl Site {
    pub fn file_name(&self) -> &str {
        self.file.file_name().and_then(|name| name.to_str()).unwrap_or_default()
    }
}
