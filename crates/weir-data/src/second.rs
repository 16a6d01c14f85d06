//! The home's care for a second copy: when to start one, and when to start it again elsewhere.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use weir_core::{Incarnation, NodeId, Progress, Shape};
use weir_store::Blob;

use crate::Folder;
use crate::engine::{TICK, Timer};
use crate::file::{Copy, File, Role, State};
use crate::link::{Link, SILENT_TICKS};
use crate::push::{Check, Push};
use crate::wire::{Keep, Message, ToKeeper, ToServer};

/// A file waits for a reader's node to offer itself for one tick, or until it has this much.
const UNPLACED_BYTES: u64 = 16 << 20;
/// While nobody is waiting for them, writes are gathered for a tick, or until they come to this.
const GATHER_BYTES: u64 = 256 << 10;
/// How long a second may be out of room while another node could take over.
const FULL_PATIENCE: Duration = Duration::from_millis(800);
/// A second whose link keeps breaking is given up.
const MAX_RESUMES: u32 = 8;

pub struct Home {
    pub blob: Arc<Blob>,
    pub shape: Shape,
    pub rank: u8,
    pub folder: Option<Folder>,
    /// It has been opened for reading on this node.
    pub is_read_here: bool,
    /// Counts writes and truncations, from 1.
    pub version: u64,
    first_write: Option<Instant>,
    gathered_bytes: u64,
    /// Callers of `sync` and `seal`.
    pub waiters: usize,
    /// What they wait for.
    pub wanted: Option<Check>,
    pub second: Option<Second>,
    /// Nodes that have been given up, until no other is left.
    avoided: Vec<Incarnation>,
    replacements: u32,
    retry_at: Option<Instant>,
    pub sealed: bool,
    pub abandoned: bool,
    /// Some of its bytes cannot be read back.
    pub damaged: bool,
    /// Its second needed those bytes.
    pub unsendable: bool,
}

pub struct Second {
    pub node: Incarnation,
    /// The latest state that it has confirmed having.
    pub confirmed: Option<Check>,
    has_reader: bool,
    resumes: u32,
}

impl Home {
    pub fn new(blob: Arc<Blob>, shape: Shape, rank: u8) -> Self {
        Self {
            blob,
            shape,
            rank,
            folder: None,
            is_read_here: false,
            version: 1,
            first_write: None,
            gathered_bytes: 0,
            waiters: 0,
            wanted: None,
            second: None,
            avoided: Vec::new(),
            replacements: 0,
            retry_at: None,
            sealed: false,
            abandoned: false,
            damaged: false,
            unsendable: false,
        }
    }

    pub fn progress(&self) -> Progress {
        let safe_bytes = if self.shape.streamed { self.blob.prefix() } else { 0 };
        Progress { safe_bytes, written_bytes: self.blob.len() }
    }

    fn keep(&self, to: Incarnation) -> Keep {
        let (rank, expected_bytes) = (Some(self.rank), self.blob.prefix());
        Keep { to, rank, streamed: self.shape.streamed, expected_bytes, resumes: None }
    }

    fn is_due(&self) -> bool {
        let has_waited = |first: Instant| first.elapsed() >= TICK;
        self.waiters > 0
            || !self.sealed
                && (self.gathered_bytes >= UNPLACED_BYTES
                    || self.first_write.is_some_and(has_waited))
    }
}

impl State {
    pub fn progress(&self) -> Option<Progress> {
        self.home.as_ref().filter(|home| !home.abandoned).map(|home| home.progress())
    }

    pub fn is_deleted(&self) -> bool {
        self.copy.as_ref().is_none_or(|copy| copy.discarded)
    }

    fn wants_second(&self) -> bool {
        self.home.as_ref().is_some_and(|home| !(home.abandoned || home.unsendable))
            && !self.is_deleted()
    }

    fn second_push(&self) -> Option<usize> {
        self.pushes.iter().position(|push| !push.is_repair)
    }

    /// Notes a write. Returns the link that should now give this file a turn, if any.
    pub fn wrote(
        &mut self,
        file: &Arc<File>,
        range: Range<u64>,
        is_rewrite: bool,
    ) -> Option<Arc<Link>> {
        let index = self.second_push();
        let home = self.home.as_mut()?;
        let had_bytes = home.gathered_bytes;
        home.version += 1;
        home.gathered_bytes += range.end - range.start;
        let Some(push) = index.map(|index| &mut self.pushes[index]) else {
            let is_first = home.first_write.is_none();
            home.first_write.get_or_insert_with(Instant::now);
            if is_first || had_bytes < UNPLACED_BYTES && home.gathered_bytes >= UNPLACED_BYTES {
                self.tend_second(file);
                self.tend_pushes(file);
            }
            return None;
        };
        push.wrote(range, is_rewrite);
        let is_awaited = home.shape.streamed && home.second.as_ref().is_some_and(|s| s.has_reader);
        if is_awaited || home.gathered_bytes >= GATHER_BYTES {
            home.gathered_bytes = 0;
            return (push.has_work() && push.flow.needs_turn()).then(|| push.flow.link.clone());
        }
        self.set_timer(file, Timer::Tick);
        None
    }

    pub fn truncated(&mut self, cut: Option<u64>) {
        if let Some(home) = &mut self.home {
            home.version += 1;
        }
        if let (Some(index), Some(len)) = (self.second_push(), cut) {
            self.pushes[index].cut(len);
        }
    }

    /// The bytes have become final. What the second has may be older, so it starts again.
    pub fn became_streamed(&mut self, file: &File) {
        if let Some(Copy { role: Role::Written { streamed }, .. }) = &mut self.copy {
            *streamed = true;
        }
        if let Some(index) = self.second_push() {
            let push = self.pushes.swap_remove(index);
            push.say(file, ToKeeper::Release { retain: true });
            self.start_second(file, &push.flow.link, push.to, false);
        }
    }

    /// Stops sending. The second keeps what it has, for salvage.
    pub fn abandon(&mut self, file: &File) {
        if let Some(home) = &mut self.home {
            home.abandoned = true;
        }
        if let Some(index) = self.second_push() {
            self.pushes.swap_remove(index).say(file, ToKeeper::Release { retain: true });
        }
    }

    /// The home learns from a file's first readers where its next files will be read.
    pub fn opened_by(&mut self, file: &File, node: NodeId) {
        let (engine, home) = (&file.engine, file.id.home.node());
        if engine.net.me() == Some(home) {
            engine.placement.has_read(node);
            if let Some(series) = self.series.take() {
                engine.placement.was_first_to_read(node, series);
            }
        } else if let Some(link) = engine.links.any_with(home) {
            link.send(&Message::ToServer(file.id, ToServer::ReadBy(node)));
        }
    }

    /// A reader's node offers to be the second. Returns whether the push goes there.
    pub fn offered(&mut self, file: &File, link: &Arc<Link>, reader: Incarnation) -> bool {
        let (index, wants_second) = (self.second_push(), self.wants_second());
        let sent_bytes = index.map(|index| self.pushes[index].sent_bytes);
        let Some(home) = self.home.as_mut().filter(|_| wants_second) else { return false };
        match &mut home.second {
            Some(second) if second.node == reader => {
                second.has_reader = true;
                return index.is_some();
            }
            Some(second) if second.has_reader => return false,
            // Moving the copy saves sending the rest twice, but makes a close wait for the start again.
            Some(_)
                if (home.sealed || home.waiters > 0)
                    && sent_bytes.is_none_or(|sent| sent * 2 >= home.blob.len()) =>
            {
                return false;
            }
            _ => {}
        }
        if reader.node() != link.peer
            || home.avoided.contains(&reader)
            || file.engine.catalog.is_retired(reader)
        {
            return false;
        }
        if let Some(index) = index {
            let retain = home.second.take().is_some_and(|second| second.confirmed.is_some());
            self.pushes.swap_remove(index).say(file, ToKeeper::Release { retain });
        }
        self.start_second(file, link, reader, true);
        true
    }

    fn start_second(&mut self, file: &File, link: &Arc<Link>, node: Incarnation, has_reader: bool) {
        let Some(home) = &mut self.home else { return };
        home.second = Some(Second { node, confirmed: None, has_reader, resumes: 0 });
        // A `Vec` would make room for four, in each of thousands of open files.
        self.pushes.reserve_exact(1);
        self.pushes.push(Push::start(file, link, home.blob.clone(), home.keep(node)));
    }

    pub fn second_confirmed(&mut self, index: usize, check: Check) {
        if let Some(second) = self.home.as_mut().and_then(|home| home.second.as_mut()) {
            second.confirmed = Some(check);
        }
        if check.sum.is_some() {
            self.pushes.swap_remove(index);
            self.pushes.shrink_to_fit();
        }
    }

    /// Forgets the second. Returns whether a writer has been told of bytes that it holds.
    pub fn second_lost(&mut self, file: &File, node: Incarnation, why: &str) -> bool {
        let Some(home) = &mut self.home else { return false };
        tracing::debug!("generation {} needs another second: node {node} {why}", file.id);
        file.engine.counts.seconds_replaced.fetch_add(1, Relaxed);
        home.avoided.push(node);
        home.second.take().is_some_and(|second| second.confirmed.is_some())
    }

    pub fn tend_second(&mut self, file: &Arc<File>) {
        if let Some(index) = self.second_push()
            && let Some(why) = self.judge_second(file, index)
        {
            // A refusal wastes nothing, so only a second that is given up adds to the patience.
            self.home.iter_mut().for_each(|home| home.replacements += 1);
            self.end_push(file, index, why);
        }
        if !self.wants_second() {
            return;
        }
        self.place_second(file);
        if let (Some(index), Some(home)) = (self.second_push(), &self.home)
            && let Some(wanted) = home.wanted
            && home.second.as_ref().is_some_and(|second| second.confirmed != Some(wanted))
        {
            self.pushes[index].want(wanted);
        }
    }

    /// Says why the second must be given up, if it must. A broken link is only replaced.
    fn judge_second(&mut self, file: &File, index: usize) -> Option<&'static str> {
        let (engine, is_deleted) = (&file.engine, self.is_deleted());
        let (home, push) = (self.home.as_mut()?, &mut self.pushes[index]);
        if is_deleted {
            return Some("holds a deleted file");
        }
        if engine.catalog.is_retired(push.to) {
            return Some("was retired");
        }
        if push.flow.link.is_dead() {
            let second = home.second.as_mut()?;
            second.resumes += 1;
            if second.resumes > MAX_RESUMES || engine.links.is_suspect(push.to.node()) {
                return Some("cannot be reached");
            }
            push.resume(file, &engine.link_to(push.to.node()), home.keep(push.to));
        }
        // Patience grows, so that a file still commits when every node is slow.
        let patience = 1 << home.replacements.min(6);
        let why = match push.paused_since {
            _ if home.waiters > 0 && push.flow.link.quiet_ticks() >= SILENT_TICKS * patience => {
                "is silent"
            }
            Some(since) if since.elapsed() >= FULL_PATIENCE * patience => {
                engine.placement.is_full(push.to.node(), home.rank);
                "has no room"
            }
            Some(_) => "",
            None => return None,
        };
        let to = push.to;
        let is_avoided = |node: Incarnation| {
            node == to || home.avoided.contains(&node) || engine.links.is_suspect(node.node())
        };
        if !why.is_empty() && engine.pick_second(home.rank, None, is_avoided).is_some() {
            return Some(why);
        }
        home.avoided.clear();
        self.set_timer(file, Timer::Tick);
        None
    }

    fn place_second(&mut self, file: &File) {
        let Some(home) = self.home.as_mut().filter(|home| home.second.is_none()) else { return };
        let placement = &file.engine.placement;
        // A streamed file is left to those who follow it.
        let expected = (home.folder.filter(|_| !home.shape.streamed))
            .and_then(|folder| placement.reader_of(folder))
            .or_else(|| placement.regular_reader(self.series?))
            .or(home.is_read_here.then_some(file.id.home.node()));
        let is_due =
            home.is_due() || expected.is_some() && home.first_write.is_some() && !home.sealed;
        if is_due && home.retry_at.is_none_or(|at| at <= Instant::now()) {
            if let Some(node) =
                file.engine.pick_second(home.rank, expected, |node| home.avoided.contains(&node))
            {
                return self.start_second(file, &file.engine.link_to(node.node()), node, false);
            }
            home.avoided.clear();
            home.retry_at = Some(Instant::now() + TICK);
        }
        if home.waiters > 0 || home.first_write.is_some() && !home.sealed {
            self.set_timer(file, Timer::Tick);
        }
    }
}
