//! What a task with an id knows of its earlier attempts, and has logged for its later ones.

use std::collections::HashSet;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Attempt, Name, Refusal, Request, RootOp, Started, Symlink, Taken, digest};

use crate::awaiting::Place;
use crate::stores::Stores;
use crate::{Fs, Host};

/// Past this many moves, nobody is expected to move them all back.
const MOST_MOVES: usize = 8;
/// Past this many places, it may have read or written over any.
const MOST_DIGESTS: usize = 1 << 16;

#[derive(Default)]
pub struct Earlier {
    /// Its own.
    attempt: Attempt,
    /// Whether a task may have had that id before, in this night.
    is_repeat: bool,
    /// What an earlier attempt took away, so that its files could not be restored.
    pub missed: OnceLock<Name>,
    /// The file for which [`Self::left_failed`] has failed it.
    pub stumbled: OnceLock<Name>,
    /// The [`Taken::inode`] of all that it has logged. Once one has none, no more is worth logging.
    taken: tokio::sync::Mutex<Vec<Option<u64>>>,
    /// Whether the log has anything that it or an earlier attempt has taken.
    has_taken: AtomicBool,
    /// The [places](Symlink::place) where it has written over what was there before it.
    overwritten: Digests,
    /// The paths that it has opened for reading.
    read: Digests,
    /// The places that it had opened so before it wrote over them.
    read_and_overwritten: Digests,
    /// The places where its own version began as a copy of the older one.
    copied: Digests,
}

/// A set that has everything once it is full.
#[derive(Default)]
struct Digests(parking_lot::Mutex<HashSet<u64>>);

impl Digests {
    fn add(&self, digest: u64) {
        let all = &mut *self.0.lock();
        all.extend((all.len() < MOST_DIGESTS).then_some(digest));
    }

    fn may_have(&self, digest: u64) -> bool {
        let all = self.0.lock();
        all.len() == MOST_DIGESTS || all.contains(&digest)
    }
}

impl Earlier {
    pub fn of(started: &Started) -> Self {
        Self { attempt: started.attempt, is_repeat: !started.is_new_id, ..Self::default() }
    }

    /// Comes before its command starts, and after its earlier attempts have been fenced.
    pub async fn restore(
        &self,
        node: &Fs<impl Host>,
        step: &str,
        stores: &Stores,
    ) -> Result<(), Refusal> {
        if self.is_repeat
            && node.pipeline().retries_clean(step)
            && let Some(missed) = node.restore_earlier_attempts(step, self.attempt, stores).await?
        {
            self.missed.get_or_init(|| missed);
        }
        Ok(())
    }

    pub fn reads(&self, path: &Name) {
        self.read.add(digest(0, [&path[..]]));
    }

    pub fn may_have_read(&self, path: &Name) -> bool {
        self.read.may_have(digest(0, [&path[..]]))
    }

    pub fn overwrites(&self, place: &Place, is_copy: bool) {
        if is_copy {
            self.copied.add(Symlink::place(place.dir, &place.name));
        }
        self.overwritten.add(Symlink::place(place.dir, &place.name));
        if self.may_have_read(&place.path) {
            self.read_and_overwritten.add(Symlink::place(place.dir, &place.name));
        }
    }

    /// Whether its other files may hold bytes of the version that its own replaces at `place`.
    pub fn has_read_older(&self, place: &Place) -> bool {
        let at = Symlink::place(place.dir, &place.name);
        self.read_and_overwritten.may_have(at)
            || self.copied.may_have(at) && self.may_have_read(&place.path)
    }

    /// Once its own version has committed there, that may be all that is left of the older one.
    pub fn may_have_overwritten(&self, place: &Place) -> bool {
        self.overwritten.may_have(Symlink::place(place.dir, &place.name))
    }

    /// Whether [`Self::will_take`] could have anything to log.
    pub fn may_take(&self) -> bool {
        self.taken.try_lock().ok().is_none_or(|taken| !taken.contains(&None))
    }

    pub async fn will_take(&self, node: &Fs<impl Host>, mut taken: Taken) -> Result<(), Refusal> {
        let mut logged = self.taken.lock().await;
        // What moves again must still come back to where it was at first.
        if logged.contains(&None) || logged.contains(&taken.inode) {
            return Ok(());
        }
        taken.inode.take_if(|_| logged.len() == MOST_MOVES);
        self.has_taken.store(true, Relaxed);
        let inode = taken.inode;
        if logged.is_empty() && node.roster(|roster| roster.is_worked(self.attempt)) {
            node.call(Request::Root(RootOp::Anchor(self.attempt.number))).await?;
        }
        node.will_take(self.attempt, taken).await?;
        logged.push(inode);
        Ok(())
    }

    /// A file with a rule that an earlier attempt failed, and that is failed still. Its readers would get
    /// an error from a step that has succeeded.
    pub async fn left_failed(
        &self,
        node: &Fs<impl Host>,
        step: &str,
    ) -> Result<Option<Name>, Refusal> {
        if !self.is_repeat {
            return Ok(None);
        }
        let (left, pipeline) = (node.leftovers(step, self.attempt).await?, node.pipeline());
        self.has_taken.fetch_or(left.has_taken, Relaxed);
        Ok(left.failed().find(|path| pipeline.file_rule(path).is_some()))
    }

    /// Follows a success that stands.
    pub async fn succeeded(&self, node: &Fs<impl Host>) {
        if self.has_taken.load(Relaxed) {
            node.forget_taken(self.attempt).await;
        }
    }
}
