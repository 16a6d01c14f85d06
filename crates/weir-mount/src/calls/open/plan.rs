//! Step 2: the caller's role decides what it waits for, and what its handle is to see.

use weir_core::{Author, Entry, Generation, Name, State};
use weir_fs::open::{GrowingHere, Pace, plan};
use weir_fs::stat::committed_bytes;
use weir_node::awaiting::{Place, await_settled};
use weir_rules::FileRule;

use crate::calls::call::Call;
use crate::calls::caller::{kin, sharing};
use crate::calls::open::opening::Opening;
use crate::error::{Result, Why};
use crate::growing::file::GrowingFile;
use crate::ids::inode::{FileNode, Role};
use crate::waits::waiters::Awaited;

pub(crate) type Plan = weir_fs::open::Plan<GrowingFile>;

impl GrowingHere<Call> for GrowingFile {
    fn is_closed_to(&self, call: &Call) -> bool {
        self.excludes(&call.process().task)
    }

    fn has_colleague(&self, call: &Call, rule: Option<&FileRule>) -> bool {
        let is_writing = |step: &str| {
            rule.is_some_and(|rule| rule.writer.as_deref() == Some(step))
                || self.has_task(|task| task.step.as_deref() == Some(step))
        };
        call.is_step(is_writing) || sharing::updates_under_lock(call, &self.named)
    }

    fn is_shared_with(&self, call: &Call) -> bool {
        sharing::shares(call, self)
    }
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
        let (call, access) = (self.call, self.access);
        // It was the name's when the kernel looked, so a newer one need not be waited for. But a retry was to
        // replace one that was restored.
        if let Some(FileNode { role: Role::Committed(id), .. }) = self.node
            && let Some(seen) = entry.generation(*id).filter(|seen| committed_bytes(seen).is_ok())
            && !seen.is_tentative()
            && !access.may_write()
            && !call.fs.growing_here(entry).is_some_and(|growing| sharing::shares(call, &growing))
        {
            return Ok(Some(Plan::Read(seen.clone(), Pace::FullCount)));
        }
        if kin::writes(call, current) {
            let why = Why::OfKin(current.id);
            return if access.will_write() { Err(why) } else { Ok(Some(Plan::Unreadable(why))) };
        }
        plan(
            call,
            (access, self.in_create),
            (path, rule),
            (entry, current),
            call.fs.growing_here(entry),
        )
    }

    pub fn is_listed(&self, rule: Option<&FileRule>) -> bool {
        rule.is_some_and(|rule| self.call.is_step(|step| rule.is_reader(step)))
    }

    /// A handle stays on its generation, so one on an empty output of `weir work` would miss its retry.
    /// False if that has failed or gone before its first byte, or its attempt has been moved, and a new plan is needed.
    pub async fn await_first_byte(
        &mut self,
        plan: &Plan,
        place: &Place,
        rule: Option<&FileRule>,
    ) -> Result<bool> {
        let node = &self.call.fs.node;
        let Plan::Read(growing, pace) = plan else { return Ok(true) };
        let Some(Author::Task(attempt)) = growing.author else { return Ok(true) };
        if growing.state != State::Growing
            || self.in_create
            || !node.roster(|roster| roster.is_worked(attempt))
        {
            return Ok(true);
        }
        let is_patient = matches!(pace, Pace::FullCount | Pace::Short);
        let reading = is_patient.then(|| node.open(place.dir, growing).ok()).flatten();
        // An attempt that may be moved itself can lose its input, unless it streams on. Any other reader would fail.
        let task = self.call.process().task.clone();
        let pipeline = node.pipeline();
        let streams = |step: &str| {
            pipeline
                .files
                .iter()
                .any(|rule| rule.is_streamed() && rule.writer.as_deref() == Some(step))
        };
        let must_anchor = task.work().is_none_or(|work| {
            work.is_by_hand || !pipeline.may_move(&work.step) || streams(&work.step)
        }) && task.identity.attempt != Some(attempt)
            && pipeline.steps.keys().any(|step| attempt.is_of(step) && pipeline.may_move(step));
        if reading.is_none() && !must_anchor {
            return Ok(true);
        }
        self.fetched = reading.clone().or(self.fetched.take());
        let first = async {
            let anchor = weir_core::Request::Root(weir_core::RootOp::Anchor(attempt.number));
            let has_byte = match &reading {
                Some(reading) => reading.read_vec(0, 1, false).await.is_ok(),
                None => true,
            };
            let has_come = has_byte && (!must_anchor || node.call(anchor).await.is_ok());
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
            self.call.process().task.gatherer().inspect(|it| it.approaches(place.dir, &place.path));
        }
        let settled = async { Ok(await_settled(node, place, growing.id).await) };
        let limit = rule.and_then(|rule| rule.wait_limit);
        self.call.wait_within(&place.path, Awaited::Commit, limit, settled).await.map(drop)
    }
}
