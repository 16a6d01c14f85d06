//! Staying awake between pieces of work that come close together.
//!
//! Waking a thread on a sleeping core takes longer than most of the work that it is woken for, and a
//! small file is a chain of twenty such steps. So a thread whose recent waits were short looks for
//! its next piece of work for a moment before it sleeps. It gives way to any other thread meanwhile,
//! and stops lingering if others often want its core, or if its work comes from a crowd.

use std::time::{Duration, Instant};

/// How long a thread looks for work before it sleeps.
const WINDOW: Duration = Duration::from_micros(500);
/// A shorter wait earns one credit, and a longer one costs one for each of these in it.
const SHORT_WAIT: Duration = Duration::from_micros(200);
const NEEDED_CREDITS: u32 = 64;
const MOST_CREDITS: u32 = 128;
/// Giving way takes longer than this only if another thread has run.
const SWITCHED: Duration = Duration::from_micros(30);
const SWITCH_COST: u32 = 2;
/// A thread that has given way for this long shares its core with one that computes. Had it slept,
/// its work would have woken it ahead of that one.
const DISPLACED: Duration = Duration::from_millis(1);
/// It then does not linger for this many times as long.
const SHYNESS: u32 = 100;
const LONGEST_SHYNESS: Duration = Duration::from_secs(1);

/// Work from any but this many latest callers is no step of a chain, however soon it comes.
const KNOWN_CALLERS: usize = 16;
const STRANGER_COST: u32 = 4;

/// One thread's record of its waits.
#[derive(Default)]
pub struct Linger {
    credits: u32,
    waiting_since: Option<Instant>,
    shy_until: Option<Instant>,
    /// The newest first.
    callers: [u32; KNOWN_CALLERS],
}

impl Linger {
    /// Starts a wait, and says whether to spend its beginning awake.
    pub fn begin(&mut self, now: Instant) -> bool {
        self.waiting_since = Some(now);
        self.credits >= NEEDED_CREDITS && self.shy_until.is_none_or(|until| now >= until)
    }

    /// The work has come, with or without a sleep.
    pub fn end(&mut self, now: Instant) {
        let Some(since) = self.waiting_since.take() else { return };
        let waited = now.saturating_duration_since(since);
        self.credits = match waited.div_duration_f32(SHORT_WAIT) as u32 {
            0 => MOST_CREDITS.min(self.credits + 1),
            cost => self.credits.saturating_sub(cost),
        };
    }

    /// Says whom the work that has come is for.
    pub fn serves(&mut self, caller: u32) {
        if !self.callers.contains(&caller) {
            self.callers.rotate_right(1);
            self.callers[0] = caller;
            self.credits = self.credits.saturating_sub(STRANGER_COST);
        }
    }

    /// Lets other threads run. Gives the times before and after, for [`Self::goes_on`].
    pub fn give_way() -> (Instant, Instant) {
        let before = Instant::now();
        std::thread::yield_now();
        (before, Instant::now())
    }

    /// Whether to look for work again, and not to sleep.
    pub fn goes_on(&mut self, (before, now): (Instant, Instant)) -> bool {
        let away = now.saturating_duration_since(before);
        if away >= DISPLACED {
            self.shy_until = Some(now + LONGEST_SHYNESS.min(away * SHYNESS));
        } else if away >= SWITCHED {
            self.credits = self.credits.saturating_sub(SWITCH_COST);
            // Starting again from nothing keeps a crowded thread from lingering every other time.
            if self.credits < NEEDED_CREDITS {
                self.credits = 0;
            }
        }
        self.waiting_since.is_some_and(|since| now.saturating_duration_since(since) < WINDOW)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has `count` waits of this length, and says in how many of them the thread lingered.
    fn wait(linger: &mut Linger, now: &mut Instant, count: u32, micros: u64) -> u32 {
        let once = |_| {
            let lingers = linger.begin(*now);
            *now += Duration::from_micros(micros);
            linger.end(*now);
            u32::from(lingers)
        };
        (0..count).map(once).sum()
    }

    #[test]
    fn only_a_long_run_of_short_waits_keeps_a_thread_awake() {
        let (linger, now) = (&mut Linger::default(), &mut Instant::now());
        assert_eq!(wait(linger, now, 1000, 300), 0);
        for _heartbeat in 0..100 {
            assert_eq!(wait(linger, now, 20, 50) + wait(linger, now, 1, 100_000), 0);
        }
        assert_eq!(wait(linger, now, 1000, 50), 1000 - NEEDED_CREDITS);
        assert!(linger.begin(*now) && linger.goes_on((*now, *now)));
        assert!(!linger.goes_on((*now + WINDOW, *now + WINDOW)));
    }

    #[test]
    fn a_few_callers_keep_a_thread_awake_and_a_crowd_does_not() {
        let lingered = |caller_of: fn(u32) -> u32| {
            let (linger, now) = (&mut Linger::default(), &mut Instant::now());
            let once = |nth| {
                linger.serves(caller_of(nth));
                wait(linger, now, 1, 50)
            };
            (0..1000).map(once).sum::<u32>()
        };
        assert!(lingered(|nth| nth % 8) > 900);
        // A script starts one short program after another.
        assert!(lingered(|nth| nth / 10) > 850);
        assert_eq!(lingered(|nth| nth % 300), 0);
    }

    #[test]
    fn a_thread_that_loses_its_core_sleeps_for_a_while() {
        let (linger, now) = (&mut Linger::default(), &mut Instant::now());
        wait(linger, now, 1000, 50);
        assert!(linger.begin(*now) && !linger.goes_on((*now, *now + DISPLACED)));
        assert_eq!(wait(linger, now, 1000, 50), 0);
        assert_eq!(wait(linger, now, 1000, 100), 490);
    }
}
