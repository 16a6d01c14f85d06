//! Cuts overlapping patterns into regions, within each of which the same statements hold.

use std::collections::{BTreeMap, BTreeSet};

use super::glob::Glob;
use super::workflow::{Claim, Streaming};
use crate::finding::{Fault, Span};
use crate::pattern::Example;
use crate::pipeline::MAX_RULES;
use crate::{Pattern, Stream};

/// Each new pattern is compared with every one before it.
const MAX_WILDCARD_REGIONS: usize = 1000;

/// All that is said of some paths.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Facts {
    pub writers: BTreeSet<String>,
    pub readers: BTreeSet<String>,
    pub streaming: Option<Streaming>,
    pub permanent: bool,
    pub excluded: bool,
}

impl Facts {
    fn with(&self, claim: &Claim) -> Facts {
        let mut facts = self.clone();
        match claim {
            _ if facts.excluded => {}
            Claim::WrittenBy(module) => drop(facts.writers.insert(module.clone())),
            Claim::ReadBy(module) => drop(facts.readers.insert(module.clone())),
            Claim::File(rule) | Claim::Directory(rule) => facts.streaming = Some(rule.clone()),
            Claim::Permanent => facts.permanent = true,
            Claim::Excluded => facts = Facts { excluded: true, ..Facts::default() },
        }
        facts
    }

    pub fn stream(&self) -> Stream {
        let no_update = self.streaming.as_ref().is_some_and(|rule| rule.no_update);
        if no_update && !self.readers.is_empty() { Stream::All } else { Stream::Off }
    }

    pub fn sole_writer(&self) -> Option<String> {
        self.writers.first().filter(|_| self.writers.len() == 1).cloned()
    }
}

pub(super) struct Region {
    pub glob: Glob,
    pub span: Span,
    pub facts: Facts,
}

/// The facts of a path are those of the first region that matches it.
pub(super) struct Regions {
    /// Regions of one path each, which come before all others.
    names: BTreeMap<Glob, Region>,
    patterns: Vec<Region>,
    /// A region with this many readers is not split for one more: all of it gets that reader, who
    /// then waits for more files than it asked to, and never for fewer.
    exact_readers: usize,
}

impl Regions {
    pub fn new(exact_readers: usize) -> Self {
        Self { names: BTreeMap::new(), patterns: Vec::new(), exact_readers }
    }

    /// Adds `claim` to the facts of `glob`'s paths.
    pub fn add(&mut self, glob: &Glob, span: &Span, claim: &Claim) -> Result<(), Fault> {
        self.include(glob, span);
        self.amend(glob, span, claim)
    }

    /// Makes sure that `glob`'s paths have a region.
    pub fn include(&mut self, glob: &Glob, span: &Span) {
        if glob.is_literal() {
            let around =
                self.patterns.iter().find(|region| region.glob.covers(glob) && !glob.is_root());
            let facts = around.map(|region| region.facts.clone()).unwrap_or_default();
            self.names.entry(glob.clone()).or_insert(Region {
                glob: glob.clone(),
                span: span.clone(),
                facts,
            });
        } else {
            self.push(Region { glob: glob.clone(), span: span.clone(), facts: Facts::default() });
        }
    }

    /// Adds `claim` to those of `glob`'s paths that have a region, splitting regions as needed.
    pub fn amend(&mut self, glob: &Glob, span: &Span, claim: &Claim) -> Result<(), Fault> {
        if let Some(region) = self.names.get_mut(glob) {
            region.facts = region.facts.with(claim);
            return Ok(());
        }
        for region in self.names.values_mut() {
            if glob.covers(&region.glob) && !region.glob.is_root() {
                region.facts = region.facts.with(claim);
            }
        }
        for mut region in std::mem::take(&mut self.patterns) {
            let facts = region.facts.with(claim);
            if facts != region.facts {
                let mut pieces = overlap(glob, &region.glob, span)?;
                let is_crowded = region.facts.readers.len() >= self.exact_readers;
                if matches!(claim, Claim::ReadBy(_)) && is_crowded && !pieces.is_empty() {
                    region.facts = facts.clone();
                    pieces.clear();
                }
                for piece in pieces {
                    let span = if piece == region.glob { &region.span } else { span };
                    self.push(Region { glob: piece, span: span.clone(), facts: facts.clone() });
                }
            }
            self.push(region);
            if self.patterns.len() > MAX_WILDCARD_REGIONS {
                return Err(too_tangled(span));
            }
        }
        Ok(())
    }

    /// Adds a region last, unless an earlier one plainly takes all its paths.
    fn push(&mut self, region: Region) {
        if self.patterns.iter().any(|earlier| earlier.glob.covers(&region.glob)) {
            return;
        }
        if region.glob.is_literal() {
            self.names.entry(region.glob.clone()).or_insert(region);
        } else {
            self.patterns.push(region);
        }
    }

    /// The regions that make a difference, in order, each with its pattern.
    pub fn finish(self) -> Result<Vec<(Pattern, Region)>, Fault> {
        // From the last, drop each region whose paths would fare the same without it.
        let (mut needed, mut names): (Vec<Region>, _) = (Vec::new(), Vec::new());
        for region in self.patterns.into_iter().rev().chain(self.names.into_values().rev()) {
            let meets = |later: &&Region| {
                !region.glob.overlap(&later.glob).is_ok_and(|both| both.is_empty())
            };
            let idle = match needed.iter().rev().find(meets) {
                Some(next) => next.facts == region.facts && next.glob.covers(&region.glob),
                None => region.facts.excluded,
            };
            if !idle {
                (if region.glob.is_literal() { &mut names } else { &mut needed }).push(region);
            }
        }
        let mut kept: Vec<(Pattern, Region)> = Vec::new();
        for region in needed.into_iter().chain(names).rev() {
            if kept.len() == MAX_RULES {
                return Err(Fault::new(
                    &region.span,
                    format!("this makes over {MAX_RULES} rules; use wildcards"),
                ));
            }
            let pattern = Pattern::new(&region.glob.to_weir()).map_err(|why| {
                Fault::new(&region.span, format!("this pattern cannot be used: {why}"))
            })?;
            let earlier: Vec<&Pattern> = kept.iter().map(|(pattern, _)| pattern).collect();
            if !matches!(pattern.example(&earlier), Example::Taken(_)) {
                kept.push((pattern, region));
            }
        }
        Ok(kept)
    }
}

fn too_tangled(span: &Span) -> Fault {
    Fault::new(span, "this pattern overlaps others in too many ways; make it narrower")
}

pub(super) fn overlap(a: &Glob, b: &Glob, span: &Span) -> Result<Vec<Glob>, Fault> {
    a.overlap(b).map_err(|_| too_tangled(span))
}
