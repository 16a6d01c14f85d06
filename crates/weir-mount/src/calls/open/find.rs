//! Step 1: what has the name now.

use weir_core::{Entry, Name};
use weir_fs::inputs::{retry, short, unfinished};
use weir_node::awaiting::{Place, Walk, walk};
use weir_process::syscall::{self, Syscall};
use weir_rules::FileRule;

use crate::calls::open::new_file;
use crate::calls::open::opening::{Opened, Opening};
use crate::calls::write::current_entry;
use crate::error::{Error, Result};
use crate::processes::second_walk::Want;
use crate::waits::waiters::Awaited;

impl Opening<'_> {
    /// Where the path leads, unless it led to a placeholder. Its file may have been moved since.
    pub async fn place_of(&self, path: &Name) -> Result<Option<Place>> {
        let place = self.node.map(|node| node.named.place());
        if place.as_ref().is_none_or(|place| place.path == *path) {
            return Ok(place);
        }
        let walked = walk(&self.call.fs.node, path, false);
        let (Walk::Found(place, _) | Walk::Missing(place)) =
            self.call.wait(path, Awaited::Cluster, walked).await??;
        Ok(Some(place).filter(|place| place.path == *path))
    }

    /// What is under the name now. A listed reader waits for there to be something.
    pub async fn find(
        &self,
        place: Option<Place>,
        path: &Name,
        rule: Option<&FileRule>,
    ) -> Result<Option<(Place, Entry)>> {
        let call = self.call;
        if let Some(place) = place {
            // A generation that is being started here is not ready to be joined.
            if let Some(node) = self.node {
                drop(call.wait(path, Awaited::Room, node.named.starting.lock()).await?);
            }
            if !self.is_listed(rule) {
                current_entry::hand_over(call, call.process(), &place).await?;
            }
            let entry = match (self.access.will_write(), self.access.may_write()) {
                (true, _) if self.is_listed(rule) => match call.entry_at(&place).await? {
                    Some(entry) if unfinished::is_unfinished_input(call, path, &entry) => {
                        Some(entry)
                    }
                    _ => current_entry::writable_entry(call, &place).await?,
                },
                (true, _) => current_entry::writable_entry(call, &place).await?,
                (_, true) => current_entry::settled_entry(call, &place).await?,
                _ => call.entry_at(&place).await?,
            };
            if let Some(entry) = entry {
                if short::await_member(call, &place, &entry).await? {
                    return Box::pin(self.find(Some(place), path, rule)).await;
                }
                // It may have been started since, or be another file than the kernel found.
                if let Some(named) = call.fs.growing_here(&entry).map(|it| it.named.clone()) {
                    drop(call.wait(path, Awaited::Room, named.starting.lock()).await?);
                }
                return Ok(Some((place, entry)));
            }
        }
        let can_look_again = self.node.is_some() && !self.is_second_walk;
        // Only one that is to wait is shown a placeholder for an append.
        let creates = self.access.will_write() && (self.node.is_some() || !self.access.appends());
        if creates || can_look_again || self.in_create || !self.is_listed(rule) {
            return Ok(None);
        }
        retry::await_entry(call, path).await.map(Some)
    }

    /// The name has gone since the kernel looked. `None` if it is back.
    pub async fn vanished(&mut self, path: &Name) -> Result<Option<Opened>> {
        let (call, missing) = (self.call, Error::plain(libc::ENOENT));
        if !self.is_second_walk {
            return Err(self.again(path, Want::of(self.access)));
        }
        let Some(node) = self.node.filter(|_| self.is_unused()) else {
            return self.reopen().ok_or(missing).map(Some);
        };
        // The kernel leaves `O_CREAT` out of an OPEN.
        match (syscall::current(call.tid).await, self.place_of(path).await?) {
            (Syscall::Open { flags, .. }, Some(place)) if flags & libc::O_CREAT != 0 => {
                let mode = node.named.last_entry().meta.mode;
                new_file::create_on(call, self.fuse_ino, &place, mode, self.access).await
            }
            _ => Err(missing),
        }
    }
}
