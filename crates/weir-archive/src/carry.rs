//! Saving a freed file under its new name, from the copy under its old one.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;

use rustix::fs::{self, AtFlags, FileType};
use weir_core::{Action, Debts, Departure, Likeness, Name, Rank, ShardId};

use crate::fence::{ASIDE, list, open_file, personal_aside};
use crate::likeness::{Match, compare};
use crate::order::Debt;
use crate::target::{Flaws, Target, descend, place_aside};

/// The copies that are yet to be carried, by their paths.
#[derive(Default)]
pub struct Departures(BTreeMap<Vec<u8>, Vec<Departure>>);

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
        let may_replace = debt.is_leaf()
            || debt.is_mirror()
            || debt.folder().is_some_and(|it| it.seen.reviews > 0);
        let below = self.0.range(inside.to_vec()..);
        let below = below.take_while(|(path, _)| may_replace && path.starts_with(&inside));
        let above = debt.path().ancestors().filter_map(|path| self.0.get(path));
        // In a log of edition 2, a file has a lower number than a folder that it replaces.
        let is_before = |it: &&Departure| {
            it.rank < debt.rank() || debt.is_leaf() && it.path.starts_with(&inside)
        };
        let all = above.chain(below.map(|(_, all)| all));
        all.filter_map(|all| all.iter().filter(is_before).max_by_key(|it| it.rank))
            .cloned()
            .collect()
    }
}

/// The indexes of the debts whose copy another folder's round has yet to bring to their old path.
pub fn awaiting_copies(debts: &[Debt], arrivals: &[(Name, Rank)]) -> Vec<usize> {
    let mut first = BTreeMap::new();
    for (path, rank) in arrivals {
        let first = first.entry(path).or_insert(rank);
        *first = rank.min(*first);
    }
    let waits = |&index: &usize| match debts[index].action() {
        Some(Action::Carry { from, .. }) => {
            first.get(&from.path).is_some_and(|it| **it < from.rank)
        }
        _ => false,
    };
    (0..debts.len()).filter(waits).collect()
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

    /// Saves under `path` the copy that `from` has left. False if there is none.
    pub fn carry(
        &self,
        path: &Name,
        from: &Departure,
        file: Likeness,
        flaws: &Flaws,
    ) -> io::Result<bool> {
        let is_back = (path, &self.save_to) == (&from.path, &from.save_to);
        if is_back && self.holds(path, file)? {
            return Ok(true);
        }
        let top = OwnedFd::from(File::open(&from.save_to)?);
        let shelter = self.aside().join(&place_aside(&from.path, from.at_ns));
        let fetch = |source| self.fetch(&top, source, file, from.is_protected);
        let mut draft = fetch(&shelter)?;
        if draft.is_none() {
            // Another folder's round may give the path to a newer file meanwhile.
            let in_place = fetch(&from.path)?;
            draft = fetch(&shelter)?.or(in_place);
        }
        if draft.is_none() {
            let places = places_aside(&top, &from.path)?;
            let mut drafts = places.iter().map(|place| self.fetch(&top, place, file, true));
            draft = drafts.find_map(Result::transpose).transpose()?;
        }
        let Some(draft) = draft else {
            let Departure { save_to, path: from, .. } = from;
            tracing::warn!("{path} has been freed, and {save_to:?} has no copy of it at {from}");
            return Ok(false);
        };
        self.install_file(&draft, path, file, flaws, false).map(|()| true)
    }

    /// Makes a draft of the file at `path` below `top`, if it is a copy of `file`. Unless that `needs_proof`, the
    /// size will do for one that cannot be read, or if no more is known.
    fn fetch(
        &self,
        top: &OwnedFd,
        path: &Name,
        file: Likeness,
        needs_proof: bool,
    ) -> io::Result<Option<String>> {
        let found = find_like(top, path, file)?;
        let Some((dir, _)) = found.filter(|(_, is_proved)| *is_proved || !needs_proof) else {
            return Ok(None);
        };
        let name = path.split().1;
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

/// If the file at `path` may be a copy of `file`, its folder, and whether it is proved to be.
pub fn find_like(
    top: &OwnedFd,
    path: &Name,
    file: Likeness,
) -> io::Result<Option<(OwnedFd, bool)>> {
    let (above, name) = path.split();
    let Some(dir) = descend(top.try_clone()?, above)? else { return Ok(None) };
    let found = compare(&dir, name, file)?;
    Ok((found != Match::No).then_some((dir, found == Match::Proved)))
}

/// Where a file at `path` may have been set aside, alone or with a folder that it was in.
fn places_aside(top: &OwnedFd, path: &Name) -> io::Result<Vec<Name>> {
    let mut places = Vec::new();
    let folders = path.ancestors().filter(|above| !above.is_empty());
    for (aside, above) in
        folders.flat_map(|above| [(ASIDE.into(), above), (personal_aside(), above)])
    {
        let versions = Name::from(aside.as_bytes()).join(above);
        let Some(dir) = descend(top.try_clone()?, &versions)? else { continue };
        for time in list(dir)? {
            places
                .push([&versions.join(time.as_bytes()), &path[above.len()..]].concat()[..].into());
        }
    }
    Ok(places)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fence::Fence;

    #[test]
    fn a_copy_is_known_by_its_sum_or_for_a_condensed_name_by_its_size() {
        let top = tempfile::tempdir().unwrap();
        std::fs::write(top.path().join("a"), "sky").unwrap();
        let fence = Fence::raise(File::open(top.path()).unwrap().into(), 7).unwrap();
        let (save_to, (rules, changed)) = (top.path().display().to_string(), Default::default());
        let from = Departure {
            path: "a".into(),
            save_to: save_to.clone(),
            rank: (1, 1),
            at_ns: 1,
            is_protected: false,
        };
        let target = Target { fence, save_to, rules, changed };
        let [same, other] = [b"sky", b"sea"].map(|bytes| weir_store::crc(bytes));
        for (name, crc) in [("same", same), ("other", other), ("condensed", 0)] {
            target
                .carry(
                    &name.into(),
                    &from,
                    weir_core::Sum { bytes: 3, crc }.into(),
                    &Flaws::default(),
                )
                .unwrap();
            assert_eq!(top.path().join(name).exists(), name != "other", "{name}");
        }
    }
}
