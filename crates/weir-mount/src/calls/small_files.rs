//! A task that fills a directory of its own with small files, as zarr does.
//!
//! Such a file is not streamed and commits when the task exits, so until then no other node needs
//! it. Its create goes [ahead of the log](super::ahead), and is kept back for a moment as well: a
//! rename from a temporary name then only changes what will be logged, and creates share entries.

use std::pin::pin;

use futures_util::future::poll_immediate;
use weir_core::{Name, Over, Shape};
use weir_rules::FileCommit;
use weir_tasks::{Start, Terms};

use super::{Access, Call, Found};
use crate::error::{Result, Why};
use crate::place::Place;
use crate::state::write::Hold;

impl Call {
    /// `None` unless it is one of a quick series of such files.
    pub async fn start_small(
        &self,
        place: &Place,
        mode: u16,
        access: Access,
    ) -> Result<Option<Hold>> {
        let (node, task, unlogged) = (&self.fs.node, &self.process().task, &self.fs.unlogged);
        let (terms, attempt) = (self.terms(&place.path), task.identity.attempt);
        let is_own_and_free = || {
            node.try_look(place.dir, |view| {
                view.info().maker == attempt
                    && !view.info().fired
                    && view.get(&place.name).is_none()
            })
        };
        // Whoever takes a lock next is owed all that was done under it.
        let may = access.may_go_ahead()
            && attempt.is_some()
            && is_private(&terms)
            && !task.locks.holds(|_| true)
            && is_own_and_free() == Some(true)
            && unlogged.is_in_series()
            && unlogged.has_room();
        if !may {
            return Ok(None);
        }
        self.check_growing(&place.path)?;
        let writer = node.begin(place.dir, terms.shape, task.rank).await;
        let create = self.create_ahead(&writer, place, mode, Over::Nothing);
        let hold = self.follow(writer.clone(), place.clone(), &create.entry(), terms, Start::Empty);
        let (pending, link) =
            (unlogged.add(&place.path, false, task.key), hold.draft().link.clone());
        let expects_rename = unlogged.has_just_renamed(task.key);
        let before = unlogged.keep_back(&pending, create, link.clone());
        self.go_ahead(&hold, pending.clone(), async move {
            pending.is_due(expects_rename).await;
            // In order, since the last file may tell others that the rest are there.
            if let Some(before) = before {
                before.sent().await;
            }
            let create = pending.take_create();
            let mut logged = pin!(writer.log_create(create));
            let at_once = poll_immediate(&mut logged).await;
            pending.note_sent();
            let logged = if let Some(logged) = at_once { logged } else { logged.await };
            let place = link.place();
            logged.map_err(|refusal| Why::from(refusal).at(&place.path)).map(|entry| (place, entry))
        });
        Ok(Some(hold))
    }

    /// One of the caller's own files, if its create is still kept back.
    pub fn find_kept_back(&self, path: &Name) -> Option<Found> {
        let link = self.fs.unlogged.get(path)?.kept_back_link(self.process().task.key)?;
        Some(self.found(link.place(), &link.last_entry(), 0))
    }

    pub async fn rename_ahead(
        &self,
        from: (u64, Name),
        to: (u64, Name),
        no_replace: bool,
    ) -> Result<()> {
        match from.0 == to.0 && self.rename_kept_back(from.0, &from.1, &to.1, no_replace).is_some()
        {
            true => Ok(()),
            false => self.in_order(self.rename(from, to, no_replace)).await,
        }
    }

    fn rename_kept_back(&self, dir: u64, from: &Name, to: &Name, no_replace: bool) -> Option<()> {
        let (dir, unlogged) = (self.dir_path(dir)?, &self.fs.unlogged);
        unlogged.note_rename(self.process().task.key);
        let pending = unlogged.get(&dir.join(from))?;
        let link = pending.kept_back_link(self.process().task.key)?;
        let place = Place { dir: link.dir(), name: to.clone(), path: dir.join(to) };
        let terms = Some(self.terms(&place.path)).filter(is_private)?;
        let hold = self.fs.draft_of(&link.last_entry())?.hold()?;
        self.fs.node.try_look(place.dir, |view| view.get(to).is_none())?.then_some(())?;
        unlogged.rename(
            &pending,
            place,
            if no_replace { Over::Nothing } else { Over::Anything },
        )?;
        hold.draft().set_terms(terms);
        Some(())
    }
}

fn is_private(terms: &Terms) -> bool {
    terms.commit == FileCommit::Exit && terms.shape == Shape::default()
}
