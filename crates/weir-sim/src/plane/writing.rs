//! What a writer calls, and the checks on what it is told.

use std::collections::BTreeSet;
use std::ops::Range;

use weir_core::{
    Copies, DirId, GenId, Incarnation, Input, MadeFrom, Meta, Name, Over, PROGRESS_EVERY, Progress,
    Refusal, Seconds, Shape, Sum,
};
use weir_data_logic::unsent::{HOLD_STEP, LONGEST_HOLD};
use weir_data_logic::{Blob as _, Context, File, WriteError};
use weir_fs::Writing as _;

use super::content::Part;
use super::host::Plane;
use crate::host::Writer;
use crate::ms;
use crate::world::{Pid, Server, World};

pub const STREAMED: Shape = Shape {
    streamed: true,
    declared_bytes: None,
    copies: Copies::Two,
    flaws: weir_core::Flaws::NONE,
};

/// The share of commits that are held up after the second has confirmed, so that it can die first.
const HELD_UP: f64 = 0.12;

impl Server {
    pub(crate) fn update<R>(
        &self,
        id: GenId,
        change: impl FnOnce(&mut File<Plane>, &mut Context<Plane>) -> R,
    ) -> R {
        self.sim.world().update(self.pid, id, change).expect("programs end with their server")
    }

    pub fn look_at<R>(&self, id: GenId, look: impl FnOnce(&File<Plane>) -> R) -> Option<R> {
        self.sim.with(|world| world.plane(self.pid))?.look(id, look)
    }

    pub async fn create(
        &self,
        dir: DirId,
        name: Name,
        over: Over,
        moved_from: Option<GenId>,
    ) -> Result<GenId, Refusal> {
        self.create_as(STREAMED, dir, name, over, moved_from).await
    }

    pub async fn create_as(
        &self,
        shape: Shape,
        dir: DirId,
        name: Name,
        over: Over,
        moved_from: Option<GenId>,
    ) -> Result<GenId, Refusal> {
        let (writer, _) =
            self.fs().create(dir, name, shape, Meta::default(), over, moved_from, 0, None).await?;
        Ok(self.keep(writer))
    }

    /// Keeps a new file's writer for [`Self::commit`] or [`Self::fail`].
    pub(crate) fn keep(&self, writer: Writer) -> GenId {
        let id = writer.id();
        self.sim.world().writers().insert(id, writer);
        id
    }

    /// It is kept after the commit too, so that a failure can come late.
    fn writer(&self, id: GenId) -> Result<Writer, Refusal> {
        self.sim.world().writers().get(&id).cloned().ok_or(Refusal::Retired)
    }

    /// Makes a file longer by a hole, and reports that as written. It is for measuring the catalog,
    /// in runs too large to move bytes in.
    pub fn append(&self, id: GenId, bytes: u64) -> Option<u64> {
        let blob = self.look_at(id, |file| file.blob().cloned())??;
        let size = blob.size() + bytes;
        blob.truncate(size);
        self.sim.world().has_grown(self, id, Progress { safe_bytes: size, written_bytes: size })?;
        Some(size)
    }

    /// It stalls while the node is full.
    pub async fn write_at(&self, id: GenId, range: Range<u64>) -> Result<(), WriteError> {
        let part = Part::written(range.clone(), self.sim.world().rng.u32(1..));
        let (began, mut is_held_back) = (self.sim.now(), true);
        while std::mem::take(&mut is_held_back) && self.sim.now() - began < LONGEST_HOLD {
            self.sim
                .world()
                .visit(self.pid, id, None, |file, cx| is_held_back = file.holds_back(cx));
            if is_held_back {
                self.sim.sleep(HOLD_STEP).await;
            }
        }
        loop {
            let admit = |file: &File<Plane>| {
                Ok((file.admit(range.clone(), range.end)?, file.blob().cloned()))
            };
            let (is_rewrite, blob) = self.look_at(id, admit).ok_or(WriteError::Abandoned)??;
            if blob.is_some_and(|blob| blob.write(&part)) {
                let world = &mut *self.sim.world();
                world.written.entry(id).or_default().put(&part);
                world.visit(self.pid, id, None, |file, cx| file.wrote(cx, range, is_rewrite));
                break;
            }
            self.sim.sleep(ms(50)).await;
        }
        self.report(id);
        Ok(())
    }

    pub fn truncate(&self, id: GenId, len: u64) -> Result<(), WriteError> {
        self.update(id, |file, _| {
            let blob = file.blob().cloned().ok_or(WriteError::Abandoned)?;
            let is_cut = file.admit(len..blob.size(), len)?;
            blob.truncate(len);
            file.truncated(is_cut.then_some(len));
            Ok(())
        })?;
        self.sim.world().written.entry(id).or_default().resize(len);
        self.report(id);
        Ok(())
    }

    fn report(&self, id: GenId) {
        let progress = self.look_at(id, File::progress).flatten();
        progress.and_then(|progress| self.sim.world().has_grown(self, id, progress));
    }

    async fn confirm(&self, id: GenId, sum: Option<Sum>) -> Result<Seconds, WriteError> {
        let version = self.update(id, |file, cx| file.add_waiter(cx, sum));
        let told = self.until(|world| {
            let told = world.plane(self.pid)?.look(id, |file| file.confirmation(version, sum));
            told.unwrap_or(Some(Err(WriteError::Abandoned)))
        });
        let told = told.await;
        self.update(id, |file, _| file.remove_waiter(sum));
        told
    }

    pub fn set_series(&self, id: GenId, series: u64) {
        self.update(id, |file, _| file.set_series(series));
    }

    /// As a task's `close`, after [`set_series`](File::set_series).
    pub async fn close(&self, id: GenId, series: u64) -> Result<(), WriteError> {
        self.set_series(id, series);
        let may_go = self.update(id, |file, cx| file.may_go_unawaited(cx));
        if may_go { Ok(()) } else { self.sync(id).await.map(drop) }
    }

    /// Returns the second, once all have confirmed the bytes so far.
    pub async fn sync(&self, id: GenId) -> Result<Incarnation, WriteError> {
        let shape = self.look_at(id, File::shape).flatten().unwrap_or_default();
        let seconds = self.confirm(id, None).await?;
        seconds.iter().for_each(|node| self.sim.world().check_confirmed(id, node));
        let nodes = BTreeSet::from_iter(seconds.with_home(id.home).iter().map(|it| it.node()));
        if nodes.len() < shape.copies as usize {
            self.sim.world().ledger.broken("sync", format!("{id} is synced only on {nodes:?}"));
        }
        Ok(seconds.second)
    }

    /// Seals a file, has a second confirm it, and has the commit logged.
    pub async fn commit(&self, id: GenId) -> Result<(), Refusal> {
        self.commit_made_from(id, Vec::new()).await
    }

    /// The same for one that is to free these inputs.
    pub async fn commit_made_from(
        &self,
        id: GenId,
        made_from: Vec<MadeFrom>,
    ) -> Result<(), Refusal> {
        let result = self.writer(id)?.commit_made_from(None, &made_from, None).await;
        self.stop_writing(id);
        result.map(drop)
    }

    pub(crate) async fn seal(&self, id: GenId) -> Result<(Sum, Seconds), WriteError> {
        let sum = self.update(id, |file, cx| {
            let sum = file.blob().filter(|_| file.is_growing()).ok_or(WriteError::Deleted)?.seal();
            file.seal(cx, sum).map(|()| sum)
        })?;
        let seconds = self.confirm(id, Some(sum)).await?;
        if self.sim.with(|world| world.setup.is_checked && world.chance(HELD_UP)) {
            self.sim.sleep_up_to(ms(4000)).await;
        }
        Ok((sum, seconds))
    }

    pub async fn fail(&self, id: GenId) -> Result<(), Refusal> {
        self.writer(id)?.fail("its writer was killed".into()).await
    }

    pub(crate) fn stop_writing(&self, id: GenId) {
        self.sim.world().process_mut(self.pid).and_then(|own| own.growing.remove(&id));
        self.update(id, |file, cx| file.stop_writing(cx));
        self.sim.with(|world| world.setup.is_checked.then(|| world.wake_waiters(self.pid)));
    }

    pub async fn report_progress(&self) {
        loop {
            self.until(|world| world.process(self.pid)?.growing.first_key_value().map(drop)).await;
            self.sim.sleep(PROGRESS_EVERY).await;
            let mut world = self.sim.world();
            let growing = world.process(self.pid).into_iter().flat_map(|own| &own.growing);
            let growing = growing.map(|(&id, &progress)| (id, progress)).collect();
            world.input(self.pid, Input::Growing(growing));
        }
    }
}

impl World {
    pub(crate) fn start_growing(&mut self, pid: Pid, generation: GenId) -> Option<()> {
        self.machine(pid.node).copies.get(&generation)?;
        self.input(pid, Input::Holding { generation, sum: None });
        self.machine(pid.node).copies.get(&generation)?;
        self.process_mut(pid)?.growing.insert(generation, Progress::default());
        self.wake_waiters(pid);
        Some(())
    }

    fn has_grown(&mut self, server: &Server, id: GenId, progress: Progress) -> Option<()> {
        self.ledger.wrote(id, progress.written_bytes);
        *self.process_mut(server.pid)?.growing.get_mut(&id)? = progress;
        Some(())
    }

    /// If `second` still has anything of the file, that is all that was written.
    fn check_confirmed(&mut self, id: GenId, second: Incarnation) {
        let plane = self.pid(second.node()).and_then(|pid| self.plane(pid));
        let Some(remains) = plane.and_then(|plane| plane.look(id, File::remains)).flatten() else {
            return;
        };
        let written = self.written.get(&id).cloned().unwrap_or_default();
        let mut kept = remains.blob.content();
        kept.resize(remains.len);
        if kept.part(0..u64::MAX) != written.part(0..u64::MAX) {
            self.ledger
                .broken("sync", format!("{second} confirmed {kept:?} of {id}, for {written:?}"));
        }
    }
}
