//! The flags of an `open`.

/// The flags of an `open`.
#[derive(Clone, Copy, Debug)]
pub struct Access(pub i32);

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

    pub fn appends(self) -> bool {
        self.0 & libc::O_APPEND != 0
    }
}
