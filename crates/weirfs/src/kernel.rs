//! What weir needs of Linux.

use anyhow::{Context, Result, ensure};
use procfs::KernelVersion;

const fn version(major: u8, minor: u8) -> KernelVersion {
    KernelVersion { major, minor, patch: 0 }
}

/// The first with process descriptors and `close_range`.
pub const OLDEST: KernelVersion = version(5, 11);

/// What later kernels add: since when, what, and what happens without it.
pub const FEATURES: [(KernelVersion, &str, &str); 3] = [
    (
        version(5, 16),
        "shared memory for reads and writes",
        "they all go through the mount, where small ones are 20 times slower",
    ),
    (
        version(6, 6),
        "shared mmap of a growing file",
        "programs that write through a shared mapping get ENODEV, and so do readers that map a growing file without the library",
    ),
    (
        version(6, 15),
        "exit status of a writer that has closed",
        "in a container, or before 6.6, a file fails if weir cannot see how a process that kept it open ended",
    ),
];

pub fn show(version: KernelVersion) -> String {
    format!("{}.{}", version.major, version.minor)
}

pub fn check() -> Result<()> {
    let running = KernelVersion::current()?;
    ensure!(
        running >= OLDEST,
        "weir needs Linux {} or later, and this is {}",
        show(OLDEST),
        show(running)
    );
    let device = std::fs::File::options().read(true).write(true).open("/dev/fuse");
    device.context("cannot open /dev/fuse (`weir doctor` says how to allow that)")?;
    Ok(())
}
