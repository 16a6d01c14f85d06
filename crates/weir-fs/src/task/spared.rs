//! An attempt's removal of what an earlier run of its match had committed counts as a rewrite: that version is
//! kept until a success. A command that clears its outputs may go on to find that its inputs have been freed.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use weir_core::{
    Attempt, Author, DirId, Entry, GenId, Kind, LeftoverOp, Level, Meta, Name, Outcome, Over,
    Query, Refusal, Request, Shape, ShardId, ShardOp, Started,
};
use weir_rules::Keep;

use crate::awaiting::Place;
use crate::{Fs, Host};

pub struct Spared {
    attempt: Attempt,
    /// Whether an earlier attempt may have lost its node before it saw to its own.
    is_repeat: bool,
    /// Where it has spared any.
    shards: Mutex<BTreeSet<ShardId>>,
}

impl Spared {
    pub fn of(started: &Started) -> Self {
        Self { attempt: started.attempt, is_repeat: !started.is_new_id, shards: Mutex::default() }
    }

    /// The change that removes `entry`, if that has anything to spare.
    pub fn removal(
        &self,
        node: &Fs<impl Host>,
        place: &Place,
        entry: &Entry,
        is_by_writer: bool,
    ) -> Option<ShardOp> {
        let (dir, by) = (place.dir, self.attempt);
        (entry.generations().any(|it| it.is_result_before(by)) && may_spare(node)).then(|| {
            self.shards.lock().insert(dir.shard());
            ShardOp::Leftover(LeftoverOp::Spare { dir, name: place.name.clone(), by, is_by_writer })
        })
    }

    /// For an attempt that changes nothing more. Unless it `has_succeeded`, each file comes back as the version
    /// before one that has failed, so that no reader takes it for this attempt's.
    pub async fn settle(&self, node: &Fs<impl Host>, has_succeeded: bool) -> Result<(), Refusal> {
        let mut shards = self.shards.lock().clone();
        if self.is_repeat && may_spare(node) {
            node.roster(|roster| shards.extend(roster.shards()));
        }
        let in_shard = |shard| async move {
            let mut after = None;
            while let Outcome::Spared(page) = node
                .call(Request::Query(Query::Spared { shard, last: self.attempt, after }))
                .await?
                && let Some(&(last, _)) = page.last()
            {
                after = Some(last);
                if has_succeeded {
                    let ids = page.into_iter().map(|(id, _)| id).collect();
                    node.call(Request::Shard(shard, ShardOp::Leftover(LeftoverOp::LetGo(ids))))
                        .await?;
                    continue;
                }
                for (id, path) in page {
                    match self.put_back(node, id, &path).await {
                        Ok(()) => {}
                        Err(Refusal::Retired) => return Err(Refusal::Retired),
                        // It stays spared for the next attempt.
                        Err(refusal) => tracing::warn!("{path} could not be put back: {refusal}"),
                    }
                }
            }
            Ok(())
        };
        try_join_all(shards.into_iter().map(in_shard)).await.map(drop)
    }

    async fn put_back(&self, node: &Fs<impl Host>, id: GenId, path: &Name) -> Result<(), Refusal> {
        let ((parent, name), author) = (path.split(), Some(Author::Task(self.attempt)));
        let dir = self.make_dirs(node, parent).await?;
        let over = match node.resolve_below(dir, name, true).await {
            Err(_) => Over::Nothing,
            Ok((_, entry)) => match entry.file() {
                Some(file) if entry.generations().all(|it| it.state.sum().is_none()) => {
                    Over::Generation(file.current.id)
                }
                _ => return Err(Refusal::Exists),
            },
        };
        let (shape, meta) = (Shape::default(), Meta::default());
        let created = node.create(dir, name.into(), shape, meta, over, Some(id), 0, author);
        let (writer, _) = Box::pin(created).await?;
        writer.fail("its task removed it, and then failed".into()).await
    }

    async fn make_dirs(&self, node: &Fs<impl Host>, path: &[u8]) -> Result<DirId, Refusal> {
        let (mut dir, ns) = (DirId::ROOT, node.wall_ns());
        let meta = Meta { mode: 0o755, atime_ns: ns, mtime_ns: ns, ctime_ns: ns };
        for name in path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()) {
            dir = loop {
                match node.resolve_below(dir, name, true).await {
                    Ok((_, Entry { kind: Kind::Dir(child), .. })) => break child,
                    Ok(_) => return Err(Refusal::NotDir),
                    Err(_) => match node.mkdir(dir, name.into(), meta, Some(self.attempt)).await {
                        Ok(_) | Err(Refusal::Exists) => {}
                        Err(refusal) => return Err(refusal),
                    },
                }
            };
        }
        Ok(dir)
    }
}

fn may_spare(node: &Fs<impl Host>) -> bool {
    node.roster(|roster| roster.level >= Level::SETTLED)
        && node.pipeline().files.iter().any(|rule| rule.keep != Keep::UntilDeleted)
}
