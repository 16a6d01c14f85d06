//! The flags of an `open`.

use crate::processes::second_walk::Want;

/// The flags of an `open`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Access(pub i32);

impl Access {
    pub fn reads(self) -> bool {
        self.0 & libc::O_ACCMODE != libc::O_WRONLY
    }

    pub fn may_write(self) -> bool {
        self.0 & libc::O_ACCMODE != libc::O_RDONLY || self.truncates()
    }

    /// `O_RDWR` alone does not make a writer: gfortran asks for it in programs that only read.
    pub fn will_write(self) -> bool {
        !self.reads() || self.truncates()
    }

    pub fn truncates(self) -> bool {
        self.0 & libc::O_TRUNC != 0
    }

    /// The FUSE inode to ask for, if nothing is known of the file. One that truncates is never shared:
    /// were the name to change again, it could not fall back on what others have open.
    pub fn want(self) -> Want {
        match (self.truncates(), self.will_write()) {
            (true, _) => Want::Rewrite,
            (_, true) => Want::Write,
            _ => Want::Follow,
        }
    }

    pub fn appends(self) -> bool {
        self.0 & libc::O_APPEND != 0
    }
}
