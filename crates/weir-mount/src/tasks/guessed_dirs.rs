//! The directories that a task was told it had made, before the log said so.
//!
//! If another task turns out to have made one first, both have been told 0. That does no harm to a
//! writer that only wanted a place for its files. Any other may have taken the directory for a lock.

use parking_lot::Mutex;
use weir_core::Name;
use weir_tasks::Terms;

/// Beyond this many that it has not used, a task waits for the log.
const MOST_GUESSES: usize = 256;

#[derive(Default)]
pub(crate) struct GuessedDirs(Mutex<Vec<Guess>>);

struct Guess {
    path: Name,
    /// The task has given a file below it a name that has a rule.
    is_used: bool,
}

impl GuessedDirs {
    /// False if there is no room.
    pub fn add(&self, path: &Name) -> bool {
        let mut guesses = self.0.lock();
        if guesses.len() == MOST_GUESSES {
            let Some(oldest) = guesses.iter().position(|it| it.is_used) else { return false };
            guesses.remove(oldest);
        }
        guesses.push(Guess { path: path.clone(), is_used: false });
        true
    }

    /// The log agrees that the task made it.
    pub fn confirm(&self, path: &Name) {
        self.0.lock().retain(|guess| guess.path != *path);
    }

    /// The task gives a file this path, and so these terms.
    pub fn note_file(&self, file: &Name, terms: &Terms) {
        for guess in self.0.lock().iter_mut().filter(|guess| !guess.is_used) {
            let rest = file.strip_prefix(&*guess.path);
            guess.is_used = rest.is_some_and(|rest| rest.starts_with(b"/")) && !terms.is_unruled;
        }
    }

    /// Why the task must fail if it removes `path`, as the holder of a lock would. The log must
    /// have answered for all, here and below.
    pub fn fault_in_removing(&self, path: &Name) -> Option<String> {
        self.0.lock().iter().find(|guess| guess.path == *path).map(Guess::fault)
    }

    /// Why it must fail if it ends now.
    pub fn fault_in_ending(&self) -> Option<String> {
        self.0.lock().iter().find(|guess| !guess.is_used).map(Guess::fault)
    }
}

impl Guess {
    fn fault(&self) -> String {
        format!(
            "was told that it had made {}, which another task had made first while the catalog \
             was slow; use `mkdir -p` to share a directory, or `flock` for a lock",
            self.path
        )
    }
}
