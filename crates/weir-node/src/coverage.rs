//! What a task has read of its `until-read` files.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rangemap::RangeSet;
use weir_core::{GenId, Name, Outcome, Query, Request, State};

use crate::Node;

/// The longest range that a task may leave unread. File formats pad, and their readers skip that.
const SLACK_BYTES: u64 = 4096;
const HEADER_BYTES: u64 = 16 << 10;
/// Files read past this many stay until another task reads them.
const FILES_REMEMBERED: usize = 1 << 20;
/// So does a file that is read in more separate ranges than this.
const RANGES_REMEMBERED: usize = 1 << 16;
/// For each file past this many, its task's end asks the catalog who holds it.
const PATHS_REMEMBERED: usize = 2048;

/// One task's, by file.
#[derive(Default)]
pub struct Reads {
    files: Mutex<HashMap<GenId, Arc<Coverage>>>,
    /// Where it has opened the first of them.
    paths: Mutex<HashMap<GenId, Name>>,
}

/// Shared by all of a task's handles on one file.
#[derive(Default)]
pub struct Coverage(Mutex<Covered>);

#[derive(Default)]
struct Covered {
    /// Each reaches [`SLACK_BYTES`] further than its reads, so that near ones merge.
    ranges: RangeSet<u64>,
    size: Option<u64>,
    /// The task's key, if it has one of those handles from a process outside it.
    borrower: Option<u64>,
}

impl Coverage {
    pub fn read(&self, start: u64, end: u64) {
        self.cover(start, end, SLACK_BYTES);
    }

    /// For a page of which the program may have read one byte. The next must be touched too, unless it is
    /// a part of one that ends the file. That does not go for a header.
    pub fn touched(&self, start: u64, end: u64) {
        self.cover(start, end, if start < HEADER_BYTES { 0 } else { SLACK_BYTES - 1 });
    }

    fn cover(&self, start: u64, end: u64, slack: u64) {
        let ranges = &mut self.0.lock().ranges;
        if start < end && (ranges.len() < RANGES_REMEMBERED || ranges.contains(&start)) {
            ranges.insert(start..end.saturating_add(slack));
        }
    }

    /// Others than the task with this key can read through one of its handles.
    pub fn share(&self, task: u64) {
        self.0.lock().borrower = Some(task);
    }

    /// That key, if so.
    pub fn borrower(&self) -> Option<u64> {
        self.0.lock().borrower
    }

    /// Spares a question to the catalog when the task ends.
    pub fn committed(&self, size: u64) {
        self.0.lock().size = Some(size);
    }

    fn is_read_through(&self, size: u64) -> bool {
        let ranges = &self.0.lock().ranges;
        size == 0
            || ranges.first().is_some_and(|read| read.start <= SLACK_BYTES && read.end >= size)
    }
}

impl Reads {
    /// `size` is that of a committed file.
    pub fn open(&self, generation: GenId, size: Option<u64>) -> Option<Arc<Coverage>> {
        let mut files = self.files.lock();
        let has_room = files.len() < FILES_REMEMBERED;
        let coverage = has_room.then(|| files.entry(generation).or_default().clone())?;
        size.inspect(|&size| coverage.committed(size));
        Some(coverage)
    }

    pub fn note_path(&self, generation: GenId, path: Name) {
        let mut paths = self.paths.lock();
        if paths.len() < PATHS_REMEMBERED {
            paths.insert(generation, path);
        }
    }

    /// Whether any of `read` is on a disk. The catalog is asked only about those that the views leave in doubt.
    pub async fn is_any_on_disk(&self, node: &Node, read: &[GenId]) -> bool {
        let (mut opened, mut others) = (Vec::new(), Vec::new());
        for &id in read {
            match self.paths.lock().remove(&id) {
                Some(path) => opened.push((path, id)),
                None => others.push(id),
            }
        }
        node.is_any_opened_on_disk(opened).await || node.is_any_on_disk(others).await
    }

    /// The files that the task has read through so far, or was following as they grew.
    pub fn read_through(&self) -> Vec<GenId> {
        let is_read = |coverage: &Coverage| {
            let size = coverage.0.lock().size;
            size.is_none_or(|size| coverage.is_read_through(size))
        };
        self.files.lock().iter().filter(|(_, it)| is_read(it)).map(|(&id, _)| id).collect()
    }

    /// Takes the files that the task has read through.
    pub async fn take_read_through(&self, node: &Node) -> Vec<GenId> {
        let (files, mut read) = (std::mem::take(&mut *self.files.lock()), Vec::new());
        for (generation, coverage) in files {
            let size = coverage.0.lock().size;
            let size = if size.is_some() { size } else { committed_size(node, generation).await };
            read.extend(
                size.is_some_and(|size| coverage.is_read_through(size)).then_some(generation),
            );
        }
        read
    }
}

async fn committed_size(node: &Node, generation: GenId) -> Option<u64> {
    match node.call(Request::Query(Query::Locate(generation))).await {
        Ok(Outcome::Located(Some(found))) => match found.generation.state {
            State::Committed(sum) => Some(sum.bytes),
            _ => None,
        },
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_read_through_if_no_gap_is_longer_than_4_kib() {
        let is_read_through = |reads: &[(u64, u64)]| {
            let coverage = Coverage::default();
            reads.iter().for_each(|&(start, end)| coverage.read(start, end));
            coverage.is_read_through(20_000)
        };
        assert!(is_read_through(&[(12_096, 15_904), (4096, 8000)]));
        assert!(!is_read_through(&[(12_096, 15_904), (4097, 8000)]));
        assert!(!is_read_through(&[(12_097, 15_904), (4096, 8000)]));
        assert!(!is_read_through(&[(12_096, 15_903), (4096, 8000)]));
        assert!(!is_read_through(&[(19_990, 20_000)]));
        assert!(!is_read_through(&[]));
    }
}
