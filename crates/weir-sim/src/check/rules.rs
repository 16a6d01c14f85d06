//! The simulated night's pipeline, and what its rules mean, written out by hand.

use weir_core::{DirId, GenId, Name};

use super::{Act, Ask, History, Ledger, Slot, Ticket};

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
keep = { until = "cal/{1}/{2}.vis", any_version = true }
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

/// [`PIPELINE`], with three copies of the `.vis` files in `raw`, `mid` and `any`.
pub fn with_three_copies() -> String {
    let any = "[[files]]\npath = \"any/*/*.vis\"\n";
    format!("{PIPELINE}{any}").replace("/*/*.vis\"\n", "/*/*.vis\"\ncopies = 3\n")
}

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
    /// How many nodes must hold a file that is committed under this name.
    pub(super) fn wanted_at(&self, dir: DirId, name: &[u8]) -> usize {
        let has_rule = || matches!(area(&self.path(dir)).0, b"raw" | b"mid" | b"any");
        if self.has_thirds && name.ends_with(b".vis") && has_rule() { 3 } else { 2 }
    }

    pub fn path(&self, dir: DirId) -> Name {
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

    /// Whether a name may have been made before its directory fired, been removed after that, and been
    /// made again.
    pub(super) fn may_have_returned(&self, dir: DirId, name: &Name) -> bool {
        let (slot, Some(record)) = ((dir, name.clone()), self.dirs.get(&dir)) else { return false };
        let asks = self.slots.get(&slot).into_iter().flat_map(|it| &it.asks);
        let asks = asks.map(|&ticket| (ticket, &self.asks[ticket.0])).filter(|it| !it.1.is_refused);
        let is_here = |ask: &Ask| ask.target.as_ref() == Some(&slot);
        let may_follow = |ask: &Ask, earlier| ask.answered.is_none_or(|at| Some(at) > earlier);
        let (made, others): (Vec<_>, Vec<_>) = asks.partition(|(_, ask)| is_here(ask));
        let removals = others.iter().filter(|(_, ask)| ask.act != Act::Restores);
        removals.filter(|(_, ask)| may_follow(ask, record.unfired)).any(|&(removed, removal)| {
            made.iter().any(|&(first, _)| {
                // A restore under another name may bring a renamed file back.
                let is_back =
                    removal.target.as_ref().is_some_and(|to| self.may_lead_back(to, removed));
                let is_made_again = |&(again, ask): &(Ticket, &Ask)| {
                    again != first && may_follow(ask, Some(removed))
                };
                Some(first) < record.fired
                    && may_follow(removal, Some(first))
                    && (is_back || made.iter().any(is_made_again))
            })
        })
    }

    pub(super) fn saw_unfired(&mut self, dir: DirId, at: Ticket) {
        let unfired = &mut self.dirs.entry(dir).or_default().unfired;
        *unfired = Some(at).max(*unfired);
    }

    /// Whether what has been asked so far may have met a directory's rule.
    pub(super) fn may_have_fired(&self, dir: DirId) -> bool {
        let (path, expected) =
            (self.path(dir), self.dirs.get(&dir).and_then(|it| it.lowest_expected));
        let committed = || self.members(dir).filter(|(_, it)| self.may_have_committed(it)).count();
        match area(&path).0 {
            b"raw" => committed() as u64 >= expected.unwrap_or(RAW_FILES).min(RAW_FILES),
            b"mid" => self.may_have_come(&sibling(&path, "raw"), b"0.vis"),
            b"end" => {
                let has_maker = self.dirs.get(&dir).is_some_and(|dir| dir.has_maker);
                self.may_have_succeeded() && has_maker
            }
            _ => false,
        }
    }

    /// Judges a directory that has been seen fired.
    pub(super) fn check_firing(&mut self, dir: DirId) {
        let (path, next) = (self.path(dir), self.next());
        let fired = *self.dirs.entry(dir).or_default().fired.get_or_insert(next);
        if !self.may_have_fired(dir) {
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

#[cfg(test)]
mod tests {
    use weir_core::{Create, Incarnation, Over, Request, ShardId, ShardOp};

    use super::*;

    /// Whether `a` may come after the firing, when each of these was over before the next.
    fn may_return(events: &str) -> bool {
        let (mut ledger, dir, name) = (Ledger::default(), DirId::ROOT, Name::from("a"));
        for (serial, event) in (0..).zip(events.split(' ')) {
            let (generation, over) = (GenId { home: Incarnation(1), serial }, Over::Anything);
            let name = name.clone();
            let op = match event {
                "make" => ShardOp::Create(Create::new(dir, name, generation, over)),
                "remove" => ShardOp::Unlink { dir, name },
                _ => {
                    ledger.saw_unfired(dir, ledger.next());
                    ledger.check_firing(dir);
                    continue;
                }
            };
            let ticket = ledger.asked(&Request::Shard(ShardId(0), op));
            ledger.asks[ticket.0].answered = Some(ledger.next());
        }
        ledger.may_have_returned(dir, &name)
    }

    #[test]
    fn only_a_member_that_went_after_the_firing_may_return() {
        assert!(may_return("make fire remove make"));
        assert!(!may_return("make remove fire make"));
        assert!(!may_return("make make fire remove"));
        assert!(!may_return("make fire make make"));
        assert!(!may_return("fire make remove make"));
    }
}
