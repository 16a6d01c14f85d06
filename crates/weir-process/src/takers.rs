//! The threads that take requests from the kernel.
//!
//! The kernel queues a RELEASE before `close` returns, and hands requests out in order. But the
//! thread that has taken it may be held up for any time, while another serves the next call.

use std::time::Duration;

use parking_lot::Mutex;

use super::proc_file;

/// Far more processor time than any one request takes, in clock ticks.
const AMPLE_TICKS: u64 = 2;

/// The threads that have finished their last request, and are not yet waiting for another.
static ASIDE: Mutex<Vec<u32>> = Mutex::new(Vec::new());

/// While it lives, the thread that made it holds no request.
pub struct Aside(u32);

impl Aside {
    pub fn step() -> Self {
        let tid = rustix::thread::gettid().as_raw_pid().cast_unsigned();
        ASIDE.lock().push(tid);
        Self(tid)
    }
}

impl Drop for Aside {
    fn drop(&mut self) {
        ASIDE.lock().retain(|&tid| tid != self.0);
    }
}

/// Returns once every request that had been taken before this call has reached its handler.
pub async fn caught_up() {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let mut behind: Vec<(u32, u64)> = threads
        .filter_map(|thread| thread.file_name().to_str()?.parse().ok())
        .filter_map(|tid| Some((tid, busy_taker(tid)? + AMPLE_TICKS)))
        .collect();
    while !behind.is_empty() {
        tokio::time::sleep(Duration::from_millis(1)).await;
        behind.retain(|&(tid, enough)| busy_taker(tid).is_some_and(|ticks| ticks < enough));
    }
}

/// The processor time of a thread that takes requests, unless it is asleep and waiting for one.
fn busy_taker(tid: u32) -> Option<u64> {
    let stat: procfs::process::Stat = super::parsed(&format!("/proc/self/task/{tid}/stat")).ok()?;
    stat.comm.strip_prefix("fuser-")?.parse::<u32>().ok()?;
    let is_reading = |call: String| call.starts_with(&format!("{} ", libc::SYS_read));
    let is_idle = stat.state == 'S' && proc_file(tid, "syscall").is_none_or(is_reading);
    Some(stat.utime + stat.stime).filter(|_| !is_idle && !ASIDE.lock().contains(&tid))
}
