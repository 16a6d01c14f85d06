//! Naming again what a re-formed shard's loss has left with no name.
//!
//! It gets its old name if that is to be had, and otherwise one at the top of the mount.

use weir_rules::{DirCommit, DirRule};

use super::node_death::after_a_loss;
use super::trips::Receipt;
use super::unsaved::each_generation;
use super::{Dir, Shard};
use crate::{DirId, DirInfo, Incarnation, Kind, Meta, Name, Refusal, Rename, ShardOp};
use weir_proto::output::Output;
use weir_proto::shard_types::MAX_NAME_BYTES;
use weir_proto::shard_types::Since;
use weir_proto::shard_types::Trip;

impl Shard {
    /// Takes back an entry whose target has forgotten it.
    pub(super) fn take_back(&mut self, mender: Incarnation, trip: &Trip, output: &mut Output) {
        let Some(Receipt { dir, name, mut entry, .. }) = self.receipts.of(trip) else { return };
        let spare = spare_name(&format!("{:x}", trip.inode), &name);
        if self.is_leaving(dir, &spare) {
            return;
        }
        entry.inode = trip.inode;
        each_generation(&mut entry, |it| *it = after_a_loss(it, output.at_ns));
        let rename_to = |to_dir, to| {
            let it = Rename { no_replace: true, ..Rename::new((dir, spare.clone()), (to_dir, to)) };
            ShardOp::Rename(it)
        };
        for (to_dir, to) in [(dir, name), (DirId::ROOT, spare.clone())] {
            let op = rename_to(to_dir, to);
            let transfer = self.transfer(mender, to_dir.shard(), op, entry.clone(), output);
            if to_dir.shard() != self.id {
                // The leader carries it on, and its arrival replaces the receipt.
                return self.transfers.begin((dir, spare), transfer);
            } else if self.receive(transfer, output).is_ok() {
                return;
            }
        }
    }

    /// For a shard that may have lost commits. A step's success, or another file's commit, no longer
    /// proves that a directory which waits for that has all its members.
    pub fn doubt_members(&mut self) {
        Vec::from_iter(self.dirs.keys().copied()).into_iter().for_each(|dir| self.doubt(dir));
    }

    /// The same for directories whose paths or rules have changed, if they were doubted under the old ones or may
    /// be catching up with the lost time.
    pub(super) fn doubt_if_mending(&mut self, dirs: impl IntoIterator<Item = DirId>) {
        let is_mending = self.needs_mending() && self.following.is(Since::MendingDoubtsMembers);
        for dir in dirs {
            if is_mending || self.dirs.get(&dir).is_some_and(|it| it.is_doubted) {
                self.doubt(dir);
                self.touched.push(dir);
            }
        }
    }

    /// See [`TrailOp::Revive`](super::trails::TrailOp::Revive). Made afresh by a later task, it would fire with
    /// only that one's members.
    pub(super) fn revive(&mut self, dir: DirId, path: Name) -> Result<(), Refusal> {
        if self.dirs.contains_key(&dir) {
            return Ok(());
        } else if !self.needs_mending()
            || !self.rules.pipeline.dir_rule(&path).is_some_and(has_no_count)
        {
            return Err(Refusal::NotFound);
        }
        self.make_dir(dir, DirInfo { made_at: self.following.version, ..Dir::at(path).info })?;
        self.doubt(dir);
        Ok(())
    }

    fn doubt(&mut self, dir: DirId) {
        let Some(dir) = self.dirs.get_mut(&dir).filter(|it| !it.info.fired) else { return };
        let (pipeline, path) = (&self.rules.pipeline, &dir.info.path);
        dir.is_doubted = self.following.is(Since::MendingDoubtsMembers);
        let may_end_short = match pipeline.dir_rule(path) {
            Some(rule) => has_no_count(rule),
            None => {
                let mut readers = pipeline.files.iter().flat_map(|rule| &rule.readers);
                dir.is_doubted
                    && readers.any(|it| !pipeline.inflows_to_listing(it, path).is_empty())
            }
        };
        dir.info.work.missing += u64::from(may_end_short);
    }

    /// Names a folder in `dir`, unless another run has done so. The leader then gives it its path.
    pub(super) fn adopt(
        &mut self,
        dir: DirId,
        name: Name,
        child: DirId,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        if !self.entry(dir, &name).is_ok_and(|it| it.kind == Kind::Dir(child)) {
            let [atime_ns, mtime_ns, ctime_ns] = [output.at_ns; 3];
            // Its mode was lost with its entry.
            let meta = Meta { mode: 0o700, atime_ns, mtime_ns, ctime_ns };
            self.link(dir, name.clone(), meta, Kind::Dir(child), None, output)?;
            self.moves.open.insert((dir, name), output.version);
        }
        Ok(())
    }
}

fn has_no_count(rule: &DirRule) -> bool {
    !matches!(rule.commit, DirCommit::Files { .. })
}

pub(super) fn spare_name(id: &str, old: &[u8]) -> Name {
    let name = [format!("weir-recovered-{id}-").as_bytes(), old].concat();
    name[..name.len().min(MAX_NAME_BYTES)].into()
}
