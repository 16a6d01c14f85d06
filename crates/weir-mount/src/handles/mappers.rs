//! Who has written through a shared mapping. The kernel writes a FUSE inode's pages back through any of
//! its handles, and in nobody's name.

use std::collections::BTreeSet;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use weir_process::exit::{Exit, mishap};
use weir_process::mappings;

use crate::growing::file::{GrowingFile, Hold};
use crate::handles::handle::{Handle, Mapping, OpenFile};
use crate::processes::process::Process;
use crate::weak_collections::push_pruning;

/// A ring may keep a handle for a while after its RELEASE.
pub(super) fn still_open(handles: &Mutex<Vec<Weak<Handle>>>) -> Vec<Arc<Handle>> {
    let mut handles = Vec::from_iter(handles.lock().iter().filter_map(Weak::upgrade));
    handles.retain(|handle| !handle.mapping.lock().is_released);
    handles
}

/// That is how a pool sends its workers away, whether or not they know of the mapping.
pub(crate) fn is_sent_away(status: ExitStatus) -> bool {
    status.signal() == Some(libc::SIGTERM)
}

impl OpenFile {
    pub fn handles(&self) -> Vec<Arc<Handle>> {
        still_open(&self.handles)
    }

    /// Those through which a program could change its pages.
    pub fn mappable_handles(&self) -> Vec<Arc<Handle>> {
        self.handles().into_iter().filter(|handle| handle.may_read && handle.may_write).collect()
    }

    /// Comes before a write-back is answered. A forked child that has no descriptor sends no FLUSH, but as it
    /// ends it waits for the changed pages to be written back. Only a signal counts: one that could not run
    /// its program has closed its descriptors too, and may exit with any status.
    pub async fn judge_forks(&self, growing: &GrowingFile) {
        let arrived = Instant::now();
        let mut sought_at = self.seen.forks_sought_at.lock().await;
        if *sought_at > Some(arrived) {
            return;
        }
        *sought_at = Some(Instant::now());
        let openers = self.mappable_handles().into_iter().map(|it| it.opener.clone());
        let openers = openers.filter(|it| it.life.is_running()).map(|it| it.pid);
        for opener in BTreeSet::from_iter(openers) {
            for (pid, exit) in mappings::ending_below(opener).await {
                if let Exit::With(status) = exit
                    && let Some(mishap) = mishap(status).filter(|_| !is_sent_away(status))
                    && status.signal().is_some()
                    && mappings::may_have_inherited(pid, self.named.place().name.to_vec()).await
                {
                    growing
                        .fail(&format!("process {pid}, which had inherited its mapping, {mishap}"));
                }
            }
        }
    }

    /// Makes writers of all who may have changed a page that is being written back, perhaps under a lock
    /// that they have given up since.
    pub fn enlist_mappers(&self, growing: &Arc<GrowingFile>) {
        if self.seen.unlocks.load(Relaxed) > 0 {
            self.named.sharers.guard(growing.id, self.seen.given_up.lock().clone());
        }
        for handle in self.mappable_handles() {
            let mut mapping = handle.mapping.lock();
            let is_leftover = handle.write_handle.get().is_none() && handle.opener.task.is_over();
            if mapping.is_released || mapping.is_written_back || is_leftover {
                continue;
            }
            let Some(hold) = growing.hold() else { return };
            let write_handle =
                handle.write_handle.get_or_init(|| hold.write_handle(&handle.opener));
            write_handle.mapped.store(true, Relaxed);
            mapping.is_written_back = true;
            mapping.hold = Some(hold).filter(|_| growing.declared_bytes() != u64::MAX);
        }
    }
}

impl Handle {
    pub fn note_open(self: &Arc<Self>) {
        let readers = (!self.may_write).then_some(&self.file.openers.readers);
        for handles in [&self.file.handles].into_iter().chain(readers) {
            push_pruning(&mut handles.lock(), Arc::downgrade(self), |it| it.strong_count() > 0);
        }
    }

    pub fn note_user(&self, process: &Arc<Process>) {
        let users = &mut self.mapping.lock().users;
        if !users.iter().chain([&self.opener]).any(|known| Arc::ptr_eq(known, process)) {
            let may_matter = |it: &Arc<Process>| it.life.status().is_none_or(|it| !it.success());
            push_pruning(users, process.clone(), may_matter);
        }
    }

    pub fn has_user(&self, process: &Arc<Process>) -> bool {
        self.mapping.lock().users.iter().any(|user| Arc::ptr_eq(user, process))
    }

    pub fn forget_user(&self, process: &Arc<Process>) {
        self.mapping.lock().users.retain(|user| !Arc::ptr_eq(user, process));
    }

    pub fn is_written_back(&self) -> bool {
        self.mapping.lock().is_written_back
    }

    /// For its RELEASE, after which it becomes no writer. What is returned keeps its file from being
    /// judged.
    pub fn end_mapping(&self) -> Option<Hold> {
        let ended = Mapping { is_released: true, ..Mapping::default() };
        let Mapping { is_written_back, hold, users, .. } =
            std::mem::replace(&mut *self.mapping.lock(), ended);
        if let Some(write_handle) = self.write_handle.get().filter(|_| is_written_back) {
            for user in users {
                let status = user.life.status().map(Exit::With);
                status.inspect(|&exit| write_handle.growing.judge(&user, exit));
            }
        }
        hold
    }
}
