//! Keeps a committed file open at the holders that a fetch is not reading from.
//!
//! A holder keeps a deleted or replaced file only for those who have it open there. So a handle
//! outlives the loss of a node only if both holders know of it. A pin is a fetch that wants nothing.

use std::time::Instant;

use weir_core::{Incarnation, NodeId};

use crate::engine::TICK;
use crate::file::File;
use crate::link::{Binding, Link, SILENT_TICKS};
use crate::wire::{Message, Open, Route, ToFetcher, ToServer};

/// At most one for each node.
#[derive(Default)]
pub struct Pins(Vec<Pin>);

struct Pin {
    holder: Incarnation,
    /// None once the holder has said that it has no copy.
    link: Option<Binding>,
    asked_at: Instant,
    is_answered: bool,
}

impl Pins {
    /// Pins each of `holders` that is not pinned yet. True if one has to be tried again later.
    pub fn tend(
        &mut self,
        file: &File,
        holders: impl Iterator<Item = Incarnation> + Clone,
    ) -> bool {
        self.0.retain(|pin| match &pin.link {
            Some(link) => !link.is_dead() || pin.asked_at.elapsed() < TICK,
            // A later incarnation of its node may have a copy.
            None => holders.clone().any(|holder| holder == pin.holder),
        });
        for holder in holders {
            if self.0.iter().all(|pin| pin.holder.node() != holder.node()) {
                let link = file.engine.link_to(holder.node()).bind(file.id);
                let open = Open { first: 0..0, route: Route::Direct, offer: None };
                link.send(&Message::ToServer(file.id, ToServer::Open(open)));
                self.adopt(holder, link, false);
            }
        }
        self.0.iter().any(|pin| pin.link.as_ref().is_some_and(|link| link.is_dead()))
    }

    /// Keeps a link on which `holder` has been asked to open the file.
    pub fn adopt(&mut self, holder: Incarnation, link: Binding, is_answered: bool) {
        self.0.reserve_exact(1);
        self.0.push(Pin { holder, link: Some(link), asked_at: Instant::now(), is_answered });
    }

    /// Gives up the link on which `node` has the file open, to be read from.
    pub fn take(&mut self, node: NodeId) -> Option<Binding> {
        let position = self.0.iter().position(|pin| pin.holder.node() == node)?;
        self.0.swap_remove(position).link.filter(|link| !link.is_dead())
    }

    pub fn hear(&mut self, link: &Link, message: &ToFetcher) {
        self.0.retain_mut(|pin| {
            if pin.link.as_ref().is_none_or(|ours| !ours.is(link)) {
                return true;
            }
            pin.is_answered = true;
            pin.link.take_if(|_| matches!(message, ToFetcher::Absent { .. }));
            !matches!(message, ToFetcher::Redirect { .. })
        });
    }

    /// Whether every holder has answered, but for those that seem to be lost.
    pub fn are_answered(&self, file: &File) -> bool {
        let is_lost = |link: &Binding| {
            link.is_dead()
                || link.quiet_ticks() >= SILENT_TICKS
                || file.engine.links.is_suspect(link.peer)
        };
        self.0.iter().all(|pin| pin.is_answered || pin.link.as_ref().is_none_or(is_lost))
    }

    /// Forgets them all, and returns the links on which the file has to be closed.
    pub fn drain(&mut self) -> impl Iterator<Item = Binding> + use<> {
        std::mem::take(&mut self.0).into_iter().filter_map(|pin| pin.link)
    }
}
