//! What a task's processes are seen to wait for, other than weir.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_core::Name;
use weir_process::idleness::Survey;
use weir_tasks::Stance;

const MOST_NAMES: usize = 64;
const LEAST_MISSES: u32 = 3;
/// A task that uses less of a core than one part in this many is calm.
const CALM_SHARE: u32 = 4;
const CROWDED: u8 = 3;
const CALM_SAMPLE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Standby(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// The names that it has been told are missing, since it last added one.
    misses: HashMap<Name, Misses>,
    survey: Survey,
    /// Whether its threads have stayed asleep from one survey to the next.
    is_still: bool,
    /// Rises with each survey that finds two processes that can go on, and falls with any other. One
    /// survey can fall between a shell's `fork` and its `wait`.
    crowding: u8,
    /// The bytes in the inputs of other steps that it is writing.
    written_bytes: u64,
    /// When its calm began, when it was last measured, and the work done by then.
    calm: Option<(Instant, Instant, Duration)>,
}

struct Misses {
    first: Instant,
    last: Instant,
    count: u32,
}

impl Misses {
    fn go_on(&self) -> bool {
        let usual = (self.last - self.first) / self.count;
        self.last.elapsed() <= 3 * usual + Duration::from_secs(1)
    }
}

impl Standby {
    pub fn missed(&self, path: &Name) {
        let (misses, now) = (&mut self.0.lock().misses, Instant::now());
        if misses.len() == MOST_NAMES && !misses.contains_key(path) {
            misses.retain(|_, it| it.count > 1 && it.go_on());
        }
        if misses.len() < MOST_NAMES || misses.contains_key(path) {
            let it =
                misses.entry(path.clone()).or_insert(Misses { first: now, last: now, count: 0 });
            (it.last, it.count) = (now, it.count.saturating_add(1));
        }
    }

    /// It is about to change a name.
    pub fn works(&self) {
        let mut known = self.0.lock();
        known.misses.clear();
        known.calm = None;
    }

    pub fn note(&self, survey: Survey, written_bytes: u64) {
        if std::mem::replace(&mut self.0.lock().written_bytes, written_bytes) != written_bytes {
            self.works();
        }
        let (mut known, now) = (self.0.lock(), Instant::now());
        known.is_still = survey.is_asleep && survey == known.survey;
        known.calm = Some(match known.calm {
            Some(calm @ (_, at, _)) if now - at < CALM_SAMPLE => calm,
            Some((since, at, worked))
                if survey.worked.saturating_sub(worked) <= (now - at) / CALM_SHARE =>
            {
                (since, now, survey.worked)
            }
            _ => (now, now, survey.worked),
        });
        known.crowding = match survey.restless {
            2.. => (2 * CROWDED).min(known.crowding + 1),
            _ => known.crowding.saturating_sub(1),
        };
        known.survey = survey;
    }

    pub fn stance(&self) -> Stance {
        let Known { misses, survey, is_still, crowding, calm, .. } = &*self.0.lock();
        let calm_for = calm.map_or(Duration::ZERO, |(since, at, _)| at - since);
        let polled = misses.iter().filter(|(_, it)| it.count >= LEAST_MISSES && it.go_on());
        // Programs look for their hidden settings each time that they start.
        let polled = polled
            .max_by_key(|(name, it)| (!name.split().1.starts_with(b"."), it.count))
            .filter(|_| !calm_for.is_zero());
        Stance {
            launched: survey.launched.clone(),
            launched_afar: survey.launched_afar.clone(),
            only_waits: *is_still && !survey.launched.is_empty() && survey.launched_afar.is_empty(),
            polls: polled.map(|(name, _)| name.clone()),
            calm_for: polled.map_or(calm_for, |(_, it)| calm_for.min(it.last - it.first)),
            has_other_means: survey.has_socket || *crowding >= CROWDED,
        }
    }
}
