//! The process that outlives a test in order to clean up its sandbox.
//!
//! It is the test's own program, started again with [`ORDERS`] set, and it never reaches `main`.
//! Its standard input is a pipe from the test, which ends however the test does.

use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;
use std::{env, fs, io, thread};

use crate::server::Server;
use crate::{Signal, poll};

/// Marks every process of a sandbox, however it detaches itself. Its value is the sandbox's folder.
pub(crate) const MARK: &str = "WEIR_SANDBOX";
/// The sandbox's lifetime in seconds, a space, and its folder.
const ORDERS: &str = "WEIR_JANITOR";
/// How long a search may be silent before its thread is taken to hang.
const SEARCH_LIMIT: Duration = Duration::from_secs(5);

#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = obey_orders;

pub(crate) fn start(root: &Path, lifetime: Duration) -> io::Result<Child> {
    Command::new("/proc/self/exe")
        .arg0("janitor")
        .env(ORDERS, format!("{} {}", lifetime.as_secs(), root.display()))
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .process_group(0)
        .spawn()
}

extern "C" fn obey_orders() {
    let Ok(orders) = env::var(ORDERS) else { return };
    let (seconds, root) = orders.split_once(' ').expect("a lifetime and a folder");
    clean_up(root.as_ref(), Duration::from_secs(seconds.parse().expect("a number of seconds")));
    std::process::exit(0);
}

fn clean_up(root: &Path, lifetime: Duration) {
    let (ended, test_end) = mpsc::channel::<()>();
    thread::spawn(move || drop((io::stdin().read(&mut [0]), ended)));
    let _ = test_end.recv_timeout(lifetime);

    // Killing a server also frees whatever hangs in its mount.
    let mark = Arc::from([MARK.as_bytes(), b"=", root.as_os_str().as_bytes()].concat());
    poll(Duration::from_secs(30), || (kill_marked(&mark) == Some(0)).then_some(()));
    for mount in mounts_under(root).iter().rev() {
        let _ = Command::new("fusermount3").arg("-uz").arg(mount).status();
    }

    // An overdue test is about to fail, and needs the logs.
    let _ = test_end.recv();
    if mounts_under(root).is_empty() && env::var_os("WEIR_TEST_KEEP").is_none() {
        let _ = fs::remove_dir_all(root);
    }
}

/// Says how many it found, unless a part of the search hung.
///
/// Reading a process's environment waits while that process hangs in a page fault. Another thread
/// then takes over the rest of the list.
fn kill_marked(mark: &Arc<[u8]>) -> Option<usize> {
    let names = fs::read_dir("/proc").expect("list the processes").flatten();
    let pids = names.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let unsearched = Arc::new(Mutex::new(Vec::<u32>::from_iter(pids)));
    let mut total = Some(0);
    while !unsearched.lock().expect("no panic").is_empty() {
        let (unsearched, mark) = (unsearched.clone(), mark.clone());
        let (report, count) = mpsc::channel();
        thread::spawn(move || {
            let pids = std::iter::from_fn(|| unsearched.lock().expect("no panic").pop());
            report.send(pids.filter(|&pid| kill_if_marked(pid, &mark)).count())
        });
        total = total.zip(count.recv_timeout(SEARCH_LIMIT).ok()).map(|(sum, more)| sum + more);
    }
    total
}

/// The process is held before its mark is read, so no later owner of its id gets the signal.
fn kill_if_marked(pid: u32, mark: &[u8]) -> bool {
    let process = Server::new(pid);
    let environment = fs::read(format!("/proc/{pid}/environ")).unwrap_or_default();
    let is_marked = environment.split(|&byte| byte == 0).any(|variable| variable == mark);
    if is_marked {
        process.signal(Signal::KILL);
    }
    is_marked
}

/// In the order of the kernel's table.
pub(crate) fn mounts_under(root: &Path) -> Vec<PathBuf> {
    let table = fs::read("/proc/self/mountinfo").expect("read the mount table");
    String::from_utf8_lossy(&table)
        .lines()
        .filter_map(|line| line.split(' ').nth(4).map(PathBuf::from))
        .filter(|mount| mount.starts_with(root))
        .collect()
}
