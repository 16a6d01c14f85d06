//! File calls as a careful program makes them.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::Path;

/// Creates a file, and its directories if they are missing.
pub fn create(path: &Path) -> io::Result<File> {
    match (File::create(path), path.parent()) {
        (Err(error), Some(parent)) if error.kind() == ErrorKind::NotFound => {
            fs::create_dir_all(parent)?;
            File::create(path)
        }
        (result, _) => result,
    }
}

/// Closes a file and reports the result, which dropping it would hide.
pub fn close(file: File) -> io::Result<()> {
    Ok(nix::unistd::close(file)?)
}

/// Fills `buffer`. A count short of its length means that the end-of-file was met.
pub fn read_full(file: &mut impl Read, buffer: &mut [u8]) -> io::Result<usize> {
    let mut count = 0;
    while count < buffer.len() {
        match file.read(&mut buffer[count..]) {
            Ok(0) => break,
            Ok(more) => count += more,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(count)
}

/// A buffer for one call, on a page boundary so that its speed does not depend on the allocator.
pub struct CallBuffer {
    storage: Vec<u8>,
    bytes: usize,
}

impl CallBuffer {
    const ALIGN_BYTES: usize = 4096;

    pub fn new(bytes: usize) -> Self {
        // Not zeros, so that the pages are touched before any timing starts.
        Self { storage: vec![1; bytes + Self::ALIGN_BYTES], bytes }
    }

    pub fn get(&mut self) -> &mut [u8] {
        let skip = self.storage.as_ptr().addr().wrapping_neg() % Self::ALIGN_BYTES;
        &mut self.storage[skip..skip + self.bytes]
    }
}
