//! Telling a saved copy from any other file.
//!
//! A checksum cannot: all files of one length that end in their own CRC32C have the same one.

use std::hash::Hasher;

use siphasher::sip::SipHasher13;

use crate::{Entry, Sum};

/// Gives the same in every release, however the bytes are divided.
#[derive(Clone, Copy, Default)]
pub struct Digester(SipHasher13);

impl Digester {
    pub fn add(&mut self, bytes: &[u8]) {
        self.0.write(bytes);
    }

    pub fn digest(&self) -> u64 {
        self.0.finish()
    }
}

/// All that a file's copy can be known by.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Likeness {
    /// Its checksum is 0 if the name has been condensed.
    pub sum: Sum,
    pub digest: Option<u64>,
    pub mtime_ns: Option<i64>,
}

impl From<Sum> for Likeness {
    fn from(sum: Sum) -> Self {
        Self { sum, digest: None, mtime_ns: None }
    }
}

impl Entry {
    /// That of its current generation, if that has been committed.
    pub fn likeness(&self) -> Option<Likeness> {
        let current = &self.file()?.current;
        let own_ns = (!self.is_condensed()).then_some(self.meta.mtime_ns);
        Some(Likeness {
            sum: current.state.sum()?,
            digest: current.fingerprint.map(|it| it.digest),
            mtime_ns: current.fingerprint.map(|it| it.mtime_ns).or(own_ns),
        })
    }
}
