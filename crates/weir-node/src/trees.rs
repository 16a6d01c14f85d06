//! A directory with all that is below it: walking it, and removing it.

use futures_util::future::BoxFuture;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use weir_core::{DirId, Entry, Kind, Name, Outcome, Refusal, Request, ShardOp, Topic};

use crate::Node;

/// How many directories are read or cleared at a time.
const AT_ONCE: usize = 16;

/// A name that a walk has found.
#[derive(Clone, Debug)]
pub struct Walked {
    pub dir: DirId,
    /// From the top of the walk.
    pub path: Name,
    pub entry: Entry,
}

impl Node {
    /// Shows `visit` the names of each directory from `top` down, a parent before its children. It sees
    /// everything that was logged before the call.
    pub async fn walk(&self, top: DirId, mut visit: impl FnMut(Walked)) {
        let mut level = vec![(top, Name::default())];
        while !level.is_empty() {
            let read = |(dir, path): (DirId, Name)| async move {
                self.sync(Topic::Dir(dir)).await;
                (dir, path, self.look(dir, |view| view.entries().collect::<Vec<_>>()).await)
            };
            let mut listings = stream::iter(std::mem::take(&mut level)).map(read).buffered(AT_ONCE);
            while let Some((dir, above, entries)) = listings.next().await {
                for (name, entry) in entries {
                    let path = above.join(&name);
                    if let Kind::Dir(child) = entry.kind {
                        level.push((child, path.clone()));
                    }
                    visit(Walked { dir, path, entry });
                }
            }
        }
    }

    /// Removes all that is below `dir`, and counts the names. What is not saved yet still is.
    pub async fn clear(&self, dir: DirId) -> Result<u64, Refusal> {
        self.finish_moves().await?;
        let count = self.clear_below(dir, &Semaphore::new(AT_ONCE)).await?;
        self.sync(Topic::Dir(dir)).await;
        Ok(count)
    }

    fn clear_below<'a>(
        &'a self,
        dir: DirId,
        turns: &'a Semaphore,
    ) -> BoxFuture<'a, Result<u64, Refusal>> {
        Box::pin(async move {
            let mut total = 0;
            loop {
                let turn = turns.acquire().await;
                let answer = self.call(Request::Shard(dir.shard(), ShardOp::Clear { dir })).await;
                drop(turn);
                let (count, subdirs) = match answer {
                    Ok(Outcome::Cleared { count, subdirs }) => (count, subdirs),
                    Ok(_) | Err(Refusal::NotFound) => return Ok(total),
                    Err(refusal) => return Err(refusal),
                };
                total += count;
                let Some(subdirs) = subdirs else { continue };
                if subdirs.is_empty() {
                    return Ok(total);
                }
                let remove = |(name, child)| async move {
                    let count = self.clear_below(child, turns).await?;
                    self.remove_dir(dir, name, child).await.map(|()| count + 1)
                };
                let counts = stream::iter(subdirs).map(remove).buffer_unordered(AT_ONCE);
                total += counts.try_fold(0, |sum, count| async move { Ok(sum + count) }).await?;
            }
        })
    }
}
