//! The second half of a directory's rename: giving it, and all below it, their new paths.
//!
//! Those may be in any shard. The rename's entry therefore leaves a mark, which stays until somebody
//! has walked the subtree: the renamer, or else the shard's leader. Walks may overlap in any order.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Shard, take_number};
use crate::{Answer, DirId, Entry, Kind, Name, Outcome, Query, Refusal, Request, ShardOp};
use weir_proto::output::Output;

#[derive(Default, Serialize, Deserialize)]
pub struct Moves {
    /// The new name of each directory that is yet to be walked, and the version of its rename.
    pub(super) open: BTreeMap<(DirId, Name), u64>,
    /// For each directory that has moved, its parent's version when its path was read there. A shard
    /// that it moves to sets its clock past the last one's, so these are in order.
    pub(super) placed_at: BTreeMap<DirId, u64>,
}

impl Shard {
    /// The paths that the directories in `dir` should have, or only the one called `name`.
    pub fn paths(&self, dir: DirId, name: Option<&Name>) -> Outcome {
        let mut children = Vec::new();
        if let Ok(parent) = self.dir(dir) {
            let child = |(name, entry): (Name, Entry)| match entry.kind {
                Kind::Dir(child) if !self.is_leaving(dir, &name) => {
                    Some((child, parent.info.path.join(&name)))
                }
                _ => None,
            };
            match name {
                Some(name) => children
                    .extend(parent.entries.get(name).and_then(|it| child((name.clone(), it)))),
                None => children.extend(parent.entries.iter().filter_map(child)),
            }
        }
        let number = self.dir(dir).ok().map(|dir| dir.info.number);
        let number = number.filter(|_| children.iter().any(|(_, path)| self.saves_within(path)));
        Outcome::Paths { version: self.version(dir), children, number }
    }

    /// A directory that has been removed meanwhile needs no path.
    pub(super) fn give_path(
        &mut self,
        dir: DirId,
        path: Name,
        version: u64,
        number: u64,
        output: &mut Output,
    ) {
        let is_news = self.moves.placed_at.get(&dir).is_none_or(|&last| last < version);
        let moves = self.dir(dir).is_ok_and(|it| it.info.path != path);
        if is_news && self.set_path(dir, path, number, output).is_ok() {
            self.moves.placed_at.insert(dir, version);
            self.doubt_if_mending(moves.then_some(dir));
        }
    }

    pub(super) fn end_move(&mut self, place: (DirId, Name), version: u64) {
        if self.moves.open.get(&place).is_some_and(|&renamed_at| renamed_at <= version) {
            self.moves.open.remove(&place);
        }
    }
}

/// Walks the directory called `name` in `dir`, with `call` to make requests. Returns the directories
/// that it met.
pub async fn finish_move<F: Future<Output = Answer>>(
    dir: DirId,
    name: Name,
    call: impl Fn(Request) -> F,
) -> Result<BTreeSet<DirId>, Refusal> {
    let (mut pending, mut met) = (vec![(dir, Some(name.clone()))], BTreeSet::new());
    let (mut began_at, mut taken) = (None, None);
    while let Some((dir, name)) = pending.pop() {
        let Outcome::Paths { version, children, number: parents } =
            call(Request::Query(Query::Paths { dir, name })).await?
        else {
            return Err(Refusal::Invalid("the catalog gave no paths".into()));
        };
        began_at.get_or_insert(version);
        if parents.is_some() && taken.is_none() {
            taken = Some(take_number(&call).await?);
        }
        // Another walk may have given their parent a greater one.
        let number = parents.max(taken).unwrap_or_default();
        for (dir, path) in children {
            call(Request::Shard(dir.shard(), ShardOp::SetPath { dir, path, version, number }))
                .await?;
            pending.extend(met.insert(dir).then_some((dir, None)));
        }
    }
    let end = ShardOp::EndMove { dir, name, version: began_at.unwrap_or_default() };
    call(Request::Shard(dir.shard(), end)).await.map(|_| met)
}
