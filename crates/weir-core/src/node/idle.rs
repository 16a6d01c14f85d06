//! A node that leads nothing and awaits nothing does not wake for each tick.
//!
//! It still ticks whenever it is woken, and it wakes by itself for each heartbeat, and at the moment
//! when a silence would mean something. So it notices nothing later than a busy node does.

use std::time::Duration;

use super::Core;
use crate::TICK;

/// A follower that sleeps through this many ticks is woken by its leader's next heartbeat.
const SLEPT_BY_FOLLOWERS: u32 = 2;

impl Core {
    /// Until when no tick would do anything that is pressing.
    pub(super) fn idle_until(&self) -> Option<Duration> {
        let is_idle = self.is_ready
            && self.groups.values().all(|group| group.is_led())
            && self.client.is_idle()
            && self.copies.is_idle()
            && self.rolls.is_idle()
            && !self.footprint.is_nearly_full();
        is_idle.then_some(())?;
        let following =
            (!self.groups.is_empty()).then(|| self.next_tick + TICK * SLEPT_BY_FOLLOWERS);
        let times = [
            self.membership.idle_until(&self.config)?,
            self.bypasses.idle_until(&self.out)?,
            self.views.idle_until()?,
        ];
        times.into_iter().chain(following).min()
    }

    /// Begins a tick that is due, and says how late it is. Elections are timed in ticks, so those
    /// that were slept through are made up.
    pub(super) fn begin_tick(&mut self) -> Duration {
        while self.next_tick + TICK <= self.out.now.min(self.tick_by) {
            self.next_tick += TICK;
            let (groups, mut around) = self.split();
            groups.values_mut().for_each(|group| group.tick(&mut around));
        }
        let waited = self.out.since(self.tick_by);
        let is_early = self.out.now < self.tick_by;
        self.next_tick = if is_early { self.next_tick } else { self.out.now } + TICK;
        self.tick_by = self.next_tick;
        waited
    }
}
