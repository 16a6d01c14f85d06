//! The names of one committed version of a store, whatever has been done to it since.

use weir_core::{
    DirId, Entry, Kind, Name, Outcome, Query, Refusal, Request, SavingQuery, StorePage, Topic,
};

use crate::{Fs, Host};

impl<H: Host> Fs<H> {
    async fn next_pages(
        &self,
        top: DirId,
        version: u64,
        (first, after): (usize, Option<Name>),
    ) -> Result<Vec<StorePage>, Refusal> {
        let query = SavingQuery::Store { top, version, first, after };
        match self.call(Request::Query(Query::Saving(top.shard(), query))).await? {
            Outcome::Pages(pages) => Ok(pages),
            _ => Err(Refusal::Invalid("the catalog gave no names".into())),
        }
    }

    /// Whether the catalog still keeps it.
    pub async fn has_version(&self, top: DirId, version: u64) -> Result<bool, Refusal> {
        Ok(!self.next_pages(top, version, (0, None)).await?.is_empty())
    }

    /// The folders of the last committed version of the store at or above `path`, if it has one, with their whole paths.
    pub async fn last_version(&self, path: &Name) -> Result<Vec<StorePage>, Refusal> {
        let Some(top) = self.pipeline().store_top(path).map(Name::from) else {
            return Ok(Vec::new());
        };
        let Ok((_, Entry { kind: Kind::Dir(dir), .. })) = self.resolve(&top, true).await else {
            return Ok(Vec::new());
        };
        let mut listed = None;
        // A version that goes meanwhile has a successor.
        loop {
            self.sync(Topic::Dir(dir)).await;
            let version = self.look(dir, |view| Some(view.info().head()?.version)).await;
            let Some(version) = version.filter(|&it| listed.replace(it) != Some(it)) else {
                return Ok(Vec::new());
            };
            if let Some(mut pages) = self.list_version(dir, version).await? {
                for page in &mut pages {
                    let below = &page.folder;
                    page.folder = if below.is_empty() { top.clone() } else { top.join(below) };
                }
                return Ok(pages);
            }
        }
    }

    /// Parents come first. `None` if it is no longer kept.
    pub async fn list_version(
        &self,
        top: DirId,
        version: u64,
    ) -> Result<Option<Vec<StorePage>>, Refusal> {
        let (mut all, mut first, mut after) = (Vec::new(), 0, None);
        loop {
            let pages = self.next_pages(top, version, (first, after)).await?;
            let Some(last) = pages.last() else { return Ok(None) };
            let has_more =
                pages.iter().map(|it| it.entries.len()).sum::<usize>() == StorePage::MOST_NAMES;
            first += pages.len() - 1;
            after = last.entries.last().map(|(name, _)| name.clone());
            all.extend(pages);
            if !has_more {
                return Ok(Some(all));
            }
        }
    }
}
