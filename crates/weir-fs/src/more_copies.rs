//! A committed file gets the copies that a rule asks for before a rename brings it under that rule.
//!
//! The shard would see to them afterwards, but a reader of the new name would not wait for that.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use weir_core::{Copies, Entry, GenId, Kind, Name, Refusal, Rename, Request, ShardOp, State};

use crate::{Fs, Host};

const AT_ONCE: usize = 64;
/// A file's holders are looked at after this long, and then twice as long each time, up to the second.
const LOOK_AFTER: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(200)];
/// A copy is given as long as it takes to replace two silent nodes, and its size at this rate.
const TIMEOUTS: u32 = 3;
const SLOWEST_BYTES_PER_S: u64 = 4 << 20;

impl<H: Host> Fs<H> {
    pub(crate) async fn copy_for_new_rule(&self, rename: &Rename) -> Result<(), Refusal> {
        let pipeline = self.pipeline();
        if pipeline.most_copies() == Copies::default() {
            return Ok(());
        }
        let to = self.look(rename.to_dir, |view| view.info().path.join(&rename.to)).await;
        if !pipeline.adds_copies_within(&to) {
            return Ok(());
        }
        let (mut short, mut bytes) = (Vec::new(), 0_u64);
        let mut note = |path: &Name, entry: &Entry| {
            let copies = pipeline.copies(path);
            if let Some(file) = entry.file().map(|file| &file.current)
                && copies > Copies::default()
                && (file.has_fewer(copies) || file.state != State::Growing && file.lacks_holders())
            {
                short.push((file.id, copies));
                bytes = bytes.saturating_add(file.state.sum().map_or(0, |sum| sum.bytes));
            }
        };
        match self.look(rename.from_dir, |view| view.get(&rename.from)).await {
            Some(Entry { kind: Kind::Dir(top), .. }) => {
                self.walk(top, |found| note(&to.join(&found.path), &found.entry)).await
            }
            // The rename of a file that grows here says how many it is to have.
            Some(entry) if rename.shape.is_none() => note(&to, &entry),
            _ => {}
        }
        let patience =
            self.node_timeout() * TIMEOUTS + Duration::from_secs(bytes / SLOWEST_BYTES_PER_S);
        let each = stream::iter(short).map(|(id, copies)| self.add_copies(id, copies, patience));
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
