//! Which system call a request belongs to.
//!
//! A LOOKUP looks the same for `open`, `stat` and `mkdir`, and for the middle and the end of a
//! path. A call that makes or removes a name must be told that a missing one is missing. Those few are
//! listed, and any other may be made to wait.

mod narrow;

use std::time::Duration;

use super::sight;

const QUICK_TRIES: u32 = 20;
const SLOW_TRIES: u32 = 500;
/// No call moves more.
const MOST_BYTES: u64 = 0x7fff_f000;
/// Where the linker puts a program that is not position-independent. Descriptors stay far below.
const LOWEST_ADDRESS: u64 = 1 << 21;

/// A waiting thread's call, as the kernel has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Raw {
    pub number: libc::c_long,
    pub arguments: [u64; 6],
    pub stack: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Syscall {
    Open {
        flags: i32,
        path_address: u64,
    },
    /// Any call that needs its name to exist, and does not open it.
    Look {
        path_address: u64,
    },
    /// `lgetxattr`, which the kernel answers by itself for a symbolic link.
    LinkAttribute {
        path_address: u64,
    },
    /// A call that makes or removes a name.
    Naming,
    /// The server may not look, or the arguments are out of sight.
    Unknown,
}

impl Raw {
    pub fn is_rename(&self) -> bool {
        match self.number {
            #[cfg(target_arch = "x86_64")]
            libc::SYS_rename => true,
            number => [libc::SYS_renameat, libc::SYS_renameat2].contains(&number),
        }
    }

    /// `None` if the thread cannot be seen, or waits outside any call.
    pub async fn of(tid: u32) -> Option<Self> {
        for tried in 0..QUICK_TRIES + SLOW_TRIES {
            match sight::call(tid).await? {
                // It has sent the request, and not yet gone to sleep.
                line if line.starts_with("running") => {}
                line => return Self::parse(&line).map(|call| narrow::as_native(tid, call)),
            }
            if tried < QUICK_TRIES {
                std::thread::yield_now();
            } else {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        }
        None
    }

    fn parse(line: &str) -> Option<Self> {
        let mut words = line.split_whitespace();
        let number = words.next()?.parse().ok()?;
        let hexadecimal = |word: &str| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok();
        let words = words.map(hexadecimal).collect::<Option<Vec<_>>>()?;
        Some(Self { number, arguments: *words.first_chunk()?, stack: *words.get(6)? })
    }

    fn meaning(self) -> Syscall {
        // A path is the first argument, unless a directory's descriptor is.
        let is_descriptor =
            self.arguments[0] < LOWEST_ADDRESS || self.arguments[0] as i32 == libc::AT_FDCWD;
        let at = usize::from(is_descriptor);
        let (path_address, flags) = (self.arguments[at], self.arguments[at + 1] as i32);
        let open = match flags & libc::O_PATH {
            0 => Syscall::Open { flags, path_address },
            _ => Syscall::Look { path_address },
        };
        match self.number {
            libc::SYS_openat => open,
            libc::SYS_mkdirat => Syscall::Naming,
            libc::SYS_lgetxattr => Syscall::LinkAttribute { path_address },
            libc::SYS_mknodat | libc::SYS_symlinkat | libc::SYS_linkat | libc::SYS_bind => {
                Syscall::Naming
            }
            libc::SYS_renameat | libc::SYS_renameat2 | libc::SYS_unlinkat => Syscall::Naming,
            #[cfg(target_arch = "x86_64")]
            libc::SYS_open => open,
            #[cfg(target_arch = "x86_64")]
            libc::SYS_mkdir => Syscall::Naming,
            #[cfg(target_arch = "x86_64")]
            libc::SYS_creat | libc::SYS_mknod | libc::SYS_symlink | libc::SYS_link => {
                Syscall::Naming
            }
            #[cfg(target_arch = "x86_64")]
            libc::SYS_rename | libc::SYS_unlink | libc::SYS_rmdir => Syscall::Naming,
            ..0 | libc::SYS_openat2 | libc::SYS_io_uring_enter | libc::SYS_io_uring_setup => {
                Syscall::Unknown
            }
            _ => Syscall::Look { path_address },
        }
    }
}

/// What the thread, which is waiting for a LOOKUP, is doing.
pub async fn current(tid: u32) -> Syscall {
    match Raw::of(tid).await {
        Some(call) if call.number == libc::SYS_openat2 => {
            as_openat(tid, call).await.map_or(Syscall::Unknown, Raw::meaning)
        }
        call => call.map_or(Syscall::Unknown, Raw::meaning),
    }
}

/// `openat2` has its flags in memory: those of `openat`, a mode, and limits on the walk.
async fn as_openat(tid: u32, mut call: Raw) -> Option<Raw> {
    let how = sight::memory(tid, call.arguments[2], 24).await?;
    let [flags, _, resolve] = how.as_chunks().0.first_chunk()?.map(u64::from_ne_bytes);
    let follows = resolve & libc::RESOLVE_NO_SYMLINKS == 0;
    call.arguments[2] = if follows { flags } else { flags | libc::O_NOFOLLOW as u64 };
    Some(Raw { number: libc::SYS_openat, ..call })
}

/// Whether the thread, which is waiting for a READLINK, may want the link itself and not what it leads to.
pub async fn reads_link(tid: u32) -> bool {
    Raw::of(tid).await.is_none_or(|call| match call.number {
        #[cfg(target_arch = "x86_64")]
        libc::SYS_readlink => true,
        number => number == libc::SYS_readlinkat,
    })
}

/// Whether the thread is seen to be in a `stat` that follows links, unlike `lstat`.
pub async fn follows_links(tid: u32) -> bool {
    let follows = |flags: u64| flags & libc::AT_SYMLINK_NOFOLLOW as u64 == 0;
    Raw::of(tid).await.is_some_and(|call| match call.number {
        #[cfg(target_arch = "x86_64")]
        libc::SYS_stat => true,
        libc::SYS_newfstatat => follows(call.arguments[3]),
        libc::SYS_statx => follows(call.arguments[2]),
        _ => false,
    })
}

/// Whether the thread is seen to be in any call but a plain `read`.
pub async fn is_other_than_read(tid: u32) -> bool {
    Raw::of(tid).await.is_some_and(|call| call.number != libc::SYS_read)
}

/// How many bytes the thread's `read` or `pread` asks for.
pub async fn read_count(tid: u32) -> Option<u64> {
    let call = Raw::of(tid).await?;
    matches!(call.number, libc::SYS_read | libc::SYS_pread64)
        .then_some(call.arguments[2].min(MOST_BYTES))
}

/// How many writes the thread has finished.
pub async fn writes_made(tid: u32) -> Option<u64> {
    let counts = sight::aside(move || crate::proc_file(tid, "io")).await?;
    counts.lines().find_map(|line| line.strip_prefix("syscw: "))?.parse().ok()
}

/// Whether the thread's write sets `O_APPEND` aside, which its request does not show.
pub async fn declines_to_append(tid: u32) -> Option<bool> {
    const RWF_NOAPPEND: u64 = 0x20;
    let call = Raw::of(tid).await?;
    Some(call.number == libc::SYS_pwritev2 && call.arguments[5] & RWF_NOAPPEND != 0)
}

/// Whether the thread is seen to write with `RWF_APPEND`, which its request does not show either.
pub async fn asks_to_append(tid: u32) -> bool {
    Raw::of(tid).await.is_some_and(|call| {
        call.number == libc::SYS_pwritev2 && call.arguments[5] & libc::RWF_APPEND as u64 != 0
    })
}

/// Whether the thread's write may have flags that cannot be seen: it is hidden, or the write is asynchronous.
pub async fn may_hide_flags(tid: u32) -> bool {
    let submissions = [libc::SYS_io_submit, libc::SYS_io_uring_enter, libc::SYS_io_uring_setup];
    Raw::of(tid).await.is_none_or(|call| submissions.contains(&call.number))
}

/// The path that the thread passed.
pub async fn path(tid: u32, path_address: u64) -> Option<Vec<u8>> {
    let mut path = sight::memory(tid, path_address, libc::PATH_MAX as usize).await?;
    path.truncate(path.iter().position(|&byte| byte == 0).unwrap_or(path.len()));
    Some(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tells_an_open_from_other_calls() {
        let line = |number| format!("{number} 0xffffff9c 0x7f00 0x80042 0x1b6 0x0 0x0 0x7ffd 0x7f");
        let parse = |line: &str| Raw::parse(line).map(Raw::meaning);
        let open = Syscall::Open { flags: 0x80042, path_address: 0x7f00 };
        assert_eq!(parse(&line(libc::SYS_openat)), Some(open));
        assert_eq!(parse(&line(libc::SYS_mkdirat)), Some(Syscall::Naming));
        assert_eq!(parse(&line(libc::SYS_unlinkat)), Some(Syscall::Naming));
        assert_eq!(parse(&line(libc::SYS_statx)), Some(Syscall::Look { path_address: 0x7f00 }));
        let statfs =
            format!("{} 0x5600000000 0x7f00 0x0 0x0 0x0 0x0 0x7ffd 0x7f", libc::SYS_statfs);
        assert_eq!(parse(&statfs), Some(Syscall::Look { path_address: 0x56_0000_0000 }));
        assert_eq!(parse("-1 0x7ffd 0x7f"), None);
    }
}
