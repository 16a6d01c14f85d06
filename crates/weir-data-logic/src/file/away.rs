//! The nodes whose links broke while they had the file open here.
//!
//! Their programs may still be running, so the file stays for them even if it is deleted. Silence proves
//! nothing: each has a timeout in which to come back, from when it can be reached again or is retired.

use std::sync::Arc;
use std::time::Duration;

use weir_core::NodeId;

use crate::host::{Context, Host, Link, SILENT, Timer};

pub struct Away<H: Host>(Vec<Reader<H>>);

struct Reader<H: Host> {
    /// Shows whether it can be reached.
    link: Arc<H::Link>,
    dialled_at: Duration,
    spared_until: Duration,
}

impl<H: Host> Away<H> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn links(&self) -> impl Iterator<Item = &Arc<H::Link>> {
        self.0.iter().map(|reader| &reader.link).filter(|link| !link.is_dead())
    }

    pub fn left(&mut self, cx: &Context<H>, link: Arc<H::Link>) {
        self.came_back(link.peer());
        let spared_until = cx.now + cx.node.settings.timeout;
        self.0.push(Reader { link, dialled_at: cx.now, spared_until });
    }

    pub fn came_back(&mut self, node: NodeId) {
        self.0.retain(|reader| reader.link.peer() != node);
    }

    pub fn tend(&mut self, cx: &mut Context<H>) {
        self.0.retain_mut(|Reader { link, dialled_at, spared_until }| {
            let is_heard = link.moved().received_bytes > 0 && link.quiet() < SILENT;
            if cx.host.is_member(link.peer()) && (link.is_dead() || !is_heard) {
                *spared_until = cx.now + cx.node.settings.timeout;
                if link.is_dead() && cx.since(*dialled_at) >= Timer::Rest.delay() {
                    (*link, *dialled_at) = (cx.host.link_to(link.peer()), cx.now);
                }
            }
            cx.now < *spared_until
        });
        if !self.is_empty() {
            cx.set(Timer::Rest);
        }
    }
}
