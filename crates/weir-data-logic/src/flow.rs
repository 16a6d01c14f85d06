//! Ranges of one file that are owed to one peer. Pushes and serves are both built on this.

use std::ops::Range;
use std::sync::Arc;

use crate::host::{Blob, Bytes, Context, Effect, Host};
use crate::message::{FRAME_BYTES, Purpose};
use crate::ranges::Ranges;

pub struct Flow<H: Host> {
    pub link: Arc<H::Link>,
    /// Unique on this node. It is a push's session.
    pub token: u64,
    pub owed: Ranges,
    /// Whether the link will have this file transmit.
    pub is_queued: bool,
    load: Load<H>,
}

enum Load<H: Host> {
    Idle,
    Running,
    Done(u64, Box<Bytes<H>>),
}

/// The part of `range` that may be sent at one go: up to the next frame boundary.
pub fn one_frame(range: Range<u64>) -> Range<u64> {
    let frame = FRAME_BYTES as u64;
    range.start..range.end.min((range.start / frame + 1) * frame)
}

impl<H: Host> Flow<H> {
    pub fn new(cx: &Context<H>, link: &Arc<H::Link>) -> Self {
        let (link, token) = (link.clone(), cx.node.token());
        Self { link, token, owed: Ranges::default(), is_queued: false, load: Load::Idle }
    }

    pub fn is_on(&self, link: &Arc<H::Link>) -> bool {
        Arc::ptr_eq(&self.link, link)
    }

    /// Joins the link's queue, unless it is in it.
    pub fn queue(&mut self, cx: &mut Context<H>) {
        if !std::mem::replace(&mut self.is_queued, true) {
            cx.emit(Effect::Ready(self.link.clone()));
        }
    }

    pub fn is_loading(&self) -> bool {
        matches!(self.load, Load::Running)
    }

    pub fn has_loaded(&self) -> bool {
        matches!(self.load, Load::Done(..))
    }

    /// Sends what has been loaded from disk since the last time, and says if there was any.
    pub fn send_loaded(&mut self, cx: &mut Context<H>, purpose: Purpose) -> bool {
        match std::mem::replace(&mut self.load, Load::Idle) {
            Load::Done(offset, bytes) => frames(cx, purpose, offset, *bytes) > offset,
            other => {
                self.load = other;
                false
            }
        }
    }

    /// Sends `range` up to its first absent byte, or starts to load it. Returns how far it got.
    pub fn send(
        &mut self,
        cx: &mut Context<H>,
        purpose: Purpose,
        blob: &Arc<H::Blob>,
        range: Range<u64>,
    ) -> u64 {
        let end = match blob.bytes(range.clone()) {
            Some(bytes) => frames(cx, purpose, range.start, bytes),
            None => {
                // It stops being owed now, so that a rewrite during the load is owed afresh.
                self.load = Load::Running;
                let (token, blob) = (self.token, blob.clone());
                cx.emit(Effect::Load { token, blob, range: range.clone() });
                range.end
            }
        };
        self.owed.remove(range.start..end);
        end
    }

    pub fn loaded(&mut self, range: Range<u64>, bytes: Bytes<H>) {
        self.owed.add(range.start + H::Blob::count(&bytes)..range.end);
        self.load = Load::Done(range.start, Box::new(bytes));
    }
}

fn frames<H: Host>(cx: &mut Context<H>, purpose: Purpose, offset: u64, bytes: Bytes<H>) -> u64 {
    let end = offset + H::Blob::count(&bytes);
    cx.emit(Effect::Frames { purpose, offset, bytes });
    end
}
