//! Saving a freed file under its new name, from the copy under its old one.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;

use rustix::fs::{self, AtFlags, FileType};
use weir_core::{Debts, Departure, Name, ShardId};

use super::fence::{ASIDE, kind_of, open_file};
use super::order::Debt;
use super::target::{Target, descend, place_aside};

/// The copies that are yet to be carried, by their paths.
#[derive(Default)]
pub(super) struct Departures(BTreeMap<Vec<u8>, Vec<Departure>>);

impl Departures {
    pub fn of(answers: &[(ShardId, Debts)]) -> Self {
        let mut all = Self::default();
        for departure in answers.iter().flat_map(|(_, debts)| &debts.departures) {
            all.0.entry(departure.path.to_vec()).or_default().push(departure.clone());
        }
        all
    }

    /// Those whose places `debt` may take. At each path, the copy is that of the last to leave before it.
    pub fn in_the_way_of(&self, debt: &Debt) -> Vec<Departure> {
        let inside = debt.path().join(b"");
        let may_replace = debt.is_leaf() || debt.folder().is_some_and(|it| it.seen.reviews > 0);
        let below = self.0.range(inside.to_vec()..);
        let below = below.take_while(|(path, _)| may_replace && path.starts_with(&inside));
        let above = debt.path().ancestors().filter_map(|path| self.0.get(path));
        // A file has its parent's number, which is less than that of a folder that it replaces.
        let is_before = |it: &&Departure| {
            it.rank < debt.rank() || debt.is_leaf() && it.path.starts_with(&inside)
        };
        let all = above.chain(below.map(|(_, all)| all));
        all.filter_map(|all| all.iter().filter(is_before).max_by_key(|it| it.rank))
            .cloned()
            .collect()
    }
}

impl Target {
    /// Moves a copy aside, to where [`Self::carry`] finds it.
    pub fn shelter(&self, copy: &Departure) -> io::Result<()> {
        let place = place_aside(&copy.path, copy.at_ns);
        let is_sheltered = self.find_aside(&place)?.is_some();
        match self.find(&copy.path)? {
            Some((_, FileType::RegularFile)) if !is_sheltered => self.set_aside(&copy.path, &place),
            _ => Ok(()),
        }
    }

    /// Saves under `path` the copy that `from` has left, if that has these many bytes.
    pub fn carry(&self, path: &Name, from: &Departure, bytes: u64) -> io::Result<()> {
        let shelter = Name::from(ASIDE).join(&place_aside(&from.path, from.at_ns));
        let fetch = |source| self.fetch(&from.save_to, source, bytes);
        let draft = match fetch(&shelter)? {
            Some(draft) => Some(draft),
            None => {
                // Another folder's round may give the path to a newer file meanwhile.
                let in_place = fetch(&from.path)?;
                fetch(&shelter)?.or(in_place)
            }
        };
        let Some(draft) = draft else {
            let Departure { save_to, path: from, .. } = from;
            tracing::warn!("{path} has been freed, and {save_to:?} has no copy of it at {from}");
            return Ok(());
        };
        self.install(&draft, path, false)
    }

    /// Makes a draft of the file at `path` in `save_to`, if it has these many bytes.
    fn fetch(&self, save_to: &str, path: &Name, bytes: u64) -> io::Result<Option<String>> {
        let (above, name) = path.split();
        let Some(dir) = descend(File::open(save_to)?.into(), above)? else { return Ok(None) };
        if kind_of(&dir, name)? != Some(FileType::RegularFile)
            || fs::statat(&dir, name, AtFlags::SYMLINK_NOFOLLOW)?.st_size as u64 != bytes
        {
            return Ok(None);
        }
        let draft = self.fence.new_name();
        if fs::linkat(&dir, name, &self.fence.work, &draft, AtFlags::empty()).is_err() {
            let (mut source, mut copy) = (open_file(&dir, name)?, self.fence.create(&draft)?);
            io::copy(&mut source, &mut copy)?;
            copy.set_modified(source.metadata()?.modified()?)?;
            copy.set_permissions(source.metadata()?.permissions())?;
            copy.sync_all()?;
        }
        Ok(Some(draft))
    }
}
