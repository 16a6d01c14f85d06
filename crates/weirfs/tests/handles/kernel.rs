//! What the mount stores into the kernel's cache.

use super::*;

/// The kernel ignores an answer that is on its way only if a store makes the file grow.
#[test]
fn each_ring_gives_the_kernel_a_larger_false_size() {
    let cluster = Cluster::builder(WEIR, PIPELINE).env("WEIR_NO_PRELOAD", "0").start();
    let mut task = Python::start(&cluster, 0, "w");
    task.run(
        "import ctypes
fd, found = os.open('f', O_WRONLY | O_CREAT), (ctypes.c_uint64 * 32)()
def cached_size():
    empty_path_and_dont_sync, size = 0x5000, 0x200
    # The library's statx would ask again.
    statx = {'x86_64': 332, 'aarch64': 291}[os.uname().machine]
    assert ctypes.CDLL(None).syscall(statx, fd, b'', empty_path_and_dont_sync, size, found) == 0
    return found[5]
def size_after_a_ring_beyond(size):
    for _ in range(100_000):
        os.write(fd, b'x')
        if cached_size() > size: break
    os.close(os.dup(fd))
    return cached_size()",
    );
    let first: u64 = task.ask("size_after_a_ring_beyond(2**60)").parse().unwrap();
    let second: u64 = task.ask(&format!("size_after_a_ring_beyond({first})")).parse().unwrap();
    assert!(1 << 60 < first && first < second, "{first}, {second}");
    task.exit().succeeds();
}

/// A store waits for any page that is being read, which may be waiting for the thread that stores.
#[test]
fn small_files_that_many_open_and_map_at_once_arrive_whole() {
    let cluster = start();
    let mut maker = Python::start(&cluster, 0, "make");
    maker.run("for n in range(60): put(str(n), bytes([n]) * 200_000)");
    maker.exit().succeeds();
    let mut readers = [(); 4].map(|()| Python::start(&cluster, 2, "read"));
    let define = "def is_whole(n):
    with open(str(n)) as f: return mmap.mmap(f.fileno(), 0, prot=1)[:] == bytes([n]) * 200_000";
    readers.iter_mut().for_each(|reader| _ = reader.run(define));
    readers.iter_mut().for_each(|reader| reader.send("all(map(is_whole, range(60)))"));
    readers.iter_mut().for_each(|reader| assert_eq!(reader.answer(), "True"));
}
