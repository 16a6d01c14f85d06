//! Opening a generation for reading, so that its commit or failure reaches the reads.

use std::ops::Deref;
use std::sync::{Arc, Weak};

use weir_core::{DirId, GenId, Generation, Mark, State};
use weir_data_io::{Gather, Marks, ReadError, Reading, Source};

use crate::shell::Tracking;
use crate::{Node, wall_ns};

/// For this long after a failure, a salvage asks every member what it has.
const CLAIMS_LAST_NS: u64 = 20_000_000_000;

/// An open generation. While a clone lives, the catalog's decision reaches its reads.
#[derive(Clone)]
pub struct Reader {
    reading: Reading,
    _tracking: Option<Arc<Tracking>>,
}

impl Node {
    /// Opens a generation that was found in `dir`.
    pub fn open(&self, dir: DirId, generation: &Generation) -> Result<Reader, ReadError> {
        self.reader(dir, generation, |source| {
            self.0.data.open(generation.id, generation.shape, source)
        })
    }

    /// Has it sent here, even while it grows, for as long as the handle lives.
    pub(crate) fn gather(
        &self,
        dir: DirId,
        generation: &Generation,
        gather: Gather,
    ) -> Result<Reader, ReadError> {
        self.reader(dir, generation, |source| {
            self.0.data.gather(generation.id, generation.shape, source, gather)
        })
    }

    /// See [`weir_data_io::Data::mark`].
    pub fn mark_bytes(&self, generation: GenId, mark: &Mark) {
        self.0.data.mark(generation, mark);
    }

    /// The marks that have come, or are to go, with files' bytes.
    pub fn marks(&self) -> &Marks {
        self.0.data.marks()
    }

    fn reader(
        &self,
        dir: DirId,
        generation: &Generation,
        open: impl FnOnce(Source) -> Reading,
    ) -> Result<Reader, ReadError> {
        let source = match &generation.state {
            State::Growing => Source::Growing,
            &State::Committed(sum) => {
                Source::Committed { sum, holders: generation.holders.clone() }
            }
            State::Failed(failure) => return Err(ReadError::Failed(failure.clone())),
            State::Freed(_) => return Err(ReadError::Gone),
        };
        let reading = open(source);
        let is_growing = generation.state == State::Growing;
        Ok(Reader { reading, _tracking: is_growing.then(|| self.track(dir, generation.id)) })
    }

    /// For [`Reading::read_at_home`] and [`Reading::size_at_home`].
    pub fn at_home(&self, id: GenId) -> Reading {
        let source = Source::Failed { holders: vec![id.home], stowed: None };
        self.0.data.open(id, weir_core::Shape::default(), source)
    }

    /// Whatever survives of a generation. Its reads end where that does.
    pub fn salvage(&self, generation: &Generation) -> Reading {
        let mut holders = generation.holders.clone();
        let stowed = generation.rare.stowed.as_deref().copied();
        let source = match generation.state {
            State::Committed(sum) => Source::Committed { sum, holders },
            State::Growing => Source::Failed { holders: vec![generation.id.home], stowed },
            // Those who have a part of it claim that a moment after its home is lost.
            State::Failed(ref failure)
                if !holders.contains(&generation.id.home)
                    && wall_ns().abs_diff(failure.at_ns) < CLAIMS_LAST_NS =>
            {
                self.roster(|roster| {
                    let live = roster.members.values().filter(|member| member.is_live());
                    let others = live.map(|member| member.incarnation);
                    holders.extend(others.filter(|other| !generation.holders.contains(other)));
                });
                Source::Failed { holders, stowed }
            }
            State::Failed(_) | State::Freed(_) => Source::Failed { holders, stowed },
        };
        self.0.data.open(generation.id, generation.shape, source)
    }

    fn track(&self, dir: DirId, generation: GenId) -> Arc<Tracking> {
        let shell = &self.0.shell;
        shell.change(|state, now| {
            state.tracked.get(&generation).and_then(Weak::upgrade).unwrap_or_else(|| {
                let tracking = Arc::new(Tracking { shell: shell.clone(), generation });
                if state.tracked.insert(generation, Arc::downgrade(&tracking)).is_none() {
                    state.core.track(now, dir, generation);
                }
                tracking
            })
        })
    }
}

impl Deref for Reader {
    type Target = Reading;

    fn deref(&self) -> &Reading {
        &self.reading
    }
}
