//! What the process uses beside the arena, and the allocator's habits.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

/// Has glibc return large blocks and the ends of its heaps to the kernel. Call it first.
///
/// Left alone, it raises both thresholds to the largest block that was ever freed, and then each
/// thread's heap keeps its own peak, out of the reach of `malloc_trim`. It also makes up to eight
/// heaps for each core, and each has gaps of its own.
pub fn keep_heap_tight() {
    #[cfg(target_env = "gnu")]
    for (option, value) in [
        (libc::M_MMAP_THRESHOLD, LARGE_BLOCK_BYTES),
        (libc::M_TRIM_THRESHOLD, SPARE_END_BYTES),
        (libc::M_ARENA_MAX, HEAPS),
    ] {
        // SAFETY: it has no preconditions.
        unsafe { libc::mallopt(option, value as i32) };
    }
}

/// Anything as large as this is mapped afresh each time that it is allocated.
pub const LARGE_BLOCK_BYTES: usize = 128 << 10;
/// TLS allocates and frees a few hundred KiB for each write, which must not go back each time.
#[cfg(target_env = "gnu")]
const SPARE_END_BYTES: usize = 1 << 20;
#[cfg(target_env = "gnu")]
const HEAPS: usize = 4;

/// Returns the heap's free pages to the kernel. glibc keeps them, and for each thread apart.
pub fn trim_heap() {
    // SAFETY: it has no preconditions.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Has only those pages of the program become resident that are used, which is under half of them.
///
/// For each, the kernel maps all that it has cached around it, up to the ends of the mapping. That soon
/// takes in the whole program. Advice that differs from its neighbours' makes a page a mapping of its own.
pub fn divide_program() {
    let page_bytes = rustix::param::page_size();
    for page in
        program_ranges().into_iter().flat_map(|it| it.step_by(page_bytes).skip(1).step_by(2))
    {
        // SAFETY: this only keeps the page out of core dumps, which leave such pages out anyway.
        unsafe { libc::madvise(page as *mut _, page_bytes, libc::MADV_DONTDUMP) };
    }
    trim_program();
}

/// Unmaps the program's code and constants. Those that are still in use come back from the page cache.
pub fn trim_program() {
    for range in program_ranges() {
        // SAFETY: nothing has written to these pages, so the program's file has the same bytes.
        unsafe { libc::madvise(range.start as *mut _, range.len(), libc::MADV_DONTNEED) };
    }
}

/// The whole pages of the program's segments that are not writable.
fn program_ranges() -> Vec<Range<usize>> {
    unsafe extern "C" fn list(
        object: *mut libc::dl_phdr_info,
        _: usize,
        ranges: *mut libc::c_void,
    ) -> libc::c_int {
        // SAFETY: the C library describes a loaded object, and passes on what it was given below.
        let (object, ranges) = unsafe { (&*object, &mut *ranges.cast::<Vec<Range<usize>>>()) };
        // SAFETY: that is where the object's headers are, and how many.
        let headers =
            unsafe { std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) };
        let page_bytes = rustix::param::page_size();
        for it in headers.iter().filter(|it| it.p_type == libc::PT_LOAD) {
            let start = (object.dlpi_addr + it.p_vaddr) as usize;
            let end = (start + it.p_filesz as usize) / page_bytes * page_bytes;
            let is_constant = it.p_flags & libc::PF_W == 0;
            ranges.extend(is_constant.then_some(start.next_multiple_of(page_bytes)..end));
        }
        // The first object is the program.
        1
    }
    // A heap profiler deadlocks if the callback allocates.
    let mut ranges = Vec::with_capacity(8);
    // SAFETY: the callback uses nothing but what it is given.
    unsafe { libc::dl_iterate_phdr(Some(list), (&raw mut ranges).cast()) };
    ranges
}

pub fn cpu_time() -> std::time::Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.try_into().unwrap_or_default()
}

/// The part of what is resident that is mapped from files.
pub fn program_bytes() -> Option<usize> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    Some(status.split_once("RssFile:")?.1.split_whitespace().next()?.parse::<usize>().ok()? << 10)
}

/// Only the first call needs a free descriptor.
pub fn resident_bytes() -> Option<usize> {
    static FIGURES: LazyLock<Option<fs::File>> =
        LazyLock::new(|| fs::File::open("/proc/self/statm").ok());
    let mut line = [0; 64];
    let len = FIGURES.as_ref()?.read_at(&mut line, 0).ok()?;
    let figures = str::from_utf8(&line[..len]).ok()?;
    Some(figures.split(' ').nth(1)?.parse::<usize>().ok()? * rustix::param::page_size())
}

/// What the kernel holds in the queues of all of the process's sockets.
pub fn socket_bytes() -> Option<usize> {
    let entries = fs::read_dir("/proc/self/fd").ok()?.flatten();
    Some(entries.filter_map(|entry| queued_bytes(entry.file_name().to_str()?.parse().ok()?)).sum())
}

fn queued_bytes(fd: i32) -> Option<usize> {
    const RECEIVED: usize = libc::SK_MEMINFO_RMEM_ALLOC as usize;
    const UNACKNOWLEDGED: usize = libc::SK_MEMINFO_WMEM_QUEUED as usize;
    let mut figures = [0u32; UNACKNOWLEDGED + 1];
    let mut len = size_of_val(&figures) as libc::socklen_t;
    // SAFETY: the kernel writes at most `len` bytes. The call changes nothing, so it does no harm if
    // the descriptor has been closed or reused.
    let status = unsafe {
        libc::getsockopt(
            fd,
            libc::SOL_SOCKET,
            libc::SO_MEMINFO,
            figures.as_mut_ptr().cast(),
            &mut len,
        )
    };
    (status == 0).then(|| figures[RECEIVED] as usize + figures[UNACKNOWLEDGED] as usize)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    use super::*;

    #[test]
    fn memory_is_measured_with_no_descriptor_to_spare() {
        let before = resident_bytes().unwrap();
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
        let ballast = std::hint::black_box(vec![1u8; 32 << 20]);
        let after = resident_bytes();
        setrlimit(Resource::Nofile, limit).unwrap();
        assert!(after.unwrap() >= before + ballast.len() / 2);
    }

    #[test]
    fn bytes_that_a_peer_has_not_read_are_counted() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let receiver = listener.accept().unwrap();
        sender.set_nonblocking(true).unwrap();
        let sent_bytes: usize = std::iter::from_fn(|| sender.write(&[1; 1 << 16]).ok()).sum();
        // Some may be between one queue and the other.
        assert!(socket_bytes().unwrap() >= sent_bytes / 2);
        drop((sender, receiver));
        assert!(socket_bytes().unwrap() < sent_bytes / 2);
    }
}
