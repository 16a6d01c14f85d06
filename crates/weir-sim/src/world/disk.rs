//! A node's logs, with the writes that are not durable yet.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use fastrand::Rng;
use weir_core::{GroupId, LogWrite};

#[derive(Clone, Default)]
pub struct Disk {
    pub logs: BTreeMap<GroupId, Vec<Vec<u8>>>,
    pub level: weir_core::Level,
    unsynced: VecDeque<(u64, Vec<LogWrite>)>,
    busy_until: Duration,
}

impl Disk {
    /// Returns when the batch will be durable: at `earliest`, but never before an older one.
    pub(super) fn write(
        &mut self,
        batch: u64,
        writes: Vec<LogWrite>,
        earliest: Duration,
    ) -> Duration {
        self.unsynced.push_back((batch, writes));
        self.busy_until = self.busy_until.max(earliest);
        self.busy_until
    }

    /// Finishes no new write before then.
    pub fn hang_until(&mut self, at: Duration) {
        self.busy_until = self.busy_until.max(at);
    }

    /// How many bytes wait in memory to be written.
    pub fn unsynced_bytes(&self) -> usize {
        let bytes = self.unsynced.iter().flat_map(|(_, writes)| writes).map(|write| match write {
            LogWrite::Append(_, record) | LogWrite::Replace(_, record) => record.len(),
            LogWrite::Erase(_) => 0,
        });
        bytes.sum()
    }

    pub(super) fn sync_oldest(&mut self) -> Option<u64> {
        let (batch, writes) = self.unsynced.pop_front()?;
        writes.into_iter().for_each(|write| self.apply(write));
        Some(batch)
    }

    /// Keeps a random prefix of what was not durable.
    pub fn crash(&mut self, rng: &mut Rng) {
        let writes: Vec<LogWrite> = self.unsynced.drain(..).flat_map(|(_, batch)| batch).collect();
        let kept = rng.usize(..=writes.len());
        writes.into_iter().take(kept).for_each(|write| self.apply(write));
        self.busy_until = Duration::ZERO;
    }

    fn apply(&mut self, write: LogWrite) {
        match write {
            LogWrite::Append(group, record) => self.logs.entry(group).or_default().push(record),
            LogWrite::Replace(group, record) => drop(self.logs.insert(group, vec![record])),
            LogWrite::Erase(group) => drop(self.logs.remove(&group)),
        }
    }
}
