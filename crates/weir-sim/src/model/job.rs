//! A job that fills a folder and is retried until it succeeds, and those who wait for it.
//!
//! Its reference is a staged run: a retry starts with nothing unfinished, no wait ends before the
//! files are committed, and the result is the last attempt's.

use weir_core::{
    Attempt, Author, DirId, Kind, Meta, Name, Over, Refusal, Request, Shape, ShardOp, Symlink,
};
use weir_fs::awaiting::{await_all, await_commit};

use super::round::{Round, Task};
use crate::host::Fs;

const PARTS: [&str; 2] = ["first", "last"];
const LINK: &str = "latest";

fn folder(round: &Round) -> Name {
    format!("job{}", round.number)[..].into()
}

fn signed_by(attempt: Attempt) -> Meta {
    Meta { atime_ns: attempt.number as i64, ..Meta::default() }
}

impl Task {
    /// Says whether the job has run to its end.
    pub async fn fill_folder(&self) -> Result<bool, Refusal> {
        let (fs, attempt, name) = (&self.fs, self.attempt, folder(&self.round));
        let (meta, author) = (signed_by(attempt), Some(Author::Task(attempt)));
        fs.restore_earlier_attempts("job", attempt, &self.stores).await?;
        let entry = match fs.resolve(&name, true).await {
            Ok((_, entry)) => entry,
            Err(_) => fs.mkdir(DirId::ROOT, name, meta, Some(attempt)).await?,
        };
        let Kind::Dir(dir) = entry.kind else { return Err(Refusal::NotDir) };
        fs.walk(dir, |found| {
            // One that has been fenced without its node may see what its repeat writes.
            let is_later = found.entry.meta.atime_ns > meta.atime_ns;
            if found.entry.file().is_some_and(|it| it.current.state.sum().is_none()) && !is_later {
                self.broken("retries", format!("a clean retry has met {found:?}"));
            }
        })
        .await;
        let new_at = Some(Symlink::place(dir, LINK.as_bytes()));
        let link = Symlink { target: PARTS[1].into(), maker: Some(attempt), new_at };
        match fs
            .call(Request::Shard(
                dir.shard(),
                ShardOp::Symlink { dir, name: LINK.into(), meta, link },
            ))
            .await
        {
            Ok(_) | Err(Refusal::Exists) => {}
            Err(refusal) => return Err(refusal),
        }
        let mut files = Vec::new();
        for part in PARTS {
            self.rest().await;
            let (writer, _) = fs
                .create(dir, part.into(), Shape::default(), meta, Over::Anything, None, 0, author)
                .await?;
            let id = self.server.keep(writer);
            self.server.write_at(id, 0..100).await.ok();
            files.push((part, id));
        }
        self.rest().await;
        let ends_well = self.roll(3) > 0 && !self.is_fenced();
        for (part, id) in files {
            if ends_well {
                self.round.finished.borrow_mut().push(part);
                self.server.commit(id).await?;
            } else {
                self.server.fail(id).await?;
            }
        }
        Ok(ends_well)
    }
}

/// Waits for the folder, or for its link. An attempt's failure may end that with an error.
pub async fn wait(fs: &Fs, round: &Round, is_for_link: bool) -> Result<(), String> {
    let has_come = match is_for_link {
        true => await_commit(fs, &folder(round).join(LINK.as_bytes())).await.is_ok(),
        false => await_all(fs, &[folder(round)]).await.is_ok(),
    };
    match has_come && !round.finished.borrow().contains(&PARTS[1]) {
        true => {
            Err(format!("a wait in {} ended before its last file's commit began", folder(round)))
        }
        false => Ok(()),
    }
}

pub async fn check_result(fs: &Fs, round: &Round, last: Attempt) -> Result<(), String> {
    for part in PARTS {
        let found = fs.resolve(&folder(round).join(part.as_bytes()), true).await;
        let is_right = found.as_ref().is_ok_and(|(_, entry)| {
            entry.meta.atime_ns == signed_by(last).atime_ns
                && entry
                    .file()
                    .is_some_and(|it| it.current.state.sum().is_some() && !it.current.is_lost())
        });
        if !is_right {
            return Err(format!("{last:?} has succeeded, and its {part} is {found:?}"));
        }
    }
    Ok(())
}
