//! Writes for which the library had moved a handle's offset when their ring was closed.
//!
//! Their threads finish them through the mount. One that is ended first leaves a range unwritten.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::processes::process::Process;
use crate::shared_memory::flow::Flow;

pub(crate) const LEFT_A_GAP: &str =
    "a process was ended in the middle of a write, which has left a gap";

/// Each call is told how many `changes` there have been through the handle's FUSE inode.
#[derive(Default)]
pub(crate) struct Claims(Mutex<Vec<Claim>>);

struct Claim {
    flow: Arc<Flow>,
    writer: Arc<Process>,
    number: u64,
    changes: u64,
}

impl Claim {
    fn is_open(&self) -> bool {
        self.flow.ring().header.log.open_claim() == Some(self.number)
    }
}

impl Claims {
    /// For a log that is closed and empty, before anything else writes the file.
    pub fn note(&self, flow: &Arc<Flow>, writer: &Arc<Process>, changes: u64) {
        let (mut claims, number) = (self.0.lock(), flow.ring().header.log.open_claim());
        claims.retain(Claim::is_open);
        claims.extend(number.map(|number| Claim {
            flow: flow.clone(),
            writer: writer.clone(),
            number,
            changes,
        }));
    }

    /// Whether a thread other than `tid` may have moved the offset past bytes that it has yet to write.
    pub fn is_open_beside(&self, tid: u32) -> bool {
        let is_open = |claim: &Claim| {
            claim.is_open()
                && (claim.writer.pid != tid || weir_process::has_other_threads(tid))
                && claim.writer.life.is_running()
                && claim.flow.is_mapped()
        };
        self.0.lock().iter().any(is_open)
    }

    /// For the handle's RELEASE, when no thread can finish a write any more. Unless something has been
    /// written since, that write has simply not happened.
    pub fn have_left_a_gap(&self, changes: u64) -> bool {
        self.0.lock().drain(..).any(|claim| claim.is_open() && claim.changes != changes)
    }
}
