//! The two errands that only logs of edition 1 have, which may be waiting at an upgrade.

use std::collections::HashSet;
use std::io;

use rustix::fs::{self, AtFlags, FileType};
use weir_core::Name;

use crate::fence::deliver;
use crate::target::{Target, name_key, place_aside};

impl Target {
    /// Sets aside the file at `path` if it has this size and time.
    pub fn withdraw_dated(&self, path: &Name, bytes: u64, mtime_ns: i64) -> io::Result<()> {
        let Some((dir, FileType::RegularFile)) = self.find(path)? else { return Ok(()) };
        let found = fs::statat(dir, path.split().1, AtFlags::SYMLINK_NOFOLLOW)?;
        let is_it =
            (found.st_size as u64, found.st_mtime) == (bytes, mtime_ns.div_euclid(1_000_000_000));
        if is_it { self.retire(path) } else { Ok(()) }
    }

    /// Sets aside all of `folder` but what `stays`, if it has one of the `signs`. While the new version
    /// `is_alone`, only that one goes. They gather in `TIME.part`, and once `TIME` is there, it is over.
    pub fn replace_if_taken(
        &self,
        folder: &Name,
        [signs, stays]: [&[Name]; 2],
        is_alone: bool,
        at_ns: i64,
    ) -> io::Result<()> {
        let place = place_aside(folder, at_ns);
        let part = Name::from(&[&place[..], b".part"].concat()[..]);
        let is_aside = |place: &Name| self.find_aside(place).map(|found| found.is_some());
        let mut taken = None;
        for sign in signs {
            let path = if sign.is_empty() { folder.clone() } else { folder.join(sign) };
            taken = taken.or(self.find(&path)?.map(|_| sign));
        }
        if is_aside(&place)? || taken.is_none() && (is_alone || !is_aside(&part)?) {
            return Ok(());
        }
        if let Some(file) = taken.filter(|it| is_alone && !it.is_empty()) {
            return self.set_aside(&folder.join(file), &part.join(file));
        }
        let stays: HashSet<_> = stays.iter().flat_map(Name::ancestors).collect();
        let names = self.names_below(folder)?;
        let earlier = names.iter().filter(|(below, _)| !stays.contains(&below[..]));
        self.set_aside_from(folder, &earlier.map(|(below, _)| name_key(below)).collect(), &part)?;
        let Some(aside) = self.find_aside(&part)? else { return Ok(()) };
        self.fence.check()?;
        deliver(&aside, part.split().1, &aside, place.split().1)
    }
}
