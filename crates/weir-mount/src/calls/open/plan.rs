//! Step 2: the caller's role decides what it waits for, and what its handle is to see.

use std::sync::Arc;

use weir_core::{Author, Entry, Generation, Name, State};
use weir_fs::stat::committed_bytes;
use weir_node::awaiting::{Place, await_settled};
use weir_rules::FileRule;

use crate::calls::caller::{inputs, sharing};
use crate::calls::open::opening::Opening;
use crate::error::{Result, Why};
use crate::growing::file::GrowingFile;
use crate::handles::handle::Pace;
use crate::ids::inode::{FileNode, Role};
use crate::waits::waiters::Awaited;

/// What a handle is to be on.
pub(crate) enum Plan {
    /// The caller is among the writers of a file that grows here.
    Join(Arc<GrowingFile>),
    Empty,
    Read(Generation, Pace),
    /// Nothing to read, until it is emptied.
    Unreadable(Why),
}

impl Opening<'_> {
    /// `None` means "wait for the commit".
    pub fn plan(
        &self,
        path: &Name,
        entry: &Entry,
        current: &Generation,
        rule: Option<&FileRule>,
    ) -> std::result::Result<Option<Plan>, Why> {
        let (call, access, is_listed) = (self.call, self.access, self.is_listed(rule));
        // It was the name's when the kernel looked, so a newer one need not be waited for. But a retry was to
        // replace one that was restored.
        if let Some(FileNode { role: Role::Committed(id), .. }) = self.node
            && let Some(seen) = entry.generation(*id).filter(|seen| committed_bytes(seen).is_ok())
            && seen.restored_for.is_none()
            && !access.may_write()
            && !call.fs.growing_here(entry).is_some_and(|growing| sharing::shares(call, &growing))
        {
            return Ok(Some(Plan::Read(seen.clone(), Pace::FullCount)));
        }
        if access.will_write() && inputs::is_unfinished_input(call, path, entry) {
            return if self.in_create { Err(Why::OfOtherStep) } else { Ok(None) };
        }
        let growing = call.fs.growing_here(entry).filter(|_| current.state == State::Growing);
        let may_join = access.may_write() && !is_listed;
        let is_colleague = |growing: &GrowingFile| {
            let is_writing = |step: &str| {
                rule.is_some_and(|rule| rule.writer.as_deref() == Some(step))
                    || growing.has_task(|task| task.step.as_deref() == Some(step))
            };
            call.is_step(is_writing) || sharing::updates_under_lock(call, &growing.named)
        };
        let streams = current.shape.streamed
            && rule.is_some_and(|rule| call.is_step(|step| rule.streams_to(step)));
        let read = |pace| Some(Plan::Read(current.clone(), pace));
        Ok(match (growing, committed_bytes(current)) {
            (Some(growing), _) if access.will_write() && growing.excludes(&call.process().task) => {
                return Err(Why::OfAttempt);
            }
            (Some(growing), _)
                if access.will_write()
                    || may_join
                        && is_colleague(&growing)
                        && !growing.excludes(&call.process().task)
                    || sharing::shares(call, &growing) =>
            {
                Some(Plan::Join(growing))
            }
            (_, Err(Why::Busy)) if access.will_write() => return Err(Why::Busy),
            (_, Err(Why::Busy)) if streams => match rule.is_some_and(|rule| rule.short_reads) {
                true => read(Pace::Short),
                false => read(Pace::FullCount),
            },
            // It may be a writer that the commit depends on. If it only reads, it waits there.
            (_, Err(Why::Busy)) if may_join || self.in_create => read(Pace::AfterCommit),
            (_, Err(Why::Busy)) => None,
            _ if access.truncates() => Some(Plan::Empty),
            (_, Ok(_)) => read(Pace::FullCount),
            // It may be opened only to be locked or measured. Its reads and writes get the error.
            (_, Err(why @ Why::Failed(_))) if !is_listed => Some(Plan::Unreadable(why)),
            (_, Err(why))
                if access.appends() || !access.may_write() || access.reads() && is_listed =>
            {
                return Err(why);
            }
            (_, Err(why)) => Some(Plan::Unreadable(why)),
        })
    }

    pub fn is_listed(&self, rule: Option<&FileRule>) -> bool {
        rule.is_some_and(|rule| self.call.is_step(|step| rule.is_reader(step)))
    }

    /// A handle stays on its generation, so one on an empty output of `weir work` would miss its retry.
    /// False if that has failed or gone before its first byte, and a new plan is needed.
    pub async fn await_first_byte(
        &mut self,
        plan: &Plan,
        place: &Place,
        rule: Option<&FileRule>,
    ) -> Result<bool> {
        let node = &self.call.fs.node;
        let Plan::Read(growing, Pace::FullCount | Pace::Short) = plan else { return Ok(true) };
        let Some(Author::Task(attempt)) = growing.author else { return Ok(true) };
        if growing.state != State::Growing
            || self.in_create
            || !node.roster(|roster| roster.is_worked(attempt))
        {
            return Ok(true);
        }
        let Ok(reading) = node.open(place.dir, growing) else { return Ok(true) };
        self.fetched = Some(reading.clone());
        let first = async {
            let has_come = reading.read_vec(0, 1, false).await.is_ok();
            if !has_come {
                await_settled(node, place, growing.id).await;
            }
            Ok(has_come)
        };
        let limit = rule.and_then(|rule| rule.wait_limit);
        self.call.wait_within(&place.path, Awaited::Bytes, limit, first).await
    }

    pub async fn await_commit(
        &mut self,
        place: &Place,
        growing: &Generation,
        rule: Option<&FileRule>,
    ) -> Result<()> {
        let node = &self.call.fs.node;
        if self.is_listed(rule) {
            // Opening it early makes this node the second copy, so the bytes cross only once.
            self.fetched = node.open(place.dir, growing).ok();
        }
        let settled = async { Ok(await_settled(node, place, growing.id).await) };
        let limit = rule.and_then(|rule| rule.wait_limit);
        self.call.wait_within(&place.path, Awaited::Commit, limit, settled).await.map(drop)
    }
}
