//! Keeps a committed file open at the holders other than a fetch's upstream.
//!
//! A holder keeps a deleted or replaced file only for those who have it open there. So a handle
//! outlives the loss of a node only if all holders know of it. A pin is a fetch that wants nothing,
//! until it is given a [share](super::shares).

use std::sync::Arc;
use std::time::Duration;

use weir_core::{Incarnation, NodeId};

use crate::host::{Context, Host, Link, RETRY, SILENT, Timer};
use crate::message::{Message, Open, ToFetcher, ToServer};

/// At most one for each node.
pub struct Pins<H: Host>(Vec<Pin<H>>);

struct Pin<H: Host> {
    holder: Incarnation,
    /// None once the holder has said that it has no copy.
    link: Option<Arc<H::Link>>,
    asked_at: Duration,
    is_answered: bool,
    /// It has too many fetchers of its own to send a share.
    is_busy: bool,
}

impl<H: Host> Pins<H> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn links(&self) -> impl Iterator<Item = &Arc<H::Link>> {
        self.0.iter().filter_map(|pin| pin.link.as_ref())
    }

    /// The holders that have it open, and can be asked for bytes.
    pub fn answered(&self) -> impl Iterator<Item = NodeId> {
        let links =
            self.0.iter().filter(|pin| pin.is_answered && !pin.is_busy).flat_map(|pin| &pin.link);
        links.filter(|link| !link.is_dead()).map(|link| link.peer())
    }

    /// Pins each of `holders` that is not pinned yet.
    pub fn tend(&mut self, cx: &mut Context<H>, holders: &[Incarnation]) {
        self.0.retain(|pin| match &pin.link {
            Some(link) => !link.is_dead() || cx.since(pin.asked_at) < RETRY,
            // A later incarnation of its node may have a copy.
            None => holders.contains(&pin.holder),
        });
        for &holder in holders {
            if self.0.iter().all(|pin| pin.holder.node() != holder.node()) {
                let link = cx.host.link_to(holder.node());
                cx.send(&link, Message::ToServer(ToServer::Open(Open::BARE)));
                self.adopt(cx, holder, link, false);
            }
        }
        if self.links().any(|link| link.is_dead()) {
            cx.set(Timer::Tick);
        }
    }

    /// Keeps a link on which `holder` has been asked to open the file.
    pub fn adopt(
        &mut self,
        cx: &Context<H>,
        holder: Incarnation,
        link: Arc<H::Link>,
        is_answered: bool,
    ) {
        self.0.reserve_exact(1);
        self.0.push(Pin {
            holder,
            link: Some(link),
            asked_at: cx.now,
            is_answered,
            is_busy: false,
        });
    }

    /// Gives up the link on which `node` has the file open, to be read from.
    pub fn take(&mut self, node: NodeId) -> Option<Arc<H::Link>> {
        let position = self.0.iter().position(|pin| pin.holder.node() == node)?;
        self.0.swap_remove(position).link.filter(|link| !link.is_dead())
    }

    pub fn hear(&mut self, cx: &mut Context<H>, link: &Arc<H::Link>, message: &ToFetcher) {
        self.0.retain_mut(|pin| {
            if pin.link.as_ref().is_none_or(|ours| !Arc::ptr_eq(ours, link)) {
                return true;
            }
            pin.is_answered = true;
            pin.is_busy |= matches!(message, ToFetcher::Busy);
            if matches!(message, ToFetcher::Absent { .. } | ToFetcher::Redirect { .. }) {
                // This may answer an earlier open, and the pin's own may yet succeed.
                cx.send(link, Message::ToServer(ToServer::Close));
            }
            pin.link.take_if(|_| matches!(message, ToFetcher::Absent { .. }));
            !matches!(message, ToFetcher::Redirect { .. })
        });
    }

    pub fn is_denied_by(&self, holder: Incarnation) -> bool {
        self.0.iter().any(|pin| pin.holder == holder && pin.link.is_none())
    }

    /// Has the holders that said they have no copy asked again.
    pub fn forget_denials(&mut self) {
        self.0.retain(|pin| pin.link.is_some());
    }

    /// Whether every holder has answered, but for those that seem to be lost.
    pub fn are_answered(&self, host: &H) -> bool {
        let is_lost = |link: &Arc<H::Link>| {
            link.is_dead() || link.quiet() >= SILENT || host.is_suspect(link.peer())
        };
        self.0.iter().all(|pin| pin.is_answered || pin.link.as_ref().is_none_or(is_lost))
    }

    pub fn close(&mut self, cx: &mut Context<H>) {
        for link in std::mem::take(&mut self.0).into_iter().filter_map(|pin| pin.link) {
            cx.send(&link, Message::ToServer(ToServer::Close));
        }
    }
}
