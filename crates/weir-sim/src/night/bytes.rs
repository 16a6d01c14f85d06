//! How a night's programs write and read files' bytes.

use weir_core::{DirId, Fate, GenId, Generation, State};
use weir_data_logic::{File, Gather};

use crate::ms;
use crate::world::Server;

impl Server {
    fn some_bytes(&self) -> u64 {
        let rng = &mut self.sim.world().rng;
        let most = [1 << 12, 1 << 20, 1 << 20, 3 << 20][rng.usize(..4)];
        rng.u64(1..most)
    }

    /// Appends, or does whatever else the file's shape allows. A refusal ends nothing.
    pub(super) async fn scribble(&self, id: GenId) {
        let look = |file: &File<_>| Some((file.shape()?.streamed, file.progress()?.written_bytes));
        let Some((is_streamed, len)) = self.look_at(id, look).flatten() else { return };
        let anywhere = self.sim.world().rng.u64(..=len + len / 2);
        for _ in 0..=self.roll(2) * u32::from(!is_streamed) {
            let _ = match self.roll(if is_streamed { 1 } else { 5 }) {
                0 | 1 => self.write_at(id, len..len + self.some_bytes()).await,
                2 | 3 => self.write_at(id, anywhere..anywhere + self.some_bytes() / 2 + 1).await,
                _ => self.truncate(id, anywhere),
            };
        }
        if self.roll(3) == 0 {
            self.sync(id).await.ok();
        }
        if self.roll(12) == 0 {
            let (mut world, me) = (self.sim.world(), self.pid.node);
            world.nodes().for_each(|peer| world.break_links(me, peer));
        }
    }

    /// Reads some or all of a file, and returns whether it was committed.
    pub(super) async fn read_some(&self, dir: DirId, generation: &Generation) -> bool {
        let (id, is_growing) = (generation.id, generation.state == State::Growing);
        if !is_growing && !matches!(generation.state, State::Committed(_)) {
            return true;
        } else if is_growing && !self.track(dir, id) {
            return false;
        }
        let (bytes, kind) = (self.some_bytes() * 2, self.roll(4));
        let from = if kind == 1 { bytes / 3 } else { 0 };
        let gather = Gather { from, bytes, offered_bytes: (kind == 0).then_some(bytes) };
        let gathering = (self.roll(3) == 0).then(|| self.open(generation, Some(gather)));
        let mut reading =
            self.open(generation, Some(Gather::default()).filter(|_| gathering.is_some()));
        if gathering.is_some() {
            self.sim.sleep_up_to(ms(1500)).await;
            std::mem::replace(&mut reading, self.open(generation, None)).close();
        }
        let offset = if self.roll(4) == 0 { self.some_bytes() } else { 0 };
        let call_bytes = [128 << 10, 300_001, 1 << 20][self.roll(3) as usize];
        if reading.read(offset..offset + call_bytes, self.roll(2) == 0).await.is_ok()
            && self.roll(4) > 0
        {
            self.sim.sleep_up_to(ms(300)).await;
            reading.read_on(0, call_bytes, self.roll(4) == 0).await.ok();
        }
        gathering.into_iter().chain([reading]).for_each(|handle| handle.close());
        !is_growing || matches!(self.fate(id).await, Fate::Committed { .. })
    }
}
