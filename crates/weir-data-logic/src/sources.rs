//! Where a generation's bytes are to be had on this node: in its copy, or through a fetch.

use std::ops::Range;
use std::sync::Arc;

use weir_core::{Fate, Sum};

use crate::copy_holder::{Copy, Holding};
use crate::error::ReadError;
use crate::fetch::Fetch;
use crate::host::{Context, Host};

pub struct Sources<H: Host> {
    /// What the catalog has told readers here. None while it grows, or if nobody has asked.
    pub fate: Option<Fate>,
    pub holding: Holding<H>,
    pub fetch: Option<Box<Fetch<H>>>,
}

impl<H: Host> Sources<H> {
    pub fn settle(&mut self, fate: Fate) {
        if let (None | Some(Fate::Gone), _)
        | (Some(Fate::Committed { .. }), Fate::Committed { .. }) = (&self.fate, &fate)
        {
            self.fate = Some(fate);
        }
    }

    pub fn committed_sum(&self) -> Option<Sum> {
        if let Some(Fate::Committed { sum, .. }) = self.fate { Some(sum) } else { None }
    }

    /// The error that every read gets, if there is one.
    pub fn error(&self) -> Option<ReadError> {
        match self.fate.as_ref()? {
            Fate::Committed { .. } => None,
            Fate::Failed(failure) => Some(ReadError::Failed(failure.clone())),
            Fate::Gone => Some(ReadError::Gone),
        }
    }

    /// How many bytes this node knows to be final.
    pub fn final_bytes(&self) -> u64 {
        let kept = self.holding.0.as_ref().map_or(0, Copy::final_bytes);
        let fetched = self.fetch.as_ref().map_or(0, |fetch| fetch.final_bytes);
        self.committed_sum().map_or(kept.max(fetched), |sum| sum.bytes)
    }

    /// A blob with `least_bytes` from the start of `range`, and how much of the range to try.
    pub fn find(&self, range: Range<u64>, least_bytes: u64) -> Option<(&Arc<H::Blob>, Range<u64>)> {
        let least = range.start..range.start + least_bytes;
        match &self.holding.0 {
            Some(copy) if copy.final_bytes() >= least.end => {
                Some((&copy.blob, range.start..copy.final_bytes().min(range.end)))
            }
            _ => Some((&self.fetch.as_ref().filter(|it| it.cache.has(least))?.cache.blob, range)),
        }
    }

    /// The part of `range` that only a fetch will bring.
    pub fn to_fetch(&self, cx: &Context<H>, range: Range<u64>) -> Range<u64> {
        let end = self.committed_sum().map_or(range.end, |sum| sum.bytes.min(range.end));
        let is_here = self.holding.0.as_ref().is_some_and(|copy| copy.final_bytes() >= end);
        // A copy that is not whole by the commit is not the one that the commit named.
        let is_fed = self.fate.is_none() && self.holding.is_fed(cx, range.start);
        if is_here || is_fed { 0..0 } else { range.start.min(end)..end }
    }

    /// Asks for whatever part of `range` is neither here nor on its way.
    pub fn want(&mut self, cx: &mut Context<H>, range: Range<u64>) {
        let range = if self.fetch.is_some() { self.to_fetch(cx, range) } else { return };
        self.fetch.iter_mut().for_each(|fetch| fetch.want(cx, range.clone()));
    }
}
