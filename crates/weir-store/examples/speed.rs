//! Measures the store alone, beside `memcpy` and the disk's own speed.
//!
//! `cargo run --release -p weir-store --example speed -- DIR`

use std::fs::{self, File};
use std::hint::black_box;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use memmap2::MmapMut;
use rustix::fs::{OFlags, fcntl_setfl};
use weir_core::{GenId, Incarnation};
use weir_store::{Class, Store};

const MIB: usize = 1 << 20;
const THREADS: usize = 4;
const FILE_BYTES: usize = 512 * MIB;

fn main() {
    let dir = PathBuf::from(std::env::args_os().nth(1).expect("give a folder on the spill disk"));
    let dir = dir.join("weir-store-speed");
    let open = |mib: usize| Store::open(&dir, (mib * MIB) as u64, 1 << 40).unwrap().0;

    let store = open(4096);
    report("append 1 MiB, memory never touched", |thread| write(&store, thread, MIB));
    for call in [MIB, 64 << 10, 4 << 10] {
        (0..THREADS).for_each(|thread| store.discard(id(thread)));
        report(&format!("append {} KiB", call >> 10), |thread| write(&store, thread, call));
    }
    drop(store);
    let targets = [(); THREADS].map(|()| std::sync::Mutex::new(vec![1u8; FILE_BYTES]));
    report("memcpy 1 MiB", |thread| {
        let (from, mut to) = (vec![2; MIB], targets[thread].lock().unwrap());
        longest(MIB, |offset| to[offset..][..MIB].copy_from_slice(black_box(&from)))
    });
    drop(targets);

    for memory_mib in [32, 256] {
        report("the disk, direct writes of 4 MiB", |thread| write_direct(&dir, thread));
        (0..THREADS).for_each(|thread| fs::remove_file(dir.join(thread.to_string())).unwrap());
        let store = open(memory_mib);
        report(&format!("spill under {memory_mib} MiB"), |thread| write(&store, thread, MIB));
        report(&format!("read back under {memory_mib} MiB"), |thread| read(&store, thread));
        let usage = store.usage();
        let (written, read) = (usage.disk_written_bytes >> 20, usage.disk_read_bytes >> 20);
        println!("  ({written} MiB written, {read} MiB read)");
        (0..THREADS).for_each(|thread| store.discard(id(thread)));
    }
    fs::remove_dir_all(dir).unwrap();
}

fn id(thread: usize) -> GenId {
    GenId { home: Incarnation(1), serial: thread as u64 }
}

fn report(what: &str, work: impl Fn(usize) -> Duration + Sync) {
    let (started, work) = (Instant::now(), &work);
    let longest = thread::scope(|scope| {
        let threads: Vec<_> = (0..THREADS).map(|n| scope.spawn(move || work(n))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).max().unwrap()
    });
    let speed = (THREADS * FILE_BYTES) as f64 / started.elapsed().as_secs_f64() / 1e9;
    println!("{what:40} {speed:6.2} GB/s, longest call {longest:.1?}");
}

/// Makes one call for each `step` bytes of a file, and returns the longest.
fn longest(step: usize, mut call: impl FnMut(usize)) -> Duration {
    let timed = |offset| {
        let started = Instant::now();
        call(offset);
        started.elapsed()
    };
    (0..FILE_BYTES).step_by(step).map(timed).max().unwrap()
}

fn write(store: &Store, thread: usize, call: usize) -> Duration {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let (blob, bytes) = (store.create(id(thread), Class::Home { rank: 0 }), vec![2; call]);
    longest(call, |offset| runtime.block_on(blob.write_all(offset as u64, &bytes)).unwrap())
}

fn read(store: &Store, thread: usize) -> Duration {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let blob = store.get(id(thread)).unwrap();
    longest(MIB, |offset| drop(runtime.block_on(blob.read(offset as u64, MIB)).unwrap()))
}

fn write_direct(dir: &Path, thread: usize) -> Duration {
    let file = File::create(dir.join(thread.to_string())).unwrap();
    fcntl_setfl(&file, OFlags::DIRECT).unwrap();
    let mut bytes = MmapMut::map_anon(4 * MIB).unwrap();
    let _ = bytes.advise(memmap2::Advice::HugePage);
    bytes.fill(2);
    longest(4 * MIB, |offset| file.write_all_at(&bytes, offset as u64).unwrap())
}
