//! The copies that a home sends to other nodes: a second, and a third if a rule asks for it.
//!
//! Each is placed and raced by itself. It keeps away from the racks of all the other's attempts, so any
//! node that has confirmed the one can be named beside any that has confirmed the other.

use std::sync::Arc;

use weir_core::{Copies, Incarnation, Seconds, Shape, Sum};

use crate::host::{Context, Host, Link};
use crate::message::Offer;
use crate::second::Second;

pub struct FurtherCopies<H: Host> {
    pub second: Second<H>,
    pub third: Option<Box<Second<H>>>,
}

/// All that need be remembered while their file is closed, and nobody waits for them.
#[derive(Clone, Copy)]
pub struct RestingCopies {
    rank: u8,
    copies: Copies,
    series: Option<u64>,
    nodes: [Option<Incarnation>; 2],
}

impl<H: Host> FurtherCopies<H> {
    pub fn new(blob: Arc<H::Blob>, shape: Shape, rank: u8) -> Self {
        let mut all = Self { second: Second::new(blob, shape, rank), third: None };
        all.raise(shape.copies);
        all
    }

    pub fn raise(&mut self, copies: Copies) {
        if copies == Copies::Three && self.third.is_none() {
            self.second.shape.copies = copies;
            // It is for safety alone, so it waits for no reader, and keeps off readers' links.
            self.third.insert(self.second.another().into()).is_read_here = true;
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Second<H>> {
        [&self.second].into_iter().chain(self.third.as_deref())
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Second<H>> {
        [&mut self.second].into_iter().chain(self.third.as_deref_mut())
    }

    /// For `work` that may choose a node. Each is told first where the other is.
    fn in_turn(&mut self, mut work: impl FnMut(&mut Second<H>)) {
        let Some(third) = self.third.as_deref_mut() else { return work(&mut self.second) };
        let mut beside = |one: &mut Second<H>, other: &Second<H>| {
            one.beside.clear();
            one.beside.extend(other.nodes());
            work(one);
        };
        beside(&mut self.second, third);
        beside(third, &self.second);
    }

    /// Only the second goes to the regular reader of `series`.
    pub fn tend(&mut self, cx: &mut Context<H>, mut series: Option<u64>, is_sealed: bool) {
        self.in_turn(|copy| copy.tend(cx, series.take(), is_sealed));
    }

    /// A reader's node offers to keep one of them.
    pub fn offered(
        &mut self,
        cx: &mut Context<H>,
        link: &Arc<H::Link>,
        offer: Offer,
        is_sealed: bool,
    ) {
        cx.node.peers.lock().get_mut(link.peer()).has_used(offer.used, cx.now);
        self.in_turn(|copy| copy.offered(cx, link, offer, is_sealed));
    }

    /// The nodes that have, or are getting, the second and the third.
    pub fn nodes(&self) -> [Option<Incarnation>; 2] {
        [self.second.node(), self.third.as_ref().and_then(|third| third.node())]
    }

    /// The nodes that have confirmed `version` or a later one, and `sum` if there is one, once all have.
    pub fn confirmed(&self, version: u64, sum: Option<Sum>) -> Option<Seconds> {
        let third = match &self.third {
            Some(third) => Some(third.confirmed(version, sum)?),
            None => None,
        };
        Some(Seconds { second: self.second.confirmed(version, sum)?, third })
    }

    pub fn stop(&mut self, cx: &mut Context<H>) {
        self.iter_mut().for_each(|copy| copy.stop(cx));
    }

    pub fn rest(&mut self, cx: &mut Context<H>) -> Option<RestingCopies> {
        let Second { rank, shape: Shape { copies, .. }, series, .. } = self.second;
        let resting = RestingCopies { rank, copies, series, nodes: self.nodes() };
        let resting = self.iter().all(Second::may_rest).then_some(resting);
        resting.inspect(|_| self.stop(cx))
    }

    /// They send nothing until the next write or wait, and then start again.
    pub fn woken(blob: Arc<H::Blob>, resting: RestingCopies) -> Self {
        let RestingCopies { rank, copies, series, nodes } = resting;
        let mut all = Self::new(blob, Shape { copies, ..Shape::default() }, rank);
        for (copy, node) in all.iter_mut().zip(nodes) {
            (copy.series, copy.is_logged, copy.rested_on) = (series, true, node);
        }
        all
    }
}
