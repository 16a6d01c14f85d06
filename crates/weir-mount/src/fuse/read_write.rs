//! READ and WRITE. Each is answered on the spot if it can be, and otherwise becomes a call.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use fuser::{Errno, FileHandle, OpenFlags, ReplyData, ReplyWrite, Request, WriteFlags};
use weir_fs::open::Access;
use weir_process::syscall;
use weir_process::uring::{Part, Suspicion};

use crate::calls::call::Call;
use crate::calls::caller::read_only;
use crate::calls::read::bookkeeping::ReadRequest;
use crate::calls::read::{checked, direct};
use crate::calls::stat::setattr;
use crate::calls::write::bytes::{self, WriteRequest};
use crate::calls::write::close;
use crate::calls::{give_error, older_handles, pages};
use crate::error::Why;
use crate::fuse::dispatch::{Edge, serve};
use crate::fuse::negotiation;
use crate::fuse::replies::{self, Refusable};
use crate::handles::appends;
use crate::handles::handle::Handle;
use crate::waits::waiters::{Awaited, Patience};

const NO_POSITION: &str =
    "file position for io_uring, since the kernel does not move it; give each call an offset";

impl Edge {
    pub fn read_bytes(
        &self,
        request: &Request,
        fh: FileHandle,
        (mut read, flags): (ReadRequest, OpenFlags),
        reply: ReplyData,
    ) {
        // The page cache is filled by one request after another, so a thread lingers for those too.
        let _turn = self.turn(request, if read.for_cache { 0 } else { read.len });
        let Ok(handle) = self.fs.handles.get(fh.0) else { return reply.error(Errno::ENOTCONN) };
        let tid = request.pid();
        if let Some(reader) = handle.file.reader() {
            read.is_probe = read.len == 1 && reader.ring_slot.is_filling();
            if !handle.may_write {
                reader.count_request();
            }
        }
        let is_first_page = read.for_cache && !handle.file.has_pages();
        handle.file.note_look(read.for_cache);
        if is_first_page && handle.may_write {
            handle.close_siblings_rings();
        }
        if read.for_cache {
            self.note_page_request(&handle, tid);
        }
        let suspicion = read.part(tid).and_then(|part| self.suspect(&handle, part, flags));
        let mappings =
            if read.for_cache && handle.may_write { Vec::new() } else { handle.mappings_ahead() };
        let has_readers = read.for_cache && !older_handles::beside_mapping(&handle).is_empty();
        // A write that fills a gap may have to drop the page that a cached read has locked.
        let has_gap = !read.for_cache && handle.file.has_gap_for(tid);
        let is_sampled = read.is_ahead()
            && !handle.may_write
            && handle.opener.task.totals.note_read_ahead(read.len as u64);
        let may_outdate_copy = read.for_cache && handle.may_write && !self.fs.sealed.is_empty();
        let is_plain = suspicion.is_none()
            && mappings.is_empty()
            && !(has_readers || has_gap || is_sampled || may_outdate_copy);
        if is_plain && let Some(reader) = handle.direct_reader(&self.fs, read) {
            let fs = self.fs.clone();
            let caller = (request.request_id().0, tid);
            return direct::read_direct(&self.fs, caller, &handle, &reader, read, move |bytes| {
                match bytes {
                    Ok(bytes) => reply.data_vectored(bytes),
                    Err(error) if read.is_ahead() => reply.refuse(error.errno()),
                    Err(error) => reply.refuse(give_error::report_read(&fs, tid, &error)),
                }
            });
        }
        if is_plain && let Some(slices) = handle.read_growing(&self.fs, read) {
            let parts = Vec::from_iter(slices.iter().map(|slice| io::IoSlice::new(slice.as_ref())));
            handle.answering(tid, read, parts.iter().map(|part| part.len()).sum());
            return reply.data_vectored(&parts);
        }
        serve!(self, request, |mut call| {
            let at = read.offset..read.offset + read.len as u64;
            let mut judged = judge(&call, &handle, suspicion).await;
            if is_sampled && let Some(bytes) = Box::pin(syscall::read_count(tid)).await {
                handle.opener.task.totals.note_read_call(bytes);
            }
            if has_gap {
                let (path, filled) = (handle.file.named.path(), handle.file.until_filled(tid));
                let filled = call.wait(&path, Awaited::Room, filled).await;
                judged = judged.and(filled.map_err(|error| error.why));
            }
            if may_outdate_copy {
                let refused = read_only::refuse_change_through_handle(&call, &handle.file.named);
                judged = judged.and(Box::pin(refused).await.map_err(|error| error.why));
            }
            if has_readers {
                Box::pin(older_handles::will_map(&call, &handle, at)).await;
            } else if read.for_cache && !mappings.is_empty() {
                judged =
                    Box::pin(older_handles::will_cache(&call, &handle.file, mappings, at)).await;
            } else if judged.is_ok() {
                Box::pin(pages::will_read(&call.fs, mappings, read.offset, read.len as u64)).await;
            }
            if let Err(why) = judged {
                return reply.refuse(give_error::report_read(
                    &call.fs,
                    tid,
                    &why.at(&handle.file.named.path()),
                ));
            }
            call.patience = read.patience(handle.file.reader().as_deref());
            let bytes = checked::read(&call, &handle, read).await;
            handle.answering(tid, read, bytes.as_ref().map_or(0, Vec::len));
            match bytes {
                Ok(bytes) => reply.data(&bytes),
                Err(error) if read.is_ahead() => reply.refuse(error.errno()),
                Err(error) => reply.refuse(give_error::report_read(&call.fs, tid, &error)),
            }
        });
    }

    pub fn write_bytes(
        &self,
        request: &Request,
        fh: FileHandle,
        (offset, bytes): (u64, &[u8]),
        (how, flags): (WriteFlags, OpenFlags),
        reply: ReplyWrite,
    ) {
        let _turn = self.turn(request, bytes.len());
        let Ok(handle) = self.fs.handles.get(fh.0) else { return reply.error(Errno::ENOTCONN) };
        let from_cache = how.contains(WriteFlags::FUSE_WRITE_CACHE);
        // The kernel's idea of where the file ends may be out of date.
        let appends = !from_cache && Access(flags.0).appends();
        if !from_cache {
            handle.appends.store(appends, Relaxed);
        }
        let being_served = appends.then(|| handle.file.appends.clone());
        let kernels_end = offset.saturating_add(bytes.len() as u64);
        let mut write =
            WriteRequest { offset: (!appends).then_some(offset), kernels_end, from_cache };
        let (len, is_off_end) = (bytes.len() as u32, appends && offset != handle.size());
        let least_end = handle.file.kernel_end.wrote(offset, len, appends);
        let tid = request.pid();
        let part = |offset| Part { tid, offset, len: bytes.len(), is_read: false };
        let direct = write.offset.filter(|_| !from_cache);
        let suspicion = direct.and_then(|offset| self.suspect(&handle, part(offset), flags));
        // The kernel leaves `O_SYNC` and `O_DSYNC` to the server.
        let syncs = flags.0 & libc::O_DSYNC != 0;
        let may_be_flagged = direct.is_some() && handle.may_append_amiss(offset, least_end);
        let is_plain = !syncs && !is_off_end && !may_be_flagged && suspicion.is_none();
        if is_plain && bytes::try_write(&self.fs, tid, &handle, write, bytes) {
            return reply.written(len);
        }
        let bytes = self.fs.node.hold(bytes);
        serve!(self, request, |mut call| {
            let mut _being_served = being_served;
            let judged = match suspicion {
                // The look at its caller may take a while, and its bytes have nowhere to wait.
                Some(_) if !bytes.may_stall() => Err(Why::Crowded),
                _ => judge(&call, &handle, suspicion).await,
            };
            if let Err(why) = judged {
                return reply.refuse(give_error::report(&call.fs, tid, &handle.refuse_write(why)));
            }
            call.patience = if from_cache { Patience::Full } else { Patience::None };
            if is_off_end && negotiation::may_decline_to_append() {
                match syscall::declines_to_append(tid).await {
                    Some(true) => write.offset = Some(offset),
                    None if !appends::is_plausible(offset, least_end, handle.size()) => {
                        let refusal = handle.refuse_write(Why::Unsupported(appends::UNSEEN));
                        return reply.refuse(give_error::report(&call.fs, tid, &refusal));
                    }
                    _ => {}
                }
            }
            if may_be_flagged && Box::pin(syscall::asks_to_append(tid)).await {
                (write.offset, _being_served) = (None, Some(handle.file.appends.clone()));
            }
            let mut written = Ok(());
            if how.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID) {
                written = setattr::drop_set_ids(&call, &handle.file.named).await;
            }
            if written.is_ok() {
                written = bytes::write(&call, &handle, write, &bytes).await;
            }
            if written.is_ok() && syncs {
                call.patience = Patience::Full;
                written = close::fsync(&call, &handle).await;
            }
            replies::answer(&call, reply, written, |reply, ()| reply.written(len));
        });
    }

    fn note_page_request(&self, handle: &Handle, tid: u32) {
        let _runtime = self.fs.runtime.enter();
        if !handle.file.is_left_behind() {
            handle.file.note_refill();
        }
        if handle.may_write && tid != 0 && tid != handle.opener.pid {
            handle.note_user(&self.fs.callers.process(tid));
        }
    }

    fn suspect(&self, handle: &Handle, part: Part, flags: OpenFlags) -> Option<(Part, Suspicion)> {
        // The kernel gives 0 for a caller in a namespace that the server cannot see into.
        (negotiation::misplaces_io_uring(flags.0) && part.tid != 0).then_some(())?;
        let suspicion = match handle.opener.pid == part.tid {
            true => handle.uring.suspect(part, Some(&handle.opener.rings)),
            false => handle
                .uring
                .suspect(part, self.fs.callers.known(part.tid).as_ref().map(|it| &it.rings)),
        };
        Some((part, suspicion?))
    }
}

async fn judge(
    call: &Call,
    handle: &Handle,
    suspected: Option<(Part, Suspicion)>,
) -> Result<(), Why> {
    let Some(suspected) = suspected else { return Ok(()) };
    let inodes = [handle.file.fuse_ino, handle.file.named.inode];
    // Boxed, or each of thousands of stalled writes would have room for it.
    let judged = Box::pin(handle.uring.judge(suspected, &call.process().rings, inodes)).await;
    judged.map_err(|found| match found {
        Suspicion::Remainder { .. } => Why::Plain(libc::EINTR),
        Suspicion::NoOffset { .. } => Why::Unsupported(NO_POSITION),
    })
}
