//! The limits for a node that was given none.

use std::path::Path;

use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

use crate::OVERHEAD_BYTES;
use crate::disk::available_bytes;

const MIB: u64 = 1 << 20;

/// One node's caps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub memory_bytes: u64,
    pub spill_bytes: u64,
}

/// Limits under which the `nodes` on this host together take half of its memory, or of its cgroup's
/// limit, and half of the free space where `dir` is or will be.
pub fn default_limits(dir: &Path, nodes: usize) -> Limits {
    let dir = std::path::absolute(dir).unwrap_or_default();
    let disk_bytes = dir.ancestors().find_map(|dir| available_bytes(dir).ok());
    divide(host_memory_bytes(), disk_bytes.unwrap_or(0), nodes.max(1) as u64)
}

/// The host's memory, or this process's cgroup limit if that is lower.
pub fn host_memory_bytes() -> u64 {
    let Ok(mut system) = System::new() else { return 0 };
    system.refresh_memory();
    let cgroup = sysinfo::get_current_pid().ok().and_then(|pid| {
        let this = ProcessesToUpdate::Some(&[pid]);
        system.refresh_processes_specifics(this, false, ProcessRefreshKind::nothing());
        system.process(pid)?.cgroup_limits()
    });
    system.total_memory().min(cgroup.map_or(u64::MAX, |limits| limits.total_memory))
}

fn divide(memory_bytes: u64, disk_bytes: u64, nodes: u64) -> Limits {
    let share = |bytes: u64| bytes / 2 / nodes / MIB * MIB;
    Limits {
        memory_bytes: share(memory_bytes).saturating_sub(OVERHEAD_BYTES).max(32 * MIB),
        spill_bytes: share(disk_bytes),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_share_half_of_the_host() {
        let limits = divide(8192 * MIB, 80_000 * MIB, 4);
        assert_eq!(limits, Limits { memory_bytes: 928 * MIB, spill_bytes: 10_000 * MIB });
        assert_eq!(divide(512 * MIB, 0, 5), Limits { memory_bytes: 32 * MIB, spill_bytes: 0 });
    }

    #[test]
    fn a_folder_need_not_exist_yet() {
        let limits = default_limits(&std::env::temp_dir().join("not/made/yet"), 1);
        assert!(limits.spill_bytes > 0 && limits.memory_bytes <= host_memory_bytes() / 2);
    }
}
