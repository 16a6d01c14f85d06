//! What status says of the overflow, and of the files that would move there.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::{Ask, Client, Pile, Survey, Unusable};
use crate::text;

impl Unusable {
    pub fn problems(&self) -> impl Iterator<Item = String> {
        let Self { remains, given_up } = self;
        let size = |pile: &Pile| {
            format!("{}{} bytes", if pile.is_complete { "" } else { "at least " }, pile.bytes)
        };
        let remains = (remains.bytes > 0).then(|| {
            format!(
                "nodes keep {} of failed files, until those are written again, removed or moved by \
                 --overflow",
                size(remains)
            )
        });
        let given_up = (given_up.bytes > 0).then(|| {
            format!(
                "nodes keep {} of inputs that were given up, until those are removed or moved by \
                 --overflow: {}",
                size(given_up),
                text::some_of(&given_up.paths)
            )
        });
        remains.into_iter().chain(given_up)
    }
}

impl Survey {
    /// This asks holders, so it is no part of every survey.
    pub async fn measure_unusable(&mut self, client: &Client) {
        let serving = self.answering().find(|(_, vitals)| vitals.serving).map(|(node, _)| node.id);
        if let Some(node) = serving.filter(|_| self.overview.iter().any(|it| it.is_complete())) {
            self.unusable = client.ask_soon(node, &Ask::Unusable).await.unwrap_or_default();
        }
    }

    /// A sentence for each cause, after the nodes that have met it.
    pub fn overflow_troubles(&self) -> Vec<String> {
        let mut causes = BTreeMap::<&String, Vec<&String>>::new();
        for (node, vitals) in self.answering() {
            vitals
                .overflow_trouble
                .iter()
                .for_each(|it| causes.entry(it).or_default().push(&node.name));
        }
        let line = |(cause, nodes): (&String, _)| {
            format!("{}: {}", text::some_of(nodes), text::printable(cause))
        };
        causes.into_iter().map(line).collect()
    }

    /// The number of whole files there, their size, and that of the parts.
    pub fn overflow_totals(&self) -> [u64; 3] {
        let shards = || self.overview.iter().flat_map(|overview| overview.answered());
        [
            shards().map(|shard| shard.stowed).sum(),
            shards().map(|shard| shard.stowed_bytes).fold(0, u64::saturating_add),
            self.answering().map(|(_, vitals)| vitals.usage.overflow_part_bytes).sum(),
        ]
    }

    pub fn overflow_line(&self) -> Option<String> {
        let [files, bytes, part_bytes] = self.overflow_totals();
        Some(format!(
            "Overflow {}: {} ({}), and {} of files that nodes still hold",
            text::path(self.overflow.as_ref()?),
            text::count(files, "file"),
            text::size(bytes),
            text::size(part_bytes)
        ))
    }

    pub fn overflow_json(&self) -> Value {
        let [files, bytes, part_bytes] = self.overflow_totals();
        json!({ "dir": self.overflow, "files": files, "bytes": bytes, "part_bytes": part_bytes })
    }
}
