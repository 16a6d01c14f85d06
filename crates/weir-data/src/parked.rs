//! Reads: when one can be answered, and those that must wait.

use std::io::IoSlice;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::MutexGuard;
use smallvec::SmallVec;
use weir_core::Shape;
use weir_store::{Blob, MAX_CALL_BYTES, Slices};

use crate::ReadError;
use crate::file::{File, State};
use crate::wire::MAX_FILE_BYTES;

pub type Done = Box<dyn FnOnce(Result<&[IoSlice<'_>], ReadError>) + Send>;
pub type Answer = Result<Slices, ReadError>;

#[derive(Clone, Copy)]
pub struct Request {
    pub offset: u64,
    pub len: usize,
    /// Whether any bytes at all will do, while the file grows.
    pub short: bool,
    pub shape: Shape,
}

pub struct ParkedRead {
    pub token: u64,
    request: Request,
    done: Done,
    loading: bool,
    /// Set by whoever finds the answer somewhere other than in memory.
    answer: Option<Answer>,
}

pub enum Attempt {
    Answered(Answer),
    OnDisk(Arc<Blob>, Range<u64>),
    Wait,
}

impl Request {
    pub fn range(&self) -> Range<u64> {
        let end = self.offset.saturating_add(self.len as u64).min(MAX_FILE_BYTES);
        self.offset.min(end)..end
    }
}

impl ParkedRead {
    pub fn new(token: u64, request: Request, done: Done) -> Self {
        Self { token, request, done, loading: false, answer: None }
    }

    pub fn offset(&self) -> u64 {
        self.request.offset
    }
}

pub fn deliver(answer: Answer, done: impl FnOnce(Result<&[IoSlice<'_>], ReadError>)) {
    match answer {
        Ok(slices) => {
            let parts: SmallVec<[_; 4]> = slices.iter().map(|slice| IoSlice::new(slice)).collect();
            done(Ok(&parts));
        }
        Err(error) => done(Err(error)),
    }
}

fn byte_count(slices: &Slices) -> u64 {
    slices.iter().map(|slice| slice.len() as u64).sum()
}

/// The next call's share of `range`, if the calls so far gave all that they were asked for.
fn next_call(range: &Range<u64>, slices: &Slices, calls: u64) -> Option<(u64, usize)> {
    let offset = range.start + calls * MAX_CALL_BYTES as u64;
    (offset < range.end && range.start + byte_count(slices) == offset)
        .then(|| (offset, MAX_CALL_BYTES.min((range.end - offset) as usize)))
}

impl State {
    /// The bytes that the read may be given now, and the fewest that will do.
    fn allowance(&self, request: &Request) -> Option<(Range<u64>, u64)> {
        let mut range = request.range();
        match (self.committed_sum(), request.shape.declared_bytes) {
            (Some(sum), _) => range = range.start.min(sum.bytes)..range.end.min(sum.bytes),
            _ if request.len == 0 => {}
            _ if !request.shape.streamed || range.is_empty() => return None,
            // Whoever had the last byte could take the file for committed.
            (None, Some(declared)) if range.end >= declared => {
                range.end = declared.saturating_sub(1);
                return (request.short && !range.is_empty()).then_some((range, 1));
            }
            _ if request.short => return Some((range, 1)),
            _ => {}
        }
        Some((range.clone(), range.end - range.start))
    }

    pub fn attempt(&mut self, file: &File, request: &Request) -> Attempt {
        if let Some(error) = self.doom() {
            return Attempt::Answered(Err(error));
        }
        match self.allowance(request) {
            Some((_, 0)) => return Attempt::Answered(Ok(Slices::new())),
            Some((range, least_bytes)) => {
                if let Some((blob, end)) = self.source(range.clone(), least_bytes) {
                    let (range, mut slices, mut calls) = (range.start..end, Slices::new(), 0);
                    while let Some((offset, len)) = next_call(&range, &slices, calls) {
                        let Ok(more) = blob.try_read(offset, len) else {
                            return Attempt::OnDisk(blob.clone(), range);
                        };
                        slices.extend(more);
                        calls += 1;
                    }
                    if byte_count(&slices) >= least_bytes {
                        return Attempt::Answered(Ok(slices));
                    }
                }
            }
            None => {}
        }
        self.demand(file, request.range());
        Attempt::Wait
    }

    /// Whether bytes that arrive now are likely to be read or sent on at once.
    pub fn is_awaited(&self) -> bool {
        !(self.parked.is_empty() && self.serves.is_empty())
    }

    /// Fails the reads that are waiting now. Later ones try again.
    pub fn fail_reads(&mut self, error: ReadError) {
        self.parked.iter_mut().for_each(|read| read.answer = Some(Err(error.clone())));
    }

    fn advance(&mut self, file: &Arc<File>, index: usize) -> Option<Answer> {
        let doom = self.doom();
        let read = &mut self.parked[index];
        let (request, token) = (read.request, read.token);
        if doom.is_some() || read.answer.is_some() || read.loading {
            return doom.map(Err).or(read.answer.take());
        }
        match self.attempt(file, &request) {
            Attempt::Answered(answer) => return Some(answer),
            Attempt::OnDisk(blob, range) => {
                self.parked[index].loading = true;
                file.engine.spawn(load(file.clone(), token, blob, range));
            }
            Attempt::Wait => {}
        }
        None
    }
}

async fn load(file: Arc<File>, token: u64, blob: Arc<Blob>, range: Range<u64>) {
    let (mut slices, mut calls) = (Slices::new(), 0);
    while let Some((offset, len)) = next_call(&range, &slices, calls) {
        let Ok(more) = crate::mend::read(&file, &blob, offset, len).await else { break };
        slices.extend(more);
        calls += 1;
    }
    let is_whole = range.start + byte_count(&slices) == range.end;
    file.update(|state| {
        if !is_whole {
            state.found_damaged(&file, &blob);
        }
        let is_only_source = state.copy.as_ref().is_some_and(|copy| Arc::ptr_eq(&copy.blob, &blob));
        if let Some(read) = state.parked.iter_mut().find(|read| read.token == token) {
            read.loading = false;
            read.answer = match is_whole {
                true => Some(Ok(slices)),
                false => is_only_source.then_some(Err(ReadError::Damaged)),
            };
        }
    });
}

impl File {
    /// Answers every parked read that can be, on this thread and outside the lock.
    pub fn answer_reads(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        let mut answered = SmallVec::<[(Done, Answer); 2]>::new();
        let mut index = 0;
        while index < state.parked.len() {
            match state.advance(self, index) {
                Some(answer) => answered.push((state.parked.remove(index).done, answer)),
                None => index += 1,
            }
        }
        let is_left = !answered.is_empty() && !state.is_read();
        drop(state);
        answered.into_iter().for_each(|(done, answer)| deliver(answer, done));
        if is_left {
            self.update(|_| ());
        }
    }
}
