//! A committed file gets the copies that a rule asks for before a rename brings it under that rule.
//!
//! The shard would see to them afterwards, but a reader of the new name would not wait for that.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use weir_core::{
    Copies, DirId, Entry, GenId, Generation, Kind, Name, Refusal, Rename, Request, ShardOp, State,
};

use crate::trees::Walked;
use crate::{Fs, Host};

const AT_ONCE: usize = 64;
/// A file's holders are looked at after this long, and then twice as long each time, up to the second.
const LOOK_AFTER: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(200)];
/// A copy is given as long as it takes to replace two silent nodes, and its size at this rate.
const TIMEOUTS: u32 = 3;
const SLOWEST_BYTES_PER_S: u64 = 4 << 20;

/// A generation that has yet to get so many copies.
struct Short {
    id: GenId,
    copies: Copies,
    bytes: u64,
}

impl<H: Host> Fs<H> {
    pub(crate) async fn copy_for_rename(&self, rename: &Rename) -> Result<(), Refusal> {
        let Some(to) = self.path_with_more_copies(rename.to_dir, &rename.to).await else {
            return Ok(());
        };
        let mut short = Vec::new();
        match self.look(rename.from_dir, |view| view.get(&rename.from)).await {
            Some(Entry { kind: Kind::Dir(top), .. }) => {
                let note = |found: Walked| {
                    short.extend(self.short_at(&to.join(&found.path), found.entry.generations()))
                };
                self.walk(top, note).await
            }
            // The rename of a file that grows here says how many that is to have.
            Some(entry) => {
                short = self.short_at(&to, entry.generations().skip(rename.shape.is_some().into()))
            }
            None => {}
        }
        self.add_all(short).await
    }

    /// The same for a file that is to grow again under its new name. Should that fail, a restore shows
    /// `source` there.
    pub async fn copy_for_regrowth(
        &self,
        source: GenId,
        dir: DirId,
        name: &Name,
    ) -> Result<(), Refusal> {
        let Some(to) = self.path_with_more_copies(dir, name).await else { return Ok(()) };
        let found = self.locate(source).await.map(|found| found.generation);
        self.add_all(self.short_at(&to, found.iter())).await
    }

    async fn path_with_more_copies(&self, dir: DirId, name: &Name) -> Option<Name> {
        let pipeline = Some(self.pipeline()).filter(|it| it.most_copies() > Copies::default())?;
        let path = self.look(dir, |view| view.info().path.join(name)).await;
        pipeline.adds_copies_within(&path).then_some(path)
    }

    fn short_at<'a>(&self, path: &Name, files: impl Iterator<Item = &'a Generation>) -> Vec<Short> {
        let copies = self.pipeline().copies(path);
        let short = files.filter(|file| {
            let is_repaired = matches!(file.state, State::Committed(_)) && file.lacks_holders();
            file.has_fewer(copies) || is_repaired && copies > Copies::default()
        });
        let bytes = |file: &Generation| file.state.sum().map_or(0, |sum| sum.bytes);
        short.map(|file| Short { id: file.id, copies, bytes: bytes(file) }).collect()
    }

    async fn add_all(&self, short: Vec<Short>) -> Result<(), Refusal> {
        let bytes = short.iter().map(|it| it.bytes).fold(0, u64::saturating_add);
        let patience =
            self.node_timeout() * TIMEOUTS + Duration::from_secs(bytes / SLOWEST_BYTES_PER_S);
        let each = stream::iter(short).map(|it| self.add_copies(it.id, it.copies, patience));
        each.buffer_unordered(AT_ONCE).try_collect().await
    }

    /// One that still grows is not waited for, since it can no longer commit with fewer.
    async fn add_copies(
        &self,
        id: GenId,
        copies: Copies,
        patience: Duration,
    ) -> Result<(), Refusal> {
        self.call(Request::Shard(id.shard(), ShardOp::RaiseCopies(id, copies))).await?;
        let ([mut pause, longest], deadline) = (LOOK_AFTER, self.now() + patience);
        while let Some(file) = self.locate(id).await.map(|found| found.generation)
            && matches!(file.state, State::Committed(_))
            && !file.holders.is_empty()
            && file.lacks_holders()
        {
            if self.now() > deadline {
                return Err(Refusal::Invalid(format!(
                    "its new rule says copies = {}, and no further node has taken one",
                    copies.count()
                )));
            }
            self.sleep(pause).await;
            pause = longest.min(pause * 2);
        }
        Ok(())
    }
}
