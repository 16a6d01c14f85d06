//! What programs do with a size. An unknown one waits for the real size, which is always right.

use crate::call::Call;
use crate::os::site::{self, Site};

/// Stands for a size that is not known yet. No program can read or allocate that much. It is a
/// whole number of pages, or `wc -c` would print it, and still huge when cut to 32 bits.
pub(crate) const UNKNOWN_SIZE: u64 = 1 << 62 | 0x7fff_f000;
/// From 3.14, Python's `read()` allocates what `open` was told, unless that is this very number.
const UNKNOWN_TO_PYTHON: u64 = i64::MAX as u64;

/// These call `fstat` as they open a file, and then read to the end whatever it said.
const STREAMING_PROGRAMS: &[&str] =
    &["cat", "cp", "dd", "gzip", "pigz", "bzip2", "xz", "awk", "gawk", "mawk", "perl"];
const STREAMING_LIBRARIES: &[&str] = &["libjava.so", "libperl.", "libruby"];
/// These go by `stat` on the path, and never poll with it.
const MEASURING_PROGRAMS: &[&str] = &["tar", "bsdtar", "cpio", "unzip", "wc"];
/// These call `stat` only on their way to an extended attribute, which never waits or fails.
const ASKING_PROGRAMS: &[&str] = &["getfattr", "attr", "xattr"];
/// These look for their input before they open it, and give up if it is missing.
pub(super) const CHECKING_PROGRAMS: &[&str] = &["cp", "diff", "install", "sort", "tar"];
/// Needed only where the server cannot see whose code made a call.
const SIZING_PROGRAMS: &[&str] = &["cmp", "grep", "head", "node", "rsync", "shuf", "split", "tail"];

/// Why a handle's first `fstat` was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Asker {
    WantsSize,
    /// It is opening the file, and will do with this stand-in.
    Opens(u64),
}

impl Call {
    pub(super) async fn asker(&self) -> Asker {
        let program = self.process().program();
        if program.starts_with("python") {
            return Asker::Opens(UNKNOWN_TO_PYTHON);
        }
        if STREAMING_PROGRAMS.contains(&&*program) {
            return Asker::Opens(UNKNOWN_SIZE);
        }
        let is_streaming = |name: &str| {
            site::is_libc(name) || STREAMING_LIBRARIES.iter().any(|start| name.starts_with(start))
        };
        match site::of(self.tid).await {
            Site::File(name) if name.trim_start_matches("lib").starts_with("python") => {
                Asker::Opens(UNKNOWN_TO_PYTHON)
            }
            Site::File(name) if name.starts_with("libgfortran") => Asker::Opens(UNKNOWN_SIZE),
            Site::File(name) if is_streaming(&name) => Asker::Opens(UNKNOWN_SIZE),
            Site::Unknown if !SIZING_PROGRAMS.contains(&&*program) && !self.measures().await => {
                Asker::Opens(UNKNOWN_SIZE)
            }
            _ => Asker::WantsSize,
        }
    }

    /// Whether the caller's `stat` of an unfinished file must wait for the commit.
    pub(super) async fn measures(&self) -> bool {
        let process = self.process();
        MEASURING_PROGRAMS.contains(&&*process.program()) || process.is_tar().await
    }

    pub(super) fn only_asks(&self) -> bool {
        ASKING_PROGRAMS.contains(&&*self.process().program())
    }
}
