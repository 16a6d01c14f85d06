//! The server's end of the table of scans.

use anyhow::{Result, bail};
use futures_util::{Stream, StreamExt, stream};
use weir_core::{DirId, Outcome, Query, Request, ScanQuery, ScanRow, ShardId};

use super::Server;

/// It bounds the pages that are in memory.
const SHARDS_AT_ONCE: usize = 16;

impl Server {
    pub(super) fn night_began_ns(&self) -> i64 {
        self.node.roster(|roster| roster.dusk(None)).map_or(0, |dusk| dusk.at_ns)
    }

    pub(super) fn scan_pages(&self) -> impl Stream<Item = Result<Vec<ScanRow>>> {
        let since_ns = self.night_began_ns();
        let pages = move |shard: ShardId| {
            let page = move |next: Option<Option<DirId>>| async move {
                let Some(after) = next else { return Ok(None) };
                let query = Query::Scans(shard, ScanQuery::All(since_ns, after));
                match self.node.call(Request::Query(query)).await? {
                    Outcome::Scans(page) => Ok(Some((page.rows, page.next.map(Some)))),
                    other => bail!("the catalog gave {other:?} in place of scans"),
                }
            };
            stream::try_unfold(Some(None), page).boxed()
        };
        let shards = Vec::from_iter(self.node.roster(|roster| roster.shards()));
        stream::iter(shards).flat_map_unordered(SHARDS_AT_ONCE, pages)
    }
}
