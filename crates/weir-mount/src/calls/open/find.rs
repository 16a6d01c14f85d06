//! Step 1: what has the name now.

use weir_core::{DirView, Entry, GenId, Name, State};
use weir_node::awaiting::{Place, Walk, walk};
use weir_process::syscall::{self, Syscall};
use weir_rules::{FileCommit, FileRule};

use crate::calls::caller::{inputs, retry};
use crate::calls::open::new_file;
use crate::calls::open::opening::{Opened, Opening};
use crate::calls::write::current_entry;
use crate::error::{Error, Result, Why};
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
            let left = self.left_growing(&place, rule).await?;
            let entry = match (self.access.will_write(), self.access.may_write()) {
                (true, _) if self.is_listed(rule) => match call.entry_at(&place).await? {
                    Some(entry) if inputs::is_unfinished_input(call, path, &entry) => Some(entry),
                    _ => current_entry::writable_entry(call, &place).await?,
                },
                (true, _) => current_entry::writable_entry(call, &place).await?,
                (_, true) => current_entry::settled_entry(call, &place).await?,
                _ => call.entry_at(&place).await?,
            };
            if let Some(left) = left {
                self.check_not_withdrawn(&place, left).await?;
            }
            if let Some(entry) = entry {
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

    /// The growing file that a retry is about to add to, if its rule lets it outlive a failed task.
    /// What only failed attempts have written is failed here, so that no record is appended twice.
    async fn left_growing(&self, place: &Place, rule: Option<&FileRule>) -> Result<Option<GenId>> {
        let call = self.call;
        let outlives = rule
            .is_some_and(|it| matches!(it.commit, FileCommit::After(_) | FileCommit::Closes(_)));
        if !(outlives && call.identity().is_retry && self.access.will_write())
            || self.access.truncates()
        {
            return Ok(None);
        }
        let Some(entry) = call.entry_at(place).await? else { return Ok(None) };
        if let Some(growing) = call.fs.growing_here(&entry)
            && self.access.appends()
            && growing.is_left_by_attempt_before(&call.process().task)
        {
            growing.fail("a task that wrote it failed, and its retry would append to it");
            call.wait(&place.path, Awaited::Cluster, growing.ended()).await?;
        }
        let current = entry.file().map(|file| &file.current);
        Ok(current.filter(|it| it.state == State::Growing).map(|it| it.id))
    }

    /// The retry may have seen `left` and skipped a part of its work, so only the next can start clean.
    async fn check_not_withdrawn(&self, place: &Place, left: GenId) -> Result<()> {
        let call = self.call;
        let has_failed = |view: &DirView| {
            let entry = view.get(&place.name);
            let file = entry.as_ref().and_then(Entry::file);
            file.is_some_and(|file| file.current.id == left && call.identity().has_failed(file))
        };
        let cause = "an earlier attempt had left it growing; the next retry starts clean";
        match call.look(place.dir, &place.path, has_failed).await? {
            true => Err(Why::Failed(cause.into()).at(&place.path)),
            false => Ok(()),
        }
    }

    /// The name has gone since the kernel looked. `None` if it is back.
    pub async fn vanished(&mut self, path: &Name) -> Result<Option<Opened>> {
        let (call, missing) = (self.call, Error::plain(libc::ENOENT));
        if !self.is_second_walk {
            return Err(self.again(path, self.access.want()));
        }
        let Some(node) = self.node.filter(|_| self.is_unused()) else {
            return self.reopen().ok_or(missing).map(Some);
        };
        // The kernel leaves `O_CREAT` out of an OPEN.
        match (syscall::current(call.tid).await, self.place_of(path).await?) {
            (Syscall::Open { flags, .. }, Some(place)) if flags & libc::O_CREAT != 0 => {
                let mode = node.named.last_entry().meta.mode;
                new_file::create_on(call, self.node_id, &place, mode, self.access).await
            }
            _ => Err(missing),
        }
    }
}
