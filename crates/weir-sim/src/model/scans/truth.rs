//! What a scan's writers have done, and so which answers its readers may be given.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use weir_core::{GenId, Generation, Incarnation, Name};

use crate::world::Sim;

pub const FILES: [&str; 3] = ["a.dat", "b.dat", "c.dat"];

pub struct Scan {
    pub name: &'static str,
    pub sim: Sim,
    /// Whether its writers die by themselves too, and not only with their nodes.
    pub is_deadly: bool,
    /// The file whose writer exits 0 without it, if one does.
    pub skipped: Option<&'static str>,
    attempts: RefCell<Vec<Rc<Written>>>,
    /// Whether each name has been in a whole listing, or has been said to be missing.
    members: RefCell<BTreeMap<String, bool>>,
    /// What readers have taken for whole files.
    read: RefCell<BTreeSet<GenId>>,
    pub whole_answers: Cell<usize>,
}

/// What one attempt has done.
pub struct Written {
    pub file: &'static str,
    home: Incarnation,
    /// The create may take effect even if its answer never comes.
    pub has_asked_to_create: Cell<bool>,
    pub generation: Cell<Option<GenId>>,
    /// Its size, from just before it does the last thing that its rule asks of it.
    pub whole_bytes: Cell<Option<u64>>,
    pub has_died: Cell<bool>,
}

impl Scan {
    pub fn new(name: &'static str, sim: Sim) -> Self {
        let is_deadly = sim.world().rng.bool();
        let skipped = (name == "short" && sim.world().rng.u32(..4) == 0).then_some(FILES[2]);
        let (attempts, members, read, whole_answers) = Default::default();
        Self { name, sim, is_deadly, skipped, attempts, members, read, whole_answers }
    }

    pub fn path_of(&self, file: &str) -> Name {
        Name::from(self.name).join(file.as_bytes())
    }

    pub fn begin(&self, file: &'static str, home: Incarnation) -> Rc<Written> {
        let (has_asked_to_create, generation, whole_bytes, has_died) = Default::default();
        let attempt =
            Rc::new(Written { file, home, has_asked_to_create, generation, whole_bytes, has_died });
        self.attempts.borrow_mut().push(attempt.clone());
        attempt
    }

    pub fn demand(&self, holds: bool, lie: impl FnOnce() -> String) {
        if !holds {
            self.sim.world().ledger.broken("readers", format!("in {}, {}", self.name, lie()));
        }
    }

    fn any_attempt(&self, is_meant: impl Fn(&Written) -> bool) -> bool {
        self.attempts.borrow().iter().any(|it| is_meant(it))
    }

    fn has_been_whole(&self, file: &str) -> bool {
        self.any_attempt(|it| it.file == file && it.whole_bytes.get().is_some())
    }

    /// Whether a reader has had `file` from the last attempt that may have created it.
    fn is_as_read(&self, file: &str) -> bool {
        let attempts = self.attempts.borrow();
        let last = attempts.iter().rfind(|it| it.file == file && it.has_asked_to_create.get());
        last.and_then(|it| it.generation.get()).is_some_and(|id| self.read.borrow().contains(&id))
    }

    /// A reader takes `generation` for a whole file of this size.
    pub fn check_whole(&self, file: &str, generation: &Generation, bytes: u64) {
        let is_whole = self.any_attempt(|it| {
            (it.file, it.generation.get(), it.whole_bytes.get())
                == (file, Some(generation.id), Some(bytes))
        });
        let is_early = (self.name, file) == ("unruled", "c.dat") && !self.has_been_whole("a.dat");
        self.demand(is_whole && !is_early, || {
            format!("{bytes} bytes passed for all of {generation:?}")
        });
        // Every retry writes its file again.
        let is_restored = generation.rare.restored_for.is_some();
        self.demand(!is_restored, || {
            format!("a reader did not wait for the retry of {generation:?}")
        });
        let was_missing = self.members.borrow().get(file) == Some(&false);
        self.demand(!was_missing, || format!("{file} was read after it had been left out"));
        self.read.borrow_mut().insert(generation.id);
        self.whole_answers.update(|count| count + 1);
    }

    /// A reader is told that `file` does not exist. Its task `is_incomplete` if it has been marked.
    pub fn check_missing(&self, file: &str, is_incomplete: bool) {
        let whole = FILES.iter().filter(|it| self.has_been_whole(it)).count();
        let is_short = self.name == "short" && whole >= 2;
        let is_true = match FILES.contains(&file) {
            true => is_short && is_incomplete,
            false => is_short || whole == FILES.len(),
        };
        self.demand(is_true, || format!("{file} was said to be missing, with {whole} files whole"));
        let is_new = !self.members.borrow().contains_key(file);
        self.demand(!(is_new && self.is_as_read(file)), || {
            format!("{file} was read, and then left out though nobody wrote it again")
        });
        self.check_agreed(file, false);
    }

    /// A listing has ended with no error.
    pub fn check_listing(&self, names: &[Name], is_incomplete: bool) {
        let listed = FILES.map(|file| names.contains(&file.into()));
        let count = listed.iter().filter(|&&it| it).count();
        self.demand(count == names.len() && count >= 2, || format!("a listing gave {names:?}"));
        for (file, is_listed) in FILES.into_iter().zip(listed) {
            if is_listed {
                self.demand(self.has_been_whole(file), || {
                    format!("a listing ended before {file} was whole")
                });
                self.check_agreed(file, true);
            } else {
                self.check_missing(file, is_incomplete);
            }
        }
        self.whole_answers.update(|count| count + 1);
    }

    /// Any other error needs a writer that has died or lost its node: that of `file`, if it names one.
    pub fn check_error(&self, file: Option<&str>, error: &impl std::fmt::Debug) {
        let is_lost = |home: Incarnation| self.sim.world().serving_as(home.node()) != Some(home);
        let has_cause = self.any_attempt(|it| {
            file.is_none_or(|file| file == it.file) && (it.has_died.get() || is_lost(it.home))
        });
        self.demand(has_cause, || format!("no writer has failed, and a reader got {error:?}"));
    }

    /// All readers see the same members.
    fn check_agreed(&self, file: &str, is_shown: bool) {
        let first = *self.members.borrow_mut().entry(file.into()).or_insert(is_shown);
        self.demand(first == is_shown, || {
            format!("{file} is there for one reader, and missing for another")
        });
    }
}
