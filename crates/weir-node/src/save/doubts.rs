//! The files of which the catalog cannot tell whether `save_to` has them, so that only a look there can.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;

use rustix::fs::{self, AtFlags};
use tokio::task::spawn_blocking;
use weir_core::{DirView, Entry, Name, Outcome, Query, Refusal, Request, SavingQuery, Sum, Topic};

use super::carry::compare;
use super::target::{descend, time_of};
use crate::Node;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// It was freed under another name or other rules, and can have no copy but an earlier one.
    Freed,
    /// Its shard has lost commits since it was saved, and one of those may have been a later version.
    WentBack,
}

impl Node {
    /// A file at or below `top` that is not owed, and that its `save_to` folder does not have.
    pub async fn find_uncopied(&self, top: &Name) -> Result<Option<(Name, Doubt)>, Refusal> {
        for shard in self.shards() {
            let query = Query::Saving(shard, SavingQuery::Doubtful { top: top.clone() });
            let Outcome::Doubtful { dirs, reformed_ns } = self.call(Request::Query(query)).await?
            else {
                return Err(Refusal::Invalid("the catalog gave no directories".into()));
            };
            for dir in dirs {
                self.sync(Topic::Dir(dir)).await;
                let list = |view: &DirView| {
                    let doubtful = |(name, entry): (Name, Entry)| {
                        let doubt = doubt_about(&entry, reformed_ns)?;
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
                    let stays =
                        |(_, now): (_, Entry)| doubt_about(&now, reformed_ns) == Some(doubt);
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
                        return Ok(Some((path, doubt.0)));
                    }
                }
            }
        }
        Ok(None)
    }
}

fn doubt_about(entry: &Entry, reformed_ns: Option<i64>) -> Option<(Doubt, Sum)> {
    let current = &entry.file()?.current;
    let is_older = current.saved && Some(entry.meta.ctime_ns) <= reformed_ns;
    let went_back = current.state.sum().filter(|_| is_older).map(|sum| (Doubt::WentBack, sum));
    entry.uncopied().map(|sum| (Doubt::Freed, sum)).or(went_back)
}

fn is_cleared(
    save_to: &str,
    path: &Name,
    (doubt, sum): (Doubt, Sum),
    entry: &Entry,
) -> io::Result<bool> {
    let top = OwnedFd::from(File::open(save_to)?);
    if doubt == Doubt::Freed {
        // The size will do in the folder that it was saved to.
        let real = std::fs::canonicalize(save_to)?;
        let is_back =
            [Some(save_to), real.to_str()].into_iter().flatten().any(|it| entry.was_saved_to(it));
        let sum = if is_back { Sum { crc: 0, ..sum } } else { sum };
        return Ok(compare(&top, path, sum)?.is_some_and(|(_, is_proved)| is_proved || is_back));
    }
    // Like any other, its copy may have been moved away. One with its very time need not be read.
    let (above, name) = path.split();
    let found = descend(top.try_clone()?, above)?
        .and_then(|dir| fs::statat(dir, name, AtFlags::SYMLINK_NOFOLLOW).ok());
    let is_it = |found: fs::Stat| {
        (found.st_size as u64, time_of(&found)) == (sum.bytes, entry.meta.mtime_ns)
    };
    Ok(found.is_none_or(is_it) || compare(&top, path, sum)?.is_some())
}
