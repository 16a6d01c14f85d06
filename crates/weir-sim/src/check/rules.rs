//! The simulated night's pipeline, and what its rules mean, written out by hand.

use weir_core::{DirId, GenId, Name};

use super::{Act, History, Ledger, Slot};

pub const PIPELINE: &str = r#"
[steps.ingest]
tasks = 12

[[files]]
path = "raw/*/*.vis"
writer = "ingest"
readers = ["calibrate", "flag"]
commit= "close"
stream = true
keep = "until-read"

[[files]]
path = "mid/*/*.vis"
writer = "calibrate"
readers = ["image"]
commit= "close"
keep = { until = "cal/{1}/{2}.vis" }
save_to = "results"

[[directories]]
path = "raw/*"
writer = "ingest"
readers = ["calibrate"]
commit = { files = 3, matching = "*.vis" }

[[directories]]
path = "mid/*"
writer = "calibrate"
readers = ["image"]
commit = { after = ["raw/{1}/0.vis"] }

[[directories]]
path = "end/*"
writer = "ingest"
readers = ["image"]
commit = "exit"
"#;

const STEP_TASKS: usize = 12;
pub(super) const RAW_FILES: u64 = 3;
pub(super) const RAW_READERS: [&str; 2] = ["calibrate", "flag"];

/// A directory's first name and the rest of its path: `raw` and `7` for `raw/7`.
pub(super) fn area(path: &Name) -> (&[u8], &[u8]) {
    path.split()
}

/// Whether a directory's rule counts this name.
pub(super) fn is_member(dir_path: &Name, name: &[u8]) -> bool {
    match area(dir_path).0 {
        b"raw" => name.ends_with(b".vis"),
        b"mid" | b"end" => true,
        _ => false,
    }
}

/// The directory of the same scan in another area.
pub(super) fn sibling(dir_path: &Name, other_area: &str) -> Name {
    Name::from(other_area).join(area(dir_path).1)
}

impl Ledger {
    pub(super) fn path(&self, dir: DirId) -> Name {
        self.dirs.get(&dir).map(|dir| dir.path.clone()).unwrap_or_default()
    }

    fn may_have_committed(&self, history: &History) -> bool {
        history.asks.iter().any(|ticket| match self.asks[ticket.0].act {
            Act::Creates(id) | Act::Moves(id) => self.may_be_committed(id),
            Act::Regrows { source, copy } => {
                let mut asks = history.asks.iter().map(|ticket| &self.asks[ticket.0]);
                self.may_be_committed(copy)
                    || (self.may_be_committed(source) && asks.any(|ask| ask.act == Act::Restores))
            }
            Act::Restores | Act::Replaces | Act::Unlinks => false,
        })
    }

    fn may_have_come(&self, dir_path: &Name, name: &[u8]) -> bool {
        (self.dirs.iter().filter(|(_, dir)| dir.path == *dir_path))
            .filter_map(|(&dir, _)| self.slots.get(&(dir, name.into())))
            .any(|history| self.may_have_committed(history))
    }

    pub(super) fn may_be_freed(&self, id: GenId) -> bool {
        let Some(record) = self.generations.get(&id) else { return true };
        let slots = record.names.iter().map(|(_, slot)| slot);
        slots.filter(|(_, name)| name.ends_with(b".vis")).any(|(dir, name)| {
            let path = self.path(*dir);
            match area(&path).0 {
                b"raw" => RAW_READERS.iter().all(|&step| record.read_by.contains(step)),
                b"mid" => record.is_saved && self.may_have_come(&sibling(&path, "cal"), name),
                _ => false,
            }
        })
    }

    pub(super) fn may_have_succeeded(&self) -> bool {
        self.is_finished || self.successes.len() >= STEP_TASKS
    }

    fn members(&self, dir: DirId) -> impl Iterator<Item = (&Slot, &History)> {
        let path = self.path(dir);
        (self.slots.range((dir, Name::default())..))
            .take_while(move |((other, _), _)| *other == dir)
            .filter(move |((_, name), _)| is_member(&path, name))
    }

    /// Whether a name may have been made before its directory fired, been removed, and been made again.
    pub(super) fn may_have_returned(&self, dir: DirId, name: &Name) -> bool {
        let fired = self.dirs.get(&dir).and_then(|dir| dir.fired);
        let asks = self.slots.get(&(dir, name.clone())).into_iter().flat_map(|it| &it.asks);
        let asks = Vec::from_iter(asks.filter(|ticket| !self.asks[ticket.0].is_refused));
        asks.len() >= 3 && Some(*asks[0]) < fired
    }

    /// Judges a directory that has been seen fired.
    pub(super) fn check_firing(&mut self, dir: DirId) {
        let (path, next) = (self.path(dir), self.next());
        let record = self.dirs.entry(dir).or_default();
        let (fired, expected) = (*record.fired.get_or_insert(next), record.lowest_expected);
        let committed = self.members(dir).filter(|(_, it)| self.may_have_committed(it)).count();
        let is_met = match area(&path).0 {
            b"raw" => committed as u64 >= expected.unwrap_or(RAW_FILES).min(RAW_FILES),
            b"mid" => self.may_have_come(&sibling(&path, "raw"), b"0.vis"),
            b"end" => self.may_have_succeeded(),
            _ => false,
        };
        if !is_met {
            self.broken("firing", format!("{path} fired before its rule was met"));
        }
        // The first file under a name was there before the firing, and had to be out of the way.
        let blocker = self.members(dir).find_map(|(slot, history)| {
            let first = history.asks.iter().find(|ticket| !self.asks[ticket.0].is_refused)?;
            let (Act::Creates(id) | Act::Moves(id) | Act::Regrows { copy: id, .. }) =
                self.asks[first.0].act
            else {
                return None;
            };
            let is_in_the_way = !self.may_be_committed(id) && !self.may_have_left(slot, id);
            (history.arrived.contains_key(&id) && (is_in_the_way || *first >= fired)).then_some(id)
        });
        if let Some(id) = blocker {
            self.forgot(
                "firing",
                format!("{path} fired with {id} unfinished, or grew by it after"),
            );
        }
    }
}
