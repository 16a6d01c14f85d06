//! Drawing a directory's second copies to a node that is waiting to read all of it.

use std::collections::HashSet;
use std::convert::Infallible;
use std::future::pending;

use futures_util::future::join_all;
use weir_core::{DirId, DirView, Entry, Generation, Name, State};
use weir_data::{Folder, Source};

use crate::Node;

/// With more growing files than this, one node's network would hold back all their writers.
const MAX_GROWING: u64 = 16;
/// Other nodes are waiting too, or the files are too short to catch. This bounds what a directory
/// with hundreds of waiting nodes costs its writers.
const MAX_REFUSALS: usize = 4;

impl Node {
    /// Offers this node for the second copies of the files that grow in `dir`, until it is dropped.
    /// Their bytes then cross the network once, and are here by the time that the directory fires.
    pub async fn attract(&self, dir: DirId) -> Infallible {
        let mut changes = self.changed_names(dir);
        let (mut names, mut offered, mut refusals) = (None::<Vec<Name>>, HashSet::new(), 0);
        while refusals < MAX_REFUSALS {
            let find = |view: &DirView| match &names {
                _ if !(1..=MAX_GROWING).contains(&view.info().tally.growing) => Vec::new(),
                Some(names) => {
                    names.iter().filter_map(|name| candidate(&view.get(name)?)).collect()
                }
                None => view.entries().filter_map(|(_, entry)| candidate(&entry)).collect(),
            };
            let mut fresh: Vec<Generation> = self.look(dir, find).await;
            fresh.retain(|generation| offered.insert(generation.id));
            fresh.truncate(MAX_GROWING as usize);
            for is_taken in join_all(fresh.iter().map(|it| self.offer(it))).await {
                refusals += usize::from(!is_taken);
            }
            names = changes.next().await;
        }
        drop(changes);
        pending().await
    }

    /// Offers this node for the second copies in directories that may not exist yet. Their files are
    /// expected from the nodes that wrote `like`, the members of an earlier one.
    pub fn expect(&self, paths: &[Name], like: &[Generation]) {
        if like.len() as u64 > MAX_GROWING {
            return;
        }
        let folders: Vec<_> = paths.iter().map(|path| Folder::at(path)).collect();
        let mut homes: HashSet<_> = like.iter().map(|member| member.id.home).collect();
        homes.retain(|&home| !self.roster(|roster| roster.is_retired(home)));
        homes.into_iter().for_each(|home| self.0.data.expect(home.node(), &folders));
    }

    async fn offer(&self, generation: &Generation) -> bool {
        let reading = self.0.data.open(generation.id, generation.shape, Source::Growing);
        reading.ready().await;
        reading.is_kept()
    }
}

/// A streamed file is left to those who follow it.
fn candidate(entry: &Entry) -> Option<Generation> {
    let current = &entry.file()?.current;
    (current.state == State::Growing && !current.shape.streamed).then(|| current.clone())
}
