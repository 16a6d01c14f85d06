//! The files of which the catalog cannot tell whether `save_to` has them, so that only a look there can.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;

use rustix::fs::{self, AtFlags};
use tokio::task::spawn_blocking;
use weir_core::{
    DirId, DirView, Entry, Incarnation, Likeness, Member, Name, Outcome, Query, Refusal, Request,
    SavingQuery, ShardId, Sum, Topic,
};

use crate::Node;
use weir_archive::carry::find_like;
use weir_archive::likeness::has_time;
use weir_archive::target::descend;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// It was freed under another name or other rules, and can have no copy but an earlier one.
    Freed,
    /// The catalog may have lost commits since it was saved, and one of those may have been a later version.
    /// Nothing need show that a cluster was restored from a backup, so that goes for any start.
    WentBack,
}

impl Node {
    /// A file at or below `top` that is not owed, and that its `save_to` folder does not have. One that went
    /// back comes first.
    pub async fn find_uncopied(&self, top: &Name) -> Result<Option<(Name, Doubt)>, Refusal> {
        self.serving().await;
        let mut freed = None;
        for shard in self.shards() {
            let (dirs, since_ns) = self.doubtful(shard, top).await?;
            for dir in dirs {
                self.sync(Topic::Dir(dir)).await;
                let list = |view: &DirView| {
                    let doubtful = |(name, entry): (Name, Entry)| {
                        let doubt = doubt_about(&entry, since_ns)?;
                        Some((view.info().path.join(&name), doubt, entry))
                    };
                    Vec::from_iter(view.entries().filter_map(doubtful))
                };
                for (path, doubt, entry) in self.look(dir, list).await {
                    let Some(save_to) = self.save_to(&path).filter(|_| path.is_within(top)) else {
                        continue;
                    };
                    let copy = path.clone();
                    let look = move || is_cleared(&save_to, &copy, doubt, &entry);
                    let stays = |(_, now): (_, Entry)| doubt_about(&now, since_ns) == Some(doubt);
                    let is_cleared =
                        match spawn_blocking(look).await.unwrap_or_else(|it| Err(it.into())) {
                            Err(cause) if cause.kind() == ErrorKind::NotFound => {
                                doubt.0 == Doubt::WentBack
                            }
                            seen => seen.map_err(|it| {
                                Refusal::Invalid(format!("cannot read the copy of {path}: {it}"))
                            })?,
                        };
                    if !is_cleared && self.resolve(&path, true).await.is_ok_and(stays) {
                        match doubt.0 {
                            Doubt::WentBack => return Ok(Some((path, doubt.0))),
                            Doubt::Freed => freed = freed.or(Some((path, doubt.0))),
                        }
                    }
                }
            }
        }
        Ok(freed)
    }

    /// A shard's directories at or below `top` that may have such files, and the time since which it has
    /// lost no commit.
    pub(super) async fn doubtful(
        &self,
        shard: ShardId,
        top: &Name,
    ) -> Result<(Vec<DirId>, i64), Refusal> {
        let joined = self.roster(|roster| roster.members.get(&self.spec().id).cloned());
        let (started_at, started_ns) = start_of(joined, self.incarnation());
        let query = Query::Saving(shard, SavingQuery::Doubtful { top: top.clone(), started_at });
        let Outcome::Doubtful { dirs, reformed_ns } = self.call(Request::Query(query)).await?
        else {
            return Err(Refusal::Invalid("the catalog gave no directories".into()));
        };
        Ok((dirs, reformed_ns.map_or(started_ns, |it| it.max(started_ns))))
    }
}

/// The version and the time at which a node has joined. It can lead a shard, and so save, while the roster still
/// has its membership from before the start. Everything then counts as older.
fn start_of(member: Option<Member>, own: Option<Incarnation>) -> (u64, i64) {
    let joined = member.filter(|member| Some(member.incarnation) == own);
    joined.map_or((u64::MAX, i64::MAX), |it| (it.incarnation.ordinal(), it.since_ns))
}

fn doubt_about(entry: &Entry, since_ns: i64) -> Option<(Doubt, Likeness)> {
    let file = entry.likeness()?;
    // A `chmod` or a `touch` renews the entry's time, also where that does not have the file saved again.
    let is_old = entry.meta.ctime_ns.min(file.mtime_ns.unwrap_or(i64::MAX)) <= since_ns;
    let doubt = match entry.uncopied() {
        Some(_) => Doubt::Freed,
        None if entry.file()?.current.saved && is_old => Doubt::WentBack,
        None => return None,
    };
    Some((doubt, file))
}

fn is_cleared(
    save_to: &str,
    path: &Name,
    (doubt, file): (Doubt, Likeness),
    entry: &Entry,
) -> io::Result<bool> {
    let top = OwnedFd::from(File::open(save_to)?);
    if doubt == Doubt::Freed {
        // In the folder that it was saved to, the size will do for want of a digest.
        let real = std::fs::canonicalize(save_to)?;
        let is_back =
            [Some(save_to), real.to_str()].into_iter().flatten().any(|it| entry.was_saved_to(it));
        if is_back && file.digest.is_none() {
            return Ok(find_like(&top, path, Sum { crc: 0, ..file.sum }.into())?.is_some());
        }
        return Ok(find_like(&top, path, file)?.is_some_and(|(_, is_proved)| is_proved || is_back));
    }
    // Like any other, its copy may have been moved away. One with its very time need not be read.
    let (above, name) = path.split();
    let found = descend(top.try_clone()?, above)?
        .and_then(|dir| fs::statat(dir, name, AtFlags::SYMLINK_NOFOLLOW).ok());
    let is_it = |found: fs::Stat| {
        found.st_size as u64 == file.sum.bytes
            && file.mtime_ns.is_some_and(|it| has_time(&found, it))
    };
    // An earlier release did not note the copy's time, which a freed file's `touch` leaves as it was. No
    // later version can be in a copy that was last changed before the entry.
    let is_older = |found: fs::Stat| changed_at(&found) < entry.meta.ctime_ns;
    let mtime_ns = file.mtime_ns.filter(|_| !found.is_some_and(is_older));
    Ok(found.is_none_or(is_it) || find_like(&top, path, Likeness { mtime_ns, ..file })?.is_some())
}

/// On storage that keeps whole seconds, the end of that second.
pub(super) fn changed_at(found: &fs::Stat) -> i64 {
    let nanos = if found.st_ctime_nsec == 0 { 1_000_000_000 } else { found.st_ctime_nsec as i64 };
    found.st_ctime.saturating_mul(1_000_000_000).saturating_add(nanos)
}

#[cfg(test)]
mod tests {
    use weir_core::{NodeId, Standing};

    use super::*;

    #[test]
    fn a_backups_membership_does_not_date_a_node_that_has_yet_to_join() {
        let [old, new] = [7, 9].map(|ordinal| Incarnation::new(NodeId(1), ordinal));
        let member = |incarnation| {
            Some(Member {
                incarnation,
                host: Default::default(),
                standing: Standing::Up,
                since_ns: 100,
            })
        };
        for own in [None, Some(new)] {
            assert_eq!(start_of(member(old), own), (u64::MAX, i64::MAX));
        }
        assert_eq!(start_of(member(new), Some(new)), (9, 100));
    }
}
