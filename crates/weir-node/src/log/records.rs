//! What a log comes to once replaced and erased records are left out.

use std::collections::BTreeMap;

use weir_core::{GroupId, Level, LogWrite};

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Records {
    logs: BTreeMap<GroupId, Vec<Vec<u8>>>,
    /// The level to which the file has been raised, if it has been.
    pub level: Level,
}

impl Records {
    pub fn apply(&mut self, writes: impl IntoIterator<Item = LogWrite>) {
        for write in writes {
            match write {
                LogWrite::Append(group, record) => self.logs.entry(group).or_default().push(record),
                LogWrite::Replace(group, record) => drop(self.logs.insert(group, vec![record])),
                LogWrite::Erase(group) => drop(self.logs.remove(&group)),
            }
        }
    }

    pub fn into_logs(self) -> Vec<(GroupId, Vec<Vec<u8>>)> {
        self.logs.into_iter().collect()
    }
}

pub(super) fn record_bytes(write: &LogWrite) -> u64 {
    match write {
        LogWrite::Append(_, record) | LogWrite::Replace(_, record) => record.len() as u64,
        LogWrite::Erase(_) => 0,
    }
}

pub(super) fn group_of(write: &LogWrite) -> GroupId {
    match *write {
        LogWrite::Append(group, _) | LogWrite::Replace(group, _) | LogWrite::Erase(group) => group,
    }
}
