//! What the handle of a file's writer calls. The host changes the blob itself, and then says so.

use std::ops::Range;
use std::sync::Arc;

use weir_core::{Copies, Incarnation, Progress, Seconds, Shape, Sum};

use super::File;
use crate::copy_holder::{Copy, Role};
use crate::copy_sender::Push;
use crate::error::WriteError;
use crate::fetch_server::Serve;
use crate::further_copies::{FurtherCopies, RestingCopies};
use crate::host::{Blob, Context, Effect, Host, Link};
use crate::message::{MAX_FILE_BYTES, Offer};
use crate::room::Class;
use crate::second::Second;
use crate::unsent::Part;

pub struct Writer<H: Host> {
    pub copies: FurtherCopies<H>,
    /// Some of its bytes cannot be read back.
    pub is_damaged: bool,
    /// Its second needed those bytes.
    is_unsendable: bool,
    is_sealed: bool,
    is_abandoned: bool,
    unsent: Option<Part>,
    /// No byte has ever been changed or cut off, so whatever another node has of it is right so far.
    is_pristine: bool,
}

/// A home that has left this much unsent at a tick is short of network or of cores.
const FED_BEHIND_BYTES: u64 = 1 << 20;

impl<H: Host> Writer<H> {
    pub fn pushes(&mut self) -> impl Iterator<Item = &mut Push<H>> {
        self.copies.iter_mut().flat_map(Second::pushes)
    }

    /// The load with this token has failed.
    pub fn cannot_load(&mut self, cx: &mut Context<H>, token: u64) {
        if self.pushes().any(|push| push.flow.token == token) {
            self.is_unsendable = true;
            for copy in self.copies.iter_mut() {
                copy.drop_nodes(cx, "cannot be sent damaged bytes", |_| true);
            }
            self.copies.stop(cx);
        }
    }
}

impl<H: Host> File<H> {
    /// Starts a generation whose home is this node. `rank` is its step's place in the pipeline.
    pub fn create(&mut self, cx: &mut Context<H>, shape: Shape, rank: u8) -> Arc<H::Blob> {
        let blob = cx.host.create(cx.id, Class::Home { rank });
        let role = Role::Written { streamed: shape.streamed };
        self.sources.holding.0 = Some(Copy::new(blob.clone(), role));
        let copies = FurtherCopies::new(blob.clone(), shape, rank);
        let [is_damaged, is_unsendable, is_sealed, is_abandoned] = [false; 4];
        self.writer = Some(Box::new(Writer {
            copies,
            is_damaged,
            is_unsendable,
            is_sealed,
            is_abandoned,
            unsent: None,
            is_pristine: true,
        }));
        blob
    }

    /// Lets go of a closed file's writer until [`wake_writer`](Self::wake_writer), unless a program
    /// here or elsewhere still counts on it. Its second keeps what it has.
    pub fn rest_writer(&mut self, cx: &mut Context<H>) -> Option<RestingCopies> {
        self.live_writer().ok().filter(|it| !it.is_sealed && !it.is_damaged)?;
        let is_wanted = self.is_read() || self.sources.holding.is_deleted();
        let resting = self.writer.as_mut().filter(|_| !is_wanted)?.copies.rest(cx)?;
        self.writer = None;
        Some(resting)
    }

    /// It is abandoned if its copy has been dropped meanwhile.
    pub fn wake_writer(&mut self, blob: Arc<H::Blob>, resting: RestingCopies) {
        let is_abandoned = !self.sources.holding.has(&blob);
        let [is_damaged, is_unsendable, is_sealed] = [false; 3];
        let copies = FurtherCopies::woken(blob, resting);
        self.writer = Some(Box::new(Writer {
            copies,
            is_damaged,
            is_unsendable,
            is_sealed,
            is_abandoned,
            unsent: None,
            is_pristine: false,
        }));
    }

    fn live_writer(&self) -> Result<&Writer<H>, WriteError> {
        self.writer.as_deref().filter(|writer| !writer.is_abandoned).ok_or(WriteError::Abandoned)
    }

    pub(super) fn further_copies(&mut self) -> impl Iterator<Item = &mut Second<H>> {
        self.writer.iter_mut().flat_map(|writer| writer.copies.iter_mut())
    }

    /// Says which run of files this one belongs to.
    pub fn set_series(&mut self, series: u64) {
        self.series = Some(series);
        self.further_copies().for_each(|copy| _ = copy.series.get_or_insert(series));
    }

    pub fn favour(&mut self, nodes: crate::Favoured) {
        self.writer.iter_mut().for_each(|it| it.copies.second.favoured = Some(nodes.clone()));
    }

    /// The catalog has logged its create, so its second copy can begin.
    pub fn logged(&mut self) {
        self.further_copies().for_each(|copy| copy.is_logged = true);
    }

    /// Whether its writer may close it and go on without waiting for the second copy.
    pub fn may_go_unawaited(&mut self, cx: &Context<H>) -> bool {
        let is_hopeless = |writer: &Writer<H>| writer.is_abandoned || writer.is_unsendable;
        self.writer.as_deref().is_none_or(is_hopeless)
            || self.further_copies().all(|it| it.close(cx))
    }

    pub fn raise_rank(&mut self, cx: &mut Context<H>, rank: u8) {
        self.further_copies().for_each(|copy| copy.raise_rank(cx, rank));
    }

    pub fn shape(&self) -> Option<Shape> {
        Some(self.writer.as_ref()?.copies.second.shape)
    }

    pub fn is_growing(&self) -> bool {
        self.live_writer().is_ok()
    }

    pub fn progress(&self) -> Option<Progress> {
        let Second { blob, shape, .. } = &self.writer.as_ref()?.copies.second;
        let safe_bytes = if shape.streamed { blob.prefix() } else { 0 };
        Some(Progress { safe_bytes, written_bytes: blob.size() })
    }

    /// The nodes that have, or are getting, the second copy and the third.
    pub fn seconds(&self) -> [Option<Incarnation>; 2] {
        self.writer.as_ref().map(|writer| writer.copies.nodes()).unwrap_or_default()
    }

    /// Whether another node has confirmed bytes that one of those has not.
    pub fn second_lags(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.copies.iter().any(Second::lags))
    }

    /// Whether `changed` may be changed and the file reach `len`, and if so whether that is a rewrite.
    pub fn admit(&self, changed: Range<u64>, len: u64) -> Result<bool, WriteError> {
        let Writer { copies, is_sealed, .. } = self.live_writer()?;
        let Second { blob, shape, .. } = &copies.second;
        if len > shape.declared_bytes.unwrap_or(MAX_FILE_BYTES) {
            return Err(WriteError::TooBig);
        } else if *is_sealed {
            return Err(WriteError::Sealed);
        }
        let is_rewrite = changed.start < blob.size() && !blob.present(changed).is_empty();
        if is_rewrite && shape.streamed { Err(WriteError::Rewrite) } else { Ok(is_rewrite) }
    }

    /// What it has yet to send to a second that is taking bytes.
    pub fn backlog_bytes(&self, cx: &Context<H>) -> u64 {
        let copies = self.writer.iter().flat_map(|writer| writer.copies.iter());
        copies
            .filter(|it| it.behind_by(cx, 0).is_some())
            .map(Second::unsent_bytes)
            .max()
            .unwrap_or(0)
    }

    /// Whether the next write should [wait a little](crate::unsent) for the second copy.
    pub fn holds_back(&mut self, cx: &Context<H>) -> bool {
        self.further_copies().fold(false, |holds, copy| holds | copy.holds_back(cx))
    }

    /// It needs no tending afterwards.
    pub fn wrote(&mut self, cx: &mut Context<H>, range: Range<u64>, is_rewrite: bool) {
        let note =
            |is_due, copy: &mut Second<H>| is_due | copy.wrote(cx, range.clone(), is_rewrite);
        if self.further_copies().fold(false, note) {
            self.tend_writer(cx);
        }
        self.count_unsent(cx);
        if is_rewrite {
            self.rewritten();
        }
        self.pass_on(cx);
    }

    /// `cut` is the new length, if that is shorter.
    pub fn truncated(&mut self, cut: Option<u64>) {
        self.further_copies().for_each(|copy| copy.truncated(cut));
        if cut.is_some() {
            self.rewritten();
        }
    }

    fn rewritten(&mut self) {
        self.writer.iter_mut().for_each(|writer| writer.is_pristine = false);
        self.serves.iter_mut().for_each(Serve::rewritten);
    }

    /// A home that is behind with both a copy and caches has its second fill half of those caches.
    pub(super) fn share_serves(&mut self, cx: &mut Context<H>) {
        let writer = self.writer.as_ref().filter(|it| it.is_pristine && !self.serves.is_empty());
        let Some(copy) = writer.map(|writer| &writer.copies.second) else { return };
        let Some(second) = copy.behind_by(cx, FED_BEHIND_BYTES) else { return };
        let reached = copy.blob.prefix().saturating_sub(FED_BEHIND_BYTES);
        let early = self.serves.iter_mut().filter(|serve| serve.may_be_fed_by(second));
        early.step_by(2).for_each(|serve| serve.hand_to(cx, second, reached));
    }

    /// Follows a rename. A file that has been streamed stays so, since readers may have its bytes.
    pub fn reshape(&mut self, cx: &mut Context<H>, shape: Shape) -> Result<(), WriteError> {
        let copies = &mut self.writer.as_mut().ok_or(WriteError::Abandoned)?.copies;
        if shape.declared_bytes.is_some_and(|declared| copies.second.blob.size() > declared) {
            return Err(WriteError::TooBig);
        }
        copies.raise(shape.copies);
        let was_streamed = copies.second.shape.streamed;
        for copy in copies.iter_mut() {
            copy.shape.streamed |= shape.streamed;
            copy.shape.declared_bytes = shape.declared_bytes;
        }
        if shape.streamed && !was_streamed {
            if let Some(Copy { role: Role::Written { streamed }, .. }) = &mut self.sources.holding.0
            {
                *streamed = true;
            }
            copies.iter_mut().for_each(|copy| copy.became_streamed(cx));
        }
        Ok(())
    }

    /// Nothing more is confirmed until there are so many.
    pub fn raise_copies(&mut self, copies: Copies) {
        self.writer.iter_mut().for_each(|writer| writer.copies.raise(copies));
    }

    /// Ends the writing, with the sum that the blob was sealed with.
    pub fn seal(&mut self, cx: &mut Context<H>, sum: Sum) -> Result<(), WriteError> {
        let was_sealed = self.live_writer()?.is_sealed;
        self.writer.iter_mut().for_each(|writer| writer.is_sealed = true);
        if let Some(copy) = self.sources.holding.0.as_mut().filter(|_| !was_sealed) {
            copy.role = Role::Whole(sum);
            if !copy.discarded {
                cx.emit(Effect::Holding(Some(sum)));
            }
        }
        Ok(())
    }

    /// Asks for the bytes so far to be confirmed, and the sum if there is one. Returns their version.
    pub fn add_waiter(&mut self, cx: &Context<H>, sum: Option<Sum>) -> u64 {
        self.further_copies().map(|copy| copy.add_waiter(cx.now, sum)).max().unwrap_or(0)
    }

    pub fn remove_waiter(&mut self, sum: Option<Sum>) {
        self.further_copies().for_each(|copy| copy.remove_waiter(sum));
    }

    /// What a waiter is to be told, once there is anything: the nodes that have confirmed, or why none will.
    pub fn confirmation(
        &self,
        version: u64,
        sum: Option<Sum>,
    ) -> Option<Result<Seconds, WriteError>> {
        match self.live_writer().map(|it| (it.copies.confirmed(version, sum), it.is_unsendable)) {
            Err(error) => Some(Err(error)),
            Ok((Some(nodes), _)) => Some(Ok(nodes)),
            _ if self.sources.holding.is_deleted() => Some(Err(WriteError::Deleted)),
            Ok((None, is_unsendable)) => is_unsendable.then_some(Err(WriteError::Damaged)),
        }
    }

    /// The catalog has refused a commit that named `retired`, so the next seal must find another.
    pub fn replace_second(&mut self, cx: &mut Context<H>, retired: Incarnation) {
        for copy in self.further_copies() {
            copy.drop_nodes(cx, "was retired", |node| node == retired);
        }
    }

    /// The file has failed. Its bytes stay for salvage until they are discarded.
    pub fn abandon(&mut self, cx: &mut Context<H>) {
        if let Some(writer) = &mut self.writer {
            writer.is_abandoned = true;
            writer.copies.stop(cx);
        }
    }

    /// The writer's handle has gone.
    pub fn stop_writing(&mut self, cx: &mut Context<H>) {
        self.abandon(cx);
        if self.writer.take().is_some_and(|writer| writer.is_damaged && writer.is_sealed) {
            self.sources.holding.give_up(cx);
        }
    }

    /// Takes up a reader's offer if it can. Returns whether the second copy is going to that node.
    pub(super) fn offered(
        &mut self,
        cx: &mut Context<H>,
        link: &Arc<H::Link>,
        offer: Option<Offer>,
    ) -> bool {
        let is_deleted = self.sources.holding.is_deleted();
        let wants_second =
            |it: &&mut Box<Writer<H>>| !(it.is_abandoned || it.is_unsendable || is_deleted);
        let Some(writer) = self.writer.as_mut().filter(wants_second) else { return false };
        if let Some(offer) = offer {
            writer.copies.offered(cx, link, offer, writer.is_sealed);
        }
        writer.copies.iter().any(|copy| copy.goes_to(link.peer()))
    }

    pub(super) fn tend_writer(&mut self, cx: &mut Context<H>) {
        match self.writer.as_deref_mut() {
            Some(writer) if writer.is_abandoned || writer.is_unsendable => {}
            Some(Writer { copies, .. }) if self.sources.holding.is_deleted() => {
                copies.iter_mut().for_each(|copy| copy.deleted(cx));
            }
            Some(writer) => {
                let left = writer.copies.iter_mut().filter_map(|copy| copy.leave_outgrown(cx));
                let left = Vec::from_iter(left);
                writer.copies.tend(cx, self.series, writer.is_sealed);
                // It asks again, and then fills a cache.
                self.refuse_serves(cx, false, |serve, _| left.contains(&serve.flow.link.peer()));
            }
            None => {}
        }
        self.count_unsent(cx);
    }

    fn count_unsent(&mut self, cx: &Context<H>) {
        let Some(writer) = self.writer.as_deref_mut() else { return };
        let is_over =
            writer.is_abandoned || writer.is_unsendable || self.sources.holding.is_deleted();
        let bytes = if is_over { 0 } else { writer.copies.iter().map(Second::unsent_bytes).sum() };
        cx.node.unsent.count(&mut writer.unsent, bytes);
    }
}
