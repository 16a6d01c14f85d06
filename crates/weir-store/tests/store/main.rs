//! The store through its public interface.

mod model;
mod overflow;
mod pressure;
mod restart;
mod saving;
mod scattered;
mod sharing;

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use weir_core::{GenId, Incarnation};
use weir_store::{Blob, Class, Store};

const MIB: u64 = 1 << 20;
const HOME: Class = Class::Home { rank: 0 };

fn open(memory_mib: u64, spill_mib: u64) -> (Store, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    (Store::open(dir.path(), memory_mib * MIB, spill_mib * MIB).unwrap().0, dir)
}

fn id(serial: u64) -> GenId {
    GenId { home: Incarnation(1), serial }
}

/// Bytes that differ with `seed` and with their offset.
fn pattern(seed: u64, offset: u64, len: u64) -> Vec<u8> {
    let byte = |at: u64| {
        let mixed = (at ^ seed << 40).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 56) as u8
    };
    (offset..offset + len).map(byte).collect()
}

/// Appends its pattern to `blob`.
async fn append(blob: &Blob, len: u64) {
    let offset = blob.len();
    blob.write_all(offset, &pattern(blob.id().serial, offset, len)).await.unwrap();
}

async fn contents(blob: &Blob) -> Vec<u8> {
    let mut bytes = Vec::new();
    while let slices @ [_, ..] = &blob.read(bytes.len() as u64, usize::MAX).await.unwrap()[..] {
        slices.iter().for_each(|slice| bytes.extend_from_slice(slice));
    }
    bytes
}

async fn assert_holds_pattern(blob: &Blob, len: u64) {
    assert!(contents(blob).await == pattern(blob.id().serial, 0, len), "{blob:?} differs");
}

/// Without the index, which stays once a copy has been whole on disk.
fn bytes_on_disk(dir: &Path) -> u64 {
    let files = dir.read_dir().unwrap().flatten().filter(|entry| entry.file_name() != "index");
    let files = files.filter_map(|entry| entry.metadata().ok());
    files.map(|file| file.blocks() * 512).sum()
}

async fn eventually(what: &str, holds: impl Fn() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < Duration::from_secs(60), "never saw {what}");
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}
