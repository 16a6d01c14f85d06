//! Whether a file in a `save_to` folder is the copy of a given one.

use std::io::{self, ErrorKind, Read};
use std::os::fd::OwnedFd;

use rustix::fs::{self, AtFlags, FileType};
use weir_core::{Digester, Likeness};

use crate::fence::{kind_of, open_file};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Match {
    No,
    /// It cannot be read, or no more than its size is known of the original.
    BySize,
    Proved,
}

/// Without a digest, it must have both the checksum and the time.
pub fn compare(dir: &OwnedFd, name: &[u8], of: Likeness) -> io::Result<Match> {
    if kind_of(dir, name)? != Some(FileType::RegularFile) {
        return Ok(Match::No);
    }
    let found = fs::statat(dir, name, AtFlags::SYMLINK_NOFOLLOW)?;
    if found.st_size as u64 != of.sum.bytes {
        return Ok(Match::No);
    } else if of.sum.bytes == 0 {
        return Ok(Match::Proved);
    } else if of.digest.is_none() && of.mtime_ns.is_some_and(|ns| !has_time(&found, ns)) {
        return Ok(Match::No);
    } else if of.digest.is_none() && of.sum.crc == 0 {
        return Ok(Match::BySize);
    }
    let mut file = match open_file(dir, name) {
        Err(cause) if cause.kind() == ErrorKind::PermissionDenied => return Ok(Match::BySize),
        file => file?,
    };
    let (mut crc, mut digester) = (weir_store::crc(&[]), Digester::default());
    let mut buffer = vec![0; 1 << 18];
    while let len @ 1.. = file.read(&mut buffer)? {
        crc = weir_store::crc_join(crc, weir_store::crc(&buffer[..len]), len as u64);
        digester.add(&buffer[..len]);
    }
    let is_it = of.digest.map_or(crc == of.sum.crc, |digest| digest == digester.digest());
    Ok(if is_it { Match::Proved } else { Match::No })
}

pub fn time_of(found: &fs::Stat) -> i64 {
    found.st_mtime.wrapping_mul(1_000_000_000).wrapping_add(found.st_mtime_nsec as i64)
}

/// What storage with a clock of each usual grain makes of a time.
pub fn as_stored(at_ns: i64) -> [i64; 4] {
    [1, 100, 1_000, 1_000_000_000].map(|grain| at_ns.wrapping_sub(at_ns.rem_euclid(grain)))
}

pub fn has_time(found: &fs::Stat, at_ns: i64) -> bool {
    as_stored(at_ns).contains(&time_of(found))
}
