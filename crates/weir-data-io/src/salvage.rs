//! Reading what survives of a failed generation. It is rare, so it is simple rather than fast.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};
use weir_core::{GenId, Incarnation, NodeId, Stowed};
use weir_data_logic::Host;
use weir_data_logic::message::{FRAME_BYTES, MAX_FILE_BYTES};
use weir_store::Blob;

use crate::ReadError;
use crate::files::Files;
use crate::holders::{ask, copy_out, verify};
use crate::wire::{Remains, Reply};

const RETRY: Duration = Duration::from_millis(100);

pub struct Salvage {
    holders: Vec<Incarnation>,
    /// Two copies of a file that was rewritten in place must not be mixed.
    chosen: OnceCell<Survivor>,
    /// As the catalog listed it together with `holders`.
    stowed: Option<Stowed>,
    opened: OnceCell<Arc<Blob>>,
}

/// The best of what is left of a failed generation.
#[derive(Clone, Debug)]
pub struct Survivor {
    /// None if no node that answered has any of it, or more than the overflow.
    pub node: Option<NodeId>,
    pub bytes: u64,
    /// False if a node that did not answer, or could not read its copy, may have synced bytes beyond these.
    pub is_certain: bool,
    /// Whether such a node is silent and still a member.
    pub is_awaited: bool,
    /// Whether any node has its part on a disk.
    pub is_on_disk: bool,
    /// See [`Stowed::recency`].
    pub recency: u64,
    /// The nodes that have said that they have nothing better.
    pub matched: Vec<Incarnation>,
    stowed: Option<Stowed>,
}

impl Salvage {
    pub fn new(holders: Vec<Incarnation>, stowed: Option<Stowed>) -> Self {
        let stowed = stowed.filter(Stowed::is_copy);
        Self { holders, chosen: OnceCell::new(), stowed, opened: OnceCell::new() }
    }

    /// The copy in the overflow, if that is the one to read.
    async fn in_overflow(
        &self,
        files: &Arc<Files>,
        id: GenId,
    ) -> Result<Option<&Arc<Blob>>, ReadError> {
        let Survivor { node: None, stowed: Some(copy), .. } = *self.survivor(files, id).await
        else {
            return Ok(None);
        };
        let overflow = files.host.store.overflow();
        let opened = self.opened.get_or_try_init(|| overflow.open(id, copy)).await;
        opened.map(Some).map_err(|_| ReadError::Damaged)
    }

    pub async fn read(
        &self,
        files: &Arc<Files>,
        id: GenId,
        offset: u64,
        len: usize,
    ) -> Result<Vec<u8>, ReadError> {
        if let Some(blob) = self.in_overflow(files, id).await? {
            return copy_out(blob, offset, len).await.map_err(|_| ReadError::Damaged);
        }
        let mut bytes = Vec::new();
        while bytes.len() < len {
            let at = offset.saturating_add(bytes.len() as u64).min(MAX_FILE_BYTES);
            let wanted = FRAME_BYTES.min(len - bytes.len()) as u32;
            let remains = self.ask_chosen(files, id, at, wanted).await?;
            if remains.bytes.is_empty() {
                break;
            }
            bytes.extend(remains.bytes);
        }
        Ok(bytes)
    }

    /// Where the hole at `offset` ends, which is there if it has none.
    pub async fn hole_end(
        &self,
        files: &Arc<Files>,
        id: GenId,
        offset: u64,
    ) -> Result<u64, ReadError> {
        if let Some(blob) = self.in_overflow(files, id).await? {
            return Ok(blob.hole_end(offset));
        }
        Ok(self.ask_chosen(files, id, offset.min(MAX_FILE_BYTES), 0).await?.hole_end)
    }

    async fn ask_chosen(
        &self,
        files: &Arc<Files>,
        id: GenId,
        offset: u64,
        len: u32,
    ) -> Result<Remains, ReadError> {
        let chosen = self.survivor(files, id).await;
        // The node's copy may have been replaced by a better one, of another version.
        let is_chosen =
            |it: &Remains| it.recency == chosen.recency && it.extent_bytes >= chosen.bytes;
        match ask(files, chosen.node.ok_or(ReadError::Lost)?, id, offset, len).await {
            Reply::Has(remains) if is_chosen(&remains) => Ok(remains),
            Reply::Has(_) => Err(ReadError::Replaced),
            Reply::Unreadable => Err(ReadError::Damaged),
            Reply::Absent | Reply::Silent => Err(ReadError::Lost),
        }
    }

    /// What the holders say that they have. None of it is read.
    pub async fn surviving_bytes(&self, files: &Arc<Files>, id: GenId) -> Result<u64, ReadError> {
        let (copies, _, without) = self.copies(files, id).await;
        let stowed = self.stowed_now(files, id, &without).await;
        let best = copies.first().map(|(_, it)| it.worth()).max(stowed.map(|it| it.worth()));
        best.map(|(_, bytes)| bytes).ok_or(ReadError::Lost)
    }

    /// The best copy that can be read. If none can, the best is read as far as it goes.
    pub async fn survivor(&self, files: &Arc<Files>, id: GenId) -> &Survivor {
        let choose = async {
            let (copies, mut is_certain, mut matched) = self.copies(files, id).await;
            let is_silent = |holder: &&Incarnation| {
                !matched.contains(holder) && copies.iter().all(|(other, _)| other != *holder)
            };
            let is_awaited = !is_certain
                && self.holders.iter().filter(is_silent).any(|&it| !files.host.is_retired(it));
            let listed = self.stowed_now(files, id, &matched).await;
            let mut stowed = listed.map(|it| it.worth());
            // No node's copy gives way to the overflow's until that has been read back.
            if let Some((copy, (_, best))) = listed.zip(copies.first())
                && best.worth() <= copy.worth()
                && !files.host.store.overflow().is_sound(id, copy).await
            {
                is_certain &= best.worth() == copy.worth();
                stowed = None;
            }
            let has_choice = copies.len() + usize::from(stowed.is_some()) > 1;
            let mut chosen = if stowed.is_some() { copies.len() } else { 0 };
            for (nth, (holder, it)) in copies.iter().enumerate().filter(|_| has_choice) {
                if Some(it.worth()) <= stowed
                    || verify(files, holder.node(), id).await.remains().is_some()
                {
                    chosen = nth;
                    break;
                }
            }
            let on_node = copies.get(chosen).filter(|(_, it)| Some(it.worth()) > stowed);
            let (recency, bytes) = on_node.map(|(_, it)| it.worth()).or(stowed).unwrap_or_default();
            // What only the home has was never synced.
            let is_spared = |(holder, remains): &(Incarnation, Remains)| {
                *holder == id.home && chosen == 1 || remains.worth() <= (recency, bytes)
            };
            let no_better = copies.iter().filter(|(_, it)| it.worth() <= (recency, bytes));
            matched.extend(no_better.map(|(holder, _)| holder));
            Survivor {
                node: on_node.map(|(holder, _)| holder.node()),
                bytes,
                recency,
                matched,
                stowed: listed,
                is_awaited,
                is_certain: is_certain && copies[..chosen].iter().all(is_spared),
                is_on_disk: stowed.is_some()
                    || copies.iter().any(|(_, remains)| remains.is_on_disk),
            }
        };
        self.chosen.get_or_init(|| choose).await
    }

    /// A holder that is `without` a copy may have released it to the overflow since this was opened.
    async fn stowed_now(
        &self,
        files: &Files,
        id: GenId,
        without: &[Incarnation],
    ) -> Option<Stowed> {
        if without.is_empty() {
            return self.stowed;
        }
        let found = files.host.catalog.locate(id).await;
        found
            .and_then(|it| it.rare.stowed.as_deref().copied())
            .filter(Stowed::is_copy)
            .or(self.stowed)
    }

    /// The best first, whether no other node can have a better, and the nodes that have none.
    async fn copies(
        &self,
        files: &Arc<Files>,
        id: GenId,
    ) -> (Vec<(Incarnation, Remains)>, bool, Vec<Incarnation>) {
        let deadline = Instant::now() + files.host.net.settings().timeout();
        let probe = async |&holder: &Incarnation| loop {
            match ask(files, holder.node(), id, 0, 0).await {
                Reply::Silent if !files.host.is_retired(holder) && Instant::now() < deadline => {
                    sleep(RETRY).await
                }
                reply => return (holder, reply),
            }
        };
        let replies = join_all(self.holders.iter().map(probe)).await;
        let is_heard = |(holder, reply): &(Incarnation, Reply)| {
            *holder == id.home || !matches!(reply, Reply::Silent)
        };
        let are_all_heard = replies.iter().all(is_heard);
        let without = replies.iter().filter(|(_, reply)| matches!(reply, Reply::Absent));
        let without = without.map(|(holder, _)| *holder).collect();
        let copies = replies.into_iter().filter_map(|(holder, it)| Some((holder, it.remains()?)));
        let mut copies = Vec::from_iter(copies);
        copies.sort_by_key(|(holder, it)| Reverse((it.worth(), *holder == id.home, *holder)));
        copies.dedup_by_key(|(holder, _)| *holder);
        let has_home =
            copies.iter().any(|(holder, it)| *holder == id.home && it.recency == u64::MAX);
        (copies, are_all_heard || has_home, without)
    }
}
