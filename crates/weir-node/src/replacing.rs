//! A spare copy, and those of a node that is being drained, go only when the holders that stay are as safe.
//! Likewise an input that is on a disk is freed only when what was made from it is on one.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{Stream, StreamExt, stream};
use weir_core::{GenId, Located, Name, NodeId, Query, Sealed, Seconds, State};
use weir_fs::BEYOND_ALLOWANCE;
use weir_store::Class;

use crate::Node;

const HANDED_OVER_AT_ONCE: usize = 64;
const ASKED_AT_ONCE: usize = 64;
const AT_ONCE: Duration = Duration::from_millis(100);
/// How long the catalog is given to say who holds a generation.
const LOCATE_LIMIT: Duration = Duration::from_secs(10);

type ByHolder = BTreeMap<NodeId, Vec<GenId>>;

impl Node {
    /// Whether this node's copy can go, with its path if that is known.
    async fn is_outlasted(&self, id: GenId, spare_bytes: u64) -> Result<(), Option<Name>> {
        match tokio::time::timeout(LOCATE_LIMIT, self.0.shell.locate(id)).await {
            Ok(Some(found)) if !self.0.data.is_outlasted(&found.generation, spare_bytes).await => {
                Err(Some(found.path))
            }
            Ok(_) => Ok(()),
            Err(_) => Err(None),
        }
    }

    /// A spare copy stays for as long as the listed holders have no room for it on disk.
    pub(crate) async fn shed(self, generation: GenId) {
        let is_safe = self.is_outlasted(generation, 0).await.is_ok();
        self.0.shell.input(weir_core::Input::Outlasted { generation, is_safe });
    }

    /// Makes sure that none of this node's copies is needed. Counts those that still are, and names one.
    pub async fn hand_over(&self) -> (u64, Option<Name>) {
        let each =
            stream::iter(self.0.store.ids()).map(|id| self.is_outlasted(id, BEYOND_ALLOWANCE));
        let count = async |(count, named): (u64, Option<Name>), outcome| match outcome {
            Ok(()) => (count, named),
            Err(path) => (count + 1, named.or(path)),
        };
        each.buffer_unordered(HANDED_OVER_AT_ONCE).fold((0, None), count).await
    }

    /// As [`Self::is_any_on_disk`], for inputs that were opened at these paths. The catalog is asked only about
    /// those whose holders, by this node's view, do not all say at once that they have it in memory alone.
    pub async fn is_any_opened_on_disk(&self, inputs: Vec<(Name, GenId)>) -> bool {
        let doubted = |(path, id): (Name, GenId)| async move {
            let is_in_memory = async {
                let (_, entry) = self.resolve(&path, false).await.ok()?;
                let input = entry
                    .generation(id)
                    .filter(|it| it.rare.stowed.is_none() && it.holders.len() > 1)?;
                matches!(input.state, State::Committed(_)).then_some(())?;
                Some(!self.0.data.may_be_on_disk(id, &input.holders).await)
            };
            (tokio::time::timeout(AT_ONCE, is_in_memory).await != Ok(Some(true))).then_some(id)
        };
        let each = stream::iter(inputs).map(doubted).buffer_unordered(ASKED_AT_ONCE);
        self.has_any_on_disk(each.filter_map(std::future::ready)).await
    }

    /// Whether any of these `inputs` would outlast a power cut, which their outputs must then do too.
    pub async fn is_any_on_disk(&self, inputs: Vec<GenId>) -> bool {
        self.has_any_on_disk(stream::iter(inputs)).await
    }

    async fn has_any_on_disk(&self, inputs: impl Stream<Item = GenId>) -> bool {
        let is_on_disk = |id| async move {
            match tokio::time::timeout(LOCATE_LIMIT, self.0.shell.find(Query::Sample, id)).await {
                Ok(Some(Located { generation: file, .. })) => {
                    file.rare.stowed.is_some()
                        || self.0.data.seems_on_disk(file.id, &file.holders).await
                }
                Ok(None) => false,
                Err(_) => true,
            }
        };
        inputs.map(is_on_disk).buffer_unordered(ASKED_AT_ONCE).any(std::future::ready).await
    }

    /// Puts a task's outputs on disks that have room for them. The `sealed` ones commit after its success.
    pub async fn sync_outputs(&self, committed: Vec<GenId>, sealed: Vec<Sealed>) {
        let sync = |Sealed { generation: id, second, third, .. }| async move {
            self.0.data.put_on_disk(id, &Seconds { second, third }.with_home(id.home), 0).await;
        };
        stream::iter(sealed).for_each_concurrent(ASKED_AT_ONCE, sync).await;
        let sync = |id| self.sync_committed(id);
        stream::iter(committed).for_each_concurrent(ASKED_AT_ONCE, sync).await;
    }

    /// See [`weir_core::Effect::Protect`].
    pub(crate) async fn protect(self, number: u64, outputs: Vec<(GenId, Vec<GenId>)>) {
        let node = &self;
        let protect = |(output, inputs)| async move {
            if node.is_any_on_disk(inputs).await {
                node.sync_member(output).await;
            }
        };
        stream::iter(outputs).for_each_concurrent(ASKED_AT_ONCE, protect).await;
        self.0.shell.input(weir_core::Input::Protected(number));
    }

    /// Puts a committed file on a disk that has room for it, or all the files of a store.
    async fn sync_member(&self, id: GenId) {
        let sample = self.0.shell.find(Query::Sample, id).await;
        let Some(sample) = sample.filter(|it| it.generation.id != id) else {
            return self.sync_committed(id).await;
        };
        // Only a retired node is refused, and that frees nothing.
        let pages = self.last_version(&sample.path).await.unwrap_or_default();
        let entries = pages.iter().flat_map(|page| &page.entries);
        let files = Vec::from_iter(entries.filter_map(|(_, it)| Some(it.file()?.current.id)));
        self.sync_outputs(files, Vec::new()).await;
    }

    /// Tells the holders of `inputs` that a task has made `heirs` from them, since another reader may be the one to
    /// free them. Gives each holder's inputs.
    pub async fn bequeath(&self, inputs: &[GenId], heirs: &[GenId]) -> ByHolder {
        let locate = |id| tokio::time::timeout(LOCATE_LIMIT, self.0.shell.locate(id));
        let mut found = stream::iter(inputs.to_vec()).map(locate).buffer_unordered(ASKED_AT_ONCE);
        let mut by_holder = ByHolder::new();
        while let Some(found) = found.next().await {
            let Ok(Some(Located { generation: input, .. })) = found else { continue };
            // One in the overflow has no holders, and its home was one.
            let home = input.rare.stowed.as_ref().map(|_| input.id.home);
            let home = home.filter(|&it| !self.roster(|roster| roster.is_retired(it)));
            for holder in input.holders.iter().copied().chain(home) {
                by_holder.entry(holder.node()).or_default().push(input.id);
            }
        }
        join_all(by_holder.iter().map(|(&node, its)| self.0.data.bequeath(node, its, heirs))).await;
        by_holder
    }

    /// Puts on disks what any task has lately made from these inputs.
    pub async fn protect_heirs(&self, inputs: &ByHolder) {
        join_all(inputs.iter().map(|(&node, its)| self.0.data.protect_heirs(node, its))).await;
    }

    /// Puts on disk the copies that repair has brought here, whose forerunners may have been on one.
    pub async fn save_repairs(&self) -> std::io::Result<()> {
        let store = &self.0.store;
        let is_repair = |id: &GenId| store.get(*id).is_some_and(|it| it.class() == Class::Repair);
        let repairs = Vec::from_iter(store.ids().into_iter().filter(is_repair));
        let each = stream::iter(repairs).map(|id| store.save(id, BEYOND_ALLOWANCE));
        futures_util::TryStreamExt::try_collect(each.buffer_unordered(HANDED_OVER_AT_ONCE)).await
    }
}
